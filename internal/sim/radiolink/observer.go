package radiolink

import (
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/radio"
)

var _ forward.Observer = (*Radio)(nil)

// Observe implements [forward.Observer]. It writes each report's outcome to the socket of the band's crowd.
func (r *Radio) Observe(outcome forward.Outcome, reports []byte) {
	if outcome == forward.Heard && r.options.UplinkChannels == 0 {
		return // Without collisions, the crowd already knows which copies this gateway hears.
	}
	const maxBatchSize = maxPayloadSize / 2
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(reports) > 0 {
		batch := reports[:min(len(reports), maxBatchSize)]
		reports = reports[len(batch):]
		for index := range r.crowds {
			r.crowds[index].outcomes = append(r.crowds[index].outcomes[:0], byte(outcome))
		}
		for ; len(batch) >= radio.ReportSize; batch = batch[radio.ReportSize:] {
			index, isKnown := r.crowdByBand[(*radio.RawReport)(batch).BandID()]
			if !isKnown {
				r.status.LostOutcomes++
				continue
			}
			crowd := &r.crowds[index]
			crowd.outcomes = append(crowd.outcomes, batch[:radio.ReportSize]...)
		}
		for index := range r.crowds {
			crowd := &r.crowds[index]
			if count := len(crowd.outcomes) / radio.ReportSize; count > 0 && !crowd.send(kindOutcomes, crowd.outcomes) {
				r.status.LostOutcomes += int64(count)
			}
		}
	}
}
