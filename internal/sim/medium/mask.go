package medium

import (
	"iter"
	"math/bits"
)

// MaxCellSize is the largest number of bands in a cell.
const MaxCellSize = 128

// Mask is a set of bands in one cell, by their offset in that cell.
type Mask [MaxCellSize / 64]uint64

// Add inserts offset.
func (m *Mask) Add(offset int) { m[offset/64] |= 1 << (offset % 64) }

// Remove deletes offset.
func (m *Mask) Remove(offset int) { m[offset/64] &^= 1 << (offset % 64) }

// Contains reports whether offset is in m.
func (m Mask) Contains(offset int) bool { return m[offset/64]>>(offset%64)&1 != 0 }

// IsEmpty reports whether m has no member.
func (m Mask) IsEmpty() bool { return m[0]|m[1] == 0 }

// Count returns the number of members.
func (m Mask) Count() int { return bits.OnesCount64(m[0]) + bits.OnesCount64(m[1]) }

// Intersect returns the members of both m and other.
func (m Mask) Intersect(other Mask) Mask { return Mask{m[0] & other[0], m[1] & other[1]} }

// Subtract returns the members of m that are not in other.
func (m Mask) Subtract(other Mask) Mask { return Mask{m[0] &^ other[0], m[1] &^ other[1]} }

// All yields the members in ascending order.
func (m Mask) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range m {
			for ; word != 0; word &= word - 1 {
				if !yield(index*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// AllBands contains every offset.
var AllBands = Mask{^uint64(0), ^uint64(0)}
