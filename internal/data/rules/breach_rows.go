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
		return c.Catalog != change.To.Hash() || c.IsBeforeIDs() || c.MovesRows() || c.Holding() != nil || len(c.Parents) != 1 && slices.Contains(suspects, c)
	}
	if slices.ContainsFunc(commits, hidesWriters) {
		return breaches, nil
	}
	others := slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return slices.Contains(suspects, c) })
	byCurators, errCurators := keysEditedBy(ctx, g, others)
	bySuspects, err := keysEditedBy(ctx, g, suspects)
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
