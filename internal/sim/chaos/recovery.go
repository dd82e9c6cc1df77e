package chaos

import (
	"fmt"

	"github.com/serinth-live/serinth/internal/sim/check"
)

// A cluster has recovered if each of the show's last seconds meets these figures.
const (
	recoveredSecondCount = 3
	minSectionShare      = 0.99
	maxLagMS             = 2000
)

// CheckRecovery returns an error unless the picture and the totals were back to normal at the end of the show.
func CheckRecovery(summary *check.Summary) error {
	if len(summary.Seconds) < recoveredSecondCount {
		return fmt.Errorf("the summary covers %d seconds, expected at least %d", len(summary.Seconds), recoveredSecondCount)
	}
	for index := len(summary.Seconds) - recoveredSecondCount; index < len(summary.Seconds); index++ {
		if second := summary.Seconds[index]; second.WorstSectionShare < minSectionShare || second.LagMaxMS > maxLagMS || second.Copies == 0 {
			return fmt.Errorf("the cluster did not recover: in second %d the worst section's on-time share is %.4f, the lag %.0f ms and the copy count %d; expected at least %v, at most %d ms and above 0",
				index, second.WorstSectionShare, second.LagMaxMS, second.Copies, minSectionShare, maxLagMS)
		}
	}
	return nil
}
