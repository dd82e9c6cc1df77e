package scenario

import (
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/serinth-live/serinth/internal/downlink/show"
)

// resolveMedia makes the media paths absolute, and checks that the files and the names in cues exist.
func (s *Scenario) resolveMedia(root field, directory string) {
	for _, name := range slices.Sorted(maps.Keys(s.Media)) {
		path, err := s.Media[name], show.ValidateMediaName(name)
		if err == nil && !filepath.IsAbs(path) {
			path, err = filepath.Abs(filepath.Join(directory, path))
		}
		if err == nil {
			_, err = os.Stat(path)
		}
		if s.Media[name] = path; err != nil {
			root.getKey("media").getKey(name).addError("%v", err)
		}
	}
	for index, cue := range s.Cues {
		if name, isSet := cue.Params["media"].(string); isSet && s.Media[name] == "" {
			root.getKey("cues").getItem(index).addError("media %q is not under the scenario's media key", name)
		}
	}
}
