package linking_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

func TestARowidNeverPassesToAnotherRow(t *testing.T) {
	t.Parallel()
	for seed, only := range [][]string{nil, {"sites WHERE basin = 'Gila'"}} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{Only: only})
		rowids, owners := map[string]string{}, map[string]string{} // a visit is known by its depth
		for step := range 20 {
			for row := range strings.SplitSeq(ask(o.path, "SELECT _rowid_, depth FROM visits"), ", ") {
				rowid, depth, _ := strings.Cut(row, " ")
				if was, isOld := rowids[depth]; isOld && was != rowid || !isOld && owners[rowid] != "" {
					t.Fatalf("step %d: the visit %s has the rowid %s, and they were %v", step, depth, rowid, rowids)
				}
				rowids[depth], owners[rowid] = rowid, depth
			}
			if random.IntN(4) == 0 {
				o.edit("UPDATE sites SET latitude = latitude + 1")
				o.ana.Commit("")
				o.share()
			}
			const newest = " WHERE depth = (SELECT max(depth) FROM visits)"
			change := []string{
				"DELETE FROM visits" + newest,
				"UPDATE visits SET site = 2" + newest,
				"ALTER TABLE visits ALTER COLUMN at TYPE " + []string{"TEXT", "TIMESTAMP"}[step%2],
			}[random.IntN(3)]
			o.ben.Commit(fmt.Sprintf("%s; INSERT INTO visits (site, day, depth) VALUES (1, '%d-01-01', %d)", change, 2020-step, 10+step))
			o.share()
		}
	}
}

func TestAnEditUnderANameThatHasPassedIsAskedAboutUntilAReload(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
	o.ben.Commit("ALTER TABLE sites RENAME latitude TO north; ALTER TABLE sites ADD latitude REAL")
	o.share()
	o.edit("UPDATE sites SET latitude = 1 WHERE id = 3; INSERT INTO sites (id, latitude) VALUES (4, 2)")
	o.wantClash("cell sites [3] latitude, delete sites [4]", "theirs")
	o.wantTold("--reloaded")
	o.edit("UPDATE sites SET north = 5, name = 'old weir' WHERE id = 1; INSERT INTO sites (id, north) VALUES (5, 6)")
	o.ana.Commit("")
	must.Get(o.ana.DB.Link(t.Context(), o.path, tabletrail.LinkOptions{Reloaded: true}))
	o.edit("UPDATE sites SET latitude = 3 WHERE id = 1")
	o.ana.Commit("")
	o.want(o.ana, "id", "sites WHERE latitude > 0", "1, 3, 4")
}

func TestACopyWithoutItsLogStillAsksAboutAnEqualCount(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "survey.gpkg", tabletrail.LinkOptions{})
	o.ben.Commit("UPDATE visits SET seen = seen + 1")
	o.share()
	o.edit("UPDATE visits SET seen = 6 WHERE site = 1")
	away := o.copyOf(o.path)
	edit(away, "DROP TABLE trail_replaced;"+rewrite("visits", "SELECT * FROM visits")+"; DROP TABLE trail_edits")
	o.importAll(o.ben, away)
	o.settle(o.ben, `cell visits [1,"2026-03-01"] seen, cell visits [2,"2026-03-02"] seen, cell visits [3,"2026-03-03"] seen`, "ours")
	o.importAll(o.ben, away)
	o.want(o.ben, "kind", "trail_conflicts", "")
	o.want(o.ben, "site, seen", "visits", "1 6, 2 8, 3 10")
}

func TestATimeThatIsARowsOneChangeIsAskedAbout(t *testing.T) {
	t.Parallel()
	for take, want := range map[string]string{"ours": ".123456", "theirs": ".123"} {
		o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
		away := o.copyOf(o.path)
		save(away, "UPDATE visits SET at = '2026-03-01T09:00:00.123' WHERE site = 1")
		o.importAll(o.ben, away)
		o.settle(o.ben, `cell visits [1,"2026-03-01"] at`, take)
		save(away, "UPDATE visits SET seen = 50 WHERE site = 1")
		o.importAll(o.ben, away)
		o.ben.Commit("")
		o.want(o.ben, "seen, at", "visits WHERE site = 1", "50 2026-03-01 09:00:00"+want)
	}
}

func TestAnEditIsAskedAboutOnceRowidsHaveBecomeKeys(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
	o.ben.Commit("CREATE TABLE traps (code TEXT PRIMARY KEY, n INTEGER); INSERT INTO traps VALUES ('2', 0), ('3', 0)")
	o.share()
	o.wantInFile("SELECT code FROM traps WHERE _rowid_ = 2", "3")
	o.ben.Commit("ALTER TABLE traps ALTER COLUMN code TYPE INTEGER")
	o.share()
	o.edit("UPDATE traps SET n = 9 WHERE _rowid_ = 2")
	o.wantClash("cell traps [2] n", "ours")
}
