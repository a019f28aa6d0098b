package files

import (
	"os"
	"strings"
	"testing"

	"tabletrail/internal/files/grid"
)

func TestAHeadingNamesAColumnOnlyIfItIsThatName(t *testing.T) {
	for _, same := range [][2]string{{"site_id", " Site ID "}, {"depth_m", "Depth (m)"}, {"Depth (m)", "Depth..m."}, {"a_b", "a/b"}, {"_id", "_ID"}} {
		if loose(same[0]) != loose(same[1]) {
			t.Errorf("%q differ", same)
		}
	}
	for _, other := range [][2]string{{"id", "_id"}, {"_id", "__id"}, {"fid", "fid_"}, {"q1_1", "q11"}, {"t_ime", "time"}} {
		if loose(other[0]) == loose(other[1]) {
			t.Errorf("%q are one", other)
		}
	}
	d := newDB(t, "CREATE TABLE households (id INTEGER PRIMARY KEY, head TEXT, serial INTEGER); INSERT INTO households VALUES (2, 'Ben', NULL)")
	file := d.write("download.csv", "number,name,_id\n7,Di,2\n")
	o := ImportOptions{Mode: Update, Columns: map[string]string{"number": "id", "name": "head"}}
	d.refuse("households", file, o, `"_id"`, "--column")
	o.Columns["_id"] = "serial"
	d.load("households", file, o)
	d.expect("SELECT * FROM households", "2,'Ben',NULL 7,'Di',2")
	d.refuse("households", file, ImportOptions{Columns: map[string]string{"nom": "head"}}, `"nom"`)
	d.load("made", file, ImportOptions{Columns: map[string]string{"_id": "serial"}, Key: []string{"serial"}})
	d.expect("SELECT name FROM made WHERE serial = 2", "'Di'")
}

func TestAListOfCodesIsNoNumber(t *testing.T) {
	d := newDB(t, "CREATE TABLE farms (crops INTEGER, size REAL)")
	spaced, commas := d.write("a.csv", "crops,size\n101 205,1.5\n"), d.write("b.csv", "crops,size\n\"101,205\",1.5\n")
	d.refuse("farms", spaced, ImportOptions{}, "101 205", "--thousands space")
	d.refuse("farms", spaced, ImportOptions{Decimal: "point"}, "101 205")
	d.refuse("farms", commas, ImportOptions{}, "101,205", "--decimal point")
	d.load("farms", spaced, ImportOptions{Thousands: "space"})
	d.load("farms", commas, ImportOptions{Decimal: "point"})
	d.load("farms", d.write("c.csv", "crops,size\n101\u202f205,1 234.5\n"), ImportOptions{})
	d.expect("SELECT DISTINCT crops FROM farms", "101205")
}

func TestLinesThatBeginWithAHash(t *testing.T) {
	d := newDB(t, "CREATE TABLE presence (province TEXT, agency TEXT)")
	tagged := d.write("3w.csv", "Province,Agency\n#adm1 +name,#org\nNorth,Alpha\n")
	d.refuse("presence", tagged, ImportOptions{}, "HXL", "--skip 2")
	d.refuse("made", tagged, ImportOptions{}, "HXL", "--skip 2")
	d.load("presence", tagged, ImportOptions{Skip: []int64{2}})
	d.expect("SELECT * FROM presence", "'North','Alpha'")
	numbered := d.write("trees.csv", "# tag,species\nA12,oak\nA13,ash\n")
	d.refuse("trees", numbered, ImportOptions{}, "--header-line 1", "--header-line 2")
	d.load("trees", numbered, ImportOptions{Hints: grid.Hints{HeaderLine: 1}})
	d.expect("SELECT count(*) FROM trees", "2")
}

func TestAGUIDInAnotherSpellingIsAskedAbout(t *testing.T) {
	const id = "6f1c2a90-3b7d-4e15-9a42-0c8d5e7b1f23"
	spellings := []string{id, strings.ToUpper(id), "{" + strings.ToUpper(id) + "}", "uuid:" + id}
	for _, had := range spellings {
		d := newDB(t, "CREATE TABLE trees (id TEXT PRIMARY KEY, n INTEGER); INSERT INTO trees VALUES ('"+had+"', 1)")
		for _, given := range spellings {
			if given != had {
				d.ask("trees", d.write("f.csv", "id,n\n"+given+",2\n"), update, AskKeys, had)
			}
		}
	}
}

