package render

import (
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// Sizes of a spot, in millimetres.
const (
	spotCoreRadius  = 2500
	spotRadius      = 26_000
	spotRingSpacing = 8192
)

// newSpot lights the seats at center, and draws rings that close in on it once a second.
func newSpot(g *geometry, center venue.Point, foreground, background color, elapsed uint32) shader {
	ringOffset := int64(elapsed%radio.FrameRate) * spotRingSpacing / radio.FrameRate
	return func(seats []int32, rgb []byte) {
		for i, seat := range seats {
			var level int64
			if distance := getDistance(&g.venue.Seats[seat], center); distance <= spotCoreRadius {
				level = int64(show.FullLevel)
			} else if distance < spotRadius {
				ring := spotRingSpacing - (distance+ringOffset)%spotRingSpacing
				level = int64(show.FullLevel) * ring * ring / (spotRingSpacing * spotRingSpacing) * (spotRadius - distance) / spotRadius
			}
			setColor(rgb, i, mixColors(background, foreground, show.Level(level)))
		}
	}
}

// newIdentify draws a spot where the venue says that a gateway is.
func newIdentify(g *geometry, params *show.Params) effect {
	foreground, background := parseColor(params.Color, "#30ff70"), parseColor(params.Background, "#000018")
	gateway := g.venue.FindGateway(params.Gateway)
	return func(at moment) shader {
		if gateway == nil { // A later import removed it.
			return newFill(background)
		}
		return newSpot(g, venue.Point{X: gateway.X, Y: gateway.Y}, foreground, background, at.elapsed)
	}
}

// newWinner lights the winning section, or draws a spot whose centre is the winning seat, in white.
func newWinner(g *geometry, params *show.Params) effect {
	foreground, background := parseColor(params.Color, "#ffc400"), parseColor(params.Background, "#03061a")
	return func(at moment) shader {
		if params.Target == show.TargetSection {
			sections := newSectionColors(g, background)
			sections.setColor(at.standings.WinnerSection, getPulseColor(foreground, at.elapsed))
			return sections.shadeSeats
		}
		winner := getOrDefault(at.standings.WinnerSeat, -1)
		if winner < 0 || int(winner) >= len(g.seats) {
			return newFill(background)
		}
		spot := newSpot(g, venue.Point{X: g.venue.Seats[winner].X, Y: g.venue.Seats[winner].Y}, foreground, background, at.elapsed)
		return func(seats []int32, rgb []byte) {
			spot(seats, rgb)
			for i, seat := range seats {
				if seat == winner {
					setColor(rgb, i, 0xffffff)
				}
			}
		}
	}
}
