package readers_test

import (
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// Each story has a laptop hear that nests.note is private, while its own branch has the plain column. Ana then plants a
// secret there by each means, and sends it by each road.
func TestAPlantedSecretReachesNoHost(t *testing.T) {
	const seal = "ALTER TABLE nests ALTER COLUMN note TYPE PRIVATE(office)"
	for name, story := range map[string]func(o *office){
		"the sealing waits": func(o *office) {
			o.ana.Lands("UPDATE nests SET note = 'elm'")
			o.Carla.Send(seal)
			o.ana.Send("")
		},
		"an older branch": func(o *office) {
			must.Get(o.ana.DB.AddBranch(o.Context(), "north", "main"))
			o.Carla.Lands(seal)
			o.ana.Lands("")
			must.Do(o.ana.DB.Switch(o.Context(), "north", false))
		},
		"it was only fetched": func(o *office) {
			o.Carla.Lands(seal)
			must.Get(o.ana.DB.Fetch(o.Context(), ""))
		},
		"the column is made again": func(o *office) {
			o.Carla.Lands(seal)
			o.add(apitest.AnaName)
			o.ana.Lands("")
			o.ana.Commit("ALTER TABLE nests DROP COLUMN note")
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			stick := t.TempDir()
			o.ana.AddRemote("stick", stick)
			o.ana.SyncWith("stick")
			story(o)
			db, ctx := o.ana.DB, t.Context()
			for _, script := range []string{
				"UPDATE nests SET note = 'SECRET-set'",
				"INSERT INTO nests (id, note) VALUES (2, 'SECRET-new')",
				"UPDATE nests SET id = 3, note = 'SECRET-moved'",
				"ALTER TABLE nests RENAME COLUMN note TO remark; UPDATE nests SET remark = 'SECRET-renamed'",
				"ALTER TABLE nests ADD COLUMN note TEXT; UPDATE nests SET note = 'SECRET-added'",
			} {
				if _, err := db.Exec(ctx, script); err != nil {
					continue
				}
				_, err := db.Sync(ctx, tabletrail.SyncOptions{Remote: "stick", Message: "A secret"})
				if err == nil || !strings.Contains(err.Error(), "private") {
					t.Errorf("%s: %v", script, err)
				}
				must.Do(db.Restore(ctx, "HEAD"))
			}
			o.ana.Commit("UPDATE nests SET id = 9; INSERT INTO nests (id, lat) VALUES (5, 1)") // other work goes on
			for _, place := range []string{"stick", tabletrail.Origin} {
				must.Get(db.Sync(ctx, tabletrail.SyncOptions{Remote: place}))
			}
			if storeHas(o.Stranger("Analyst").DB, "SECRET-") || storeHas(apitest.CloneAs(t, "Finder", stick, "").DB, "SECRET-") {
				t.Error("a clone has the secret")
			}
		})
	}
}
