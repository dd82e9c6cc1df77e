package render

import (
	"slices"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

// podiumColors are gold, silver and bronze.
var podiumColors = [...]color{0xffc400, 0xe1e8f5, 0xe0621a}

// newLeaderboard lights the three leading sections in the podium's colours, and the following ones
// in a colour that dims with rank. The leader pulses once a second.
func newLeaderboard(g *geometry, params *show.Params) effect {
	foreground, background := parseColor(params.Color, "#1e78ff"), parseColor(params.Background, "#03061a")
	return func(at moment) shader {
		sectionColors := slices.Repeat([]color{background}, len(g.sectionIndexes))
		for rank, name := range at.standings {
			index, exists := g.sectionIndexes[name]
			switch {
			case !exists:
			case rank == 0:
				step := int(at.elapsed%radio.FrameRate) * 2 * int(show.FullLevel) / radio.FrameRate
				triangle := show.Level(min(step, 2*int(show.FullLevel)-step))
				sectionColors[index] = mixColors(podiumColors[0], 0xffffff, smoothStep(triangle)/2)
			case rank < len(podiumColors):
				sectionColors[index] = podiumColors[rank]
			default:
				level := int(show.FullLevel) * (show.MaxStandingCount + len(podiumColors) - rank) / show.MaxStandingCount
				sectionColors[index] = mixColors(background, foreground, show.Level(level))
			}
		}
		return func(seats []int32, rgb []byte) {
			for i, seat := range seats {
				setColor(rgb, i, sectionColors[g.seats[seat].section])
			}
		}
	}
}
