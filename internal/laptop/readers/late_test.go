package readers_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const (
	densTable = `CREATE TABLE dens (id INTEGER PRIMARY KEY, owner TEXT, lat REAL, cubs COUNTER);
		INSERT INTO dens VALUES (1, NULL, NULL, 5), (2, 'open', 1.5, 5)`
	sealDens = "ALTER TABLE dens ALTER COLUMN owner TYPE PRIVATE(office); ALTER TABLE dens ALTER COLUMN lat TYPE PRIVATE(office, REAL)"
)

// Ana works on columns that have been made private without her knowledge. A plain twin gets the same statements.
func TestLateValuesAreSealedOnEveryRoad(t *testing.T) {
	for seed, road := range []string{"sync", "fetch, sync", "stick", "branch, sync", "branch, push", "branch, merge"} {
		t.Run(road, func(t *testing.T) {
			o, twin := newOffice(t), apitest.NewDB(t, densTable)
			db, ctx := o.ana.DB, t.Context()
			stick := t.TempDir()
			o.Carla.Lands(densTable)
			o.ana.Lands("")
			o.Carla.Lands(sealDens)
			o.Carla.AddRemote("stick", stick)
			o.Carla.SyncWith("stick")
			if strings.HasPrefix(road, "branch") {
				must.Do(db.Switch(ctx, "north", true))
			}
			random := rand.New(rand.NewPCG(uint64(seed), 57))
			for n := 10; n < 22; n++ {
				script := fmt.Sprintf("INSERT INTO dens VALUES (%d, 'SECRET-%[1]d', %[1]d.25, 0);", n) + []string{
					"UPDATE dens SET owner = 'SECRET-' || (SELECT count(*) FROM dens) WHERE id = 1",
					"UPDATE dens SET id = id + 100 WHERE id = (SELECT max(id) FROM dens)",
					"DELETE FROM dens WHERE id = (SELECT min(id) FROM dens WHERE id > 2)",
					"UPDATE dens SET cubs = cubs + 1",
					"UPDATE dens SET lat = lat + 1 WHERE id > 2",
				}[random.IntN(5)]
				o.ana.Commit(script + ";" + apitest.Note(fmt.Sprint(n)))
				must.Get(twin.Exec(ctx, script))
			}
			if road == "branch, sync" || road == "branch, push" {
				_, err := db.Sync(ctx, tabletrail.SyncOptions{})
				apitest.WantError(t, err, "dens.lat has been made private")
				must.Get(db.Merge(ctx, "", "origin/main"))
				o.ana.Commit("UPDATE trail_conflicts SET take = 'ours'")
			}
			switch road {
			case "fetch, sync":
				must.Get(db.Fetch(ctx, ""))
			case "stick":
				o.ana.AddRemote("stick", stick)
				o.ana.SyncWith("stick")
			case "branch, sync":
				o.ana.Send("")
			case "branch, push":
				must.Get(db.Push(ctx, tabletrail.Origin, "north"))
			}
			if strings.HasPrefix(road, "branch") {
				must.Do(db.Switch(ctx, "main", false))
				o.ana.Commit(apitest.Note("beside"))
				must.Get(db.Merge(ctx, "", "north"))
			}
			o.ana.Lands("")
			o.Carla.Lands("")
			const rows = "SELECT group_concat(concat_ws(' ', id, %s(owner), %[1]s(lat), cubs)) FROM dens"
			apitest.WantAnswers(t, o.Carla.DB, map[string]string{
				fmt.Sprintf(rows, "reveal"): fmt.Sprint(apitest.One(twin.SQL(), fmt.Sprintf(rows, ""))),
			})
			if storeHas(o.Stranger("Analyst").DB, "SECRET-") || storeHas(apitest.CloneAs(t, "Finder", stick, "").DB, "SECRET-") {
				t.Error("a clone has a secret")
			}
		})
	}
}
