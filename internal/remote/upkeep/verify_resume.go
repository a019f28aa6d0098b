package upkeep

import (
	"cmp"
	"context"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A check that was cut short has shown that the packs of some records hold all of their commits. A chunk's name follows
// from its bytes, so the next check can take those commits from the laptop, and need not download them again.

// checkedName is what stands for a record's packs in a checklist.
func checkedName(rec *format.Record) string {
	name := fmt.Sprint(rec.Mark())
	for _, f := range rec.Packs {
		name += fmt.Sprint(f.String(), f.Offset, f.Sum)
	}
	return name
}

// passChecked enters the first records of a log, for as long as they have been checked and the laptop has their commits.
func (a *audit) passChecked(ctx context.Context, laptop *repo.Repo, log *wholeLog) error {
	copied := laptop.Graph.Ancestry()
	for _, rec := range log.records()[a.done:] {
		if !a.checked.Has(checkedName(rec)) || a.firstSpoilt > 0 {
			break
		}
		commits, err := addMoved(laptop.Graph, copied, rec)
		if err != nil || copyCommits(laptop, a.client.Repo, commits) != nil || !a.client.Holds(rec) {
			break // the host's files will do
		}
		if err := cmp.Or(a.enterChecked(rec, nil), context.Cause(ctx)); err != nil {
			return err
		}
		a.Resumed++
		a.done = rec.Generation
	}
	return nil
}

// addMoved adds to a set the commits that a record moves refs to, and returns those that are new in it.
func addMoved(g *history.Graph, set *history.Ancestry, rec *format.Record) (added []*history.Commit, err error) {
	for _, m := range rec.Moves {
		if m.Head.IsZero() {
			continue
		}
		head, err := g.Load(m.Head)
		if err != nil {
			return nil, err
		}
		commits, err := set.Missing(head)
		if err != nil {
			return nil, err
		}
		set.Add(head)
		added = append(added, commits...)
	}
	return added, nil
}
