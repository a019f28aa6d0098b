package files

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"
)

// shape returns a geometry as an SQL literal.
func shape(system, kind uint32, numbers ...float64) string {
	data := binary.LittleEndian.AppendUint32([]byte("GP\x00\x01"), system)
	data = binary.LittleEndian.AppendUint32(append(data, 1), kind)
	for _, n := range numbers {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(n))
	}
	return fmt.Sprintf("x'%x'", data)
}

// layer makes a GeoPackage as a GIS does, with one layer called sites.
func (d *db) layer(name, featureID string, system int, rows ...string) string {
	whole{d, name}.inFile(fmt.Sprintf(`CREATE TABLE gpkg_contents (table_name TEXT);
		CREATE TABLE gpkg_geometry_columns (table_name TEXT, column_name TEXT, srs_id INTEGER);
		INSERT INTO gpkg_geometry_columns VALUES ('sites', 'geom', %d);
		CREATE TABLE sites (%s INTEGER PRIMARY KEY AUTOINCREMENT, geom POINT, code TEXT, lon REAL, lat REAL);
		INSERT INTO sites (geom, code, lon, lat) VALUES (%s)`, system, featureID, strings.Join(rows, "), (")))
	return name
}

var siteA, siteB = shape(4326, 1, 5, 52) + ", 'A', 5, 52", shape(4326, 1, 6, 53) + ", 'B', 6, 53"

func TestAFeatureIDIsNoKey(t *testing.T) {
	d := newDB(t, "")
	all, some := d.layer("all.gpkg", "fid", 4326, siteA, siteB), d.layer("some.gpkg", "fid", 4326, siteB)
	if done := d.load("plain", all, ImportOptions{}); strings.Join(done.Columns, ",") != "code TEXT,lon REAL,lat REAL,geom BLOB" {
		t.Error(done.Columns)
	}
	d.refuse("plain", some, update, "no key")

	d.load("coded", all, ImportOptions{Key: []string{"code"}})
	d.load("coded", some, update)
	d.expect("SELECT code FROM coded", "'A' 'B'")

	d.load("numbered", all, ImportOptions{Key: []string{"fid"}})
	d.ask("numbered", some, update, AskKeys, "fid", "numbers again")

	d.load("named", d.layer("named.gpkg", "site_id", 4326, siteA), ImportOptions{})
	d.expect("SELECT site_id FROM named", "1")
	d.refuse("named", "named.gpkg", update, "no key")
}

func TestAnotherProgramsLayerIsExportedAsALayer(t *testing.T) {
	d := newDB(t, "")
	high := shape(4326, 1001, 5, 52, 12.5)
	d.load("t", d.layer("in.gpkg", "fid", 4326, high+", 'A', 0, 0", siteB, "NULL, 'C', 0, 0"), ImportOptions{Key: []string{"code"}, Ignore: []string{"lon", "lat"}})
	d.export("t", "out.gpkg")
	out := whole{d, "out.gpkg"}
	if got := out.inFile("SELECT column_name || ' ' || geometry_type_name || ' ' || z || ' ' || data_type FROM gpkg_geometry_columns JOIN gpkg_contents USING (table_name)"); got != "geom POINT 2 features" {
		t.Errorf("the layer is %q", got)
	}
	out.inFile("UPDATE t SET geom = " + high + " WHERE code = 'C'")
	d.load("t", "out.gpkg", update)
	d.expect("SELECT code FROM t WHERE geom = "+high, "'A' 'C'")
}

const systems = "SELECT organization || ':' || organization_coordsys_id FROM gpkg_geometry_columns JOIN gpkg_spatial_ref_sys USING (srs_id)"

func TestALayerKeepsItsCoordinateSystem(t *testing.T) {
	d := newDB(t, "")
	in := whole{d, d.layer("in.gpkg", "fid", 300001, shape(300001, 1, 155000, 463000)+", 'A', 0, 0")}
	in.inFile("CREATE TABLE gpkg_spatial_ref_sys AS SELECT 300001 AS srs_id, 'NONE' AS organization, 28992 AS organization_coordsys_id")
	o := ImportOptions{Ignore: []string{"lon", "lat"}}
	d.refuse("t", in.name, o, "without an EPSG code", "--ignore geom")
	in.inFile("UPDATE gpkg_spatial_ref_sys SET organization = 'epsg'")
	d.load("t", in.name, o)
	d.export("t", "out.gpkg")
	if got := (whole{d, "out.gpkg"}).inFile(systems + ", t WHERE geom = " + shape(28992, 1, 155000, 463000)); got != "EPSG:28992" {
		t.Errorf("the layer is in %q", got)
	}
}

