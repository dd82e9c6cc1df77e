package venue

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const (
	// A header must start within these limits, after any title rows.
	maxHeaderLine     = 100
	maxHeaderLineSize = 64 << 10

	separators = ",;\t|"
)

// unitSpellings maps the ways in which a header spells a unit to the keys of unitSizes.
var unitSpellings = map[string]string{
	"m": "m", "meters": "m", "metres": "m", "cm": "cm", "mm": "mm", "ft": "ft", "feet": "ft", "in": "in", "inches": "in",
}

// column describes a column to look for in a header.
type column struct {
	name       string
	aliases    []string // In the form that normalizeTitle returns. They count only if name is absent.
	isRequired bool
	hasUnit    bool // The title may end in a unit, as in "x (mm)".
}

// header is the result of matching one line against the columns.
type header struct {
	line      int
	separator rune
	titles    []string
	indexes   []int    // For each column, the index of its field, or -1.
	units     []string // For each column, the unit in its title, or "".
	missing   []string // The names of the required columns that are absent.
	conflict  error
}

// findHeader returns the first line that has all required columns, and the text after it.
func findHeader(text string, columns []column) (header, string, error) {
	var closest header
	lineNumber, offset := 0, 0
	for line := range strings.Lines(text) {
		lineNumber, offset = lineNumber+1, offset+len(line)
		if lineNumber > maxHeaderLine || len(line) > maxHeaderLineSize {
			break
		}
		for _, separator := range separators {
			titles, _ := newRecordReader(line, separator).Read() // A malformed line matches no column.
			h := matchHeader(titles, columns)
			h.line, h.separator = lineNumber, separator
			if len(h.missing) == 0 {
				return h, text[offset:], h.conflict
			}
			if closest.line == 0 || len(h.missing) < len(closest.missing) {
				closest = h
			}
		}
	}
	required := strings.Join(matchHeader(nil, columns).missing, ", ")
	if closest.line == 0 || strings.Join(closest.missing, ", ") == required {
		return header{line: 1}, "", fmt.Errorf("no header row with the columns %s; expected a CSV file", required)
	}
	return closest, "", fmt.Errorf("the header has no column %s; expected %s", strings.Join(closest.missing, " or "), required)
}

func newRecordReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

func matchHeader(titles []string, columns []column) header {
	h := header{titles: slices.Clone(titles)}
	for _, c := range columns {
		matches, unit := c.findTitles(titles, []string{normalizeTitle(c.name)})
		if len(matches) == 0 {
			matches, unit = c.findTitles(titles, c.aliases)
		}
		if len(matches) > 1 {
			h.conflict = cmp.Or(h.conflict, fmt.Errorf("columns %q and %q both mean %s; rename one", titles[matches[0]], titles[matches[1]], c.name))
		}
		if len(matches) == 0 && c.isRequired {
			h.missing = append(h.missing, c.name)
		}
		h.indexes, h.units = append(h.indexes, append(matches, -1)[0]), append(h.units, unit)
	}
	return h
}

// findTitles returns the indexes of the titles that equal one of names, and the unit of the last.
func (c column) findTitles(titles, names []string) (indexes []int, unit string) {
	for i, title := range titles {
		words := splitTitle(title)
		titleUnit := ""
		if last := len(words) - 1; c.hasUnit && last > 0 && unitSpellings[words[last]] != "" {
			titleUnit, words = unitSpellings[words[last]], words[:last]
		}
		if slices.Contains(names, strings.Join(words, "")) {
			indexes, unit = append(indexes, i), titleUnit
		}
	}
	return indexes, unit
}

// splitTitle returns the runs of letters and digits, in lower case.
func splitTitle(title string) []string {
	return strings.FieldsFunc(strings.ToLower(title), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

func normalizeTitle(title string) string { return strings.Join(splitTitle(title), "") }
