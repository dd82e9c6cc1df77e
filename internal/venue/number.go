package venue

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// maxPlausibleExtent is the width, in millimetres, beyond which a reading of ambiguous numbers is ruled out.
const maxPlausibleExtent = 5_000_000

// notation is a way of writing numbers. In both, digits may be grouped in threes.
type notation struct {
	decimalMark string
	pattern     *regexp.Regexp
	toPlain     *strings.Replacer
}

func newNotation(decimalMark, groupMark string) *notation {
	const template = `^[-+−]?(?:(?:\d+|[1-9]\d{0,2}(?:[G '’\x{202f}]\d{3})+)(?:[D]\d*)?|[D]\d+)(?:[eE][-+]?\d+)?$`
	return &notation{
		decimalMark: decimalMark,
		pattern:     regexp.MustCompile(strings.NewReplacer("D", decimalMark, "G", groupMark).Replace(template)),
		toPlain:     strings.NewReplacer(decimalMark, ".", groupMark, "", " ", "", "'", "", "’", "", "\u202f", "", "−", "-"),
	}
}

var pointNotation, commaNotation = newNotation(".", ","), newNotation(",", ".")

// normalize returns text in the syntax of strconv.ParseFloat, or "" if it is not a number in this notation.
func (n *notation) normalize(text string) string {
	// Most values are only digits around a decimal mark, and the pattern is much slower than this test.
	whole, fraction, hasMark := strings.Cut(strings.TrimPrefix(text, "-"), n.decimalMark)
	switch {
	case isDigits(whole) && (!hasMark || isDigits(fraction)):
		return strings.Replace(text, n.decimalMark, ".", 1)
	case n.pattern.MatchString(text):
		return n.toPlain.Replace(text)
	}
	return ""
}

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// numberReader converts the numbers of one file.
type numberReader struct {
	notation  *notation  // nil if the file fits both.
	scales    [3]float64 // Millimetres in one unit of x, y and z.
	transform planeTransform
}

func newNumberReader(t *table, options ImportOptions) *numberReader {
	n := &numberReader{transform: newPlaneTransform(options)}
	for axis := range n.scales {
		n.scales[axis] = unitSizes[cmp.Or(t.units[axis], options.Unit, t.units[0], t.units[1], "m")]
	}
	switch options.DecimalMark {
	case ".":
		n.notation = pointNotation
	case ",":
		n.notation = commaNotation
	default:
		n.notation = inferNotation(t, n.scales)
	}
	return n
}

// inferNotation returns the notation of the first coordinate that fits only one, such as 12,5. Failing
// that, every mark has three digits after it, as in 1.234, and a notation is ruled out if it makes the
// venue implausibly wide. It returns nil if the file remains ambiguous.
func inferNotation(t *table, scales [3]float64) *notation {
	notations := [2]*notation{pointNotation, commaNotation}
	var first [2][3]float64
	var isTooWide [2]bool
	hasComma := false
	for row := range t.lines {
		for axis, text := range t.getRow(row)[:len(scales)] {
			plain := [2]string{pointNotation.normalize(text), commaNotation.normalize(text)}
			hasComma = hasComma || strings.Contains(text, ",")
			for i, notation := range notations {
				if plain[i] != "" && plain[1-i] == "" {
					return notation
				}
				value, _ := strconv.ParseFloat(plain[i], 64) // A malformed value is reported with its line later.
				if row == 0 {
					first[i][axis] = value
				}
				isTooWide[i] = isTooWide[i] || math.Abs(value-first[i][axis])*scales[axis] > maxPlausibleExtent
			}
		}
	}
	switch {
	case t.separator == ',' && !hasComma, isTooWide[1] && !isTooWide[0]:
		return pointNotation
	case isTooWide[0] && !isTooWide[1]:
		return commaNotation
	}
	return nil
}

// normalize returns text in the syntax of strconv.ParseFloat. An error reads as the predicate of a sentence.
func (n *numberReader) normalize(text string) (string, error) {
	if text == "" {
		return "", errors.New("is empty")
	}
	if n.notation != nil {
		if plain := n.notation.normalize(text); plain != "" {
			return plain, nil
		}
		return "", fmt.Errorf("is %q, expected a number with the file's decimal mark %q", text, n.notation.decimalMark)
	}
	withPoint, withComma := pointNotation.normalize(text), commaNotation.normalize(text)
	switch {
	case withPoint == "" && withComma == "":
		return "", fmt.Errorf("is %q, expected a number", text)
	case withPoint != "" && withComma != "" && withPoint != withComma:
		return "", fmt.Errorf("is %q, which is ambiguous between %s and %s; set the decimal mark option", text, withPoint, withComma)
	}
	return cmp.Or(withPoint, withComma), nil
}
