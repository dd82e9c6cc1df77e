package radio

// Color is an RGB565 value: red in bits 15-11, green in 10-5, blue in 4-0.
type Color uint16

// The colours that the protocol itself uses.
const (
	Black Color = 0x0000
	White Color = 0xffff
)

// NewColor truncates 8-bit channels to RGB565.
func NewColor(red, green, blue uint8) Color {
	return Color(red>>3)<<11 | Color(green>>2)<<5 | Color(blue>>3)
}

// RGB expands c to 8-bit channels by bit replication, so that White gives 255
// and NewColor(c.RGB()) equals c.
func (c Color) RGB() (red, green, blue uint8) {
	red, green, blue = uint8(c>>11), uint8(c>>5)&0x3f, uint8(c)&0x1f
	return red<<3 | red>>2, green<<2 | green>>4, blue<<3 | blue>>2
}

// AppendColors converts rgb, three bytes for each seat, and appends the
// results to dst.
func AppendColors(dst []Color, rgb []byte) []Color {
	for ; len(rgb) >= 3; rgb = rgb[3:] {
		dst = append(dst, NewColor(rgb[0], rgb[1], rgb[2]))
	}
	return dst
}
