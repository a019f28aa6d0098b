package sqlitefile

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/setting"
)

// geoPackageTables are what version 1.3 of the GeoPackage standard requires of every file.
const geoPackageTables = `
PRAGMA application_id = 0x47504B47;
PRAGMA user_version = 10300;
CREATE TABLE gpkg_spatial_ref_sys (
  srs_name TEXT NOT NULL, srs_id INTEGER NOT NULL PRIMARY KEY, organization TEXT NOT NULL,
  organization_coordsys_id INTEGER NOT NULL, definition TEXT NOT NULL, description TEXT);
INSERT INTO gpkg_spatial_ref_sys VALUES
  ('Undefined Cartesian SRS', -1, 'NONE', -1, 'undefined', NULL),
  ('Undefined geographic SRS', 0, 'NONE', 0, 'undefined', NULL);
CREATE TABLE gpkg_contents (
  table_name TEXT NOT NULL PRIMARY KEY, data_type TEXT NOT NULL, identifier TEXT UNIQUE, description TEXT DEFAULT '',
  last_change DATETIME NOT NULL DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ','now')),
  min_x DOUBLE, min_y DOUBLE, max_x DOUBLE, max_y DOUBLE, srs_id INTEGER REFERENCES gpkg_spatial_ref_sys (srs_id));
CREATE TABLE gpkg_geometry_columns (
  table_name TEXT NOT NULL UNIQUE REFERENCES gpkg_contents (table_name), column_name TEXT NOT NULL, geometry_type_name TEXT NOT NULL,
  srs_id INTEGER NOT NULL REFERENCES gpkg_spatial_ref_sys (srs_id), z TINYINT NOT NULL, m TINYINT NOT NULL,
  PRIMARY KEY (table_name, column_name))`

// features are a layer's rows as a GeoPackage has them.
type features struct {
	*layer
	// extent is that of the points so far.
	extent box
	row    []value.Value
	buffer []byte
	// ids is set if the file replaces another.
	ids *featureIDs
	// cut says that a timestamp has lost decimals.
	cut bool
}

func (f *features) rows(visit func([]value.Value) error) error {
	return f.Rows(func(row []value.Value) error {
		f.spell(row)
		if f.ids != nil {
			f.row = append(f.row, f.ids.of(f.row))
		}
		return visit(f.row)
	})
}

func (f *features) spell(row []value.Value) []value.Value {
	f.row = append(f.row[:0], row...)
	f.buffer = f.buffer[:0]
	for i, t := range f.Types {
		if t.Kind == value.KindTimestamp && !row[i].IsNull() {
			f.row[i] = f.instant(row[i].Bytes(), f.exact[i])
		}
	}
	if f.Geometry != "" {
		f.row = append(f.row, f.point(row[f.Point.Longitude], row[f.Point.Latitude]))
	}
	return f.row
}

const toMilliseconds = ".000"

// isFine reports whether a timestamp has more decimals than a GeoPackage allows.
func isFine(text []byte) bool { return len(text) > len(time.DateTime)+len(toMilliseconds) }

// instant spells a timestamp as in 2024-03-01T14:30:00.000Z, with more decimals only if it must be exact.
func (f *features) instant(text []byte, exact bool) value.Value {
	if !exact && isFine(text) {
		text = text[:len(time.DateTime)+len(toMilliseconds)]
		f.cut = true
	}
	start := len(f.buffer)
	f.buffer = append(f.buffer, text...)
	f.buffer[start+len(time.DateOnly)] = 'T'
	f.buffer = append(f.buffer, toMilliseconds[min(len(text)-len(time.DateTime), len(toMilliseconds)):]...)
	f.buffer = append(f.buffer, 'Z')
	return value.TextBytes(f.buffer[start:])
}

func (f *features) point(longitude, latitude value.Value) value.Value {
	p, ok := PlaceOf(longitude, latitude, f.system())
	if !ok {
		return value.Value{}
	}
	f.extent.add(p)
	start := len(f.buffer)
	f.buffer = appendPoint(f.buffer, p, f.system())
	return value.Blob(f.buffer[start:])
}

