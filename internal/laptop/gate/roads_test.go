package gate_test

import (
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// A deed is something that Carla does, and then something of Ben's that this must hold. The query gives 0 unless his has landed.
type deed struct {
	curator       func(carla apitest.Laptop)
	member, query string
}

func deeds() map[string]deed {
	return map[string]deed{
		"approval": {
			func(carla apitest.Laptop) { carla.Commit("UPDATE visits SET approved = true") },
			"UPDATE birds SET n = 0", "SELECT count(*) FROM birds, visits WHERE n = 0 AND approved",
		},
		"lock": {
			func(carla apitest.Laptop) {
				carla.Commit("UPDATE trail_rules SET value = value || ',birds' WHERE name = 'locked'")
			},
			"UPDATE birds SET n = 0", "SELECT count(*) FROM birds, trail_rules WHERE n = 0 AND value LIKE '%,birds'",
		},
		"revocation": {
			func(carla apitest.Laptop) { must.Get(carla.DB.Revoke(carla.Context(), "ben@example.org", "")) },
			"UPDATE birds SET n = 0", "SELECT count(*) FROM birds WHERE n = 0",
		},
	}
}

func TestEveryRoadHomeHasTheSameGate(t *testing.T) {
	for name, d := range deeds() {
		for _, road := range []string{"stick, sync", "stick, push", "branch, sync", "branch, push"} {
			onBranch := strings.HasPrefix(road, "branch")
			if onBranch && name == "revocation" { // the members are kept on main
				continue
			}
			t.Run(name+", "+road, func(t *testing.T) {
				g := apitest.NewGuild(t, map[string]string{"curators": "carla@example.org"})
				ana, ben := g.Member(apitest.AnaName), g.Member("Ben <ben@example.org>")
				g.Carla.Lands(`CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); INSERT INTO visits (id) VALUES (1);
					CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits, n INTEGER); INSERT INTO birds VALUES (1, 1, 5);
					REPLACE INTO trail_rules VALUES ('locked', 'visits.approved'), ('frozen', 'visits WHERE approved')`)
				place, stick := "stick", t.TempDir()
				for _, l := range []apitest.Laptop{g.Carla, ben, ana} {
					l.Lands("")
					l.AddRemote("stick", stick)
					if onBranch {
						place = tabletrail.Origin
						must.Do(l.DB.Switch(t.Context(), "north", true))
					}
				}
				meet := func(l apitest.Laptop) { must.Get(l.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: place})) }
				d.curator(g.Carla)
				meet(g.Carla)
				ben.Commit(d.member)
				meet(ben)
				meet(ana)
				if onBranch {
					must.Do(ana.DB.Switch(t.Context(), "main", false))
					must.Get(ana.DB.Merge(t.Context(), "", "north"))
				}
				if strings.HasSuffix(road, "push") {
					if _, err := ana.DB.Push(t.Context(), tabletrail.Origin, "main"); err != nil {
						apitest.WantError(t, err, "A sync")
					}
				}
				ana.Send("")
				g.Stranger("Analyst").WantAnswer(d.query, "0")
			})
		}
	}
}
