package sqlitefile

import (
	"bytes"
	"fmt"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Systems has the coordinate system of each of a table's columns that holds geometries.
type Systems map[int]int

// SystemsOf goes by the first value in each BLOB column.
func SystemsOf(t table.Table) (Systems, error) {
	systems := Systems{}
	row := t.NewRow()
	for _, i := range t.ColumnsOf(value.KindBlob) {
		cursor := t.Rows.Cursor()
		for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
			if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
				return nil, err
			}
			if g, isGeometry := readGeometry(row.Column(i)); isGeometry {
				systems[i] = g.system
			}
			if !row.Column(i).IsNull() {
				break
			}
		}
		if err := cursor.Err(); err != nil {
			return nil, err
		}
	}
	return systems, nil
}

// Check refuses a geometry that can't stand beside a column's others, since coordinates are never converted.
func (all Systems) Check(column int, v value.Value) error {
	system, hasGeometries := all[column]
	if !hasGeometries {
		return nil
	}
	g, isGeometry := readGeometry(v)
	if !isGeometry {
		return nil
	}
	if g.system != system {
		return fmt.Errorf("it is in the coordinate system %s, and the table's others are in %s: save the layer in that one", nameOf(g.system), nameOf(system))
	}
	if b := boxOf(v); system == WGS84 && b.hasPlaces && (!b.least.isIn(system) || !b.most.isIn(system)) {
		return fmt.Errorf("it reaches %v, %v, which are no degrees of the coordinate system %s: give the layer its true system, and save it in that one",
			b.most.X, b.most.Y, nameOf(system))
	}
	return nil
}

func nameOf(system int) string {
	if !IsEPSG(system) {
		return fmt.Sprint(system, " (which has no EPSG code)")
	}
	return fmt.Sprint("EPSG:", system)
}

// IsSameShape reports whether two geometries differ at most in their headers' optional box.
func IsSameShape(a, b value.Value) bool {
	first, isFirst := readGeometry(a)
	second, isSecond := readGeometry(b)
	return isFirst && isSecond && first.system == second.system && bytes.Equal(first.shape, second.shape)
}
