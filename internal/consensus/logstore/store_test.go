package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/consensus/logstore/memoryfs"
)

const testGroup = 7

var testMembership = core.Membership{Voters: []core.NodeID{1, 2, 3}, Learners: []core.NodeID{9}, Version: 4}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newWrite returns a write of one entry for each of terms, from firstIndex on.
func newWrite(firstIndex uint64, terms ...uint64) core.Write {
	update := core.Update{Group: testGroup, State: core.State{Term: slices.Max(terms), Vote: 2, Commit: 1}}
	for i, term := range terms {
		update.Entries = append(update.Entries, &pb.Entry{Term: &term, Index: new(firstIndex + uint64(i)), Data: fmt.Append(nil, "term ", term)})
	}
	return core.Write{Updates: []core.Update{update}}
}

func newSnapshot(term, index uint64) core.Snapshot {
	return core.Snapshot{SnapshotHeader: core.SnapshotHeader{Position: core.Position{Term: term, Index: index}, Membership: testMembership}, Data: []byte("state")}
}

// createStore returns a store whose group has a snapshot at index 1, and entries 2 and 3 of term 2 in its checkpoint.
func createStore(t testing.TB) (*Store, *memoryfs.FS) {
	t.Helper()
	disk := memoryfs.New()
	disk.SetFile(config.BootstrapFile, nil)
	store, _, err := Open(disk, map[core.GroupID]core.Membership{testGroup: testMembership})
	checkNoError(t, err)
	checkpoint := newWrite(2, 2, 2)
	checkpoint.IsCheckpoint, checkpoint.Updates[0].Base = true, &core.InitialPosition
	checkNoError(t, store.Write(checkpoint))
	return store, disk
}

// readTerms opens disk and returns the term of each entry of the group.
func readTerms(t testing.TB, disk *memoryfs.FS) (terms []uint64, stored core.StoredGroup, damage []error) {
	t.Helper()
	_, contents, err := Open(disk, nil)
	checkNoError(t, err)
	stored = contents.Groups[testGroup]
	for i, entry := range stored.Entries {
		if entry.GetIndex() != stored.Snapshot.Position.Index+1+uint64(i) || string(entry.GetData()) != fmt.Sprint("term ", entry.GetTerm()) {
			t.Fatalf("entry %d after the snapshot at %+v is %v", i, stored.Snapshot.Position, entry)
		}
		terms = append(terms, entry.GetTerm())
	}
	return terms, stored, contents.Damage
}

func TestLogIsJoinedWithSnapshot(t *testing.T) {
	for _, test := range []struct {
		name          string
		snapshot      core.Snapshot
		expectedTerms []uint64
	}{
		{"before the log", newSnapshot(1, 1), []uint64{2, 3, 3}},
		{"within the log", newSnapshot(3, 3), []uint64{3}},
		{"at its end", newSnapshot(3, 4), nil},
		{"beyond its end", newSnapshot(3, 9), nil},
		{"in conflict with it", newSnapshot(4, 3), nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			store, disk := createStore(t)
			checkNoError(t, errors.Join(store.Write(newWrite(3, 3, 3)), store.SaveSnapshot(testGroup, test.snapshot)))
			terms, stored, damage := readTerms(t, disk)
			if !slices.Equal(terms, test.expectedTerms) || !reflect.DeepEqual(stored.Snapshot, test.snapshot) || damage != nil ||
				stored.State.Term != 3 || stored.State.Vote != 2 || stored.State.IsIncomplete {
				t.Errorf("got terms %v, %+v, %+v and damage %v, expected terms %v", terms, stored.State, stored.Snapshot, damage, test.expectedTerms)
			}
		})
	}
}

func TestOlderSnapshotDoesNotReplaceNewer(t *testing.T) {
	store, _ := createStore(t)
	checkNoError(t, errors.Join(store.SaveSnapshot(testGroup, newSnapshot(2, 9)), store.SaveSnapshot(testGroup, newSnapshot(2, 5))))
	if snapshot, _, err := store.LoadSnapshot(testGroup); err != nil || snapshot.Position.Index != 9 {
		t.Errorf("got index %d and error %v, expected 9", snapshot.Position.Index, err)
	}
}

