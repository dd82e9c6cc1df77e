package seating

import (
	"fmt"
	"slices"
	"sort"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

// maxChangeCount bounds the replicated state. Beyond it, changes wait for a checkpoint.
const maxChangeCount = 100_000

type changeKind string

const (
	kindVenue     changeKind = "venue"     // Move to the venue VenueHash.
	kindBind      changeKind = "bind"      // Bind BandID to Location.
	kindUnbind    changeKind = "unbind"    // Retire BandID.
	kindSwap      changeKind = "swap"      // Give BandID the seat of OldBandID.
	kindImport    changeKind = "import"    // Fulfil the requests in the blob Requests, if the venue is still VenueHash.
	kindReaddress changeKind = "readdress" // Give every seated band a new version.
)

// change is one entry of the list that hubs replay.
type change struct {
	Index     uint64         `json:"index,omitempty"`
	Kind      changeKind     `json:"kind"`
	BandID    uint32         `json:"band_id,omitempty"`
	OldBandID uint32         `json:"old_band_id,omitempty"`
	Location  venue.Location `json:"location,omitzero"`
	// IsReplacing lets kindBind take an occupied seat, and makes kindImport retire the bands that it omits.
	IsReplacing bool         `json:"replace,omitempty"`
	VenueHash   control.Hash `json:"venue_hash,omitzero"`
	Requests    control.Hash `json:"requests,omitzero"`
}

// isBulk reports whether replaying c takes time in proportion to the venue's size.
func (c change) isBulk() bool {
	return c.Kind == kindVenue || c.Kind == kindImport || c.Kind == kindReaddress
}

// checkpoint names the blobs with the table at Index.
type checkpoint struct {
	Index        uint64       `json:"index"`
	RebuildIndex uint64       `json:"rebuild_index"`
	Table        control.Hash `json:"table"`
	VenueHash    control.Hash `json:"venue_hash"`
	// Verdicts is the JSON of the table's verdicts.
	Verdicts control.Hash `json:"verdicts"`
}

// state is the package's section of the control state.
type state struct {
	// Index is the log index of the last change, and VenueHash the venue at that index.
	Index      uint64       `json:"index"`
	VenueHash  control.Hash `json:"venue_hash,omitzero"`
	Checkpoint checkpoint   `json:"checkpoint,omitzero"`
	// Changes follow the checkpoint, with rising indexes.
	Changes []change `json:"changes"`
}

func (s state) listChangesAfter(index uint64) []change {
	return s.Changes[sort.Search(len(s.Changes), func(i int) bool { return s.Changes[i].Index > index }):]
}

// applyChange appends c and returns the index that a table must reach to reflect it.
// A change waits until the list has moved to the current venue, which is what kindVenue asks for.
func applyChange(s state, c change, index uint64, venueHash control.Hash) (state, uint64, error) {
	switch {
	case venueHash.IsZero():
		return s, 0, control.ErrNoVenue
	case c.Kind == kindVenue && s.VenueHash == venueHash:
		return s, s.Index, nil
	case c.Kind == kindVenue:
		c.VenueHash, s.VenueHash = venueHash, venueHash
	case s.VenueHash != venueHash:
		return s, 0, fmt.Errorf("the bindings have not moved to the new venue: %w", control.ErrTryAgain)
	case len(s.Changes) >= maxChangeCount:
		return s, 0, fmt.Errorf("%d changes of bindings await a checkpoint: %w", len(s.Changes), control.ErrTryAgain)
	}
	// Appending in place is safe: earlier states have shorter slices, and only the newest is appended to.
	c.Index, s.Index = index, index
	s.Changes = append(s.Changes, c)
	return s, index, nil
}

func applyCheckpoint(s state, c checkpoint, _ control.Meta) (state, struct{}, error) {
	if c.Index > s.Checkpoint.Index {
		s.Checkpoint, s.Changes = c, slices.Clone(s.listChangesAfter(c.Index))
	}
	return s, struct{}{}, nil
}

// isCheckpointDue keeps both the list and the bytes written for checkpoints in proportion to the venue.
func (s state) isCheckpointDue(seatCount int) bool {
	const minChangeCount, seatsPerChange = 1024, 32
	// A list that is only the first venue is as quick to replay as a checkpoint.
	return len(s.Changes) >= max(minChangeCount, seatCount/seatsPerChange) ||
		slices.ContainsFunc(s.Changes, func(c change) bool { return c.isBulk() && (c != s.Changes[0] || s.Checkpoint.Index != 0) })
}
