package linking_test

import (
	"testing"

	"tabletrail/internal/base/must"
)

const named = "sites JOIN visits ON id = site"

// withRival returns a copy whose new site has the number of the ford, which is outside the part. Ben has imported it.
func (o *office) withRival() string {
	away := o.copyOf(o.path)
	save(away, "INSERT INTO sites (id, name, basin) VALUES (3, 'pool', 'Gila'); INSERT INTO visits (site, day) VALUES (3, '2026-04-01')")
	o.importAll(o.ben, away)
	return away
}

func TestWorkOnANewSiteDoesNotGoToOneOutsideThePart(t *testing.T) {
	inBothParts(t, func(o *office) {
		away := o.withRival()
		o.settle(o.ben, `cell sites [3] basin, cell sites [3] name, delete visits [3,"2026-04-01"]`, "ours")
		for _, c := range []struct{ script, clashes string }{
			{"INSERT INTO visits (site, day) VALUES (3, '2026-04-02')", `delete visits [3,"2026-04-02"]`},
			{"UPDATE sites SET longitude = 1 WHERE id = 3", "cell sites [3] basin, cell sites [3] longitude, cell sites [3] name"},
			{"UPDATE visits SET site = 3 WHERE site = 2", `delete visits [2,"2026-03-02"]`},
		} {
			save(away, c.script)
			o.importAll(o.ben, away)
			o.settle(o.ben, c.clashes, "ours")
		}
		save(away, "INSERT INTO visits (site, day) VALUES (1, '2026-04-03')")
		o.importAll(o.ben, away)
		o.share()
		o.want(o.ana, "name, day", named, "ford 2026-03-03, marsh 2026-03-02, weir 2026-03-01, weir 2026-04-03")
	})
}

func TestANewSiteCanBeKeptUnderAnotherKeyWithItsVisits(t *testing.T) {
	for name, keep := range map[string]func(o *office, away string){
		"by an answer": func(o *office, _ string) {
			o.ben.Commit(`UPDATE trail_conflicts SET take = 'theirs' WHERE table_name = 'visits';
				UPDATE trail_conflicts SET take = 'both', value = '[9]' WHERE column_name = 'name'`)
		},
		"in the file": func(o *office, away string) {
			must.Do(o.ben.DB.AbortMerge(o.Context()))
			save(away, "PRAGMA foreign_keys = OFF; UPDATE sites SET id = 9 WHERE id = 3; UPDATE visits SET site = 9 WHERE site = 3")
			o.importAll(o.ben, away)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBothParts(t, func(o *office) {
				keep(o, o.withRival())
				o.ben.Sync()
				o.want(o.ben, "name, day", named+" WHERE id > 2", "ford 2026-03-03, pool 2026-04-01")
			})
		})
	}
}

func TestARivalThatWasOverwrittenAndPutBackIsStillOne(t *testing.T) {
	inBothParts(t, func(o *office) {
		away := o.withRival()
		o.settle(o.ben, `cell sites [3] basin, cell sites [3] name, delete visits [3,"2026-04-01"]`, "theirs")
		o.ben.Commit("UPDATE sites SET name = 'ford', basin = 'Salt' WHERE id = 3")
		save(away, "INSERT INTO visits (site, day) VALUES (3, '2026-04-02')")
		o.importAll(o.ben, away)
		o.settle(o.ben, `delete visits [3,"2026-04-02"]`, "ours")
	})
}
