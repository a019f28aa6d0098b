package repo

import (
	"context"
	"reflect"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// lacksChangesOf reports whether the tables would be other than they were, if a merge that was dropped came back. A change
// that only took back what the merge brought leaves nothing to make again.
func (w *Work) lacksChangesOf(ctx context.Context, before *Work) (bool, error) {
	base, theirs, err := w.broughtBy(before.Head)
	if err != nil {
		return false, err
	}
	edited := merge.Version{Commit: w.Head, Data: &w.Data, Facts: w.Facts}
	again, err := merge.Apply(ctx, w.Repo.Graph, merge.Version{Commit: base}, edited, merge.Version{Commit: theirs}, "")
	if err != nil || again.Conflicts.Count() > 0 {
		return err == nil, err
	}
	return differ(ctx, again.Data, before.Data)
}

// broughtBy returns two commits between which lie the changes that a merge brought to the head. Those of its second parent
// include what both sides did alike.
func (w *Work) broughtBy(merged *history.Commit) (base, theirs *history.Commit, err error) {
	if theirs, err = w.Repo.Graph.Load(merged.Parents[1]); err != nil {
		return nil, nil, err
	}
	bases, err := w.Repo.Graph.Ancestry(w.Head).Bases(theirs)
	if len(bases) != 1 || len(merged.Parents) > 2 {
		return w.Head, merged, err
	}
	return bases[0], theirs, err
}

// differ reports whether two snapshots differ in more than the order of their columns and constraints.
func differ(ctx context.Context, a, b table.Snapshot) (bool, error) {
	if len(a.Catalog.Tables) != len(b.Catalog.Tables) || !slices.Equal(a.Catalog.Views, b.Catalog.Views) {
		return true, nil
	}
	for i, from := range a.Tables() {
		to := b.At(i)
		if !isDeclaredAlike(from.Layout, to.Layout) {
			return true, nil
		}
		rows, err := a.Env.Convert(ctx, table.NewConverter(from.Layout, to.Layout), from.Rows)
		if err != nil || rows.Root() != to.Rows.Root() {
			return err == nil, err
		}
	}
	return false, nil
}

func isDeclaredAlike(a, b *table.Layout) bool {
	byName := func(x, y table.Column) int { return strings.Compare(x.Name, y.Name) }
	hasSameColumns := reflect.DeepEqual(slices.SortedFunc(slices.Values(a.Columns), byName), slices.SortedFunc(slices.Values(b.Columns), byName))
	return a.Name == b.Name && slices.Equal(a.Key, b.Key) && hasSameColumns && schemaops.SameConstraints(a, b)
}
