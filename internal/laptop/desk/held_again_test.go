package desk_test

import (
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/lab/apitest"
)

// A host may lose a hold of an earlier release, and write it again in other bytes. Both may then be accepted.
func TestAHoldThatWasWrittenAgainOtherwiseCountsOnce(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	g.Carla.Lands("CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 10, '')")
	ana := g.Member(apitest.AnaName)
	g.Carla.Lands("UPDATE traps SET note = 'Carla'")
	branch := ana.Send("UPDATE traps SET note = 'Ana', n = n + 3").ReviewBranch
	g.Carla.Lands("UPDATE traps SET note = '', n = n + 100")

	f := g.Stranger("Reader").TurnsForger()
	graph := f.Repo.Graph
	lost := f.Head(branch)
	again := must.Get(graph.Write(t.Context(), history.Draft{
		Parents: must.Get(graph.LoadAll(lost.Parents)), Data: f.Tables(lost), Author: lost.Author, Time: lost.Time,
		Message: "In other bytes", Fields: lost.Fields.Tagged(history.TagHolding), Derived: true,
	}))
	for _, isApart := range []bool{true, false} {
		m := must.Get(merge.Start(t.Context(), graph, f.Head("main")))
		m.Guard()
		clashes := must.Get(m.Add(t.Context(), lost, ""))
		if isApart {
			m = must.Get(m.Start(t.Context(), must.Get(m.Commit(t.Context(), history.Draft{Derived: true}))))
		}
		clashes += must.Get(m.Add(t.Context(), again, ""))
		traps := must.Get(must.Get(m.Result(t.Context())).Data.Table("traps"))
		rows := traps.Rows.Cursor()
		rows.Next()
		if n := must.Get(rowops.Decode(traps.Layout, rows.Key(), rows.Value()))[1].Int(); n != 113 || clashes > 0 {
			t.Errorf("reviewed apart: %v: the count is %d, with %d conflict rows", isApart, n, clashes)
		}
	}
}
