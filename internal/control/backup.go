package control

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/platform"
)

// FindBlobReferences returns the hashes that the sections of an encoded snapshot refer to.
func FindBlobReferences(encoded []byte) ([]Hash, error) {
	var s snapshot
	if err := json.Unmarshal(encoded, &s); err != nil {
		return nil, fmt.Errorf("decode control snapshot: %w", err)
	}
	var hashes []Hash
	for _, data := range s.Sections {
		hashes = append(hashes, findHashes(data)...)
	}
	slices.SortFunc(hashes, func(a, b Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes), nil
}

// WriteBlob stores a blob in the data directory of a hub that is not running.
func WriteBlob(fileSystem platform.FS, hash Hash, data []byte) error {
	if err := hash.verify(data); err != nil {
		return err
	}
	return writeBlobFile(fileSystem, hash, data)
}

// EditSection returns an encoded snapshot in which edit has changed the section name, whose type is S.
func EditSection[S any](encoded []byte, name string, edit func(*S)) ([]byte, error) {
	var s snapshot
	if err := json.Unmarshal(encoded, &s); err != nil {
		return nil, fmt.Errorf("decode control snapshot: %w", err)
	} else if err := checkFormatVersion(s.FormatVersion, formatVersion); err != nil {
		return nil, err
	}
	var state S
	err := json.Unmarshal(s.Sections[name], &state)
	if err == nil {
		edit(&state)
		s.Sections[name], err = json.Marshal(state)
	}
	if err != nil {
		return nil, fmt.Errorf("edit control section %s: %w", name, err)
	}
	return json.Marshal(s)
}
