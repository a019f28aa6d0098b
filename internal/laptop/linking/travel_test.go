package linking_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

func TestCopiesBringOnlyTheirOwnEdits(t *testing.T) {
	long.Only(t)
	inBoth(t, func(o *office) {
		first := o.copyOf(o.path)
		edit(first, `INSERT INTO sites (id, name) VALUES (4, 'pool'), (5, 'slip'); INSERT INTO notes (note) VALUES ('new');
			UPDATE sites SET basin = 'Verde' WHERE id < 3; UPDATE trail_edits SET at = at - 1`)
		later, fork := o.copyOf(first), o.copyOf(first)
		edit(later, "UPDATE sites SET basin = 'Gila' WHERE id = 2; UPDATE notes SET n = 4 WHERE note = 'new'")
		edit(fork, "UPDATE sites SET id = 6 WHERE id = 4; INSERT INTO notes (note) VALUES ('fork')")

		o.importAll(o.ben, later)
		o.ben.Commit("")
		o.ben.Exec("DELETE FROM sites WHERE id = 5; UPDATE sites SET basin = 'Gila' WHERE id = 1; INSERT INTO visits (site, day) VALUES (4, '2026-06-01')")
		o.share()
		o.importAll(o.ana, fork)
		for range 2 {
			for _, path := range []string{first, later, fork} {
				if done := o.importAll(o.ana, path); done.Rows+done.Conflicts > 0 {
					o.Fatalf("%+v", done)
				}
			}
			o.share()
		}
		edit(fork, "UPDATE sites SET name = 'deep pool' WHERE id = 6")
		o.importAll(o.ben, fork)
		o.share()
		o.want(o.ana, "id, name, basin, day", "sites LEFT JOIN visits ON id = site",
			"1 weir Gila 2026-03-01, 2 marsh Gila 2026-03-02, 3 ford Salt 2026-03-03, 6 deep pool 2026-06-01")
		o.want(o.ana, "note, n", "notes WHERE note <> 'wet'", "dry 1, dry 1, fork, new 4")
	})
}

func TestTwoLaptopsImportOneFile(t *testing.T) {
	inBoth(t, func(o *office) {
		away := o.copyOf(o.path)
		edit(away, "INSERT INTO sites (name) VALUES ('pool'); INSERT INTO notes (note) VALUES ('new'); UPDATE visits SET depth = 4")
		o.importAll(o.ana, away)
		o.importAll(o.ben, away)
		o.share()
		o.want(o.ben, "(SELECT count(*) FROM sites), (SELECT count(*) FROM notes), sum(depth)", "visits", "4 4 12.0")
	})
}

func TestARowThatOneImporterRenumbersIsNotDoubledUnasked(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("INSERT INTO visits (site, day, depth) VALUES (1, '2026-06-01', 3)")
		o.importAll(o.ben, o.copyOf(o.path))
		o.ben.Exec("UPDATE visits SET day = '2026-06-02' WHERE depth = 3")
		o.ana.Sync()
		o.ben.WantHeld(2)
		o.ana.Sync()
		o.want(o.ana, "day", "visits WHERE depth = 3", "2026-06-01")
	})
}

func TestADiscardedValueOfAFileIsInNoCommit(t *testing.T) {
	inBoth(t, func(o *office) {
		away := o.copyOf(o.path)
		edit(away, "UPDATE sites SET basin = 'a secret' WHERE id = 1")
		o.ben.Commit("UPDATE sites SET basin = 'Verde' WHERE id = 1")
		o.importAll(o.ben, away)
		o.settle(o.ben, "cell sites [1] basin", "ours")
		o.want(o.ben, "ours, theirs", "trail_resolutions", "Verde (not kept)")
	})
}

func TestUnloggedEditsOfACopyAreTakenOnce(t *testing.T) {
	inBoth(t, func(o *office) {
		away := o.copyOf(o.path)
		editUnseen(away, "INSERT INTO sites (id, name) VALUES (4, 'slip'); UPDATE sites SET basin = 'Verde' WHERE id < 3")
		o.importAll(o.ben, away)
		o.ben.Commit("")
		o.ben.Commit("DELETE FROM sites WHERE id = 4; UPDATE sites SET basin = 'Gila' WHERE id = 1")
		o.share()
		editUnseen(away, "UPDATE sites SET basin = 'Gila' WHERE id IN (2, 3)")
		o.importAll(o.ana, away)
		o.settle(o.ana, "cell sites [2] basin", "theirs")
		o.want(o.ana, "id, basin", "sites", "1 Gila, 2 Gila, 3 Gila")
	})
}

