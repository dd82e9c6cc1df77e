package venue

import (
	"cmp"
	"fmt"
	"math"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
)

// unitSizes gives each length unit in millimetres.
var unitSizes = map[string]float64{"m": 1000, "cm": 10, "mm": 1, "ft": 304.8, "in": 25.4}

// ImportOptions says how to read the seat and gateway files. The zero value reads UTF-8 and metres.
type ImportOptions struct {
	Encoding        string      `json:"encoding,omitempty" doc:"Character encoding of a file without a byte-order mark. Default: utf-8."`
	DecimalMark     string      `json:"decimal_mark,omitempty" doc:"A point or a comma. Default: inferred from the values."`
	Unit            string      `json:"unit,omitempty" doc:"m, cm, mm, ft or in. Default: the unit in the header, else m."`
	FlipX           bool        `json:"flip_x,omitempty" doc:"Negate x, before the rotation."`
	FlipY           bool        `json:"flip_y,omitempty" doc:"Negate y, before the rotation."`
	RotationDegrees float64     `json:"rotation_degrees,omitempty" doc:"Counterclockwise rotation about the origin."`
	Stage           *[2]float64 `json:"stage,omitempty" doc:"x and y of the stage, in the seat file's coordinates. Default: the centre."`
}

// Validate checks every option.
func (o ImportOptions) Validate() error {
	_, isKnownUnit := unitSizes[o.Unit]
	switch {
	case o.Unit != "" && !isKnownUnit:
		return fmt.Errorf("unit is %q, expected m, cm, mm, ft or in", o.Unit)
	case o.DecimalMark != "" && o.DecimalMark != "." && o.DecimalMark != ",":
		return fmt.Errorf(`decimal mark is %q, expected "." or ","`, o.DecimalMark)
	case !(math.Abs(o.RotationDegrees) <= 360):
		return fmt.Errorf("rotation is %v degrees, expected -360 to 360", o.RotationDegrees)
	}
	_, err := o.getEncoding()
	return err
}

func (o ImportOptions) getEncoding() (encoding.Encoding, error) {
	result, err := htmlindex.Get(cmp.Or(o.Encoding, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("encoding is %q, expected a name such as utf-8 or windows-1252", o.Encoding)
	}
	return result, nil
}

// planeTransform is the linear map that flips and then rotates a position.
type planeTransform struct{ xx, xy, yx, yy float64 }

func newPlaneTransform(options ImportOptions) planeTransform {
	sine, cosine := math.Sincos(options.RotationDegrees * math.Pi / 180)
	t := planeTransform{xx: cosine, xy: -sine, yx: sine, yy: cosine}
	if options.FlipX {
		t.xx, t.yx = -t.xx, -t.yx
	}
	if options.FlipY {
		t.xy, t.yy = -t.xy, -t.yy
	}
	return t
}

// apply transforms a position in millimetres and rounds it.
func (t planeTransform) apply(x, y, z float64) (int32, int32, int32, error) {
	x, y = t.xx*x+t.xy*y, t.yx*x+t.yy*y
	if !(max(math.Abs(x), math.Abs(y), math.Abs(z)) <= MaxCoordinate) {
		return 0, 0, 0, fmt.Errorf("%w; check the unit and the origin", errCoordinateRange)
	}
	return int32(math.Round(x)), int32(math.Round(y)), int32(math.Round(z)), nil
}
