package sqlitefile

import (
	"encoding/binary"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
)

func TestTheBoxOfAGeometryWithoutOneInItsHeader(t *testing.T) {
	data := []byte("GP\x00\x01\xe6\x10\x00\x00")
	for _, part := range []any{
		byte(1), []uint32{7, 3}, // a collection of three
		byte(1), uint32(1001), []float64{5, 6, 1000}, // a point with a height
		byte(1), []uint32{3, 1, 4}, []float64{1, 2, 3, 2, 3, 9, 1, 2}, // a triangle
		byte(1), []uint32{2, 2}, []float64{8, 3, 4, 3}, // a line
	} {
		data = must.Get(binary.Append(data, binary.LittleEndian, part))
	}
	conn := must.Get(sqlite3.Open(":memory:"))
	defer conn.Close()
	if err := supportSpatialIndex(conn); err != nil {
		t.Fatal(err)
	}
	query := "SELECT ST_MinX(g) * 1000 + ST_MinY(g) * 100 + ST_MaxX(g) * 10 + ST_MaxY(g) FROM (SELECT " + value.Blob(data).String() + " AS g) WHERE NOT ST_IsEmpty(g)"
	if got := must.Get(number(conn, query)); got != 1289 {
		t.Errorf("the sides are %d", got)
	}
	for size := range data {
		if b := boxOf(value.Blob(data[:size])); b.most.Y > 9 {
			t.Errorf("cut at %d bytes, it has the box %v", size, b)
		}
	}
}
