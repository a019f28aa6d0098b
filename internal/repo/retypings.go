package repo

import (
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A Retyping is a change of one column's type.
type Retyping struct {
	// Commit is nil if it is uncommitted.
	Commit *history.Commit
	// Column is as it was afterwards.
	Column table.Column
	// IsTakenBack says that a revert, a restore, a hold or a rejection has only brought an earlier type back.
	IsTakenBack bool
}

// Retypings returns those of the history and of the working set, oldest first. A merge has none of its own.
func (w *Work) Retypings() (all []Retyping, err error) {
	g := w.Repo.Graph
	commits, err := g.Ancestry().MissingOf(history.Reshaping(), w.Head)
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		if len(c.Parents) != 1 {
			continue
		}
		parent, err := g.Load(c.FirstParent())
		if err != nil {
			return nil, err
		}
		before, err := g.Catalog(parent)
		if err != nil {
			return nil, err
		}
		after, err := g.Catalog(c)
		if err != nil {
			return nil, err
		}
		isTakenBack := c.Holding() != nil || c.TurnsDown() || goBack(c.Fields)
		all = append(all, retypingsBetween(before, after, Retyping{Commit: c, IsTakenBack: isTakenBack})...)
	}
	committed, err := g.Catalog(w.Head)
	if err != nil {
		return nil, err
	}
	return append(all, retypingsBetween(committed, w.Data.Catalog, Retyping{IsTakenBack: goBack(w.Facts)})...), nil
}

func goBack(fields history.Fields) bool { return len(fields.Tagged(history.TagWentBack)) > 0 }

// retypingsBetween returns a copy of r for each column whose type differs between two catalogs.
func retypingsBetween(before, after *table.Catalog, r Retyping) (all []Retyping) {
	for t, from := range table.MatchTables(before, after) {
		if from < 0 {
			continue
		}
		was, now := before.Tables[from], after.Tables[t]
		for i, at := range table.MatchColumns(was, now) {
			if r.Column = now.Columns[i]; at >= 0 && was.Columns[at].Type != r.Column.Type {
				all = append(all, r)
			}
		}
	}
	return all
}
