package control

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/serinth-live/serinth/internal/platform"
)

// membershipCacheName holds the last membership that a node saw, so that
// it finds the hubs again after all those in its configuration were replaced.
const membershipCacheName = "membership.json"

type membershipCache struct {
	FormatVersion int             `json:"format_version"`
	Checksum      Hash            `json:"checksum"`
	Membership    json.RawMessage `json:"membership"`
}

func saveMembership(fileSystem platform.FS, membership Membership) error {
	encoded, err := json.Marshal(membership)
	if err != nil {
		return err
	}
	data, err := json.Marshal(membershipCache{fileFormatVersion, sha256.Sum256(encoded), encoded})
	if err != nil {
		return err
	}
	return platform.ReplaceFile(fileSystem, membershipCacheName, data)
}

func loadMembership(fileSystem platform.FS) (membership Membership, err error) {
	data, err := platform.ReadFile(fileSystem, membershipCacheName)
	if err != nil {
		return membership, err
	}
	var cache membershipCache
	if err := json.Unmarshal(data, &cache); err != nil {
		return membership, err
	} else if err := checkFormatVersion(cache.FormatVersion, fileFormatVersion); err != nil {
		return membership, err
	} else if sha256.Sum256(cache.Membership) != cache.Checksum {
		return membership, fmt.Errorf("content does not match the checksum %s", cache.Checksum)
	}
	return membership, json.Unmarshal(cache.Membership, &membership)
}

// loadInitialView returns the view of the configuration, with the cached membership if there is one.
func loadInitialView(env *platform.Environment) *View {
	view := NewInitialView(env.Config.Cluster)
	if membership, err := loadMembership(env.FS); err == nil {
		view.Membership = membership
	} else if !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("using the configured membership", "file", membershipCacheName, "error", err)
	}
	return view
}