func TestPointsOfEastingsAndNorthings(t *testing.T) {
	w := whole{newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, e INTEGER, n REAL); INSERT INTO t VALUES (1, 680000, 3530000.5)"), "all.gpkg"}
	w.commit()
	_, err := ExportFile(t.Context(), w.repo, "", w.path(w.name), ExportOptions{All: true, Points: []Point{{Longitude: "e", Latitude: "n", EPSG: 32612}}})
	w.ok(err)
	if got := w.inFile(systems + ", t WHERE geom = " + shape(32612, 1, 680000, 3530000.5)); got != "EPSG:32612" {
		t.Errorf("the layer is in %q", got)
	}
	w.inFile("UPDATE t SET geom = " + shape(4326, 1, -109, 32))
	w.refuseAll(ImportOptions{}, "must be in EPSG:32612")
	w.inFile("UPDATE t SET geom = " + shape(32612, 1, 680010.2, 3530020.25))
	w.importAll(ImportOptions{})
	w.expect("SELECT e, n FROM t", "680010,3530020.25")
}

func TestAKeyIsMadeUpWhereAProgramWritesNull(t *testing.T) {
	inBothFormats(t, "CREATE TABLE a (id INTEGER PRIMARY KEY); CREATE TABLE b (id UUID PRIMARY KEY DEFAULT (uuid()))", func(w whole) {
		keys := w.inFile("INSERT INTO a (id) VALUES (NULL); INSERT INTO b (id) VALUES (NULL); SELECT a.id || ',' || quote(b.id) FROM a, b")
		w.importAll(ImportOptions{})
		w.expect("SELECT * FROM a, b", keys)
	})
}

func TestALayerWithoutItsLabelStillMovesPoints(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (code TEXT PRIMARY KEY, lon REAL, lat REAL); INSERT INTO t VALUES ('A', 5, 52)")
	d.load("t", d.layer("in.gpkg", "fid", 4326, shape(4326, 1, 5.5, 52.5)+", 'A', 5, 52"), update)
	d.expect("SELECT * FROM t", "'A',5.5,52.5")
}

func TestAPointThatColumnsCannotHoldIsRefused(t *testing.T) {
	for geometry, words := range map[string]string{
		shape(4326, 1001, 4, 8, 12.5):       "height",
		shape(4326, 2001, 4, 8, 3):          "measure",
		shape(4326, 1, 155000, 463000):      "no degrees",
		shape(28992, 1, 155000, 463000):     "28992",
		shape(4326, 2, 4, 8, 5, 9):          "not a point",
		shape(4326, 1001, 4, 8, math.NaN()): "",
	} {
		w := exportedWhole(t, survey, "all.gpkg")
		w.inFile("UPDATE sites SET geom = " + geometry + " WHERE id = 1")
		if words != "" {
			w.refuseAll(ImportOptions{}, words)
			continue
		}
		w.importAll(ImportOptions{})
		w.expect("SELECT lat FROM sites WHERE id = 1", "8.0")
	}
}

func TestMetresAreNotWrittenAsDegrees(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, lon REAL, lat REAL); INSERT INTO t VALUES (1, 155000, 463000), (2, 5, 52)")
	d.commit()
	_, err := ExportFile(t.Context(), d.repo, "t", d.path("t.gpkg"), ExportOptions{Points: []Point{{Longitude: "lon", Latitude: "lat"}}})
	if err == nil || !strings.Contains(err.Error(), "463000.0 for lat") {
		t.Errorf("named columns: %v", err)
	}
	w := whole{d, "all.gpkg"}
	if notes := strings.Join(w.exportAll().Notes, "\n"); !strings.Contains(notes, "no degrees") || w.inFile("SELECT id FROM t WHERE geom NOT NULL") != "2" {
		t.Errorf("usual columns: %s", notes)
	}
	w.inFile("VACUUM")
	if done := w.importAll(ImportOptions{}); done.Changed > 0 {
		t.Errorf("%+v", done)
	}
}

