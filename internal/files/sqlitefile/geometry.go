package sqlitefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"

	"tabletrail/internal/data/value"
)

// A Place is a longitude and a latitude, or an easting and a northing.
type Place struct{ X, Y float64 }

// PlaceOf returns false unless both values are numbers that the system may have.
func PlaceOf(x, y value.Value, system int) (Place, bool) {
	p := Place{coordinate(x), coordinate(y)}
	return p, p.isIn(system)
}

// isIn allows for longitudes that are counted eastwards all the way round.
func (p Place) isIn(system int) bool {
	if system != WGS84 {
		return math.Abs(p.X)+math.Abs(p.Y) < math.MaxFloat64
	}
	return -180 <= p.X && p.X <= 360 && math.Abs(p.Y) <= 90
}

func coordinate(v value.Value) float64 {
	switch v.Class() {
	case value.ClassInt:
		return float64(v.Int())
	case value.ClassReal:
		return v.Real()
	}
	return math.NaN()
}

// A geometry is a header, an optional box, and the shape in "well-known binary". That of a point is:
//
//	"GP" | version (1) | flags (1) | system (4) | box | byte order (1) | kind (4) | x (8) | y (8) | height, measure (8 each)
//
// The thousands of the kind say whether a height (1), a measure (2) or both (3) follow.
const (
	flagsAt      = 3
	systemAt     = 4
	headerSize   = 8
	shapeHead    = 5
	numberSize   = 8
	littleEndian = 1
	pointKind    = 1
	lineKind     = 2
	polygonKind  = 3
	withHeight   = 1
	withMeasure  = 2
)

// shapeNames are those of the standard's kinds of geometry. The first stands for any.
var shapeNames = [...]string{"GEOMETRY", "POINT", "LINESTRING", "POLYGON", "MULTIPOINT", "MULTILINESTRING", "MULTIPOLYGON", "GEOMETRYCOLLECTION"}

// A geometry is the head of one, and the numbers after that.
type geometry struct {
	system              int
	kind, extra         uint32
	order               binary.ByteOrder
	box, shape, numbers []byte
}

func readGeometry(v value.Value) (g geometry, ok bool) {
	data := v.Bytes()
	if v.Class() != value.ClassBlob || len(data) < headerSize || string(data[:3]) != "GP\x00" {
		return g, false
	}
	g.system = int(int32(byteOrder(data[flagsAt]).Uint32(data[systemAt:])))
	boxSize := [8]int{0, 32, 48, 48, 64}[data[flagsAt]>>1&7]
	shape := data[min(headerSize+boxSize, len(data)):]
	if len(shape) < shapeHead {
		return g, false
	}
	g.box = data[headerSize : headerSize+boxSize]
	g.shape = shape
	g.order = byteOrder(shape[0])
	kind := g.order.Uint32(shape[1:])
	g.kind, g.extra = kind%1000, kind/1000
	g.numbers = shape[shapeHead:]
	return g, 0 < g.kind && int(g.kind) < len(shapeNames) && g.extra <= withHeight|withMeasure
}

func byteOrder(flags byte) binary.ByteOrder {
	if flags&littleEndian != 0 {
		return binary.LittleEndian
	}
	return binary.BigEndian
}

func appendPoint(dst []byte, p Place, system int) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, 'G', 'P', 0, littleEndian), uint32(system))
	dst = binary.LittleEndian.AppendUint32(append(dst, littleEndian), pointKind)
	dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(p.X))
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(p.Y))
}

// ReadPoint returns false for a geometry that is NULL or empty. It refuses one that has more than a Place holds.
func ReadPoint(v value.Value, system int) (p Place, ok bool, err error) {
	if v.IsNull() {
		return p, false, nil
	}
	g, ok := readGeometry(v)
	if !ok || g.kind != pointKind || len(g.numbers) < 2*numberSize {
		return p, false, errors.New("it is not a point")
	}
	if g.system != system {
		return p, false, fmt.Errorf("it is in the coordinate system %d, and must be in EPSG:%d", g.system, system)
	}
	number := func(i int) float64 { return float(g.order, g.numbers, i) }
	for i := 2; i < len(g.numbers)/numberSize; i++ {
		if n := number(i); n != 0 && !math.IsNaN(n) { // a GIS fills in one of those where it has none
			return p, false, fmt.Errorf("the point has a height or a measure (Z or M) of %v, which its two columns can't hold: "+
				"put that in a column, and make the point flat", n)
		}
	}
	p = Place{number(0), number(1)}
	if !p.isIn(system) && !math.IsNaN(p.X+p.Y) {
		return p, false, fmt.Errorf("the point is at %v, %v, which are no degrees of WGS 84", p.X, p.Y)
	}
	return p, p.isIn(system), nil
}

// PointAs returns a point as columns of two types would hold it.
func PointAs(geometry value.Value, system int, x, y value.Type) (longitude, latitude value.Value, err error) {
	p, ok, err := ReadPoint(geometry, system)
	if !ok {
		return longitude, latitude, err
	}
	longitude, xErr := degreesAs(x, p.X)
	latitude, yErr := degreesAs(y, p.Y)
	return longitude, latitude, errors.Join(xErr, yErr)
}

func degreesAs(t value.Type, degrees float64) (value.Value, error) {
	t = t.Typed()
	if t.Kind == value.KindDecimal && t.Size > 0 || t.Class() == value.ClassInt {
		return t.Parse(strconv.AppendFloat(nil, degrees, 'f', t.Scale, 64))
	}
	return t.Coerce(value.Real(degrees))
}

// shapes sum up a column of geometries, as a GeoPackage declares it.
type shapes struct {
	count  int64
	system int
	// kind is that of them all, or zero. heights and measures count those that have any.
	kind              uint32
	heights, measures int64
}

// add reports whether a value is NULL, or a geometry in the same system as the others.
func (s *shapes) add(v value.Value) bool {
	g, ok := readGeometry(v)
	if !ok || !isPortable(g.system) || s.count > 0 && g.system != s.system {
		return v.IsNull()
	}
	s.system = g.system
	if s.count++; s.count == 1 {
		s.kind = g.kind
	} else if s.kind != g.kind {
		s.kind = 0
	}
	s.heights += int64(g.extra & withHeight)
	s.measures += int64(g.extra / withMeasure)
	return true
}

// flag says whether none (0), all (1) or some (2) of the geometries have what so many have.
func (s *shapes) flag(n int64) value.Value {
	switch n {
	case 0:
		return value.Int(0)
	case s.count:
		return value.Int(1)
	}
	return value.Int(2)
}