func TestFailedSnapshotDoesNotBlockAnOlderOne(t *testing.T) {
	store, disk := createStore(t)
	disk.FailAfter(0)
	if store.SaveSnapshot(testGroup, newSnapshot(2, 9)) == nil {
		t.Fatal("a snapshot was stored on a full disk")
	}
	disk.FailAfter(-1)
	checkNoError(t, store.SaveSnapshot(testGroup, newSnapshot(2, 5)))
	if _, stored, _ := readTerms(t, disk); stored.Snapshot.Position.Index != 5 {
		t.Errorf("got index %d, expected 5", stored.Snapshot.Position.Index)
	}
}

func TestInterruptedWriteIsAtomicAndNotDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 600 {
		store, disk := createStore(t)
		write, expected := newWrite(4, 5, 5), []uint64{2, 2, 5, 5}
		if trial%2 == 0 {
			write = newWrite(2, expected...)
			write.IsCheckpoint, write.Updates[0].Base = true, &core.InitialPosition
		}
		disk.FailAfter(trial / 2 % 6)
		err := store.Write(write)
		terms, stored, damage := readTerms(t, disk.CopyAfterPowerLoss(random))
		if isOld := slices.Equal(terms, []uint64{2, 2}); !slices.Equal(terms, expected) && (err == nil || !isOld) || damage != nil || stored.State.IsIncomplete {
			t.Fatalf("trial %d: write gave %v; then got terms %v, %+v and damage %v", trial, err, terms, stored.State, damage)
		}
		if disk.FailAfter(-1); err != nil && store.Write(newWrite(4, 5)) == nil {
			t.Fatalf("trial %d: the store appended to a file whose write had failed", trial)
		}
	}
}

// A flipped bit in the last frame looks like a torn write. The replica then has an old disk, which recovery handles too.
func TestEveryFlippedBitIsDetected(t *testing.T) {
	store, disk := createStore(t)
	checkNoError(t, errors.Join(store.Write(newWrite(4, 3)), store.SaveSnapshot(testGroup, newSnapshot(2, 2))))
	lastFrameOffset := int(store.logSize)
	checkNoError(t, store.Write(newWrite(5, 4)))
	for name, size := range map[string]int{logName: int(store.logSize), getSnapshotName(testGroup): len(disk.GetFile(getSnapshotName(testGroup)))} {
		intact := disk.GetFile(name)
		for bit := range 8 * size {
			content := slices.Clone(intact)
			content[bit/8] ^= 1 << (bit % 8)
			disk.SetFile(name, content)
			terms, stored, damage := readTerms(t, disk)
			isTorn := name == logName && bit/8 >= lastFrameOffset
			if len(terms) > 2 || !slices.Equal(terms, []uint64{2, 3}[:len(terms)]) || isTorn && len(terms) != 2 ||
				stored.State.IsIncomplete == isTorn || (damage == nil) != isTorn {
				t.Fatalf("bit %d of %s: got terms %v, %+v and damage %v", bit, name, terms, stored.State, damage)
			}
		}
		disk.SetFile(name, intact)
	}
}

func TestMissingFileMakesGroupIncomplete(t *testing.T) {
	for _, name := range []string{logName, getSnapshotName(testGroup)} {
		_, disk := createStore(t)
		checkNoError(t, disk.Remove(name))
		if terms, stored, _ := readTerms(t, disk); terms != nil || !stored.State.IsIncomplete {
			t.Errorf("without %s: got terms %v and %+v, expected an incomplete group without entries", name, terms, stored.State)
		}
	}
}

