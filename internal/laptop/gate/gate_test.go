package gate_test

import (
	"errors"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/split"
	"tabletrail/internal/lab/apitest"
)

func TestAHoldsSecondCommitIsMadeAgainAsItWas(t *testing.T) {
	for name, script := range map[string]string{
		"a cell":             "UPDATE notes SET v = 'Ana' WHERE k = 'n'; " + apitest.Note("clean"),
		"a deleted row":      "DELETE FROM notes WHERE k = 'n'; " + apitest.Note("clean"),
		"a new column":       "ALTER TABLE notes ADD COLUMN w TEXT; UPDATE notes SET v = 'Ana', w = 'x'",
		"a dropped table":    "DROP TABLE notes",
		"a new key":          "UPDATE notes SET k = 'm', v = 'Ana' WHERE k = 'n'; " + apitest.Note("clean"),
		"two new keys":       "UPDATE notes SET k = 'm', v = 'Ana' WHERE k = 'n'; UPDATE notes SET k = 'second' WHERE k = 'first'",
		"a key that lands":   "UPDATE notes SET v = 'Ana' WHERE k = 'n'; UPDATE notes SET k = 'second' WHERE k = 'first'",
		"a key and a column": "ALTER TABLE notes ADD COLUMN w TEXT; UPDATE notes SET k = 'm', v = 'Ana' WHERE k = 'n'",
	} {
		t.Run(name, func(t *testing.T) {
			g := apitest.NewGuild(t, nil)
			ana := g.Member(apitest.AnaName)
			ana.Lands(apitest.Note("first"))
			g.Carla.Lands("UPDATE notes SET v = 'Carla' WHERE k = 'n'")
			branch := ana.Send(script).ReviewBranch
			f := g.Stranger("Reader").TurnsForger()
			second := f.Head(branch)
			if again := must.Get(split.WriteAgain(t.Context(), f.Repo.Graph, must.Get(f.Repo.Graph.Load(second.Parents[0])))); again.Hash != second.Hash {
				t.Errorf("it was %+v, and is made again as %+v", second, again)
			}
		})
	}
}

func TestAMemberWhoWritesOverWaitingWorkWaitsBesideIt(t *testing.T) {
	g := apitest.NewGuild(t, map[string]string{"locked": "sites"})
	ana := g.Member(apitest.AnaName)
	mal := g.Member(apitest.MalloryName)
	mal.Lands(apitest.Note("first"))
	branch := ana.Send("UPDATE sites SET v = 'Exe'").ReviewBranch
	mal.Lands("")
	f := mal.TurnsForger()
	held := f.Head(branch)
	undone := f.Write(apitest.MalloryName, apitest.WithRow(f.Tables(held), "sites", "weir", "Avon"), nil, held)
	f.Submit(undone)
	if _, err := mal.DB.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotCurator) && !errors.Is(err, tabletrail.ErrNotFastForward) {
		t.Errorf("the push gives %v", err)
	}
	if report := mal.Send(""); report.Outcome != tabletrail.InReview || report.ReviewBranch == branch {
		t.Errorf("the sync says %+v", report)
	}
	if f.Head(branch).Hash != held.Hash {
		t.Error("Ana's branch has moved")
	}
}
