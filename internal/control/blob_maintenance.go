package control

import (
	"context"
	"errors"
	"regexp"
	"time"
)

const (
	blobMaintenanceInterval = 2 * time.Second
	// blobRetention is far longer than the time between a Put and the command that references the blob.
	blobRetention = time.Hour
)

// hashPattern finds references in a section's JSON, so that no owner of a section can forget to declare one.
// It also matches a user's text that has the form of a hash, which costs only a failed fetch.
var hashPattern = regexp.MustCompile(`"(` + hashPrefix + `[0-9a-f]{64})"`)

// sectionReferences holds the hashes in one section, valid until changed is closed.
type sectionReferences struct {
	hashes  []Hash
	changed <-chan struct{}
}

// blobMaintenance is the state that passes of [blobMaintenance.run] share.
type blobMaintenance struct {
	blobs      *Blobs
	references map[string]sectionReferences
	isVerified map[Hash]bool
}

func (b *Blobs) runMaintenance(ctx context.Context) {
	maintenance := blobMaintenance{blobs: b, references: map[string]sectionReferences{}}
	ticker := time.NewTicker(blobMaintenanceInterval)
	defer ticker.Stop()
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if !b.machine.IsCaughtUp() { // Old sections would leave current blobs unreferenced.
			continue
		}
		err := maintenance.run(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			b.machine.env.Logger.Warn("blob maintenance failed", "error", err)
		}
		hasFailed = err != nil
	}
}

// run copies each referenced blob that is missing or damaged from another hub, and deletes unused ones.
func (m *blobMaintenance) run(ctx context.Context) error {
	hashes, err := m.findReferences()
	if err != nil {
		return err
	}
	err = m.blobs.files.removeUnused(hashes, blobRetention)
	isVerified := map[Hash]bool{}
	for _, hash := range hashes {
		var repairErr error
		if !m.isVerified[hash] && !isVerified[hash] {
			repairErr = m.repairBlob(ctx, hash)
		}
		isVerified[hash], err = repairErr == nil, errors.Join(err, repairErr)
	}
	m.isVerified = isVerified
	return err
}

func (m *blobMaintenance) repairBlob(ctx context.Context, hash Hash) error {
	if _, err := m.blobs.files.read(hash); err == nil {
		return nil
	}
	data, err := m.blobs.fetchBlob(ctx, hash)
	if err != nil {
		return err
	}
	return m.blobs.files.write(hash, data)
}

func (m *blobMaintenance) findReferences() ([]Hash, error) {
	var hashes []Hash
	for name, section := range m.blobs.machine.sections {
		references := m.references[name]
		if changed := section.Changed(); changed != references.changed {
			data, err := section.encode()
			if err != nil {
				return nil, err
			}
			references = sectionReferences{hashes: findHashes(data), changed: changed}
			m.references[name] = references
		}
		hashes = append(hashes, references.hashes...)
	}
	return hashes, nil
}

func findHashes(section []byte) (hashes []Hash) {
	for _, match := range hashPattern.FindAllSubmatch(section, -1) {
		var hash Hash
		if hash.UnmarshalText(match[1]) == nil && !hash.IsZero() {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}
