package medium

import (
	"cmp"
	"math"
	"slices"
)

// CollisionFilter models the receive channels of one gateway as pure ALOHA without capture:
// packets that overlap on a channel are all lost. T is the packet.
type CollisionFilter[T any] struct {
	airtime int64
	pending []uplinkPacket[T]
	// previousStart holds the start of the newest released packet on each channel.
	previousStart  []int64
	collisionCount int64
}

type uplinkPacket[T any] struct {
	start   int64
	channel int
	packet  T
}

// NewCollisionFilter returns a filter for channelCount channels and packets that last airtime.
func NewCollisionFilter[T any](channelCount int, airtime int64) *CollisionFilter[T] {
	return &CollisionFilter[T]{airtime: airtime, previousStart: slices.Repeat([]int64{math.MinInt64 / 2}, channelCount)}
}

// Add queues a packet that starts at time start, on the channel given by hash modulo the channel count.
func (f *CollisionFilter[T]) Add(start int64, hash uint32, packet T) {
	f.pending = append(f.pending, uplinkPacket[T]{start, int(hash % uint32(len(f.previousStart))), packet})
}

// Release appends to survivors the queued packets that end by watermark and overlap no other.
// The caller must have added every packet that starts before watermark.
func (f *CollisionFilter[T]) Release(survivors []T, watermark int64) []T {
	slices.SortFunc(f.pending, func(a, b uplinkPacket[T]) int {
		return cmp.Or(cmp.Compare(a.channel, b.channel), cmp.Compare(a.start, b.start))
	})
	keptCount := 0
	for index, current := range f.pending {
		if current.start+f.airtime > watermark {
			f.pending[keptCount] = current
			keptCount++
			continue
		}
		gap := current.start - f.previousStart[current.channel]
		hasCollided := -f.airtime < gap && gap < f.airtime
		if index+1 < len(f.pending) {
			next := &f.pending[index+1]
			hasCollided = hasCollided || next.channel == current.channel && next.start < current.start+f.airtime
		}
		f.previousStart[current.channel] = current.start
		if hasCollided {
			f.collisionCount++
		} else {
			survivors = append(survivors, current.packet)
		}
	}
	f.pending = f.pending[:keptCount]
	return survivors
}

// GetCollisionCount returns the number of packets lost so far.
func (f *CollisionFilter[T]) GetCollisionCount() int64 { return f.collisionCount }
