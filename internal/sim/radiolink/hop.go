package radiolink

// relativeDriftDivisor bounds the rate difference of two machines' monotonic clocks at 1/2000, which is
// the 500 ppm by which NTP may slew one.
const relativeDriftDivisor = 2000

// offsetBound is an upper bound on the local clock minus a peer's clock. A message cannot arrive before
// it was sent, so each one gives a bound, and the fastest recent one gives the tightest.
type offsetBound struct {
	offset, measuredAt int64
	isSet              bool
}

// observe records a message that left at sentAt on the peer's clock and arrived at now on the local one.
func (b *offsetBound) observe(sentAt, now int64) {
	if offset := now - sentAt; !b.isSet || offset < b.get(now) {
		*b = offsetBound{offset: offset, measuredAt: now, isSet: true}
	}
}

// get returns the bound at now, widened by the drift since its measurement.
func (b *offsetBound) get(now int64) int64 {
	return b.offset + (now-b.measuredAt)/relativeDriftDivisor
}

// estimateOffset returns the crowd's clock minus the gateway's, and the largest error of that estimate,
// from the bound that each end has measured.
func estimateOffset(crowdBound, gatewayBound int64) (offset, maxError int64) {
	roundTrip := crowdBound + gatewayBound
	return crowdBound - roundTrip/2, (max(roundTrip, -roundTrip) + 1) / 2
}