func TestWrappedJSON(t *testing.T) {
	const point = `{"type":"Point","coordinates":[4.5,51.25]}`
	feature := func(geometry, properties string) string {
		return `{"type":"FeatureCollection","features":[{"type":"Feature","id":"a","geometry":` + geometry + `,"properties":{` + properties + `}},
			{"type":"Feature","id":"b","geometry":null,"properties":null}]}`
	}
	for name, c := range map[string]struct{ text, query, want string }{
		"odata.json": {`{"@odata.context":"m#S","value":[{"__id":"a","meta":{"instanceID":"a","x":{"y":1}},"at":` + point + `,"kids@odata.navigationLink":"l"}]}`,
			`SELECT __id, "meta-instanceID", "meta-x-y", "at" ->> 'type', (SELECT count(*) FROM pragma_table_info('t')) FROM t`, "'a','a',1,'Point',4"},
		"kobo.json": {`{"count":2,"next":null,"results" : [ {"_id":1,"g/age":"34"}, {"_id":2} ]}`, `SELECT _id, "g/age" FROM t ORDER BY 1`, "1,'34' 2,NULL"},
		"points.geojson": {feature(point, `"name":"weir"`), "SELECT feature_id, longitude, latitude, name FROM t ORDER BY 1",
			"'a',4.5,51.25,'weir' 'b',NULL,NULL,NULL"},
		"lines.geojson": {feature(`{"type":"LineString","coordinates":[[1,2],[3,4]]}`, ""), "SELECT geometry ->> 'type' FROM t ORDER BY feature_id", "'LineString' NULL"},
		"twice.geojson": {feature(point, `"Latitude":7`), "SELECT latitude, geometry ->> 'type' FROM t WHERE feature_id = 'a'", "7,'Point'"},
		"metres.geojson": {`{"crs":{"properties":{"name":"EPSG:32631"}},` + feature(point, "")[1:], "SELECT geometry ->> 'type' FROM t WHERE feature_id = 'a'",
			"'Point'"},
		"one.jsonl": {`{"site":1,"results":[{"ph":7}]}`, "SELECT site FROM t", "1"},
		"two.json":  {`{"site":1,"results":[{"ph":7}]} {"site":2}`, "SELECT site FROM t ORDER BY 1", "1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDB(t, "SELECT 1")
			d.load("t", d.write(name, c.text), ImportOptions{})
			d.expect(c.query, c.want)
		})
	}
}

func TestJSONWhoseRowsAreInDoubt(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (n INTEGER PRIMARY KEY); INSERT INTO t VALUES (9)")
	unknown := d.write("a.json", `{"status":"ok","data":[{"n":1}]}`)
	d.refuse("t", unknown, ImportOptions{}, "--sheet data")
	d.load("t", unknown, ImportOptions{Hints: grid.Hints{Sheet: "data"}})
	page := d.write("b.json", `{"value":[{"n":2}],"@odata.nextLink":"more"}`)
	d.refuse("t", page, replace, "one page")
	d.load("t", page, update)
	d.expect("SELECT n FROM t", "1 2 9")
}

func TestAPhotoThatHasNotArrived(t *testing.T) {
	d := newDB(t, "CREATE TABLE visits (k TEXT PRIMARY KEY, photo FILE)")
	file := d.write("visits.csv", "k,photo\na,1.jpg\nb,2.jpg\n")
	d.write("1.jpg", "one")
	d.refuse("visits", file, update, "2.jpg", "--missing-files skip")
	o := ImportOptions{Mode: Replace, MissingFiles: "skip"}
	d.load("visits", file, o)
	d.expect("SELECT k FROM visits WHERE photo IS NULL", "'b'")
	d.ok(os.Rename(d.path("1.jpg"), d.path("2.jpg")))
	d.load("visits", file, o)
	d.expect("SELECT count(photo) FROM visits", "2")
}
