package sqlitefile

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// A new file has no spatial index, since R and Python lack the functions that its triggers call, and then could not change
// even a note. But QGIS may add one.

// supportSpatialIndex lets a connection write to a layer that has an index, and keep that right.
func supportSpatialIndex(conn *sqlite3.Conn) error {
	sides := map[string]func(box) float64{
		"ST_MinX": func(b box) float64 { return b.least.X },
		"ST_MinY": func(b box) float64 { return b.least.Y },
		"ST_MaxX": func(b box) float64 { return b.most.X },
		"ST_MaxY": func(b box) float64 { return b.most.Y },
	}
	const flags = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	err := conn.CreateFunction("ST_IsEmpty", 1, flags, func(ctx sqlite3.Context, args ...sqlite3.Value) {
		ctx.ResultBool(!boxOf(lite.Read(args[0])).hasPlaces)
	})
	for name, side := range sides {
		err = errors.Join(err, conn.CreateFunction(name, 1, flags, func(ctx sqlite3.Context, args ...sqlite3.Value) {
			ctx.ResultFloat(side(boxOf(lite.Read(args[0]))))
		}))
	}
	return errors.Join(err, rtree.Register(conn))
}

// A box is the least that holds some places.
type box struct {
	least, most Place
	hasPlaces   bool
}

func (b *box) add(p Place) {
	switch {
	case math.IsNaN(p.X + p.Y): // an empty point
	case b.hasPlaces:
		b.least = Place{min(b.least.X, p.X), min(b.least.Y, p.Y)}
		b.most = Place{max(b.most.X, p.X), max(b.most.Y, p.Y)}
	default:
		*b = box{p, p, true}
	}
}

// boxOf takes the box in a geometry's header, if it has one, as curves do.
func boxOf(v value.Value) (b box) {
	g, _ := readGeometry(v)
	if len(g.box) > 0 {
		order := byteOrder(v.Bytes()[flagsAt])
		b.add(Place{float(order, g.box, 0), float(order, g.box, 2)})
		b.add(Place{float(order, g.box, 1), float(order, g.box, 3)})
		return b
	}
	for rest := g.shape; len(rest) >= shapeHead; {
		rest = b.addShape(rest)
	}
	return b
}

func float(order binary.ByteOrder, numbers []byte, i int) float64 {
	return math.Float64frombits(order.Uint64(numbers[i*numberSize:]))
}

// addShape adds the first shape in some well-known binary, and returns the rest. The members of a collection are in that.
func (b *box) addShape(data []byte) []byte {
	const countSize = 4
	order := byteOrder(data[0])
	kind := order.Uint32(data[1:])
	placeSize := numberSize * [...]int{2, 3, 3, 4}[kind/1000%4]
	data = data[shapeHead:]
	count := func() (n uint32) {
		if len(data) >= countSize {
			n = order.Uint32(data)
		}
		data = data[min(countSize, len(data)):]
		return n
	}
	addPlaces := func(n uint32) {
		for ; n > 0 && len(data) >= placeSize; n-- {
			b.add(Place{float(order, data, 0), float(order, data, 1)})
			data = data[placeSize:]
		}
	}
	switch kind % 1000 {
	case pointKind:
		addPlaces(1)
	case lineKind:
		addPlaces(count())
	case polygonKind:
		for rings := count(); rings > 0 && len(data) > 0; rings-- {
			addPlaces(count())
		}
	default:
		count()
	}
	return data
}
