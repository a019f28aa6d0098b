package sqlitefile

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// CanWiden reports whether Widen can turn a layer into table i, which differs from it only by more columns at its end.
func (all Whole) CanWiden(was *Layer, i int) bool {
	old, now := was.features.layer, newLayer(all.Tables[i], all.IsGeo)
	needsRows := func(c table.Column) bool {
		isPlain := c.Default == "" && !c.NotNull || len(c.Fill) > 0 && c.Type.Kind != value.KindTimestamp
		return position(old.Names, c.Name) < 0 && (!isPlain || c.Type.Kind == value.KindBlob) // which may hold geometries
	}
	return old.FeatureID == now.FeatureID && old.Geometry == now.Geometry && old.Longitude == now.Longitude && old.Latitude == now.Latitude &&
		!slices.ContainsFunc(now.Schema.Columns, needsRows)
}

// Widen adds those columns, without touching a row.
func (all Whole) Widen(conn *sqlite3.Conn, was *Layer, i int) (*Layer, error) {
	l := newLayer(all.Tables[i], all.IsGeo)
	for _, c := range l.Schema.Columns {
		if position(was.Columns, c.Name) >= 0 {
			continue
		}
		if err := run(conn, "ALTER TABLE "+sqltext.Quote(l.Name)+" ADD COLUMN "+l.column(c)); err != nil {
			return nil, err
		}
	}
	return l.live(), l.write(conn, l.Name)
}
