package membership

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venueclock"
)

var backupTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// createArchive returns a backup of a cluster with one shard, whose manifest edit may change.
func createArchive(t testing.TB, edit func(*Manifest)) []byte {
	t.Helper()
	manifest := Manifest{FormatVersion: backupFormatVersion, CreatedAt: backupTime, Event: 4, Control: consensus.Position{Term: 2, Index: 50}, Shards: []consensus.Position{{Term: 2, Index: 9}}}
	edit(&manifest)
	encoded, err := json.Marshal(manifest)
	if err != nil {
		t.Fatal(err)
	}
	state := `{"format_version":1,"sections":{"clock":{"lease_frame":7000},"membership":{},"event":{"number":4}}}`
	archive, err := encodeArchive(map[string][]byte{manifestName: encoded, controlName: []byte(state), getShardName(0): []byte("shard state")})
	if err != nil {
		t.Fatal(err)
	}
	return archive
}

func TestUnusableBackupIsRefused(t *testing.T) {
	valid := createArchive(t, func(*Manifest) {})
	for expected, archive := range map[string][]byte{
		"not a backup":                          valid[:len(valid)-30],
		"shards/0 in the backup: zip: checksum": bytes.Replace(valid, []byte("shard state"), []byte("shard stale"), 1),
		"format_version 2":                      createArchive(t, func(m *Manifest) { m.FormatVersion++ }),
		"read shards/1":                         createArchive(t, func(m *Manifest) { m.Shards = append(m.Shards, m.Control) }),
	} {
		if _, err := ParseBackup(archive); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func newRestoration(t *testing.T) (*Backup, RestoreOptions) {
	t.Helper()
	cluster := transporttest.NewCluster(t, 1, 1)
	cluster.ShardCount = 1
	backup, err := ParseBackup(createArchive(t, func(m *Manifest) { m.KeyID = getKeyID(cluster.Authority.Secrets()) }))
	if err != nil {
		t.Fatal(err)
	}
	return backup, RestoreOptions{Authority: cluster.Authority, Cluster: cluster.Cluster, Event: 5, Now: backupTime.Add(7 * 24 * time.Hour), Directory: t.TempDir()}
}

func TestRefusedRestoreWritesNothing(t *testing.T) {
	for expected, edit := range map[string]func(*RestoreOptions){
		"other keys":                 func(o *RestoreOptions) { o.Authority, _ = config.NewAuthority([32]byte{1}) },
		"shard count is 2":           func(o *RestoreOptions) { o.Cluster.ShardCount = 2 },
		"event is 4, expected 5":     func(o *RestoreOptions) { o.Event = 4 },
		"check this machine's clock": func(o *RestoreOptions) { o.Now = o.Now.AddDate(10, 0, 0) },
	} {
		backup, options := newRestoration(t)
		edit(&options)
		err := backup.Restore(options)
		if files, _ := os.ReadDir(options.Directory); err == nil || !strings.Contains(err.Error(), expected) || len(files) > 0 {
			t.Errorf("got error %v and %d files, expected %q and none", err, len(files), expected)
		}
	}
}

func TestRestoreSkipsFramesThatTheLostClusterCouldHaveUsed(t *testing.T) {
	backup, options := newRestoration(t)
	_, state, err := backup.advanceControlState(options)
	if err != nil {
		t.Fatal(err)
	}
	var clock venueclock.State
	if _, err := control.EditSection(state.Data, "clock", func(section *venueclock.State) { clock = *section }); err != nil {
		t.Fatal(err)
	}
	if weekSeconds := uint32(7 * 24 * 3600); clock.LeaseFrame <= 7000+30*weekSeconds || state.Position.Index <= 50+uint64(weekSeconds) {
		t.Errorf("a week later, the lease is frame %d and the position %+v", clock.LeaseFrame, state.Position)
	}
}

func FuzzParseBackup(f *testing.F) {
	valid := createArchive(f, func(*Manifest) {})
	f.Add(valid)
	f.Add(valid[:len(valid)/2])
	f.Fuzz(func(t *testing.T, archive []byte) {
		if backup, err := ParseBackup(archive); err == nil && (len(backup.shards) != len(backup.Shards) || len(backup.blobs) != len(backup.Blobs)) {
			t.Fatalf("accepted %d shards and %d blobs for the manifest %+v", len(backup.shards), len(backup.blobs), backup.Manifest)
		}
	})
}