const codedSites = `CREATE TABLE sites (code TEXT PRIMARY KEY, lon REAL, lat REAL); CREATE TABLE trees (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites);
	INSERT INTO sites VALUES ('mil', 5.2, 52.2); INSERT INTO trees VALUES (1, 'mil')`

func TestAPointMovesWhileItsKeyIsCorrected(t *testing.T) {
	w := exportedWhole(t, codedSites, "all.gpkg")
	w.inFile("UPDATE trees SET site = 'mill'; UPDATE sites SET code = 'mill', geom = " + shape(4326, 1, 6, 53))
	w.importAll(ImportOptions{})
	w.expect("SELECT * FROM sites", "'mill',6.0,53.0")
}

func TestAParentThatCannotBeReadIsNotCalledMissing(t *testing.T) {
	w := exportedWhole(t, codedSites, "all.gpkg")
	w.inFile("UPDATE trees SET site = 'mill'; UPDATE sites SET code = 'mill', lat = 'north'")
	if _, err := w.try(ImportOptions{}); err == nil || !strings.Contains(err.Error(), "north") || strings.Contains(err.Error(), "FOREIGN") {
		t.Error(err)
	}
}

func TestTimesInAGeoPackage(t *testing.T) {
	w := exportedWhole(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP); INSERT INTO t VALUES (1, '2024-01-31 14:30:59.9996'), (2, NULL);
		CREATE TABLE log (at TIMESTAMP PRIMARY KEY); INSERT INTO log VALUES ('2024-01-31 14:30:59.9996'), ('2024-01-31 14:30:59.9997')`, "all.gpkg")
	if got := w.inFile("UPDATE t SET at = '2026/08/18 11:02:00+02' WHERE id = 2; VACUUM; SELECT at FROM t WHERE id = 1"); got != "2024-01-31T14:30:59.999Z" {
		t.Errorf("it has %s", got)
	}
	w.importAll(ImportOptions{})
	w.expect("SELECT at FROM t UNION ALL SELECT count(*) FROM log", "'2024-01-31 14:30:59.9996' '2026-08-18 09:02:00' 2")
}

func TestViewsKeepTheirMeaningInAGeoPackage(t *testing.T) {
	w := exportedWhole(t, `CREATE TABLE a (k INTEGER PRIMARY KEY, x TEXT); CREATE TABLE b (y TEXT PRIMARY KEY, k INTEGER);
		INSERT INTO a VALUES (1, 'one'), (2, 'two'); INSERT INTO b VALUES ('p', 2), ('q', 2);
		CREATE VIEW joined AS SELECT * FROM a NATURAL JOIN b -- by k alone
		; CREATE VIEW "the sum" (total, mean) AS WITH j AS (SELECT * FROM joined) SELECT sum(k), avg(k) FROM j`, "all.gpkg")
	for sql, want := range map[string]string{
		"SELECT fid || k || x || y FROM joined":                             "12twop 22twoq",
		"SELECT name || ':' || type FROM pragma_table_info('the sum')":      "fid:INTEGER total:INTEGER mean:REAL",
		`INSERT INTO b (y, k) VALUES ('r', 1); SELECT total FROM "the sum"`: "5",
	} {
		if got := w.copyAs("copy").inFile(sql); got != want {
			t.Errorf("%s gives %q", sql, got)
		}
	}
}

func TestATableNamedLikeAnIndexIsImported(t *testing.T) {
	inBothFormats(t, "CREATE TABLE rtree_plots (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO rtree_plots VALUES (1, 1)", func(w whole) {
		w.inFile("UPDATE rtree_plots SET n = 2")
		w.importAll(ImportOptions{})
		w.expect("SELECT n FROM rtree_plots", "2")
	})
}

func TestARowKeepsItsFeatureIDInTheNextExport(t *testing.T) {
	d := newDB(t, "CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites (code) VALUES ('b'), ('c'), ('d')")
	for _, sql := range []string{"SELECT 1", "DELETE FROM sites WHERE code = 'd'", "INSERT INTO sites (code) VALUES ('a')"} {
		d.sql(sql)
		d.export("sites", "sites.gpkg")
	}
	whole{d, "sites.gpkg"}.inFile("UPDATE sites SET note = fid")
	d.load("sites", "sites.gpkg", update)
	d.expect("SELECT * FROM sites", "'a','4' 'b','1' 'c','2'")
}
