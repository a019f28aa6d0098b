package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Not every move is recorded: commits of format 1 have none, and a person may delete a row and type it in again. So
// where one side removed a row that the other changed or removed too, a new row that looks like it may be the same
// one. That is a guess, and never decides a merge. It only gives a conflict row, in which both rows can be kept.

// removalBatch is how many removed rows are held in memory while the rows that may stand for them are looked for.
const removalBatch = 200_000

// A moveGuesser finds the new rows that may stand for removed ones. Each stands for one at most.
type moveGuesser struct {
	*rowMerger
	// shared holds the keys that both sides inserted, and claimed those that stand for some row already.
	shared, claimed map[string]bool
	// candidates are the new rows that resemble a removed one, by resemblances.
	candidates map[string]*candidates
	// hasUnmatchedRows says which sides rebuilt a table without a key and have new rows, any of which may be an old one.
	hasUnmatchedRows [3]bool
	// deleted has the keys of the rows that each side plainly deleted, once that has been looked up.
	deleted [3]map[string]bool
}

// candidates are the new rows that are alike in one way.
type candidates struct {
	// rows are those of each side, and under Base those that both sides inserted.
	rows [3][]rowops.Row
	// surplus is how many more such rows each side added than it removed.
	surplus [3]int
}

// mergeRemovals turns the rows that one side removed or moved, and the other changed too, into delete conflicts.
func (r *rowMerger) mergeRemovals(ctx context.Context) error {
	before, err := r.unmerged.Table(r.rows.Name)
	if err != nil {
		return err
	}
	search := &moveGuesser{rowMerger: r, shared: map[string]bool{}, claimed: map[string]bool{}}
	if err := search.findShared(before, r.changes); err != nil {
		return err
	}
	batch := r.plan.deferred
	for c, err := range r.changes {
		if err != nil {
			return err
		}
		if c.Old == nil {
			continue
		}
		ours, err := before.Get(c.Key)
		if err == nil && !rowops.Same(ours, c.Old) && (ours == nil || c.New == nil) {
			batch = append(batch, unmoved(c.Key, [3][]byte{c.Old, ours, c.New}))
		}
		if err == nil && len(batch) >= removalBatch {
			err = search.mergeBatch(ctx, batch)
			batch = nil
		}
		if err != nil {
			return err
		}
	}
	return search.mergeBatch(ctx, batch)
}

// unmoved returns a copy of the three versions of the row under one key.
func unmoved(key []byte, versions [3][]byte) (row rowVersions) {
	key = slices.Clone(key)
	for side, cells := range versions {
		if cells != nil {
			row[side] = rowops.Row{Key: key, Data: slices.Clone(cells)}
		}
	}
	return row
}

// findShared notes the keys that both sides inserted.
func (g *moveGuesser) findShared(ours *table.Rows, theirs tree.Changes) error {
	for c, err := range theirs {
		if err != nil {
			return err
		}
		if c.Old != nil {
			continue
		}
		cells, err := ours.Get(c.Key)
		if err != nil {
			return err
		}
		if cells != nil {
			g.shared[string(c.Key)] = true
		}
	}
	return nil
}

// mergeBatch finds the candidates for some removed rows, in one pass over each side's changes, and decides those rows.
func (g *moveGuesser) mergeBatch(ctx context.Context, batch []rowVersions) error {
	g.candidates = map[string]*candidates{}
	g.deleted = [3]map[string]bool{}
	var removers [3]bool
	for _, row := range batch {
		// Unless both sides removed the row it clashes anyway, and a trial need not know how.
		if g.trying && (row[Ours].Data != nil || row[Theirs].Data != nil) {
			continue
		}
		like, err := g.likeness(row[Base])
		if err != nil {
			return err
		}
		for _, text := range like.all() {
			g.candidates[text] = new(candidates)
		}
		removers[Ours] = removers[Ours] || row[Ours].Data == nil
		removers[Theirs] = removers[Theirs] || row[Theirs].Data == nil
	}
	for _, side := range [...]Side{Ours, Theirs} {
		if removers[side] {
			if err := g.collect(ctx, side, batch); err != nil {
				return err
			}
		}
	}
	for _, row := range batch {
		if err := g.mergeRemoval(row); err != nil {
			return err
		}
	}
	return nil
}

// collect adds the rows that a side inserted to the candidates.
func (g *moveGuesser) collect(ctx context.Context, side Side, batch []rowVersions) error {
	changes, err := g.mergedChanges(ctx, g.plan, side)
	if err != nil {
		return err
	}
	some := false
	for c, err := range changes {
		switch {
		case err != nil:
		case c.New == nil:
			err = g.countRemoved(side, rowops.Row{Key: c.Key, Data: c.Old})
		case c.Old == nil && !g.plan.groups.accountsFor(c.Key):
			var found bool
			found, err = g.consider(side, rowops.Row{Key: c.Key, Data: c.New})
			some = some || found
		}
		if err != nil {
			return err
		}
	}
	if some && !g.plan.Realigned(side) {
		g.deleted[side], err = g.plainDeletes(ctx, side, batch)
	}
	return err
}

