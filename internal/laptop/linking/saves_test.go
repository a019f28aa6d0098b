package linking_test

import (
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// Each first save makes an edit that its second takes back.
var takenBack = map[string]struct{ first, second string }{
	"a cell":     {"UPDATE sites SET basin = 'Verde' WHERE id = 1", "UPDATE sites SET basin = 'Gila' WHERE id = 1"},
	"a new row":  {"INSERT INTO sites (id) VALUES (4)", "DELETE FROM sites WHERE id = 4"},
	"a key":      {"UPDATE sites SET id = 4 WHERE id = 3", "UPDATE sites SET id = 3 WHERE id = 4"},
	"a deletion": {"DELETE FROM visits WHERE site = 3", "INSERT INTO visits (site, day, depth, seen) VALUES (3, '2026-03-03', 2, 9)"},
	"a long log": {strings.Repeat("UPDATE visits SET seen = seen + 1;", 200), strings.Repeat("UPDATE visits SET seen = seen - 1;", 200)},
	"a count":    {"UPDATE visits SET seen = 6 WHERE site = 1", "UPDATE visits SET seen = 5 WHERE site = 1"},
}

// save edits a file, at another time than any later edit.
func save(path, script string) {
	edit(path, "BEGIN;"+script+"; UPDATE trail_edits SET at = at - 1; COMMIT")
}

func (o *office) wantAsAtFirst() {
	o.Helper()
	o.want(o.ben, "id, basin, seen", "sites LEFT JOIN visits ON id = site", "1 Gila 5, 2 Gila 7, 3 Salt 9")
}

// review wants a person's work to be held, and settles it for one side.
func (o *office) review(p apitest.Person, take string) {
	o.Helper()
	must.Get(p.DB.Sync(o.Context(), tabletrail.SyncOptions{Message: "Import"}))
	must.Get(o.ana.DB.Review(o.Context(), tabletrail.ReviewOptions{}))
	must.Get(o.ana.DB.Resolve(o.Context(), tabletrail.ResolveOptions{Take: take}))
	o.share()
}

func TestTwoSavesOnTwoLaptopsClashWhereTheyDiffer(t *testing.T) {
	for name, c := range takenBack {
		for _, later := range []string{"ours", "theirs"} {
			t.Run(name+" by "+later, func(t *testing.T) {
				long.Sample(t)
				t.Parallel()
				o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
				away := o.copyOf(o.path)
				save(away, c.first)
				o.importAll(o.ana, away)
				save(away, c.second)
				o.importAll(o.ben, away)
				first, second := o.ana, o.ben
				if later == "ours" {
					first, second = second, first
				}
				first.Sync()
				must.Get(second.DB.Sync(o.Context(), tabletrail.SyncOptions{KeepEdits: true}))
				o.review(second, later)
				o.wantAsAtFirst()
			})
		}
	}
}

func TestAnEarlierSaveBringsNothingThatWasTakenBack(t *testing.T) {
	for name, c := range takenBack {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			o := newOffice(t, "survey.gpkg", tabletrail.LinkOptions{})
			save(o.path, c.first)
			earlier := o.copyOf(o.path)
			save(o.path, c.second)
			o.share()
			o.wantAsAtFirst()
			o.importAll(o.ben, earlier)
			o.wantAsAtFirst()
		})
	}
}

func TestASecondImporterDoesNotUndoACorrection(t *testing.T) {
	for name, script := range map[string]string{
		"logged":    "UPDATE sites SET basin = 'Verde' WHERE id = 1",
		"rewritten": "UPDATE sites SET basin = 'Verde' WHERE id = 1; DELETE FROM trail_edits; PRAGMA foreign_keys = OFF;" + rewrite("sites", "SELECT * FROM sites"),
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			inBoth(t, func(o *office) {
				away := o.copyOf(o.path)
				edit(away, script)
				o.importAll(o.ana, away)
				o.importAll(o.ben, away)
				o.ana.Exec("UPDATE sites SET basin = 'Gila' WHERE id = 1")
				o.ana.Sync()
				o.review(o.ben, "ours")
				o.wantAsAtFirst()
			})
		})
	}
}

func TestSeparateCopiesOnTwoLaptopsMerge(t *testing.T) {
	inBoth(t, func(o *office) {
		one, other := o.copyOf(o.path), o.copyOf(o.path)
		edit(one, "UPDATE sites SET basin = 'Verde' WHERE id = 1")
		edit(other, "UPDATE sites SET name = 'dam' WHERE id = 1")
		o.importAll(o.ana, one)
		o.importAll(o.ben, other)
		o.share()
		o.want(o.ben, "name, basin", "sites WHERE id = 1", "dam Verde")
	})
}

func TestAFileAfterItsCopyWithoutALogBringsNothingAgain(t *testing.T) {
	for name, script := range map[string]string{
		"a cell":     "UPDATE sites SET basin = 'Verde' WHERE id = 1",
		"a new row":  "INSERT INTO sites (id) VALUES (4)",
		"a key":      "UPDATE visits SET day = '2026-04-01' WHERE site = 3",
		"a deletion": "DELETE FROM visits WHERE site = 3",
	} {
		t.Run(name, func(t *testing.T) {
			inBoth(t, func(o *office) {
				const all, from = "id, basin, day", "sites LEFT JOIN visits ON id = site"
				before := answer(o.ben.DB, all, from)
				away := o.copyOf(o.path)
				edit(away, script)
				mail := o.copyOf(away)
				edit(mail, "PRAGMA foreign_keys = OFF; DROP TABLE trail_edits;"+rewrite("sites", "SELECT * FROM sites")+rewrite("visits", "SELECT * FROM visits"))
				o.importAll(o.ben, mail)
				o.ben.Commit("")
				must.Get(o.ben.DB.Revert(o.Context(), "HEAD", 0))
				o.importAll(o.ben, away)
				o.want(o.ben, all, from, before)
			})
		})
	}
}
