package render

import (
	"slices"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

// podiumColors are gold, silver and bronze.
var podiumColors = [...]color{0xffc400, 0xe1e8f5, 0xe0621a}

// sectionColors has one colour for each section.
type sectionColors struct {
	geometry *geometry
	colors   []color
}

func newSectionColors(g *geometry, background color) sectionColors {
	return sectionColors{g, slices.Repeat([]color{background}, len(g.sectionIndexes))}
}

// setColor ignores a name that the venue lacks, such as that of the unbound bands' section.
func (s sectionColors) setColor(section string, c color) {
	if index, exists := s.geometry.sectionIndexes[section]; exists {
		s.colors[index] = c
	}
}

func (s sectionColors) shadeSeats(seats []int32, rgb []byte) {
	for i, seat := range seats {
		setColor(rgb, i, s.colors[s.geometry.seats[seat].section])
	}
}

// getPulseColor swings between c and a paler shade once a second.
func getPulseColor(c color, elapsed uint32) color {
	step := int(elapsed%radio.FrameRate) * 2 * int(show.FullLevel) / radio.FrameRate
	return mixColors(c, 0xffffff, smoothStep(show.Level(min(step, 2*int(show.FullLevel)-step)))/2)
}

// newLeaderboard lights the three leading sections in the podium's colours, and the following ones
// in a colour that dims with rank.
func newLeaderboard(g *geometry, params *show.Params) effect {
	foreground, background := parseColor(params.Color, "#1e78ff"), parseColor(params.Background, "#03061a")
	return func(at moment) shader {
		sections := newSectionColors(g, background)
		for rank, name := range at.standings.Sections {
			switch {
			case rank == 0:
				sections.setColor(name, getPulseColor(podiumColors[0], at.elapsed))
			case rank < len(podiumColors):
				sections.setColor(name, podiumColors[rank])
			default:
				level := int(show.FullLevel) * (show.MaxStandingCount + len(podiumColors) - rank) / show.MaxStandingCount
				sections.setColor(name, mixColors(background, foreground, show.Level(level)))
			}
		}
		return sections.shadeSeats
	}
}

// newChase lights one section in each cycle, in the order of the seat file.
func newChase(g *geometry, params *show.Params) effect {
	foreground, background := parseColor(params.Color, "#ffffff"), parseColor(params.Background, "#000018")
	speed := parseRate(params, 1)
	return func(at moment) shader {
		sections := newSectionColors(g, background)
		// Half a frame keeps a cycle that ends exactly on a frame from being rounded to the next.
		cycle := (speed.getPhase(at.elapsed) + speed.getPhase(1)/2) >> coordinateBits
		sections.colors[cycle%uint64(len(sections.colors))] = foreground
		return sections.shadeSeats
	}
}
