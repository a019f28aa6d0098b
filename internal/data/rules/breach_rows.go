package rules

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// withoutCuratorsRows takes out of some breaches the rows that a curator has edited, and no suspect has. It does so for the
// rules that go by rows, and only if a key names one row throughout the backlog.
func (r Rules) withoutCuratorsRows(ctx context.Context, g *history.Graph, change table.Delta, breaches []Breach, commits, suspects []*history.Commit) ([]Breach, error) {
	hidesWriters := func(c *history.Commit) bool {
		return c.IsBeforeIDs() || c.MovesRows() || c.Holding() != nil || len(c.Parents) != 1 && slices.Contains(suspects, c)
	}
	if slices.ContainsFunc(commits, hidesWriters) {
		return breaches, nil
	}
	if same, err := allDefineAlike(g, commits, change, breaches); !same {
		return breaches, err
	}
	isBreached := func(id table.ID) bool {
		return slices.ContainsFunc(breaches, func(b Breach) bool { return b.To != nil && b.To.ID == id })
	}
	others := slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return slices.Contains(suspects, c) })
	byCurators, errCurators := keysEditedBy(ctx, g, others, isBreached)
	bySuspects, err := keysEditedBy(ctx, g, suspects, isBreached)
	if err := errors.Join(errCurators, err); err != nil {
		return nil, err
	}
	for id, keys := range bySuspects {
		for key := range keys {
			delete(byCurators[id], key)
		}
	}
	ofRest, err := r.Breaches(ctx, byCurators.rowsOf(nil, change))
	breaches = slices.DeleteFunc(breaches, func(b Breach) bool { return b.Rule == MostRows && !slices.ContainsFunc(ofRest, b.Is) })
	return byCurators.takenFrom(breaches), err
}

// allDefineAlike reports whether some commits have the definitions with which their change ends. For a breach of most-rows,
// only that of its own table matters.
func allDefineAlike(g *history.Graph, commits []*history.Commit, change table.Delta, breaches []Breach) (bool, error) {
	for _, c := range commits {
		if c.Catalog == change.To.Hash() {
			continue
		}
		catalog, err := g.Catalog(c)
		differs := func(b Breach) bool { return b.Rule != MostRows || !table.SameSchema(catalog.Table(b.Name), b.To) }
		if err != nil || slices.ContainsFunc(breaches, differs) {
			return false, err
		}
	}
	return true, nil
}

// takenFrom returns some breaches without the keys that have a writer, and without those that are left with none.
func (w lastWriters) takenFrom(breaches []Breach) (kept []Breach) {
	for _, b := range breaches {
		hadKeys := len(b.Keys) > 0 && b.To != nil && !b.Untraced
		if hadKeys {
			b.Keys = slices.DeleteFunc(slices.Clone(b.Keys), func(key string) bool { return w[b.To.ID][history.CellsDigest([]byte(key))] != nil })
		}
		if !hadKeys || len(b.Keys) > 0 {
			kept = append(kept, b)
		}
	}
	return kept
}
