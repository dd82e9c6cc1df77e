package dedup

const (
	// WindowSize is the number of sequence numbers, up to a boot's highest, that can still be judged.
	WindowSize = 256
	// RetainedBootCount is the number of a band's newest boots that can still be judged.
	RetainedBootCount = 8
)

// bootState is what a shard remembers of one boot of one band.
type bootState struct {
	number          uint16
	highestSequence uint32
	// shakes is the highest cumulative count that the boot has reported.
	shakes uint32
	// window is a ring: bit s % WindowSize is set if sequence number s was counted (RFC 6479).
	window [WindowSize / 64]uint64
}

// isBelowWindow reports whether the window has forgotten if sequence was counted.
func (b *bootState) isBelowWindow(sequence uint32) bool {
	return sequence < b.highestSequence && b.highestSequence-sequence >= WindowSize
}

// markSequence records sequence, which must not be below the window, and reports whether it is new.
func (b *bootState) markSequence(sequence uint32) bool {
	word, mask := &b.window[sequence%WindowSize/64], uint64(1)<<(sequence%64)
	if sequence <= b.highestSequence {
		isNew := *word&mask == 0
		*word |= mask
		return isNew
	}
	if sequence-b.highestSequence >= WindowSize {
		clear(b.window[:])
	} else {
		for skipped := b.highestSequence + 1; skipped != sequence; skipped++ {
			b.window[skipped%WindowSize/64] &^= 1 << (skipped % 64)
		}
	}
	b.highestSequence = sequence
	*word |= mask
	return true
}

// mergeShakes merges a cumulative count by maximum and returns the increase.
func (b *bootState) mergeShakes(cumulativeShakes uint32) uint32 {
	merged := max(b.shakes, cumulativeShakes)
	increase := merged - b.shakes
	b.shakes = merged
	return increase
}
