package show

import (
	"strings"
	"testing"
)

func TestValidateMediaName(t *testing.T) {
	for name, isValid := range map[string]bool{
		"Intro (2).fseq": true, strings.Repeat("é", 100): true,
		strings.Repeat("a", 101): false, "": false, ".hidden": false, "a/b": false, "a\n": false,
	} {
		if err := ValidateMediaName(name); (err == nil) != isValid {
			t.Errorf("name %q gives error %v, expected validity %v", name, err, isValid)
		}
	}
}