func TestBootstrapNeedsPermissionAndKeepsExistingData(t *testing.T) {
	initial := map[core.GroupID]core.Membership{testGroup: testMembership}
	if _, contents, err := Open(memoryfs.New(), initial); err != nil || len(contents.Groups) > 0 {
		t.Errorf("an empty disk gave %+v and error %v, expected no group", contents, err)
	}
	_, disk := createStore(t)
	disk.SetFile(config.BootstrapFile, []byte("copied back"))
	if _, contents, err := Open(disk, initial); err != nil || len(contents.Groups[testGroup].Entries) != 2 || disk.GetFile(config.BootstrapFile) != nil {
		t.Errorf("a second bootstrap gave %+v and error %v, expected the old entries and no permission left", contents, err)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	for _, name := range []string{logName, getSnapshotName(testGroup)} {
		_, disk := createStore(t)
		content := disk.GetFile(name)
		binary.LittleEndian.PutUint32(content[8:], formatVersion+1)
		binary.LittleEndian.PutUint32(content[12:], crc32.Checksum(content[:12], castagnoli))
		disk.SetFile(name, content)
		_, _, err := Open(disk, nil)
		if expected := "read " + name + ": unsupported format version 2: this version of serinth reads 1"; !errors.Is(err, ErrUnsupportedVersion) || err.Error() != expected {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

// appendFrame gives payload valid checksums, which a fuzzer would never find.
func appendFrame(file, payload []byte) []byte {
	offset := len(file)
	file = slices.Concat(file, make([]byte, frameHeaderSize), payload)
	putFrameHeader(file[offset:], int64(offset), payload)
	return file
}

func FuzzOpen(f *testing.F) {
	store, disk := createStore(f)
	checkpoint := disk.GetFile(logName)[:store.logSize]
	payload := appendUpdate(nil, newWrite(3, 3, 3).Updates[0])
	f.Add(payload, []byte{})
	f.Add(payload[:len(payload)/2], checkpoint[fileHeaderSize:])
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		disk.SetFile(logName, append(appendFrame(checkpoint, payload), tail...))
		store, contents, err := Open(disk, nil)
		checkNoError(t, err)
		stored := contents.Groups[testGroup]
		for i, entry := range stored.Entries {
			if entry.GetIndex() != stored.Snapshot.Position.Index+1+uint64(i) {
				t.Fatalf("entry %d after the snapshot at %+v has index %d", i, stored.Snapshot.Position, entry.GetIndex())
			}
		}
		update := core.Update{Group: testGroup, State: stored.State, Base: &stored.Snapshot.Position, Entries: stored.Entries}
		checkNoError(t, store.Write(core.Write{IsCheckpoint: true, Updates: []core.Update{update}}))
		_, contents, err = Open(disk, nil)
		checkNoError(t, err)
		reread := update
		if reread.State, reread.Entries = contents.Groups[testGroup].State, contents.Groups[testGroup].Entries; !bytes.Equal(appendUpdate(nil, update), appendUpdate(nil, reread)) {
			t.Fatalf("a checkpoint changed %+v into %+v", update, reread)
		}
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	prefix := encodeSnapshotPrefix(testGroup, newSnapshot(2, 9))
	header := prefix[fileHeaderSize+frameHeaderSize : len(prefix)-frameHeaderSize]
	f.Add(header, []byte("state"), 0)
	f.Add(header[:4], []byte{}, 3)
	f.Fuzz(func(t *testing.T, header, data []byte, cutSize int) {
		file := appendFrame(appendFrame(appendFileHeader(nil, snapshotMagic), header), data)
		snapshot, err := DecodeSnapshot(testGroup, file[:len(file)-min(max(cutSize, 0), len(file))])
		if err != nil {
			return
		}
		again, err := DecodeSnapshot(testGroup, append(encodeSnapshotPrefix(testGroup, snapshot), snapshot.Data...))
		if cutSize > 0 || err != nil || !reflect.DeepEqual(again, snapshot) || !bytes.Equal(snapshot.Data, data) {
			t.Fatalf("with %d bytes cut, accepted %+v, which became %+v with error %v", cutSize, snapshot, again, err)
		}
	})
}
