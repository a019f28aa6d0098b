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
	return old.isPlacedAs(now) && !slices.ContainsFunc(now.Schema.Columns, needsRows)
}

// CanRelabel is CanWiden for a table that differs only by the names of its columns.
func (all Whole) CanRelabel(was *Layer, i int) bool {
	old, now := was.features.layer, newLayer(all.Tables[i], all.IsGeo)
	isRenamedBlob := func(c table.Column) bool { return c.Type.Kind == value.KindBlob && position(old.Names, c.Name) < 0 }
	return old.isPlacedAs(now) && !slices.ContainsFunc(now.Schema.Columns, isRenamedBlob)
}

func (l *layer) isPlacedAs(other *layer) bool {
	return l.FeatureID == other.FeatureID && l.Geometry == other.Geometry && l.Longitude == other.Longitude && l.Latitude == other.Latitude
}

// Widen adds those columns, without touching a row.
func (all Whole) Widen(conn *sqlite3.Conn, was *Layer, i int) error {
	l := newLayer(all.Tables[i], all.IsGeo)
	for _, c := range l.Schema.Columns {
		if position(was.Columns, c.Name) >= 0 {
			continue
		}
		if err := run(conn, "ALTER TABLE "+sqltext.Quote(l.Name)+" ADD COLUMN "+l.column(c)); err != nil {
			return err
		}
	}
	return nil
}

// Relabel returns the layer of table i, whose columns the file has been given, and writes its label.
func (all Whole) Relabel(conn *sqlite3.Conn, i int) (*Layer, error) {
	l := newLayer(all.Tables[i], all.IsGeo)
	return l.live(), l.write(conn, l.Name)
}
