package sqlitefile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/query/lite"
)

// This is what package linked needs to change a whole file in place.

// Connect opens a file that exists, for reading and writing.
func Connect(ctx context.Context, path string) (*sqlite3.Conn, error) {
	conn, err := lite.Connect(ctx, fileAddress(path, "mode=rw"))
	if err != nil {
		return nil, err
	}
	if err := supportSpatialIndex(conn); err != nil {
		lite.Close(conn)
		return nil, err
	}
	return conn, nil
}

// Conn returns the reader's connection.
func (r *Reader) Conn() *sqlite3.Conn { return r.conn }

// MayLackLog reports whether the file was last written with a log beside it, which is not there.
func (r *Reader) MayLackLog() bool { return usesLog(r.in) && !exists(realPath(r.in)+"-wal") }

// Each passes every row of a query to visit.
func Each(conn *sqlite3.Conn, query string, visit func(*sqlite3.Stmt) error) error {
	return each(conn, query, visit)
}

// Run runs one statement.
func Run(conn *sqlite3.Conn, sql string, args ...value.Value) error { return run(conn, sql, args...) }

// ListAttributes lists a table without geometries among a GeoPackage's contents.
func ListAttributes(conn *sqlite3.Conn, name string) error { return registerAttributes(conn, name) }

// A Layer is how one table lies in a file that has been written.
type Layer struct {
	// Columns are the table's, and then any that the file makes of them. FeatureID is not among them, and may be empty.
	Columns   []string
	FeatureID string
	// Point is set if the last column is a point that was made of two others.
	Point *grid.Point

	features features
}

// Layers returns the layer of each table. Of those, it reads neither the rows nor the point.
func Layers(conn *sqlite3.Conn, tables []grid.Table) (layers []*Layer, err error) {
	labels, err := readLabels(conn)
	if err != nil {
		return nil, err
	}
	for _, t := range tables {
		written := labels[t.Name]
		if written == nil {
			return nil, fmt.Errorf("the file's table %s is damaged: it doesn't list %s", labelTable, t.Name)
		}
		t.Point = nil
		if written.Geometry != "" {
			t.Point = &grid.Point{Longitude: position(t.Names, written.Longitude), Latitude: position(t.Names, written.Latitude), System: written.system()}
		}
		if t.Point != nil && min(t.Point.Longitude, t.Point.Latitude) < 0 {
			return nil, fmt.Errorf("the file's table %s is damaged: it names columns that %s lacks", labelTable, t.Name)
		}
		layers = append(layers, newLayer(t, written.FeatureID != "").live())
	}
	return layers, nil
}

func (l *layer) live() *Layer {
	for i := range l.exact {
		l.exact[i] = l.identifies(i)
	}
	live := &Layer{Columns: slices.Clone(l.Names), FeatureID: l.FeatureID, features: features{layer: l}}
	if l.Geometry != "" {
		live.Columns = append(live.Columns, l.Geometry)
		live.Point = l.Point
	}
	return live
}

// Spell returns a row as the file has it, with a value for each of Columns. That is valid until the next call.
func (l *Layer) Spell(row []value.Value) []value.Value {
	if !l.features.isGeo {
		return row
	}
	return l.features.spell(row)
}

// Twin returns a layer whose Spell leaves this one's result alone.
func (l *Layer) Twin() *Layer { return l.features.live() }

// ReadPoint returns a geometry as the two columns of the layer's Point would hold it.
func (l *Layer) ReadPoint(geometry value.Value) (x, y value.Value, err error) {
	return PointAs(geometry, l.features.system(), l.features.Types[l.Point.Longitude], l.features.Types[l.Point.Latitude])
}

// Touch notes that the layer's rows have changed, so that a GIS works out its extent again.
func (l *Layer) Touch(conn *sqlite3.Conn) error {
	if !l.features.isGeo {
		return nil
	}
	return run(conn, `UPDATE gpkg_contents SET last_change = strftime('%Y-%m-%dT%H:%M:%fZ', 'now'),
		min_x = NULL, min_y = NULL, max_x = NULL, max_y = NULL WHERE table_name = ?`, value.Text(l.features.Name))
}

func (all Whole) writerOn(conn *sqlite3.Conn) *writer {
	w := &writer{Whole: all, conn: conn}
	for _, t := range all.Tables {
		w.layers = append(w.layers, newLayer(t, all.IsGeo))
	}
	nameParentColumns(w.layers)
	return w
}

// AddTable makes table i in an open file, without any rows.
func (all Whole) AddTable(conn *sqlite3.Conn, i int) (*Layer, error) {
	w := all.writerOn(conn)
	l := w.layers[i]
	w.layers = []*layer{l}
	for _, step := range []func() error{w.surveyTables, w.createTables, w.createIndexes, w.scatterKeys, w.fillKeys, w.addStyles} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	if w.IsGeo {
		if err := (&features{layer: l}).register(conn); err != nil {
			return nil, err
		}
	}
	return l.live(), l.write(conn, l.Name)
}

// Unlist removes all that a file says of a table, and its spatial index. Its styles stay.
func Unlist(conn *sqlite3.Conn, name string) error {
	statements := []string{"DELETE FROM " + labelTable + " WHERE name = " + value.Text(name).String()}
	query := `SELECT s.name FROM sqlite_schema s, pragma_table_info(s.name) c WHERE s.type = 'table' AND s.name GLOB 'gpkg_*' AND c.name = 'table_name'`
	err := each(conn, query, func(s *sqlite3.Stmt) error {
		rows := " FROM " + sqltext.Quote(s.ColumnText(0)) + " WHERE table_name = " + value.Text(name).String() + " COLLATE NOCASE"
		statements = append(statements, "DELETE"+rows)
		if s.ColumnText(0) != "gpkg_geometry_columns" {
			return nil
		}
		return each(conn, "SELECT column_name"+rows, func(s *sqlite3.Stmt) error {
			statements = append(statements, "DROP TABLE IF EXISTS "+sqltext.Quote("rtree_"+name+"_"+s.ColumnText(0)))
			return nil
		})
	})
	if err != nil {
		return err
	}
	return conn.Exec(strings.Join(statements, ";"))
}

// StoresViews reports whether a file has a view as rows, which don't follow its tables.
func StoresViews(conn *sqlite3.Conn) (bool, error) {
	n, err := number(conn, "SELECT count(*) FROM sqlite_schema WHERE name GLOB '"+storedPrefix+"*'")
	return n > 0, err
}

// DropViews removes the views that a file was written with, and all that serves them.
func DropViews(conn *sqlite3.Conn, names []string) error {
	var statements []string
	err := each(conn, "SELECT type, name FROM sqlite_schema WHERE type IN ('table', 'view')", func(s *sqlite3.Stmt) error {
		kind, name := s.ColumnText(0), s.ColumnText(1)
		serves := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		if kind == "view" && position(names, name) >= 0 || serves(storedPrefix) || serves(plainPrefix) || serves(shapePrefix) {
			statements = append(statements, "DROP "+kind+" "+sqltext.Quote(name))
		}
		return nil
	})
	for _, name := range names {
		err = cmp.Or(err, Unlist(conn, name))
	}
	if err != nil {
		return err
	}
	return conn.Exec(strings.Join(statements, ";"))
}

// AddViews makes the views in an open file that has all the tables.
func (all Whole) AddViews(conn *sqlite3.Conn) error { return all.writerOn(conn).createViews() }
