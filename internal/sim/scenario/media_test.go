package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMediaIsResolvedAgainstTheScenarioFile(t *testing.T) {
	directory := t.TempDir()
	logoPath := filepath.Join(directory, "logo.png")
	if err := os.WriteFile(logoPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	parse := func(mediaLine string) (*Scenario, error) {
		text := "name: media\nvenue: {band_count: 10}\ncues: [{at: 0s, effect: media, params: {media: logo}}]\n" + mediaLine
		s, _, err := Parse(filepath.Join(directory, "media.yaml"), []byte(text))
		return s, err
	}
	if s, err := parse("media: {logo: logo.png}"); err != nil || s.Media["logo"] != logoPath {
		t.Errorf("scenario = %+v, error = %v", s, err)
	}
	for mediaLine, expected := range map[string]string{"media: {logo: absent.png}": "absent.png", "": `media "logo" is not under`} {
		if _, err := parse(mediaLine); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}
