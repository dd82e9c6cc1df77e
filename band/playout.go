package band

import (
	"math"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	// Never is the wake time of a band that has nothing to do.
	Never = radio.LocalTime(math.MaxInt64)

	// pendingCount is the number of future frames that a band buffers.
	pendingCount = 4
	// MaxLead is how long before its play time a band accepts a tile. Together
	// with the time for which a frame stays playable it spans pendingCount frames.
	MaxLead = pendingCount*radio.FrameInterval - radio.MaxBandError

	// HoldTime is how long the LED keeps the last frame's colour.
	HoldTime = 100 * time.Millisecond
	// FadeTime is how long the LED then takes to reach black.
	FadeTime = 200 * time.Millisecond
)

// Verdict is what a band did with a tile.
type Verdict uint8

// The verdicts.
const (
	Accepted     Verdict = iota // Buffered until its play time.
	NotAddressed                // It has no colour for the band's address.
	WrongEpoch                  // It belongs to another time scale than the band's clock.
	Duplicate                   // The same or a newer revision is buffered.
	Suspended                   // The band is asleep, ended or evacuating.
	Unlocked                    // The band's clock is not accurate enough.
	TooLate                     // Its play window has closed, or a later frame has played.
	TooEarly                    // Its play time is more than MaxLead away.
	Incomplete                  // It is another packet of the tile's group, and more are needed to decode.
)

// Play is a frame that the LED starts to show.
type Play struct {
	Epoch    uint32
	Frame    uint32
	Revision uint32
	Color    radio.Color
}

type pendingFrame struct {
	frame    uint32
	revision uint32
	color    radio.Color
	isUsed   bool
}

// player buffers frames until their play time.
type player struct {
	wakeTime radio.LocalTime
	// nextFrame is the lowest frame number that may still play.
	nextFrame uint64
	// pending is indexed by frame number modulo pendingCount.
	pending   [pendingCount]pendingFrame
	revisions revisionFloor
	decoder   radio.Decoder
	shownAt   radio.LocalTime
	shown     radio.Color
}

func (p *player) discardPending() {
	p.pending, p.decoder, p.wakeTime = [pendingCount]pendingFrame{}, radio.Decoder{}, Never
}

// findFirst returns the buffered frame with the lowest number, or nil.
func (p *player) findFirst() *pendingFrame {
	var first *pendingFrame
	for index := range p.pending {
		if slot := &p.pending[index]; slot.isUsed && (first == nil || slot.frame < first.frame) {
			first = slot
		}
	}
	return first
}

// getPlayOffset returns the clock offset at which now would be the play time of
// frame. The band is late by its true offset minus this value.
func getPlayOffset(frame uint32, now radio.LocalTime) time.Duration {
	return radio.GetPlayTime(frame).Sub(radio.VenueTime(now))
}

// ReceiveTile handles a verified tile that arrived at now. It does not modify or
// keep tile.
func (b *Band) ReceiveTile(now radio.LocalTime, tile *radio.Tile) Verdict {
	address, slot := &b.stored.Address, &b.player.pending[tile.Frame%pendingCount]
	switch {
	case !tile.HasTile(address.Tile) || tile.LayoutID != address.LayoutID:
		return NotAddressed
	case tile.Epoch != b.stored.Epoch:
		return WrongEpoch
	case slot.isUsed && slot.frame == tile.Frame && slot.revision >= tile.Revision:
		return Duplicate
	case uint64(tile.Frame) < b.player.nextFrame:
		return TooLate
	case b.mode != radio.ModeShow || b.stored.IsEvacuating:
		return Suspended
	}
	offset, isLocked := b.clock.getOffset(now)
	playOffset := getPlayOffset(tile.Frame, now)
	lead := playOffset - offset.getMidpoint()
	switch {
	case !isLocked:
		return Unlocked
	case offset.high-playOffset > radio.MaxBandError:
		return TooLate
	case lead > MaxLead:
		return TooEarly
	}
	color, hasColor := b.player.decoder.AddSymbol(tile, address)
	if !hasColor && (address.Offset == radio.NoSeat || tile.Tile+uint16(tile.Symbol) == address.Tile) {
		return NotAddressed
	} else if !hasColor {
		return Incomplete
	}
	*slot = pendingFrame{frame: tile.Frame, revision: tile.Revision, color: color, isUsed: true}
	b.player.revisions.add(radio.RevisionBoundary{Frame: tile.Frame, Revision: tile.Revision})
	b.player.wakeTime = min(b.player.wakeTime, now.Add(max(lead, 0)))
	return Accepted
}

// GetWakeTime returns the oscillator reading at which to call Play, or Never.
// Any call that receives a packet or plays a frame can change it, but not to a
// reading before that call's now.
func (b *Band) GetWakeTime() radio.LocalTime { return b.player.wakeTime }

// Play returns the frame to show at now, or false if none is due or the due one
// must be skipped. It checks the play window against now, so a late timer
// causes a skip. The caller must drive the LED immediately.
func (b *Band) Play(now radio.LocalTime) (Play, bool) {
	if now < b.player.wakeTime {
		return Play{}, false
	}
	offset, isLocked := b.clock.getOffset(now)
	var play Play
	var isPlayed bool
	for slot := b.player.findFirst(); slot != nil; slot = b.player.findFirst() {
		playOffset := getPlayOffset(slot.frame, now)
		if lead := playOffset - offset.getMidpoint(); lead > 0 {
			b.player.wakeTime = now.Add(lead)
			return play, isPlayed
		}
		slot.isUsed = false
		// The midpoint has reached the play time, so the interval's early end is
		// within the window whenever its late end is.
		if isLocked && offset.high-playOffset <= radio.MaxBandError && !b.player.revisions.isReplaced(slot.frame, slot.revision) {
			play, isPlayed = Play{Epoch: b.stored.Epoch, Frame: slot.frame, Revision: slot.revision, Color: slot.color}, true
			b.player.nextFrame, b.player.shown, b.player.shownAt = uint64(slot.frame)+1, slot.color, now
			b.reporter.playedCount++
		}
	}
	b.player.wakeTime = Never
	return play, isPlayed
}

// scheduleWake recomputes the wake time after the clock has changed.
func (b *Band) scheduleWake(now radio.LocalTime) {
	b.player.wakeTime = Never
	if slot := b.player.findFirst(); slot != nil {
		lead := getPlayOffset(slot.frame, now) - b.clock.confirmed.offset.getMidpoint()
		b.player.wakeTime = now.Add(max(lead, 0))
	}
}

// GetColor returns what the LED shows at now: white during an evacuation, black
// outside radio.ModeShow, and otherwise the last played colour, held for
// HoldTime and then faded linearly over FadeTime.
func (b *Band) GetColor(now radio.LocalTime) radio.Color {
	remaining := HoldTime + FadeTime - now.Sub(b.player.shownAt)
	switch {
	case b.stored.IsEvacuating:
		return radio.White
	case b.mode != radio.ModeShow || remaining <= 0:
		return radio.Black
	case remaining >= FadeTime:
		return b.player.shown
	}
	scale := func(channel uint8) uint8 { return uint8(time.Duration(channel) * remaining / FadeTime) }
	red, green, blue := b.player.shown.RGB()
	return radio.NewColor(scale(red), scale(green), scale(blue))
}
