package mediastore

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultGCPercent = 100
	minGCPercent     = 5
)

// excludeFromHeapGrowth keeps clips of clipSize bytes from doubling the hub's memory. The collector lets
// the heap grow by a share of everything that is live, although clips neither change nor need scanning.
// The lower share gives the rest of the heap the same headroom as without them.
func excludeFromHeapGrowth(clipSize int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(getGCPercent(clipSize, int(live[0].Value.Uint64())))
}

func getGCPercent(clipSize, liveSize int) int {
	return max(minGCPercent, defaultGCPercent-defaultGCPercent*clipSize/max(1, liveSize))
}
