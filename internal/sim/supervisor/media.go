package supervisor

import (
	"context"
	"fmt"
	"os"
)

// uploadMedia adds the scenario's media to the cluster's library.
func (m *Machine) uploadMedia(ctx context.Context) error {
	for name, path := range m.options.Scenario.Media {
		file, err := os.ReadFile(path)
		if err == nil {
			_, err = m.API.PutMedia(ctx, name, file)
		}
		if err != nil {
			return fmt.Errorf("media %q: %w", name, err)
		}
	}
	return nil
}
