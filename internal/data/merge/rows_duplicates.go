package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A duplicatePair is two rows that are equal but for a key that is hidden or one column. Each side kept one and removed the other.
type duplicatePair struct{ cells, ours, theirs []byte }

// findDuplicateDeletes is for a table that holds one row twice. If each side removed the copy that the other kept, both
// may have meant to keep one, and merging the deletes would lose it. Our copy stays, and the pair is a conflict.
func (r *rowMerger) findDuplicateDeletes(ctx context.Context) error {
	if !r.deletes || len(r.rows.KeyColumns) > 1 {
		return nil
	}
	pairs, err := r.duplicatePairs(ctx)
	if err == nil && len(pairs) > 0 && !r.rows.Keyless() {
		pairs, err = r.withoutSurvivors(ctx, pairs)
	}
	if err != nil {
		return err
	}
	for _, pair := range pairs {
		if err := r.keepOneDuplicate(pair.cells, pair.ours, pair.theirs); err != nil {
			return err
		}
	}
	return nil
}

// hasMadeUpKey reports whether a table's key may say nothing about its rows: it is one integer, or has a default.
func hasMadeUpKey(l *table.Layout) bool {
	return l.MadeUpKey() >= 0 || len(l.KeyColumns) == 1 && l.Columns[l.KeyColumns[0]].Default != ""
}

func (r *rowMerger) duplicatePairs(ctx context.Context) (pairs []duplicatePair, err error) {
	theirs, contested, err := r.theirDeletes()
	if err != nil || len(theirs) == 0 {
		return nil, err
	}
	if possible, err := r.mayHaveRemoved(ctx, theirs); !possible || err != nil {
		return nil, err
	}
	ours, err := r.mergedChanges(ctx, r.plan, Ours)
	if err != nil {
		return nil, err
	}
	for c, err := range ours {
		if err != nil {
			return nil, err
		}
		kept := theirs[string(c.Old)]
		if c.New != nil || len(kept) == 0 || contested[string(c.Key)] {
			continue
		}
		moved, err := r.plan.moves.Moved(c.Key)
		if err != nil {
			return nil, err
		}
		if !moved {
			theirs[string(c.Old)] = kept[1:]
			pairs = append(pairs, duplicatePair{slices.Clone(c.Old), kept[0], bytes.Clone(c.Key)})
		}
	}
	return pairs, nil
}

// isTelling reports whether two rows with these cells have enough in common to be one row that was entered twice. That
// is one value under a made-up key, and two under a key that somebody typed.
func isTelling(l *table.Layout, pair duplicatePair) (bool, error) {
	row, err := rowops.Decode(l, pair.ours, pair.cells)
	if err != nil {
		return false, err
	}
	values := len(slices.DeleteFunc(row, value.Value.IsNull)) - len(l.KeyColumns)
	return values > 1 || values == 1 && hasMadeUpKey(l), nil
}

// withoutSurvivors leaves out the pairs that hold too little, and those of which the merged table has a third copy.
func (r *rowMerger) withoutSurvivors(ctx context.Context, pairs []duplicatePair) ([]duplicatePair, error) {
	lost := map[string]bool{}
	for _, pair := range pairs {
		telling, err := isTelling(r.rows.Layout, pair)
		if err != nil {
			return nil, err
		}
		if telling {
			lost[string(pair.cells)] = true
		}
	}
	merged, err := r.rows.Tree(ctx)
	if err != nil {
		return nil, err
	}
	rows := merged.Cursor()
	for ok := rows.Seek(nil); ok && len(lost) > 0; ok = rows.Next() {
		delete(lost, string(rows.Value()))
	}
	return slices.DeleteFunc(pairs, func(pair duplicatePair) bool { return !lost[string(pair.cells)] }), rows.Err()
}

// theirDeletes returns the keys of the rows that only they deleted, by their cells, and the keys that both sides changed.
func (r *rowMerger) theirDeletes() (deleted map[string][][]byte, contested map[string]bool, err error) {
	before, err := r.unmerged.Table(r.rows.Name)
	if err != nil {
		return nil, nil, err
	}
	deleted, contested = map[string][][]byte{}, map[string]bool{}
	for c, err := range r.changes {
		if err != nil {
			return nil, nil, err
		}
		if c.Old == nil {
			continue
		}
		ours, err := before.Get(c.Key)
		if err != nil {
			return nil, nil, err
		}
		moved, err := r.plan.moves.Moved(c.Key)
		switch {
		case err != nil:
			return nil, nil, err
		case !rowops.Same(ours, c.Old):
			contested[string(c.Key)] = true
		case c.New == nil && !moved:
			deleted[string(c.Old)] = append(deleted[string(c.Old)], bytes.Clone(c.Key))
		}
	}
	return deleted, contested, nil
}

func (r *rowMerger) keepOneDuplicate(cells, ours, theirs []byte) error {
	if err := r.rewrite(ours, cells); err != nil {
		return err
	}
	first := slices.MinFunc([][]byte{ours, theirs}, bytes.Compare)
	sides := [3]rowops.Row{{Key: first, Data: cells}, {Key: ours, Data: cells}, {Key: theirs, Data: cells}}
	return r.clash(&record.Conflict{Kind: record.Delete, Table: r.rows.Layout, Key: first, Column: -1, Sides: sides})
}
