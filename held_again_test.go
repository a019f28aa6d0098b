package tabletrail_test

import (
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/rowops"
)

// A host may lose a hold of an earlier release, and write it again in other bytes. Both may then be accepted.
func TestAHoldThatWasWrittenAgainOtherwiseCountsOnce(t *testing.T) {
	g := newGuild(t, nil)
	g.carla.lands("CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 10, '')")
	ana := g.member(anaName)
	g.carla.lands("UPDATE traps SET note = 'Carla'")
	branch := ana.send("UPDATE traps SET note = 'Ana', n = n + 3").ReviewBranch
	g.carla.lands("UPDATE traps SET note = '', n = n + 100")

	f := g.stranger("Reader").turnsForger()
	graph := f.repo.Graph
	lost := f.head(branch)
	again := must(graph.Write(t.Context(), history.Draft{
		Parents: must(graph.LoadAll(lost.Parents)), Data: f.tables(lost), Author: lost.Author, Time: lost.Time,
		Message: "In other bytes", Fields: lost.Fields.Tagged(history.TagHolding), Derived: true,
	}))
	for _, isApart := range []bool{true, false} {
		m := must(merge.Start(t.Context(), graph, f.head("main")))
		m.Guard()
		clashes := must(m.Add(t.Context(), lost, ""))
		if isApart {
			m = must(m.Start(t.Context(), must(m.Commit(t.Context(), history.Draft{Derived: true}))))
		}
		clashes += must(m.Add(t.Context(), again, ""))
		traps := must(must(m.Result(t.Context())).Data.Table("traps"))
		rows := traps.Rows.Cursor()
		rows.Next()
		if n := must(rowops.Decode(traps.Layout, rows.Key(), rows.Value()))[1].Int(); n != 113 || clashes > 0 {
			t.Errorf("reviewed apart: %v: the count is %d, with %d conflict rows", isApart, n, clashes)
		}
	}
}
