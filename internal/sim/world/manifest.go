package world

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

// Manifest is the constant description of a run, as one machine sees it.
type Manifest struct {
	// RunID is equal on all machines of a run, and keeps processes of different runs apart.
	RunID    string
	Scenario *scenario.Scenario
	// Cluster lists the hubs, with their API URLs, and the aggregators.
	Cluster config.Cluster
	Crowds  []Crowd
	// APIToken is the operator token, and CertificatePEM the root certificate for HTTPS.
	APIToken, CertificatePEM string
	// SupervisorAddress serves the [State] to this machine's processes.
	SupervisorAddress string
	// ResultDirectory holds one subdirectory for each writer of results.
	ResultDirectory string
	// IsDemo is set for a run that has no end and no checker.
	IsDemo bool
}

// Crowd is one crowd process and its region. Gateways dial its Address.
type Crowd struct {
	config.Member
	// The region is the tiles from FirstTile to before EndTile of the venue's tiling.
	FirstTile, EndTile int
	// Gateways holds the index of every gateway within radio range of a seat of the region, in ascending order.
	Gateways []int
}

// GetResultDirectory returns the directory to which the process called name writes its results.
func (m *Manifest) GetResultDirectory(name config.Name) string {
	return filepath.Join(m.ResultDirectory, name.DirectoryName())
}

// Write saves the manifest, which contains a token, so that only its owner can read it.
func (m *Manifest) Write(path string) error {
	data, err := json.Marshal(m)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, data, 0o600)
}

// ReadManifest reads the file that [Manifest.Write] saved.
func ReadManifest(path string) (*Manifest, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if manifest.Scenario == nil {
		return nil, fmt.Errorf("%s: not a simulator manifest: Scenario is missing", path)
	}
	return &manifest, nil
}
