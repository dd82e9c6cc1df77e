package platform

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"

	"github.com/serinth-live/serinth/internal/config"
)

// The identity file says who may open a data directory. Every version keeps its first and last line:
//
//	format_version 1
//	hub of Serinth cluster 1a2b3c4d
//	CRC-32 of the lines above, as 8 hexadecimal digits
const (
	identityFile = "identity"
	// directoryFormatVersion rises with the format of any file in a data directory. It also covers the files that a node
	// would otherwise discard and fetch again, so an older version refuses a newer directory before it changes anything.
	// The control log's entries and snapshots are exempt, because a newer one stops an older hub by itself.
	directoryFormatVersion = 1
	identityChecksumSize   = 9
)

func appendIdentityChecksum(text []byte) []byte {
	return fmt.Appendf(bytes.Clone(text), "%08x\n", crc32.ChecksumIEEE(text))
}

func describeOwner(node *config.Node) (string, error) {
	block, _ := pem.Decode([]byte(node.TLS.Authority))
	if block == nil {
		return "", errors.New("tls.authority contains no PEM certificate")
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return "", fmt.Errorf("tls.authority: %w", err)
	}
	return fmt.Sprintf("%s of %s", node.Name.Role(), authority.Subject.CommonName), nil
}

// claimDirectory refuses the data of another format version, role or cluster. Raft would take another cluster's
// log for a part of its own. A missing or damaged file is written again, because a node must start on a failing disk.
func claimDirectory(fileSystem FS, owner string, logger *slog.Logger) error {
	stored, err := ReadFile(fileSystem, identityFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the data directory's identity", "error", err)
		return nil
	}
	text := stored[:max(0, len(stored)-identityChecksumSize)]
	versionLine, ownerLine, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
	expectedVersionLine := fmt.Sprint("format_version ", directoryFormatVersion)
	switch {
	case !bytes.Equal(appendIdentityChecksum(text), stored):
		if err := ReplaceFile(fileSystem, identityFile, appendIdentityChecksum([]byte(expectedVersionLine+"\n"+owner+"\n"))); err != nil {
			logger.Warn("cannot write the data directory's identity", "error", err)
		}
	case string(versionLine) != expectedVersionLine:
		return fmt.Errorf("it has %s, but this version of serinth reads %d", versionLine, directoryFormatVersion)
	case string(ownerLine) != owner:
		return fmt.Errorf("it holds the data of %q, expected %q; move that data away, or use its own node.yaml", ownerLine, owner)
	}
	return nil
}