func TestACopyMayTakeTheFilesPlace(t *testing.T) {
	inBoth(t, func(o *office) {
		tablet := o.copyOf(o.path)
		edit(tablet, "UPDATE sites SET basin = 'Verde' WHERE id = 1")
		o.ana.Commit("UPDATE sites SET basin = 'Agua' WHERE id = 2")
		must.Do(os.Rename(tablet, o.path))
		o.share()
		o.want(o.ben, "id, basin", "sites", "1 Verde, 2 Agua, 3 Salt")
	})
}

func TestACopyNeedsItsBase(t *testing.T) {
	inBoth(t, func(o *office) {
		o.ana.Commit("DELETE FROM notes")
		_, err := o.ben.DB.ImportAll(o.Context(), o.path, tabletrail.ImportOptions{})
		apitest.WantError(o.T, err, "sync the laptop that it came from")
	})
}

func TestASafeCopyHasWhatIsInTheLog(t *testing.T) {
	inBoth(t, func(o *office) {
		editor := must.Get(sqlite3.Open(o.path))
		defer editor.Close()
		must.Do(editor.Exec("PRAGMA journal_mode = WAL; UPDATE sites SET basin = 'Verde'"))
		if done := o.importAll(o.ben, o.copyOf(o.path)); done.Rows > 0 || !strings.Contains(done.Notes[0], "stayed behind") {
			o.Fatalf("%+v", done)
		}
		safe := filepath.Join(o.TempDir(), "safe.gpkg")
		must.Do(o.ana.DB.CopyLink(o.Context(), o.path, safe))
		apitest.WantError(o.T, o.ana.DB.CopyLink(o.Context(), o.path, safe), "already")
		if done := o.importAll(o.ben, safe); done.Changed != 3 || len(done.Notes) > 0 {
			o.Fatalf("%+v", done)
		}
	})
}

func TestAPartChangesNothingThatItLacks(t *testing.T) {
	o := newOffice(t, "gila.gpkg", tabletrail.LinkOptions{Only: []string{"sites WHERE basin = 'Gila'"}, Without: []string{"visits"}})
	o.edit("INSERT INTO sites (id, name, basin) VALUES (3, 'pool', 'Gila'), (4, 'dam', 'Gila'); UPDATE sites SET id = 7 WHERE id = 1")
	_, _ = o.ana.DB.Commit(o.Context(), "Work") // it finds nothing that can be taken in
	o.wantTold("another row under the new key id = 3")
	o.want(o.ana, "id, name", "sites", "1 weir, 2 marsh, 3 ford")
	o.edit("DELETE FROM sites WHERE id = 3")
	o.ana.Commit("")
	o.edit("DELETE FROM sites WHERE id = 2")
	o.share()
	o.wantInFile("SELECT name FROM sites ORDER BY 1", "dam, marsh, weir")
	o.ben.Exec("UPDATE sites SET basin = 'Salt' WHERE id = 2")
	o.share()
	o.want(o.ben, "id, name, day", "sites LEFT JOIN visits ON id = site", "2 marsh 2026-03-02, 3 ford 2026-03-03, 4 dam, 7 weir 2026-03-01")
	o.wantInFile("SELECT name FROM sites ORDER BY 1", "dam, weir")
	if bytes.Contains(must.Get(os.ReadFile(o.path)), []byte("marsh")) {
		t.Fatal("the file has a trace of a row that has left it")
	}
}

func TestEditsThatAreHeldAreNotTakenAgain(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE sites SET basin = 'Verde'; INSERT INTO notes (note) VALUES ('new');" + rewrite("visits", "SELECT site, day, 4 AS depth FROM visits"))
		away := o.copyOf(o.path)
		o.ben.Exec("UPDATE sites SET basin = 'Agua' WHERE id = 1; UPDATE visits SET depth = 5 WHERE site = 1")
		o.ben.Sync()
		o.ana.WantHeld(2)
		o.share()
		if done := o.importAll(o.ben, away); done.Rows+done.Conflicts > 0 {
			o.Fatalf("%+v", done)
		}
		must.Get(o.ana.DB.Review(o.Context(), tabletrail.ReviewOptions{}))
		o.settle(o.ana, `cell sites [1] basin, cell visits [1,"2026-03-01"] depth`, "theirs")
		o.share()
		o.wantInFile("SELECT DISTINCT basin, depth FROM sites JOIN visits ON id = site", "Verde 4.0")
	})
}