func (g *moveGuesser) countRemoved(side Side, row rowops.Row) error {
	like, err := g.likeness(row)
	for _, text := range like.all() {
		if list := g.candidates[text]; list != nil {
			list.surplus[side]--
		}
	}
	return err
}

// consider reports whether a new row is a candidate. One that is known to have moved there from elsewhere is none.
func (g *moveGuesser) consider(side Side, row rowops.Row) (found bool, err error) {
	g.hasUnmatchedRows[side] = g.plan.Realigned(side)
	like, err := g.likeness(row)
	if err != nil {
		return false, err
	}
	for _, text := range like.all() {
		list := g.candidates[text]
		if list == nil {
			continue
		}
		if origin, err := g.plan.groups.cameTo(side, row.Key); origin != nil || err != nil {
			return false, err
		}
		owner := side
		if g.shared[string(row.Key)] {
			owner = Base
		}
		list.surplus[side]++
		list.rows[owner] = append(list.rows[owner], rowops.Row{Key: bytes.Clone(row.Key), Data: slices.Clone(row.Data)})
		found = true
	}
	return found, nil
}

// candidate returns the first free candidate of a side with one of these resemblances, or nothing.
func (g *moveGuesser) candidate(texts []string, side Side) rowops.Row {
	for _, text := range texts {
		for found := g.candidates[text]; found != nil && len(found.rows[side]) > 0; found.rows[side] = found.rows[side][1:] {
			if row := found.rows[side][0]; !g.claimed[string(row.Key)] {
				return row
			}
		}
	}
	return rowops.Row{}
}

// guess returns the new rows that may stand for a row, on the sides that removed it.
func (g *moveGuesser) guess(row rowVersions, like likeness) (guessed [3]rowops.Row) {
	look := func(texts []string, side Side) rowops.Row {
		if row[side].Data != nil || g.deleted[side][string(row[Base].Key)] {
			return rowops.Row{}
		}
		if row[side.Other()].Data != nil {
			// It clashes anyway. Naming one of many new rows would only put that row at risk.
			texts = slices.DeleteFunc(slices.Clone(texts), func(text string) bool {
				return g.candidates[text] != nil && g.candidates[text].surplus[side] > 0
			})
		}
		return g.candidate(texts, side)
	}
	for _, side := range [...]Side{Ours, Theirs} {
		guessed[side] = look(like.close, side)
	}
	// A loose likeness counts only where the row would otherwise live on under two new keys.
	loose := guessed
	for _, side := range [...]Side{Ours, Theirs} {
		if loose[side].Key == nil {
			loose[side] = look(like.loose, side)
		}
		if loose[side].Key == nil && !row.moved(side) {
			return guessed
		}
	}
	return loose
}

// mergeRemoval decides one row that a side removed or moved, and that the other side touched too.
func (g *moveGuesser) mergeRemoval(row rowVersions) error {
	if g.unchanged(&row, Ours) {
		return g.rewrite(row[Ours].Key, nil)
	}
	if g.unchanged(&row, Theirs) {
		return nil
	}
	like, err := g.likeness(row[Base])
	if err != nil {
		return err
	}
	bothRemoved := row[Ours].Data == nil && row[Theirs].Data == nil
	if alike := g.candidate(like.all(), Base); bothRemoved && alike.Key != nil {
		g.claimed[string(alike.Key)] = true
		return nil
	}
	guessed := g.guess(row, like)
	if bothRemoved && g.harmless(guessed) {
		return nil
	}
	return g.addDeleteConflict(row, guessed)
}

// addDeleteConflict makes the conflict over a removed row, with the new rows that may stand for it as its sides.
func (g *moveGuesser) addDeleteConflict(row rowVersions, guessed [3]rowops.Row) error {
	c := &record.Conflict{Kind: record.Delete, Table: g.rows.Layout, Key: row[Base].Key, Column: -1, Sides: row}
	for _, side := range [...]Side{Ours, Theirs} {
		if guessed[side].Key != nil {
			c.Sides[side] = guessed[side]
			g.claimed[string(guessed[side].Key)] = true
		} else if row[side].Data == nil && g.hasUnmatchedRows[side] {
			g.unmatched = append(g.unmatched, g.plan.Sides[Base].ID)
			return errUnmatched
		}
	}
	if g.plan.groups.has(c.Key) && guessed[Ours].Key == nil && guessed[Theirs].Key == nil {
		c.Subject = record.TrackedRowSubject(g.plan.groups.vacated(&row))
	}
	// The tables hold our side, so their corrected row waits in the conflict.
	if key := guessed[Theirs].Key; key != nil {
		if err := g.rewrite(key, nil); err != nil {
			return err
		}
	}
	return g.clash(c)
}

// harmless reports whether a row that both sides removed needs no conflict. Without a key, rows that look alike are
// common, so there it takes one on each side.
func (g *moveGuesser) harmless(guessed [3]rowops.Row) bool {
	if g.hasUnmatchedRows[Ours] || g.hasUnmatchedRows[Theirs] {
		return false
	}
	if g.rows.Keyless() {
		return guessed[Ours].Key == nil || guessed[Theirs].Key == nil
	}
	return guessed[Ours].Key == nil && guessed[Theirs].Key == nil
}
