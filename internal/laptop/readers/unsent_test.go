package readers_test

import (
	"fmt"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// A key is made and not sent, and then a side branch goes to the host, by every road. Whatever is saved, the spare reads.
func TestASavedCellCanBeReadWithoutItsLaptop(t *testing.T) {
	for road := range 16 {
		branchesLater := road&1 > 0
		hasOtherWork := road&2 > 0
		pushes := road&4 > 0
		byStick := road&8 > 0
		t.Run(fmt.Sprintf("later=%v,work=%v,push=%v,stick=%v", branchesLater, hasOtherWork, pushes, byStick), func(t *testing.T) {
			o := newOffice(t)
			o.reader(benName)
			db, ctx := o.Carla.DB, t.Context()
			place := tabletrail.Origin
			if byStick {
				place = "stick"
				stick := t.TempDir()
				o.Carla.AddRemote(place, stick)
				o.ana.AddRemote(place, stick)
				o.Carla.SyncWith(place)
			}
			start := must.Get(db.Status(ctx)).Head.String()
			if hasOtherWork {
				o.Carla.Commit("UPDATE nests SET note = 'ash'")
			}
			must.Do(db.RemoveReader(ctx, "office", benName))
			if branchesLater {
				start = "main"
			}
			must.Get(db.AddBranch(ctx, "north", start))
			must.Do(db.Switch(ctx, "north", false))
			o.Carla.Commit("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')")
			send := func() (err error) {
				if pushes {
					_, err = db.Push(ctx, place, "north")
				} else {
					_, err = db.Sync(ctx, tabletrail.SyncOptions{Remote: place})
				}
				return err
			}
			if err := send(); err != nil {
				if !pushes && !byStick {
					t.Fatalf("a sync with the home has not sent the key by itself: %v", err)
				}
				apitest.WantError(t, err, "switch to main and sync")
				must.Do(db.Switch(ctx, "main", false))
				o.Carla.SyncWith(place)
				must.Do(db.Switch(ctx, "north", false))
				must.Do(send())
			}
			if byStick {
				o.ana.SyncWith(place)
				o.ana.Send("")
			}
			heir := o.Stranger("Heir")
			must.Do(heir.DB.Switch(ctx, "north", false))
			must.Get(heir.DB.RecoverKeys(ctx, must.Get(tabletrail.ReadInvitation(o.spare))))
			heir.WantAnswer(phones, "SECRET-one SECRET-two")
		})
	}
}
