package radio

// The erasure code is a systematic Cauchy Reed-Solomon code (Blömer et al., 1995) over GF(2^8), applied
// to each byte of each offset separately. The tiles of a group are its first symbols, and parity symbol s
// is the sum of tile i divided by (s XOR i). Any GetGroupSize distinct symbols determine the group, and a
// band needs only the two bytes at its own offset in each.
const (
	// MaxGroupSize is the largest number of tiles that share parity symbols.
	MaxGroupSize = 4
	// MaxSymbolCount bounds TileHeader.Symbol.
	MaxSymbolCount = 64

	fieldPolynomial = 0x11d // x^8 + x^4 + x^3 + x^2 + 1
)

// products and inverses tabulate the field. Firmware can use multiplyElements instead.
var products, inverses = buildFieldTables()

func multiplyElements(a, b uint) uint8 {
	product := uint(0)
	for ; b != 0; b >>= 1 {
		product ^= a * (b & 1)
		a = a<<1 ^ (a>>7)*fieldPolynomial
	}
	return uint8(product)
}

func buildFieldTables() (products *[256][256]uint8, inverses [256]uint8) {
	products = new([256][256]uint8)
	for a := range uint(256) {
		for b := range uint(256) {
			if products[a][b] = multiplyElements(a, b); products[a][b] == 1 {
				inverses[a] = uint8(b)
			}
		}
	}
	return products, inverses
}

// scaleColor multiplies both bytes of color by the element whose products are in row.
func scaleColor(row *[256]uint8, color Color) Color {
	return Color(row[uint8(color)]) | Color(row[color>>8])<<8
}

// getCoefficient returns the weight of the tile at position in a symbol of a group of groupSize.
func getCoefficient(symbol, position, groupSize uint8) uint8 {
	switch {
	case symbol >= groupSize:
		return inverses[symbol^position]
	case symbol == position:
		return 1
	default:
		return 0
	}
}

// Decoder recovers one seat's colour from the symbols of its group, one frame at a time. The zero
// value is ready for use. Reset it when the seat changes.
type Decoder struct {
	// header is that of the symbols held, with Symbol set to 0.
	header  TileHeader
	count   uint8
	symbols [MaxGroupSize]uint8
	values  [MaxGroupSize]Color
}

// AddSymbol takes a packet of the group that contains address. It returns the seat's colour if the
// packet is the seat's own tile or completes the group. It ignores a lower revision of the frame that it holds.
func (d *Decoder) AddSymbol(tile *Tile, address *Address) (Color, bool) {
	position, groupSize := uint8(address.Tile-tile.Tile), tile.GetGroupSize()
	value, hasValue := tile.GetColor(address.Offset)
	if tile.Symbol == position {
		return value, hasValue
	}
	if !hasValue && tile.Symbol < groupSize {
		value, hasValue = tile.GetColor(0)
	}
	header := tile.TileHeader
	header.Symbol = 0
	if !hasValue || header.Frame == d.header.Frame && header.Revision < d.header.Revision {
		return Black, false
	}
	if header != d.header || d.count == groupSize {
		d.header, d.count = header, 0
	}
	for _, symbol := range d.symbols[:d.count] {
		if symbol == tile.Symbol {
			return Black, false
		}
	}
	d.symbols[d.count], d.values[d.count] = tile.Symbol, value
	if d.count++; d.count < groupSize {
		return Black, false
	}
	return d.solve(position), true
}

// solve returns the value of the tile at position by Gauss-Jordan elimination.
func (d *Decoder) solve(position uint8) Color {
	var matrix [MaxGroupSize][MaxGroupSize]uint8
	values := d.values
	for row := range d.count {
		for column := range d.count {
			matrix[row][column] = getCoefficient(d.symbols[row], column, d.count)
		}
	}
	for column := range d.count {
		pivot := column
		for matrix[pivot][column] == 0 { // The matrix of distinct symbols is never singular.
			pivot++
		}
		matrix[column], matrix[pivot] = matrix[pivot], matrix[column]
		values[column], values[pivot] = values[pivot], values[column]
		for row := range d.count {
			if row == column {
				continue
			}
			factor := &products[products[matrix[row][column]][inverses[matrix[column][column]]]]
			for i := range d.count {
				matrix[row][i] ^= factor[matrix[column][i]]
			}
			values[row] ^= scaleColor(factor, values[column])
		}
	}
	return scaleColor(&products[inverses[matrix[position][position]]], values[position])
}
