package show

import (
	"encoding/json"
	"fmt"
)

// encodedTimeline stores each look once, although many entries refer to it.
type encodedTimeline struct {
	Entries []Entry          `json:"entries"`
	Looks   map[uint64]*Look `json:"looks"` // By cue ID.
}

// MarshalJSON implements [json.Marshaler].
func (t Timeline) MarshalJSON() ([]byte, error) {
	encoded := encodedTimeline{t.Entries, map[uint64]*Look{}}
	for _, entry := range t.Entries {
		for _, cue := range entry.Cues {
			encoded.Looks[cue.ID] = cue.Look
		}
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (t *Timeline) UnmarshalJSON(data []byte) error {
	var encoded encodedTimeline
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	for _, entry := range encoded.Entries {
		for i := range entry.Cues {
			cue := &entry.Cues[i]
			if cue.Look = encoded.Looks[cue.ID]; cue.Look == nil || len(cue.Look.Layers) == 0 {
				return fmt.Errorf("the timeline has no layers for cue %d", cue.ID)
			}
		}
	}
	t.Entries = encoded.Entries
	return nil
}
