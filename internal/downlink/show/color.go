package show

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Color is a colour written as #rrggbb or #rgb.
type Color string

// Parse returns the red, green and blue bytes, and whether c is well formed.
func (c Color) Parse() (rgb [3]byte, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(string(c), "#")
	if len(digits) == 3 {
		digits = string([]byte{digits[0], digits[0], digits[1], digits[1], digits[2], digits[2]})
	}
	if !hasPrefix || len(digits) != 6 {
		return rgb, false
	}
	_, err := hex.Decode(rgb[:], []byte(digits))
	return rgb, err == nil
}

func (c Color) validate(name string) error {
	if _, isValid := c.Parse(); !isValid {
		return fmt.Errorf("%s is %.20q, expected #rrggbb or #rgb", name, c)
	}
	return nil
}
