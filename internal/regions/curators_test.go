package regions_test

import (
	"fmt"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// In these stories Rita is a curator of the north alone, and the tables visits and species are locked.
var curatorStories = map[string]func(*world){
	"she accepts her region's rows, whichever level has held them": func(w *world) {
		w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.review("rita", "theirs", w.waiting("rita")...)
		w.do("ben", "UPDATE visits SET depth = 2 WHERE id = 'v12'")
		w.exchange()
		w.review("rita", "theirs", w.waiting("rita")...)
		w.edit("ana", "UPDATE counts SET n = 14 WHERE visit = 'v11' AND species = 1")
		w.do("office", "UPDATE counts SET n = 15 WHERE visit = 'v11' AND species = 1")
		w.sync("ana")
		w.exchange()
		w.review("rita", "theirs")
		w.exchange()
		w.want("tom", "SELECT depth FROM visits WHERE site = 1", "1, 2")
		w.want("tom", mayflies, "14")
		w.want("tom", heldRows, "")
	},
	"she edits and rejects her region's locked rows": func(w *world) {
		w.do("rita", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.exchange()
		w.do("ana", "UPDATE visits SET depth = 2 WHERE id = 'v12'")
		w.exchange()
		w.sync("rita")
		must.Get(w.db("rita").Reject(w.Context(), tabletrail.ReviewOptions{Branches: w.waiting("rita")}, "No"))
		w.sync("rita")
		w.exchange()
		w.want("tom", "SELECT depth FROM visits WHERE site = 1", "1, 10")
		w.want("tom", heldRows, "")
	},
	"her edit of a shared table waits": func(w *world) {
		w.do("rita", "UPDATE species SET name = 'Mayfly' WHERE id = 1")
		w.exchange()
		w.want("tom", heldRows, "species [1] rita")
		w.want("ana", "SELECT name FROM species WHERE id = 1", "mayfly")
	},
	"her acceptance of a shared row waits": func(w *world) {
		w.do("ana", "UPDATE species SET name = 'Mayfly' WHERE id = 1")
		w.exchange()
		w.review("rita", "theirs", w.waiting("rita")...)
		w.exchange()
		for _, name := range []string{"tom", "ana"} {
			w.want(name, "SELECT name, (SELECT count(*) > 0 FROM trail_held) FROM species WHERE id = 1", "mayfly 1")
		}
	},
	"her acceptance of another region's key waits": func(w *world) {
		w.do("ana", "INSERT INTO visits VALUES ('v31', 1, 'mine', 1, 'JA')")
		w.review("rita", "theirs", w.waiting("rita")...)
		w.exchange()
		w.want("tom", "SELECT site, (SELECT count(*) > 0 FROM trail_held) FROM visits WHERE id = 'v31'", "3 1")
	},
	"she is a member once she is taken off, and in any other region": func(w *world) {
		w.join("south", w.invite("rita", "south")).Author = ""
		w.do("cy", "UPDATE visits SET depth = 1 WHERE id = 'v31'")
		_, err := w.db("south").Review(w.Context(), tabletrail.ReviewOptions{Branches: w.waiting("south")})
		apitest.WantError(w.T, err, "only a curator can review")
		w.want("cy", "SELECT count(*) FROM trail_rules WHERE name LIKE 'curators/%'", "0")
		w.sync("office")
		w.check(w.db("office").SetRule(w.Context(), "curators/north", ""))
		w.sync("office")
		w.do("rita", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.exchange()
		w.want("tom", heldRows, `visits ["v11"] rita, visits ["v31"] cy`)
	},
}

func TestARegionsOwnCurator(t *testing.T) {
	for name, play := range curatorStories {
		t.Run(name, func(t *testing.T) {
			withProvedRegions(t, func(w *world) {
				w.sync("hub")
				apitest.WantError(t, w.db("hub").SetRule(w.Context(), "curators/North", "rita@example.org"), `there is no region "North"`)
				w.check(w.db("hub").SetRules(w.Context(), map[string]string{
					"curators": "hub@example.org,office@example.org,tom@example.org", "curators/north": "Rita <RITA@example.org>", "locked": "visits,species",
				}))
				w.sync("hub")
				w.exchange()
				w.sync("ana", "ben", "cy", "rita", "office")
				if rita := w.member("rita"); fmt.Sprint(rita.Role, rita.Curates) != "member[north]" {
					t.Errorf("%+v", rita)
				}
				play(w)
			})
		})
	}
}
