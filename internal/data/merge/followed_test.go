package merge_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/value"
)

// Whoever corrects a key writes nothing else, however the corrections fall between the edits and the merges.
func TestWritersAreFollowedThroughCorrectedKeys(t *testing.T) {
	moves := []string{
		"UPDATE sites SET code = code + 10",
		"UPDATE sites SET code = -code; UPDATE sites SET code = iif(name = 'weir', 2, 1) + 100",
		"UPDATE sites SET code = -code; UPDATE sites SET code = iif(name = 'weir', 2, 1)",
		"UPDATE sites SET code = -code; UPDATE sites SET code = iif(name = 'weir', 1, 2)",
	}
	const atWeir = " WHERE site = (SELECT code FROM sites WHERE name = 'weir')"
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			l := newLab(t).exec(`CREATE TABLE sites (code INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
				CREATE TABLE t (site INTEGER PRIMARY KEY REFERENCES sites ON UPDATE CASCADE, n INTEGER, note TEXT);
				INSERT INTO t VALUES (1, 12, 'dry'), (2, 14, 'dry'); CREATE TABLE steps (n INTEGER)`).commit()
			moveOn := func(name string) {
				for range random.IntN(3) {
					l.on(name).exec(moves[random.IntN(len(moves))] + "; INSERT INTO steps VALUES (1)").commit()
				}
			}
			l.on("cy")
			moveOn("cy")
			l.fork("ann", "cy").exec("UPDATE t SET n = 14" + atWeir).commit()
			moveOn("cy")
			l.on("cy").merge("ann")
			moveOn("cy")

			var code int64
			_, err := fmt.Sscan(l.rows("SELECT site FROM t" + atWeir)[0], &code)
			l.ok(err)
			past, err := lineage.Of(l.repo.Graph, l.head("cy"), "t")
			l.ok(err)
			writers, err := past.Blame(t.Context(), []value.Value{value.Int(code)})
			l.ok(err)
			if writers[1].Hash != l.head("ann").Hash || writers[2].Hash != l.head("main").Hash {
				t.Errorf("blame names %s for the count, and %s for the note", writers[1].Author, writers[2].Author)
			}

			l.on("bob").exec("UPDATE t SET n = 15" + atWeir).commit()
			l.fork("curator", "cy").merge("bob")
			l.want("SELECT kind, our_author, their_author FROM trail_conflicts", "cell,ann,bob")
		})
	}
}

func TestARenumberedRowWaitsAsOneChangedRow(t *testing.T) {
	fleet := newFleet(t, sitesAndSamples, "ana")
	fleet["curator"].sync("UPDATE sites SET name = 'dam'", "landed")
	fleet["ana"].sync("UPDATE sites SET id = 2", "in-review")
	if rows := fleet["curator"].waiting(1)[0].RowCounts; rows.Added != 0 || rows.Changed != 1 || rows.Deleted != 0 {
		t.Errorf("the review has %+v", rows)
	}
}
