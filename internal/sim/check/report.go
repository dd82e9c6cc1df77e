package check

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"

	"github.com/serinth-live/serinth/radio"
)

//go:embed report.html.tmpl
var reportSource string

var reportTemplate = template.Must(template.New(ReportFile).Parse(reportSource))

// The size of a plot's SVG view box.
const plotWidth, plotHeight = 1000.0, 100.0

type plot struct{ Title, Maximum, Points string }

type faultMark struct {
	Label    string
	X, Width float64
}

type cellMark struct {
	X, Y        int64
	Fill, Label string
}

// writeReport writes a self-contained page with the figures, plots over time and a map of missed frames.
func writeReport(directory string, s *Summary, r *run) error {
	var marks []faultMark
	for _, fault := range r.faults {
		duration := float64(len(s.Seconds)) * float64(second)
		length := min(float64(fault.End), duration) - float64(fault.Start)
		label := fmt.Sprintf("%.1f s: %s %v %s for %.1f s", float64(fault.Start)/1e9, fault.Action, fault.Targets, fault.Disk, length/1e9)
		marks = append(marks, faultMark{label, plotWidth * float64(fault.Start) / duration, max(2, plotWidth*length/duration)})
	}
	var page bytes.Buffer
	err := reportTemplate.Execute(&page, map[string]any{
		"Summary": s, "Verdict": s.getVerdict(), "Figures": s.listFigures(), "Faults": marks,
		"Cells": buildCellMarks(r, len(s.Seconds)), "MapSize": mapSize,
		"Plots": []plot{
			newPlot("Missed seat-frames, %", s.Seconds, func(row Second) float64 { return 100 * (1 - row.OnTimeShare) }),
			newPlot("Missed seat-frames in the worst section, %", s.Seconds, func(row Second) float64 { return 100 * (1 - row.WorstSectionShare) }),
			newPlot("Spread, ms", s.Seconds, func(row Second) float64 { return row.SpreadMS }),
			newPlot("Worst totals lag, ms", s.Seconds, func(row Second) float64 { return row.LagMaxMS }),
			newPlot("Answered copies, thousands a second", s.Seconds, func(row Second) float64 { return float64(row.Copies) / 1000 }),
		},
	})
	if err != nil {
		return err
	}
	return writeFile(directory, ReportFile, page.Bytes())
}

// newPlot returns a step plot scaled to its own maximum.
func newPlot(title string, seconds []Second, getValue func(Second) float64) plot {
	maximum := getValue(slices.MaxFunc(seconds, compareBy(getValue)))
	stepWidth := plotWidth / float64(len(seconds))
	var points strings.Builder
	for index, row := range seconds {
		y := plotHeight * (1 - 0.95*getValue(row)/max(maximum, 1e-9))
		fmt.Fprintf(&points, "%.1f,%.1f %.1f,%.1f ", float64(index)*stepWidth, y, float64(index+1)*stepWidth, y)
	}
	return plot{title, fmt.Sprintf("%.4g", maximum), points.String()}
}

func buildCellMarks(r *run, secondCount int) []cellMark {
	var cells [mapSize][mapSize]mapCell
	for _, region := range r.regions {
		for _, cell := range region.Cells {
			sum := &cells[cell[0]][cell[1]]
			*sum = mapCell{cell[0], cell[1], sum[2] + cell[2], sum[3] + cell[3]}
		}
	}
	var marks []cellMark
	for _, column := range &cells {
		for _, cell := range column {
			if cell[2] == 0 {
				continue
			}
			share := float64(cell[3]) / float64(cell[2]*int64(secondCount)*radio.FrameRate)
			// One colour for each decade of the missed share, from below 0.01% to 10% and over.
			decade := int(min(max(math.Log10(share)+5, 0), 4))
			marks = append(marks, cellMark{cell[0], cell[1], []string{"#24404f", "#2f8f83", "#d7c84a", "#ef8a3c", "#e5383b"}[decade], fmt.Sprintf("%.3g%% missed", 100*share)})
		}
	}
	return marks
}
