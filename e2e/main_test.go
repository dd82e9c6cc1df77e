package e2e

import (
	"testing"

	"github.com/serinth-live/serinth/internal/sim/simtest"
)

func TestMain(m *testing.M) { simtest.Main(m) }
