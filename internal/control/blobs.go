package control

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	// MaxBlobSize is the largest blob.
	MaxBlobSize = 256 << 20
	// blobTransferTimeout allows MaxBlobSize at about 20 Mbit/s.
	blobTransferTimeout = 2 * time.Minute
)

// Blobs stores immutable data that is too large for the log, by its hash.
//
// Put a blob first, and then commit a command that stores its [Hash] in a section. Every hub keeps a
// copy of each blob whose hash appears in any section, and deletes the others after an hour.
type Blobs struct {
	machine *Machine
	files   *blobFiles
}

func newBlobs(m *Machine) *Blobs {
	b := &Blobs{machine: m, files: &blobFiles{env: m.env, lastUsedAt: map[string]time.Duration{}}}
	m.endpoint.HandleHTTP("PUT /blobs/{hash}", hubRoles, newBlobHandler(func(_ http.ResponseWriter, r *http.Request, hash Hash) error {
		data, err := readBlob(r.Body, r.ContentLength, hash)
		if err != nil {
			return err
		}
		return b.files.write(hash, data)
	}))
	m.endpoint.HandleHTTP("GET /blobs/{hash}", hubRoles, newBlobHandler(func(w http.ResponseWriter, _ *http.Request, hash Hash) error {
		data, err := b.files.read(hash)
		if err == nil {
			w.Header().Set("Content-Length", strconv.Itoa(len(data)))
			_, _ = w.Write(data) // The receiver verifies the hash.
		}
		return err
	}))
	transport.HandleCall(m.endpoint, copyBlobsMethod, hubRoles, b.handleCopyRequest)
	return b
}

func newBlobHandler(handle func(http.ResponseWriter, *http.Request, Hash) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var hash Hash
		if err := hash.UnmarshalText([]byte(r.PathValue("hash"))); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if err := handle(w, r, hash); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}
}

func readBlob(reader io.Reader, size int64, hash Hash) ([]byte, error) {
	if size < 0 || size > MaxBlobSize {
		return nil, fmt.Errorf("content length is %d, expected 0 to %d", size, MaxBlobSize)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, err
	}
	return data, hash.verify(data)
}

// Put returns once data is durable on a majority of the voters. It keeps data, which the caller must not modify.
func (b *Blobs) Put(ctx context.Context, data []byte) (Hash, error) {
	if len(data) > MaxBlobSize {
		return Hash{}, Reject(fmt.Errorf("blob has %d bytes, limit %d", len(data), MaxBlobSize))
	}
	hash := Hash(sha256.Sum256(data))
	voters := b.machine.Membership.Get().GetVoters()
	results := make(chan error, len(voters))
	for _, voter := range voters {
		go func() { results <- b.storeOnHub(context.WithoutCancel(ctx), voter, hash, data) }()
	}
	majority := len(voters)/2 + 1
	var failures []error
	for storedCount := 0; storedCount < majority; {
		select {
		case <-ctx.Done():
			return Hash{}, fmt.Errorf("store blob on a majority of hubs: %w", ctx.Err())
		case err := <-results:
			if err == nil {
				storedCount++
			} else if failures = append(failures, err); len(voters)-len(failures) < majority {
				return Hash{}, fmt.Errorf("store blob on a majority of hubs: %w", errors.Join(failures...))
			}
		}
	}
	return hash, nil
}

func (b *Blobs) storeOnHub(ctx context.Context, hub config.Member, hash Hash, data []byte) error {
	if hub.Name == b.machine.env.Config.Name {
		return b.files.write(hash, data)
	}
	return b.transferBlob(ctx, hub, http.MethodPut, hash, data, func(*http.Response) error { return nil })
}

func (b *Blobs) transferBlob(ctx context.Context, hub config.Member, method string, hash Hash, body []byte, readResponse func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, blobTransferTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "/blobs/"+hash.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := b.machine.endpoint.DoHTTP(hub, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return readResponse(response)
}

// Get returns the verified content of a blob, from this hub's disk or else from another hub.
func (b *Blobs) Get(ctx context.Context, hash Hash) ([]byte, error) {
	if data, err := b.files.read(hash); err == nil {
		return data, nil
	}
	return b.fetchBlob(ctx, hash)
}

func (b *Blobs) fetchBlob(ctx context.Context, hash Hash) ([]byte, error) {
	others := slices.DeleteFunc(slices.Clone(b.machine.Membership.Get().Hubs), func(hub config.Member) bool {
		return hub.Name == b.machine.env.Config.Name
	})
	data, err := callFirstAvailable(ctx, others, func(ctx context.Context, hub config.Member) (data []byte, err error) {
		err = b.transferBlob(ctx, hub, http.MethodGet, hash, nil, func(response *http.Response) error {
			data, err = readBlob(response.Body, response.ContentLength, hash)
			return err
		})
		return data, err
	})
	if err != nil {
		return nil, fmt.Errorf("fetch blob %s: %w", hash, err)
	}
	return data, nil
}
