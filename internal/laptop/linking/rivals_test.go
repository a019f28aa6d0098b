package linking_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/lab/apitest"
)

const named = "sites JOIN visits ON id = site"

// withRival returns a copy whose new site has the number of the ford, which is outside the part. Ben's import was refused.
func (o *office) withRival() string {
	away := o.copyOf(o.path)
	save(away, "INSERT INTO sites (id, name, basin) VALUES (3, 'pool', 'Gila'); INSERT INTO visits (site, day) VALUES (3, '2026-04-01')")
	o.wantRefusal(away, "another row under the new key id = 3")
	return away
}

// wantRefusal wants Ben's import of a file to fail, and to change nothing.
func (o *office) wantRefusal(path, words string) {
	o.Helper()
	const all = "sites LEFT JOIN visits ON id = site"
	before := answer(o.ben.DB, "id, name, basin, longitude, day", all)
	_, err := o.ben.DB.ImportAll(o.Context(), path, tabletrail.ImportOptions{})
	apitest.WantError(o.T, err, words)
	o.want(o.ben, "id, name, basin, longitude, day", all, before)
}

const freeKey = "PRAGMA foreign_keys = OFF; UPDATE sites SET id = 9 WHERE id = 3; UPDATE visits SET site = 9 WHERE site = 3"

func TestWorkOnANewSiteDoesNotGoToOneOutsideThePart(t *testing.T) {
	inBothParts(t, func(o *office) {
		away := o.withRival()
		for _, script := range []string{
			"INSERT INTO visits (site, day) VALUES (3, '2026-04-02')",
			"UPDATE sites SET longitude = 1 WHERE id = 3",
			"UPDATE visits SET site = 3 WHERE site = 2",
			"INSERT INTO visits (site, day) VALUES (1, '2026-04-03')",
		} {
			save(away, script)
			o.wantRefusal(away, "its edits refer to sites")
		}
		save(away, freeKey)
		o.importAll(o.ben, away)
		o.share()
		o.want(o.ana, "name, day", named, "ford 2026-03-03, pool 2026-03-02, pool 2026-04-01, pool 2026-04-02, weir 2026-03-01, weir 2026-04-03")
		o.want(o.ana, "id, name, basin, longitude", "sites WHERE id > 2", "3 ford Salt, 9 pool Gila 1.0")
	})
}

func TestANewSiteCanBeKeptUnderAnotherKeyWithItsVisits(t *testing.T) {
	inBothParts(t, func(o *office) {
		away := o.withRival()
		save(away, freeKey)
		o.importAll(o.ben, away)
		o.ben.Sync()
		o.want(o.ben, "name, day", named+" WHERE id > 2", "ford 2026-03-03, pool 2026-04-01")
	})
}

func TestANewSiteWithTheSurveysValuesIsThatSite(t *testing.T) {
	inBothParts(t, func(o *office) {
		away := o.withRival()
		save(away, "UPDATE sites SET name = 'ford', basin = 'Salt' WHERE id = 3")
		o.importAll(o.ben, away)
		o.ben.Sync()
		o.want(o.ben, "name, basin, day", named+" WHERE id > 2", "ford Salt 2026-03-03, ford Salt 2026-04-01")
	})
}