// geometryColumn returns "" for a table that has no place on a map.
func (l *layer) geometryColumn() string {
	if l.shapes != nil {
		return l.Names[l.shapesAt]
	}
	return l.Geometry
}

// register lists the layer among the file's contents, once its rows are in.
func (f *features) register(conn *sqlite3.Conn) error {
	column, all := f.geometryColumn(), cmp.Or(f.shapes, &shapes{kind: pointKind, system: f.system()})
	if column == "" {
		return cmp.Or(registerAttributes(conn, f.Name), f.describe(conn))
	}
	name, system := value.Text(f.Name), value.Int(int64(all.system))
	contents := make([]value.Value, 4, 6)
	if b := f.extent; b.hasPlaces {
		contents = []value.Value{value.Real(b.least.X), value.Real(b.least.Y), value.Real(b.most.X), value.Real(b.most.Y)}
	}
	return cmp.Or(
		registerSystem(conn, all.system),
		run(conn, "INSERT INTO gpkg_contents (min_x, min_y, max_x, max_y, table_name, identifier, srs_id, data_type) VALUES (?1, ?2, ?3, ?4, ?5, ?5, ?6, 'features')",
			append(contents, name, system)...),
		run(conn, "INSERT INTO gpkg_geometry_columns VALUES (?, ?, ?, ?, ?, ?)",
			name, value.Text(column), value.Text(shapeNames[all.kind]), system, all.flag(all.heights), all.flag(all.measures)),
		f.describe(conn))
}

func registerAttributes(conn *sqlite3.Conn, name string) error {
	return run(conn, "INSERT OR IGNORE INTO gpkg_contents (table_name, identifier, data_type) VALUES (?1, ?1, 'attributes')", value.Text(name))
}

// findShapes looks for a column of a table without points that holds a layer's geometries, as an import leaves them.
func (l *layer) findShapes(note func(setting.Message)) error {
	for i, t := range l.Types {
		if t.Kind != value.KindBlob || l.Geometry != "" || l.shapes != nil {
			continue
		}
		all := new(shapes)
		other, err := l.hasRow(func(row []value.Value) bool { return !all.add(row[i]) })
		if err != nil {
			return err
		}
		if other && all.count > 0 {
			note(setting.Messagef("%s is no layer, since not all of its column %s holds geometries of one coordinate system", l.Name, l.Names[i]))
		} else if all.count > 0 {
			l.shapes, l.shapesAt = all, i
		}
	}
	return nil
}

// findExactTimes finds the timestamps that tell rows apart by more than milliseconds, as any may in a table without a
// key. They are written whole, as text.
func (l *layer) findExactTimes() (err error) {
	for i := 0; i < len(l.Names) && err == nil; i++ {
		if l.Types[i].Kind == value.KindTimestamp && l.identifies(i) {
			l.exact[i], err = l.hasRow(func(row []value.Value) bool { return isFine(row[i].Bytes()) })
		}
	}
	return err
}

// identifies reports whether a column may tell rows apart.
func (l *layer) identifies(i int) bool {
	identifying := slices.Clone(l.Key)
	for _, fk := range l.Schema.ForeignKeys {
		identifying = append(identifying, fk.Columns...)
	}
	for _, index := range slices.DeleteFunc(slices.Clone(l.Schema.Indexes), func(index table.Index) bool { return !index.Unique }) {
		identifying = append(identifying, index.Columns...)
	}
	return len(l.Key) == 0 || position(identifying, l.Names[i]) >= 0
}

// hasRow reads the rows up to the first that is wanted.
func (l *layer) hasRow(wanted func([]value.Value) bool) (bool, error) {
	found := errors.New("found")
	err := l.Rows(func(row []value.Value) error {
		if wanted(row) {
			return found
		}
		return nil
	})
	if errors.Is(err, found) {
		return true, nil
	}
	return false, err
}

// IsCutFrom reports whether one timestamp is what a GeoPackage has for another.
func IsCutFrom(cut, whole value.Value) bool {
	text := whole.Bytes()
	if !isFine(text) {
		return false
	}
	want, err := value.Type{Kind: value.KindTimestamp}.Parse(text[:len(time.DateTime)+len(toMilliseconds)])
	return err == nil && want.Equal(cut)
}
