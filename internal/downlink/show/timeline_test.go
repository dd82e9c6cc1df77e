package show

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/radio"
)

func newTestCue(id uint64, sections ...string) ActiveCue {
	return ActiveCue{ID: id, Look: &Look{Layers: []Layer{{Effect: EffectSolid, Sections: sections}}}}
}

func listCueIDs(cues []ActiveCue) (ids []uint64) {
	for _, cue := range cues {
		ids = append(ids, cue.ID)
	}
	return ids
}

func TestRevisionsAndBoundaries(t *testing.T) {
	timeline := new(Timeline).
		WithCue(Stamp{Revision: 5, StartFrame: 100}, newTestCue(1), 0).
		WithCue(Stamp{Revision: 7, StartFrame: 110}, newTestCue(2), 0).
		WithBlackout(Stamp{Revision: 8, StartFrame: 109}, true). // From a leader whose clock is behind.
		WithBlackout(Stamp{Revision: 9, StartFrame: 120}, false)
	for frame, expected := range map[uint32]uint32{99: 0, 100: 5, 109: 5, 110: 8, 119: 8, 120: 9} {
		if revision := timeline.GetRevision(frame); revision != expected {
			t.Errorf("revision of frame %d = %d, expected %d", frame, revision, expected)
		}
	}
	expected := []radio.RevisionBoundary{{Frame: 100, Revision: 5}, {Frame: 110, Revision: 8}, {Frame: 120, Revision: 9}}
	if boundaries := timeline.GetBoundaries(105); !slices.Equal(boundaries, expected) {
		t.Errorf("boundaries = %v, expected %v", boundaries, expected)
	}
	if entry := timeline.AsOf(7).GetEntry(200); entry.Revision != 7 || entry.IsBlackout {
		t.Errorf("entry as of revision 7 = %+v", entry)
	}
}

func TestTimelineIsBoundedAndKeepsRecentFrames(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for maxStep := range uint32(4) {
		timeline, frame := &Timeline{}, uint32(1000)
		revisions := map[uint32]uint32{}
		for revision := uint32(1); revision < 2*maxEntryCount; revision++ {
			frame += random.Uint32N(maxStep + 1)
			previous, previousEntries := timeline, slices.Clone(timeline.Entries)
			timeline = timeline.WithBlackout(Stamp{Revision: revision, StartFrame: frame}, revision%2 == 0)
			revisions[frame] = revision
			if revision%100 == 0 && !reflect.DeepEqual(previous.Entries, previousEntries) {
				t.Fatal("a change modified the previous timeline")
			}
		}
		if len(timeline.Entries) > maxEntryCount {
			t.Fatalf("%d entries", len(timeline.Entries))
		}
		for startFrame, expected := range revisions {
			if revision := timeline.GetRevision(startFrame); startFrame+retainedFrameCount >= frame && revision != expected {
				t.Fatalf("revision of frame %d = %d, expected %d", startFrame, revision, expected)
			}
		}
	}
}

func TestOnlyVisibleCuesStayActive(t *testing.T) {
	timeline := &Timeline{}
	for index, step := range []struct {
		cue            ActiveCue
		fadeFrameCount uint32
		expected       []uint64
	}{
		{newTestCue(1), 0, []uint64{1}},
		{newTestCue(2, "A"), 0, []uint64{1, 2}},
		{newTestCue(3, "B"), 0, []uint64{1, 2, 3}},
		{newTestCue(4, "A", "C"), 0, []uint64{1, 3, 4}},
		{newTestCue(5), 15, []uint64{1, 3, 4, 5}},
		{newTestCue(6, "A"), 0, []uint64{1, 3, 4, 5, 6}}, // Cue 5 is still fading in.
		{newTestCue(7, "B"), 0, []uint64{5, 6, 7}},
		{newTestCue(8), 0, []uint64{8}},
	} {
		timeline = timeline.WithCue(Stamp{Revision: uint32(index + 1), StartFrame: uint32(10 * index)}, step.cue, step.fadeFrameCount)
		if ids := listCueIDs(timeline.GetNewestEntry().Cues); !slices.Equal(ids, step.expected) {
			t.Errorf("active cues after cue %d = %v, expected %v", step.cue.ID, ids, step.expected)
		}
	}
}

func TestMasterFadeIsRedirectedWithoutAJump(t *testing.T) {
	timeline := new(Timeline).WithMaster(Stamp{Revision: 1, StartFrame: 100}, 0, 100).WithMaster(Stamp{Revision: 2, StartFrame: 150}, FullLevel, 10)
	for frame, expected := range map[uint32]Level{99: 256, 125: 192, 150: 128, 155: 192, 160: 256} {
		if level := timeline.GetEntry(frame).Master.GetLevel(frame); level != expected {
			t.Errorf("master at frame %d = %d, expected %d", frame, level, expected)
		}
	}
}

func TestManyFadesDoNotEvictASectionCue(t *testing.T) {
	timeline := new(Timeline).WithCue(Stamp{Revision: 1, StartFrame: 0}, newTestCue(1), 0).WithCue(Stamp{Revision: 2, StartFrame: 0}, newTestCue(2, "A"), 0)
	for id := uint32(3); id < 100; id++ {
		timeline = timeline.WithCue(Stamp{Revision: id, StartFrame: id}, newTestCue(uint64(id)), 10_000)
	}
	if ids := listCueIDs(timeline.GetNewestEntry().Cues); len(ids) != MaxWholeVenueLayerCount+1 || ids[0] != 1 || ids[1] != 2 || ids[len(ids)-1] != 99 {
		t.Errorf("active cues = %v", ids)
	}
}
