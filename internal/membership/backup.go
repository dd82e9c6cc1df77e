package membership

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
)

// A backup is a ZIP archive, which has a checksum for each of its files:
//
//	manifest.json  a Manifest
//	control        the control log's snapshot
//	shards/N       the snapshot of shard N
//	blobs/HASH     each venue, plan and media file that the control log refers to
const (
	backupFormatVersion = 1
	manifestName        = "manifest.json"
	controlName         = "control"
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	CreatedAt     time.Time `json:"created_at"`
	// KeyID identifies the cluster's keys. A restored cluster must have the same ones, because the bands do.
	KeyID        string               `json:"key_id"`
	Membership   control.Membership   `json:"membership"`
	Event        uint32               `json:"event"`
	GatewayCount int                  `json:"gateway_count"`
	Control      consensus.Position   `json:"control"`
	Shards       []consensus.Position `json:"shards"`
	Blobs        []control.Hash       `json:"blobs"`
	// MissingBlobs are referred to, but no hub had them.
	MissingBlobs []control.Hash `json:"missing_blobs,omitempty"`
}

func getKeyID(secrets config.Secrets) string {
	return fmt.Sprintf("%x", sha256.Sum256(secrets.BandMasterKey[:]))
}

func getShardName(shard int) string { return fmt.Sprint("shards/", shard) }

func getBlobName(hash control.Hash) string { return "blobs/" + hex.EncodeToString(hash[:]) }

// TakeBackup returns an archive with everything that was acknowledged before the call.
func TakeBackup(ctx context.Context, env *platform.Environment, endpoint *transport.Endpoint, machine *control.Machine, group *consensus.Group) ([]byte, error) {
	if err := machine.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	venueIndex := machine.Venue.Get().Index
	state, err := group.TakeBackup(ctx)
	if err != nil {
		return nil, err
	}
	manifest := Manifest{FormatVersion: backupFormatVersion, CreatedAt: env.Clock.Wall().UTC(), KeyID: getKeyID(env.Config.Secrets), Control: state.Position}
	membership := machine.Membership.Get()
	manifest.Membership, manifest.Event = membership.GetTarget(), machine.Event.Get().Number
	if loaded := machine.LoadedVenue.Get(); loaded != nil {
		manifest.GatewayCount = len(loaded.Venue.Gateways)
	}
	files := map[string][]byte{controlName: state.Data}
	shards := surveyNodes(ctx, endpoint, membership.Aggregators)
	for shard := range membership.Shards {
		leader, isFound := shards.findLeader(consensus.GroupID(shard))
		if !isFound {
			return nil, fmt.Errorf("shard %d has no leader", shard)
		}
		backup, err := fetchBackup(ctx, endpoint, leader.node, consensus.GroupID(shard))
		if err != nil {
			return nil, fmt.Errorf("back up shard %d on %s: %w", shard, leader.node.Name, err)
		}
		manifest.Shards, files[getShardName(shard)] = append(manifest.Shards, backup.Position), backup.Data
	}
	// Otherwise the shards could hold bindings that the backup's venue does not have.
	if err := machine.ReadBarrier(ctx); err != nil {
		return nil, err
	} else if machine.Venue.Get().Index != venueIndex {
		return nil, errors.New("the venue or its bindings changed during the backup; try again")
	}
	hashes, err := control.FindBlobReferences(state.Data)
	if err != nil {
		return nil, err
	}
	for _, hash := range hashes {
		if data, err := machine.Blobs.Get(ctx, hash); err == nil {
			manifest.Blobs, files[getBlobName(hash)] = append(manifest.Blobs, hash), data
		} else if ctx.Err() != nil {
			return nil, err
		} else { // A user's text can have the form of a hash.
			manifest.MissingBlobs = append(manifest.MissingBlobs, hash)
		}
	}
	if files[manifestName], err = json.MarshalIndent(manifest, "", "  "); err != nil {
		return nil, err
	}
	return encodeArchive(files)
}

// encodeArchive does not compress, because the hub is rendering meanwhile.
func encodeArchive(files map[string][]byte) ([]byte, error) {
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for name, data := range files {
		file, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
		if err == nil {
			_, err = file.Write(data)
		}
		if err != nil {
			return nil, err
		}
	}
	err := archive.Close()
	return buffer.Bytes(), err
}

// Backup is the verified content of an archive.
type Backup struct {
	Manifest
	control []byte
	shards  [][]byte
	blobs   [][]byte
}

// ParseBackup reads the result of [TakeBackup].
func ParseBackup(data []byte) (*Backup, error) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, fmt.Errorf("not a backup: %w", err)
	}
	var errs []error
	readFile := func(name string) []byte {
		var content []byte
		file, err := archive.Open(name)
		if err == nil { // Unlike fs.ReadFile, this does not allocate the size that a damaged archive claims.
			defer file.Close()
			content, err = io.ReadAll(file)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("read %s in the backup: %w", name, err))
		}
		return content
	}
	backup := &Backup{}
	if err := json.Unmarshal(readFile(manifestName), &backup.Manifest); len(errs) > 0 {
		return nil, errs[0]
	} else if backup.FormatVersion != backupFormatVersion {
		return nil, fmt.Errorf("backup has format_version %d, but this version of serinth reads %d", backup.FormatVersion, backupFormatVersion)
	} else if err != nil {
		return nil, fmt.Errorf("decode %s: %w", manifestName, err)
	}
	backup.control = readFile(controlName)
	for shard := range backup.Shards {
		backup.shards = append(backup.shards, readFile(getShardName(shard)))
	}
	for _, hash := range backup.Blobs {
		backup.blobs = append(backup.blobs, readFile(getBlobName(hash)))
	}
	if len(errs) > 0 {
		return nil, errs[0]
	}
	return backup, nil
}
