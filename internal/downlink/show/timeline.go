package show

import (
	"slices"
	"sort"

	"github.com/serinth-live/serinth/radio"
)

const (
	// retainedFrameCount is how far a timeline reaches back from its newest entry.
	retainedFrameCount = 30 * radio.FrameRate
	// maxEntryCount exceeds retainedFrameCount, so a full timeline always has a superseded entry.
	maxEntryCount = 1024
)

// Timeline is the recent history of the output. The zero value is black at revision 0.
type Timeline struct {
	// Entries have rising revisions and start frames that never fall.
	Entries []Entry `json:"entries"`
}

// Entry is the complete state of the output from StartFrame until the next entry starts.
type Entry struct {
	Revision   uint32      `json:"revision"` // The control log index of the command that made the entry.
	StartFrame uint32      `json:"start_frame"`
	Cues       []ActiveCue `json:"cues"` // Bottom to top.
	Master     Ramp        `json:"master"`
	IsBlackout bool        `json:"blackout,omitempty"`
	// IsLimiterOff switches the flash limiter off.
	IsLimiterOff bool       `json:"limiter_off,omitempty"`
	Standings    *Standings `json:"standings,omitempty"`
}

// Standings is a snapshot of the shake counts, for the leaderboard and winner effects.
type Standings struct {
	Sections      []string `json:"sections,omitempty"` // The leading sections, first rank first.
	WinnerSection string   `json:"winner_section,omitempty"`
	WinnerSeat    *int32   `json:"winner_seat,omitempty"` // An index into the venue's seats.
}

// ActiveCue is a fired cue that is still part of the output.
type ActiveCue struct {
	ID         uint64 `json:"id"`
	StartFrame uint32 `json:"start_frame"` // The time base of the cue's effects.
	Seed       uint32 `json:"seed"`
	Look       *Look  `json:"-"`     // Timeline.MarshalJSON stores it once for all entries.
	Level      Ramp   `json:"level"` // The crossfade from the cues below.
}

var initialEntry = Entry{Master: newConstantRamp(FullLevel)}

// countStarted returns the number of entries that start at or before frame.
func (t *Timeline) countStarted(frame uint32) int {
	return sort.Search(len(t.Entries), func(i int) bool { return t.Entries[i].StartFrame > frame })
}

// GetEntry returns the entry in effect at frame. The caller must not modify it.
func (t *Timeline) GetEntry(frame uint32) *Entry {
	if count := t.countStarted(frame); count > 0 {
		return &t.Entries[count-1]
	}
	return &initialEntry
}

// GetNewestEntry returns the entry of the highest revision, which may not have started yet.
func (t *Timeline) GetNewestEntry() *Entry {
	if len(t.Entries) == 0 {
		return &initialEntry
	}
	return &t.Entries[len(t.Entries)-1]
}

// GetRevision returns the last control log index that affects frame.
func (t *Timeline) GetRevision(frame uint32) uint32 {
	return t.GetEntry(frame).Revision
}

// GetBoundaries returns the boundary in effect at frame and all later ones, in rising order of both fields.
func (t *Timeline) GetBoundaries(frame uint32) []radio.RevisionBoundary {
	var boundaries []radio.RevisionBoundary
	for i := max(0, t.countStarted(frame)-1); i < len(t.Entries); i++ {
		if !t.isSuperseded(i) {
			boundaries = append(boundaries, radio.RevisionBoundary{Frame: t.Entries[i].StartFrame, Revision: t.Entries[i].Revision})
		}
	}
	return boundaries
}

// AsOf returns the timeline without the entries above revision.
func (t *Timeline) AsOf(revision uint32) *Timeline {
	count := sort.Search(len(t.Entries), func(i int) bool { return t.Entries[i].Revision > revision })
	return &Timeline{Entries: t.Entries[:count:count]}
}

// isSuperseded reports whether the entry at index is replaced on its first frame.
func (t *Timeline) isSuperseded(index int) bool {
	return index+1 < len(t.Entries) && t.Entries[index+1].StartFrame == t.Entries[index].StartFrame
}

// Stamp is the position of a change in the control log and in time.
type Stamp struct {
	Revision   uint32
	StartFrame uint32
	// IssueFrame is the frame at which a hub first got the command. An election delays only StartFrame.
	IssueFrame uint32
}

// withChange returns a timeline with one more entry: a shallow copy of the newest, edited by change.
// A new leader's clock may be slightly behind the last one's, so the start frame is kept from falling.
func (t *Timeline) withChange(stamp Stamp, change func(*Entry)) *Timeline {
	entry := *t.GetNewestEntry()
	entry.Revision, entry.StartFrame = stamp.Revision, max(stamp.StartFrame, entry.StartFrame)
	change(&entry)

	oldestFrame := entry.StartFrame - min(entry.StartFrame, retainedFrameCount)
	next := &Timeline{Entries: slices.Concat(t.Entries[max(0, t.countStarted(oldestFrame)-1):], []Entry{entry})}
	for i := 0; len(next.Entries) > maxEntryCount; i++ {
		if next.isSuperseded(i) {
			next.Entries = slices.Delete(next.Entries, i, i+1)
		}
	}
	return next
}
