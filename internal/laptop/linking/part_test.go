package linking_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// inBothParts runs a test on each kind of file, which holds the Gila.
func inBothParts(t *testing.T, test func(*office)) {
	t.Parallel()
	for _, name := range []string{"gila.gpkg", "gila.sqlite"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newOffice(t, name, tabletrail.LinkOptions{Only: []string{"sites WHERE basin = 'Gila'"}, Without: []string{"notes"}}))
		})
	}
}

func (o *office) wantNoTrace(texts ...string) {
	o.Helper()
	for _, text := range texts {
		if bytes.Contains(must.Get(os.ReadFile(o.path)), []byte(text)) {
			o.Fatalf("the file has a trace of %q", text)
		}
	}
}

func TestAPartHasNoTraceOfTheRest(t *testing.T) {
	long.Only(t)
	inBothParts(t, func(o *office) {
		o.wantNoTrace("ford", "Salt", "2026-03-03", "wet")
		o.ben.Exec(`CREATE VIEW tagged AS SELECT uuid(), name FROM sites; CREATE VIEW above AS SELECT * FROM tagged;
			CREATE VIEW said AS SELECT message FROM trail_log; CREATE TABLE wages (name TEXT); INSERT INTO wages VALUES ('Zoe Whitlock');
			UPDATE notes SET note = 'waterlogged' WHERE note = 'wet';
			WITH RECURSIVE s(n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM s WHERE n < 900)
			INSERT INTO sites (id, name, basin) SELECT n, iif(n % 3, 'leaves', 'stays') || n || hex(zeroblob(n % 7 * 400)), 'Gila' FROM s`)
		o.edit("UPDATE sites SET name = 'quagmire' WHERE id = 2")
		o.share()
		o.wantInFile("SELECT name FROM deep", "weir")
		o.ben.Exec("UPDATE sites SET basin = 'Salt' WHERE id = 2 OR name LIKE 'leaves%'")
		o.share()
		o.wantNoTrace("ford", "Salt", "Zoe Whitlock", "waterlogged", "marsh", "quagmire", "2026-03-02", "leaves")
		o.ben.Exec("ALTER TABLE notes RENAME TO remarks; ALTER TABLE sites RENAME basin TO river; UPDATE sites SET river = NULL WHERE id > 1")
		o.share()
		o.wantInFile("SELECT name, river FROM sites", "weir Gila")
		o.wantNoTrace("ford", "waterlogged", "stays")
	})
}

func TestWhatAnotherProgramLeftOfARowGoesWithIt(t *testing.T) {
	inBothParts(t, func(o *office) {
		o.edit(`PRAGMA secure_delete = OFF; CREATE TABLE scratch AS SELECT replace(hex(zeroblob(20000)), '00', name) FROM sites; DROP TABLE scratch`)
		o.share()
		o.ben.Exec("UPDATE sites SET basin = 'Salt' WHERE id = 2")
		o.share()
		o.wantNoTrace("marsh")
		o.edit("UPDATE sites SET id = 7 WHERE id = 1")
		o.share()
		o.want(o.ben, "site", "visits", "2, 3, 7")
	})
}

func TestTwoPartsDoNotRememberARowThatLeftAlike(t *testing.T) {
	inBothParts(t, func(o *office) {
		other := o.path + ".sqlite"
		must.Get(o.ana.DB.Link(o.Context(), other, tabletrail.LinkOptions{Only: []string{"sites WHERE basin = 'Gila'"}}))
		o.ana.Commit("UPDATE sites SET basin = 'Salt' WHERE id = 2")
		const spots = "SELECT hex(spots) FROM trail_replaced ORDER BY 1"
		if ask(o.path, spots) == ask(other, spots) {
			o.Fatal("the hashes depend on the key alone, so anybody can find that by trying")
		}
	})
}

func TestAPartComesBackTwice(t *testing.T) {
	inBothParts(t, func(o *office) {
		away := o.copyOf(o.path)
		edit(away, `INSERT INTO sites (name, basin) VALUES ('pool', 'Gila'); UPDATE sites SET basin = 'Verde' WHERE id = 1;`+
			rewrite("visits", "SELECT site, day, depth, at, seen FROM visits WHERE site = 1 UNION SELECT id, '2026-04-01', 1, NULL, 1 FROM sites WHERE name = 'pool'"))
		for _, p := range []apitest.Person{o.ben, o.ben, o.ana} {
			o.importAll(p, away)
			o.share()
			o.want(p, "name, basin, day", "sites LEFT JOIN visits ON id = site", "ford Salt 2026-03-03, marsh Gila, pool Gila 2026-04-01, weir Verde 2026-03-01")
			o.want(p, "count(*)", "notes", "3")
		}
	})
}

func TestADeletionThatReachesOutsideAPartIsRefused(t *testing.T) {
	inBothParts(t, func(o *office) {
		o.ben.Exec(`CREATE TABLE crews (name TEXT PRIMARY KEY); INSERT INTO crews VALUES ('both'), ('ours');
			ALTER TABLE visits ADD crew TEXT REFERENCES crews ON DELETE CASCADE; UPDATE visits SET crew = iif(site = 2, 'ours', 'both')`)
		o.share()
		must.Get(o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{Reloaded: true}))
		away := o.copyOf(o.path)
		edit(away, "PRAGMA foreign_keys = OFF; DELETE FROM crews WHERE name = 'both'")
		_, err := o.ben.DB.ImportAll(o.Context(), away, tabletrail.ImportOptions{})
		apitest.WantError(o.T, err, "rows of visits outside the file")

		o.edit("PRAGMA foreign_keys = ON; DELETE FROM crews")
		away = o.copyOf(o.path)
		if done := o.importAll(o.ben, away); done.Deleted != 3 || !strings.Contains(done.Notes[0], "refused") {
			o.Fatalf("%+v", done)
		}
		o.share()
		o.wantTold("its deletion is refused")
		o.want(o.ana, "site, name", "crews LEFT JOIN visits ON crew = name", "3 both")
	})
}

func TestChildrenThatWereLeftOutFollowACorrectedKey(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "gila.gpkg", tabletrail.LinkOptions{Only: []string{"sites WHERE basin = 'Gila'"}, Without: []string{"visits"}})
	o.edit("UPDATE sites SET id = 7 WHERE id = 1")
	o.share()
	o.want(o.ben, "site, depth", "visits", "2 0.5, 3 2.0, 7 1.5")
}

func TestSwappedKeysDoNotHandOverChildrenThatWereLeftOut(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "all.sqlite", tabletrail.LinkOptions{})
	o.ana.Commit("CREATE TABLE owners (name TEXT PRIMARY KEY, site INTEGER REFERENCES sites); INSERT INTO owners VALUES ('Ito', 1)")
	o.path += ".gpkg"
	must.Get(o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{Without: []string{"owners"}}))
	o.edit("UPDATE sites SET id = id + 10 WHERE id < 3; UPDATE sites SET id = 13 - id WHERE id > 10")
	o.wantClash("tangle sites [1]", "ours")
	o.want(o.ana, "owners.name, sites.name", "owners JOIN sites ON id = site", "Ito weir")
}
