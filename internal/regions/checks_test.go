package regions_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const deepWeir = "visits WHERE depth > 50 AND site.name <> 'tarn' -- Sound it again"

func (w *world) setRules(namesAndValues ...string) {
	w.sync("office")
	for i := 0; i < len(namesAndValues); i += 2 {
		w.check(w.db("office").SetRule(w.Context(), namesAndValues[i], namesAndValues[i+1]))
	}
	w.sync("office")
}

var checkStories = map[string]func(*world){
	"a region holds a doubtful row, and its curator's acceptance lasts": func(w *world) {
		w.setRules("check/deep", deepWeir, "curators", "hub@example.org,office@example.org,tom@example.org", "curators/north", "rita@example.org")
		w.exchange()
		w.do("ana", "UPDATE visits SET depth = iif(id = 'v11', 99, 11) WHERE site = 1")
		w.want("ben", "SELECT row_key, reason FROM trail_held", `["v11"] rule check/deep: the sync has 1 row of visits that the check deep doubts: Sound it again`)
		w.exchange()
		w.want("tom", "SELECT depth FROM visits WHERE site = 1", "10, 11")
		w.review("rita", "theirs", w.waiting("rita")...)
		w.sync("ana")
		w.do("ana", "UPDATE visits SET note = 'truly' WHERE id = 'v11'")
		w.exchange()
		w.want("tom", "SELECT depth, note FROM visits WHERE id = 'v11'", "99 truly")
		w.want("tom", heldRows, "")
	},
	"the whole applies a check that the region has not heard of": func(w *world) {
		w.setRules("check/deep", deepWeir)
		w.do("ana", "UPDATE visits SET depth = iif(id = 'v11', 99, 11) WHERE site = 1")
		w.exchange()
		w.want("tom", heldRows, `visits ["v11"] ana`)
		w.want("ben", "SELECT depth FROM visits WHERE site = 1", "10, 11")
		w.review("office", "theirs", w.waiting("office")...)
		w.exchange()
		w.sync("ben")
		w.do("ben", "UPDATE visits SET note = 'truly' WHERE id = 'v11'")
		w.exchange()
		w.want("tom", "SELECT depth, note FROM visits WHERE id = 'v11'", "99 truly")
		w.want("tom", heldRows, "")
	},
	"the whole goes by a shared row as it has that": func(w *world) {
		w.setRules("check/rare", "counts WHERE n > 20 AND species.name = 'rare'")
		w.exchange()
		w.do("office", "UPDATE species SET name = 'rare' WHERE id = 1")
		w.do("ana", "UPDATE counts SET n = 30 WHERE visit = 'v11'")
		w.exchange()
		w.want("tom", heldRows, `counts ["v11",1] ana`)
	},
	"a check reads no other region's rows": func(w *world) {
		set := func(rows string) error {
			return w.db("office").SetCheck(w.Context(), tabletrail.Check{Name: "far", Rows: rows})
		}
		apitest.WantError(w.T, set("visits WHERE (SELECT name FROM sites WHERE id = depth) = 'x'"), "a region has only part of sites")
		w.check(set("visits WHERE (SELECT name FROM sites WHERE id = site) = 'x'"))
		w.check(set("visits WHERE (SELECT name FROM species WHERE id = depth) = 'x'"))
		must.Get(w.db("office").Exec(w.Context(), "ALTER TABLE species ADD COLUMN site INTEGER REFERENCES sites"))
		_, err := w.db("office").Commit(w.Context(), "Divide the species")
		apitest.WantError(w.T, err, "a region has only part of species")
	},
	"the whole holds a viewer's work, and her region then refuses it": func(w *world) {
		w.setRules("viewers", "ana@example.org")
		w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.do("ben", "UPDATE visits SET depth = 2 WHERE id = 'v12'")
		w.exchange()
		w.want("tom", heldRows, `visits ["v11"] ana`)
		w.want("ana", "SELECT depth FROM visits WHERE site = 1", "10, 2")
		must.Get(w.db("ana").Exec(w.Context(), "DELETE FROM counts"))
		_, err := w.db("ana").Commit(w.Context(), "Oops")
		apitest.WantError(w.T, err, "ana@example.org is a viewer")
	},
	"a region holds the work that a viewer had committed": func(w *world) {
		w.edit("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.setRules("viewers", "ana@example.org")
		w.exchange()
		w.sync("ana")
		w.want("ben", heldRows, `visits ["v11"] ana`)
		w.exchange()
		w.want("tom", "SELECT depth FROM visits WHERE site = 1", "10, 10")
	},
}

func TestChecksAndViewers(t *testing.T) {
	for name, story := range checkStories {
		t.Run(name, func(t *testing.T) { withRegions(t, story) })
	}
}
