package sqlitefile

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/query/lite"
)

// A Reader reads a file's tables, all as of one moment.
type Reader struct {
	// Tables names those that hold anyone's data.
	Tables []string
	// Close ends the reading.
	Close func()

	conn   *sqlite3.Conn
	in     grid.Input
	labels map[string]*label
}

// NewReader opens a file. The caller closes it.
func NewReader(ctx context.Context, in grid.Input) (_ *Reader, err error) {
	r := &Reader{in: in}
	if r.conn, r.Close, err = connect(ctx, in); err != nil {
		return nil, err
	}
	if err = limit(r.conn); err == nil {
		r.labels, err = readLabels(r.conn)
	}
	if err == nil {
		err = r.listTables()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// listTables leaves out those of SQLite, of the GeoPackage standard, of a spatial index, of QGIS and of an export.
func (r *Reader) listTables() error {
	prefixes := []string{"sqlite_", "gpkg_", ownPrefix}
	var all []string
	err := each(r.conn, "SELECT name, sql LIKE 'CREATE VIRTUAL TABLE % USING rtree%' FROM sqlite_schema WHERE type = 'table'", func(s *sqlite3.Stmt) error {
		name := s.ColumnText(0)
		if s.ColumnBool(1) {
			prefixes = append(prefixes, name+"_node", name+"_rowid", name+"_parent")
		} else {
			all = append(all, name)
		}
		return nil
	})
	r.Tables = slices.DeleteFunc(all, func(name string) bool {
		isReserved := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		return r.labelOf(name) == nil && (isReserved || name == styleTable || name == "qgis_projects")
	})
	return err
}

// labelOf returns nil for a table that was not exported.
func (r *Reader) labelOf(name string) *label {
	for labelled, l := range r.labels {
		if table.Fold(labelled) == table.Fold(name) {
			return l
		}
	}
	return nil
}

// Open finds the table to read: the one that Hints.Sheet names, the one of the same name, or the only one.
// The caller calls done when it has finished with the file.
func Open(ctx context.Context, in grid.Input) (file *grid.File, done func(), err error) {
	r, err := NewReader(ctx, in)
	if err != nil {
		return nil, nil, err
	}
	at := in.NamedSheet(r.Tables)
	if at >= 0 || len(r.Tables) == 1 && in.Sheet == "" {
		file, err = r.Table(r.Tables[max(at, 0)])
	} else {
		err = in.WhichSheet("tables", r.Tables)
	}
	if err != nil {
		r.Close()
	}
	return file, r.Close, err
}

// An Exported is a table that a whole file was made with.
type Exported struct {
	Name   string
	ID     table.ID
	Origin grid.Origin
}

// Exported returns what the file's labels say, by name. Some of those tables may be gone.
func (r *Reader) Exported() (all []Exported) {
	for _, name := range slices.Sorted(maps.Keys(r.labels)) {
		var f grid.File
		f.ReadLabel(string(r.labels[name].Origin))
		all = append(all, Exported{Name: name, ID: r.labels[name].ID, Origin: f.Origin})
	}
	return all
}

// Has reports whether the file has a table.
func (r *Reader) Has(name string) bool { return position(r.Tables, name) >= 0 }

// Table reads a table's header.
func (r *Reader) Table(name string) (*grid.File, error) {
	f, err := r.describe(name)
	if err != nil {
		return nil, err
	}
	l := r.labelOf(name)
	if err = r.describeLayer(f, name, l); err == nil && l != nil {
		err = l.apply(f)
	}
	f.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		task := progress.Start(ctx, "reading "+name, progress.Rows, 0)
		defer task.End()
		r.conn.SetInterrupt(ctx)
		visit := start()
		cells := make([]grid.Cell, len(f.Names))
		line := int64(0)
		return each(r.conn, "SELECT "+quoted(f.Names)+" FROM "+sqltext.Quote(name), func(s *sqlite3.Stmt) error {
			for i := range cells {
				cells[i] = grid.Cell{Value: lite.Column(s, i), Form: grid.Native}
			}
			if f.Layer != nil && f.Layer.Geometry != "" {
				last := &cells[len(cells)-1]
				last.Value = withSystem(last.Value, f.Layer.System)
			}
			task.Add(1)
			line++
			return visit(line, cells)
		})
	}
	r.in.Bound(f)
	return f, err
}

func (r *Reader) describe(name string) (*grid.File, error) {
	f := &grid.File{Unit: "row"}
	keyParts := map[string]int{}
	err := each(r.conn, "PRAGMA table_xinfo("+sqltext.Quote(name)+")", func(s *sqlite3.Stmt) error {
		const nameAt, typeAt = 1, 2
		const keyAt = 5
		t, err := value.ParseType(strings.TrimSuffix(s.ColumnText(typeAt), textAffinity))
		if err != nil || t.Kind == value.KindText { // SQLite doesn't enforce a length
			t = value.Type{Kind: t.Kind}
		}
		if t.Kind == value.KindDecimal && t.Size == 0 {
			t = value.Type{}
		}
		f.Names = append(f.Names, s.ColumnText(nameAt))
		f.Types = append(f.Types, t)
		keyParts[s.ColumnText(nameAt)] = s.ColumnInt(keyAt)
		if s.ColumnInt(keyAt) > 0 {
			f.Key = append(f.Key, s.ColumnText(nameAt))
		}
		return nil
	})
	slices.SortFunc(f.Key, func(a, b string) int { return keyParts[a] - keyParts[b] })
	return f, err
}

// describeLayer finds the columns that a GIS has added, and puts the geometry last. l is the table's label, if it has one.
func (r *Reader) describeLayer(f *grid.File, name string, l *label) error {
	isGeo, err := hasTable(r.conn, "gpkg_contents")
	if err != nil {
		return err
	}
	layer := new(grid.Layer)
	isNumbered, err := r.isOnlyNumbered(f, name, l)
	if err != nil {
		return err
	}
	if isNumbered && (isGeo && (l == nil || strings.HasPrefix(f.Key[0], "fid")) || f.Key[0] == "ogc_fid") {
		layer.FeatureID, f.Key = f.Key[0], nil
	}
	if l == nil || l.FeatureID == "" && isGeo { // otherwise the label says what was added
		f.Layer = layer
	}
	if has, err := hasTable(r.conn, "gpkg_geometry_columns"); !has {
		return err
	}
	query := "SELECT column_name, srs_id FROM gpkg_geometry_columns WHERE table_name = " + value.Text(name).String() + " COLLATE NOCASE LIMIT 1"
	return each(r.conn, query, func(s *sqlite3.Stmt) error {
		at := position(f.Names, s.ColumnText(0))
		if at < 0 {
			return nil
		}
		layer.Geometry = f.Names[at]
		f.Names = append(slices.Delete(f.Names, at, at+1), layer.Geometry)
		f.Types = append(slices.Delete(f.Types, at, at+1), value.Type{Kind: value.KindBlob})
		return r.describeSystem(layer, s.ColumnInt(1))
	})
}

// isOnlyNumbered reports whether a table's key is one integer that no other program's foreign key refers to.
func (r *Reader) isOnlyNumbered(f *grid.File, name string, l *label) (bool, error) {
	is := len(f.Key) == 1 && f.Types[position(f.Names, f.Key[0])].Kind == value.KindInteger
	if !is || l != nil {
		return is, nil
	}
	query := fmt.Sprintf(`SELECT 1 FROM sqlite_schema s, pragma_foreign_key_list(s.name) k WHERE s.type = 'table'
		AND k."table" = %s COLLATE NOCASE AND coalesce(k."to", %[2]s) = %[2]s COLLATE NOCASE LIMIT 1`, value.Text(name), value.Text(f.Key[0]))
	err := each(r.conn, query, func(*sqlite3.Stmt) error {
		is = false
		return nil
	})
	return is, err
}

// apply gives a file its origin, and takes out the columns that the file added. The geometry comes back as the last.
func (l *label) apply(f *grid.File) error {
	hasGeometry := l.Geometry != "" && position(f.Names, l.Geometry) >= 0
	for _, added := range []string{l.FeatureID, l.HiddenKey, l.Geometry} {
		if at := position(f.Names, added); at >= 0 && added != "" {
			f.Names = slices.Delete(f.Names, at, at+1)
			f.Types = slices.Delete(f.Types, at, at+1)
		}
	}
	f.ReadLabel(string(l.Origin))
	if !hasGeometry {
		return nil
	}
	f.Point = &grid.Point{Longitude: position(f.Names, l.Longitude), Latitude: position(f.Names, l.Latitude), System: l.system()}
	f.Names = append(f.Names, l.Geometry)
	f.Types = append(f.Types, value.Type{Kind: value.KindBlob})
	if min(f.Point.Longitude, f.Point.Latitude) < 0 {
		return fmt.Errorf("its points were made of the columns %s and %s, which are no longer both there: put them back", l.Longitude, l.Latitude)
	}
	return nil
}
