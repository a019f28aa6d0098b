package age

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/survey"
	"tabletrail/internal/query/check"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

func TestASeasonsCommitsAreThoseThatTheProductWrites(t *testing.T) {
	for i, habit := range survey.Habits() {
		t.Run(string(habit), func(t *testing.T) {
			if habit != survey.HotRows {
				long.Only(t)
			}
			f := Folder(filepath.Join(t.TempDir(), "season"))
			s := Season{Survey: survey.Spec{Scale: 0.001, Codes: i%2 == 0}, Habit: habit, Mornings: 2, Hours: 1, SyncsInMorning: 2, SyncsInHour: 1}
			must.Do(MakeSeason(t.Context(), f, s, func(int) {}))
			last := must.Get(f.Stops())[2]
			must.Do(os.WriteFile(filepath.Join(f.Host(), format.ManifestName), last.Manifest, 0o666))
			db := must.Get(tabletrail.Clone(t.Context(), f.Host(), f.Laptop(), tabletrail.CloneOptions{}))
			var got Tally
			must.Do(db.SQL().QueryRow(tallyQuery).Scan(&got.Rows, &got.Individuals, &got.SpeciesIDs))
			must.Do(db.Close())
			if got != last.All {
				t.Errorf("the counts add up to %v, and the ledger has %v", got, last.All)
			}
			r := must.Get(repo.Open(f.Laptop(), repo.Options{Checks: check.Compile}))
			defer r.Close()
			head := must.Get(r.View()).Head
			for range 5 {
				head = landAgain(t, r.Graph, head)
			}
		})
	}
}

// landAgain has the product write a sync's commits and merge them, and returns the head before it.
func landAgain(t *testing.T, g *history.Graph, landed *history.Commit) *history.Commit {
	requireAlike := func(made, written *history.Commit) {
		parts := func(c *history.Commit) []any { return []any{c.Snapshot, c.Trees(), c.Borrowed, c.Fields, c.Weight} }
		if !reflect.DeepEqual(parts(made), parts(written)) {
			t.Fatalf("%q has\n%v, and the product gives it\n%v", made.Message, parts(made), parts(written))
		}
	}
	parents := must.Get(g.LoadAll(landed.Parents))
	m := must.Get(merge.Start(t.Context(), g, parents[0]))
	must.Get(m.Add(t.Context(), parents[1], ""))
	requireAlike(landed, must.Get(m.Commit(t.Context(), history.Draft{Fields: history.Fields{history.LandedField(false)}})))
	for c := parents[1]; c.Author == parents[1].Author && len(c.Parents) == 1; {
		draft := history.Draft{Parents: must.Get(g.LoadAll(c.Parents)), Data: must.Get(g.Snapshot(t.Context(), c))}
		for _, stem := range c.Fields.Stems() {
			draft.Fields = draft.Fields.WithStem(stem)
		}
		requireAlike(c, must.Get(g.Write(t.Context(), draft)))
		c = draft.Parents[0]
	}
	return parents[0]
}
