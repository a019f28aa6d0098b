package tabletrail_test

import (
	"errors"
	"testing"

	"tabletrail"
	"tabletrail/internal/data/split"
)

func TestAHoldsSecondCommitIsMadeAgainAsItWas(t *testing.T) {
	for name, script := range map[string]string{
		"a cell":             "UPDATE notes SET v = 'Ana' WHERE k = 'n'; " + note("clean"),
		"a deleted row":      "DELETE FROM notes WHERE k = 'n'; " + note("clean"),
		"a new column":       "ALTER TABLE notes ADD COLUMN w TEXT; UPDATE notes SET v = 'Ana', w = 'x'",
		"a dropped table":    "DROP TABLE notes",
		"a new key":          "UPDATE notes SET k = 'm', v = 'Ana' WHERE k = 'n'; " + note("clean"),
		"two new keys":       "UPDATE notes SET k = 'm', v = 'Ana' WHERE k = 'n'; UPDATE notes SET k = 'second' WHERE k = 'first'",
		"a key that lands":   "UPDATE notes SET v = 'Ana' WHERE k = 'n'; UPDATE notes SET k = 'second' WHERE k = 'first'",
		"a key and a column": "ALTER TABLE notes ADD COLUMN w TEXT; UPDATE notes SET k = 'm', v = 'Ana' WHERE k = 'n'",
	} {
		t.Run(name, func(t *testing.T) {
			g := newGuild(t, nil)
			ana := g.member(anaName)
			ana.lands(note("first"))
			g.carla.lands("UPDATE notes SET v = 'Carla' WHERE k = 'n'")
			branch := ana.send(script).ReviewBranch
			f := g.stranger("Reader").turnsForger()
			second := f.head(branch)
			if again := must(split.WriteAgain(t.Context(), f.repo.Graph, must(f.repo.Graph.Load(second.Parents[0])))); again.Hash != second.Hash {
				t.Errorf("it was %+v, and is made again as %+v", second, again)
			}
		})
	}
}

func TestAMemberWhoWritesOverWaitingWorkWaitsBesideIt(t *testing.T) {
	g := newGuild(t, map[string]string{"locked": "sites"})
	ana := g.member(anaName)
	mal := g.member(malloryName)
	mal.lands(note("first"))
	branch := ana.send("UPDATE sites SET v = 'Exe'").ReviewBranch
	mal.lands("")
	f := mal.turnsForger()
	held := f.head(branch)
	undone := f.write(malloryName, withRow(f.tables(held), "sites", "weir", "Avon"), nil, held)
	f.submit(undone)
	if _, err := mal.db.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotCurator) && !errors.Is(err, tabletrail.ErrNotFastForward) {
		t.Errorf("the push gives %v", err)
	}
	if report := mal.send(""); report.Outcome != tabletrail.InReview || report.ReviewBranch == branch {
		t.Errorf("the sync says %+v", report)
	}
	if f.head(branch).Hash != held.Hash {
		t.Error("Ana's branch has moved")
	}
}
