package conflict

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A RowName tells people which row is meant.
type RowName struct {
	Table string `json:"table"`
	// Key is a JSON array, as in the column row_key of a conflict row.
	Key json.RawMessage `json:"key"`
}

// Fates lists the rows that decisions deleted, and those that they brought back.
type Fates struct {
	Deleted []RowName `json:"deleted"`
	Revived []RowName `json:"revived"`
	// DroppedConstraints describes each constraint that went, after the name of its table.
	DroppedConstraints []string `json:"dropped_constraints,omitempty"`
	// UndoneEdits names the rows in which ours has undone an edit by hand in the merge. A null key stands for a column, table or view.
	UndoneEdits []RowName `json:"undone_edits,omitempty"`
	// Overruled names the rows whose work lost, though no conflict row was about them.
	Overruled []Overruled `json:"overruled,omitempty"`
	// NotAdded tells of the conflict rows that they left open.
	NotAdded []NotAdded `json:"not_added,omitempty"`
	// Refused are those that they passed over.
	Refused []*Refusal `json:"refused,omitempty"`
}

// Add appends the rows of later decisions.
func (f *Fates) Add(later Fates) {
	f.Deleted = append(f.Deleted, later.Deleted...)
	f.Revived = append(f.Revived, later.Revived...)
	f.DroppedConstraints = append(f.DroppedConstraints, later.DroppedConstraints...)
	f.UndoneEdits = append(f.UndoneEdits, later.UndoneEdits...)
	f.Overruled = append(f.Overruled, later.Overruled...)
	f.NotAdded = append(f.NotAdded, later.NotAdded...)
	f.Refused = append(f.Refused, later.Refused...)
}

// A comparison is the fates between two snapshots.
type comparison struct {
	before, after chunk.Hash
	fates         Fates
}

// FatesBetween compares the tables before and after some decisions. It reads the tables themselves, so no way of
// settling a conflict can escape it.
func (o *Open) FatesBetween(ctx context.Context, before, after table.Snapshot) (Fates, error) {
	if o.compared.before != before.Hash() || o.compared.after != after.Hash() {
		fates, err := compare(ctx, before, after)
		if err != nil {
			return Fates{}, err
		}
		o.compared = comparison{before.Hash(), after.Hash(), fates}
	}
	known := o.compared.fates
	fates := Fates{Deleted: append([]RowName{}, known.Deleted...), Revived: append([]RowName{}, known.Revived...)}
	if before.Catalog.Hash() != after.Catalog.Hash() {
		fates.DroppedConstraints = schemaops.DroppedConstraints(before.Catalog, after.Catalog)
	}
	return fates, nil
}

// TakeUndoneEdits returns the rows whose edits by hand were undone since the last call.
func (o *Open) TakeUndoneEdits() []RowName {
	undone := o.undoneEdits
	o.undoneEdits = nil
	return undone
}

// noteUndoneEdit enters a row that stays, if a change to it undoes an edit by hand.
func (o *Open) noteUndoneEdit(ctx context.Context, l *table.Layout, c rowops.Change) error {
	if !o.Edited || c.Now.Data == nil || c.Was.Data == nil {
		return nil
	}
	if err := o.requireUnedited(ctx, l, c); !errors.Is(err, errInTheWay) {
		return err
	}
	key, _, err := rowops.KeyAsJSON(l, c.Now.Key)
	o.noteUndone(RowName{l.Name, key})
	return err
}

// noteUndoneIn enters a table or a view, if an edit by hand goes with it or with one of its columns.
func (o *Open) noteUndoneIn(name string) { o.noteUndone(RowName{name, json.RawMessage("null")}) }

func (o *Open) noteUndone(name RowName) {
	isSame := func(row RowName) bool { return row.Table == name.Table && bytes.Equal(row.Key, name.Key) }
	if !slices.ContainsFunc(o.undoneEdits, isSame) {
		o.undoneEdits = append(o.undoneEdits, name)
	}
}

func compare(ctx context.Context, before, after table.Snapshot) (fates Fates, err error) {
	known := subsets{}
	if fates.Deleted, err = known.rowsLacking(ctx, before, after); err != nil {
		return Fates{}, err
	}
	fates.Revived, err = known.rowsLacking(ctx, after, before)
	return fates, err
}

// watchKeys watches the delta from the checked tables to data. The function that it returns spares FatesBetween its
// pass, if the delta has been read to its end by then, and has no row that came or went.
func (o *Open) watchKeys(delta *table.Delta, data table.Snapshot) (noteIfOnlyUpdated func()) {
	sameKeys := make([]bool, len(delta.Tables))
	for i, t := range delta.Tables {
		delta.Tables[i].Rows = func(yield func(tree.Change, error) bool) {
			same := true
			for c, err := range t.Rows {
				same = same && err == nil && c.Old != nil && c.New != nil
				if !yield(c, err) {
					return
				}
			}
			sameKeys[i] = same
		}
	}
	return func() {
		if delta.From.Hash() == delta.To.Hash() && !slices.Contains(sameKeys, false) {
			o.compared = comparison{before: o.checked.Hash(), after: data.Hash()}
		}
	}
}

// subsets holds the pairs of trees, by their roots, of which the second is known to have every key of the first.
type subsets map[[2]chunk.Hash]bool

// rowsLacking names the rows that are in one version and not in the other, under any key.
func (known subsets) rowsLacking(ctx context.Context, have, other table.Snapshot) ([]RowName, error) {
	names := []RowName{}
	for i, source := range table.MatchTables(other.Catalog, have.Catalog) {
		t := have.At(i)
		f := newRowFinder(t.Layout, other, source)
		from := rowops.EmptyTree(have.Env)
		sameKeys := f.there != nil && f.there.SameKeys()
		if sameKeys {
			from = f.rows
		}
		missing, err := f.missing(t.Layout, known.added(ctx, from, t.Rows))
		if len(missing) > 0 && sameKeys {
			missing, err = rowFinder{}.missing(t.Layout, table.WithoutMoves(tree.Diff(from, t.Rows)))
		}
		if err != nil {
			return nil, err
		}
		names = append(names, missing...)
	}
	return names, nil
}

// added yields the rows that only the second tree has. It remembers if the first has none of its own, which saves
// reading both again the other way round.
func (known subsets) added(ctx context.Context, from, to tree.Tree) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		if known[[2]chunk.Hash{to.Root(), from.Root()}] {
			return
		}
		allKept := true
		for change, err := range tree.Diff(from, to) {
			err = cmp.Or(err, ctx.Err())
			if (err != nil || change.Old == nil) && !yield(change, err) || err != nil {
				return
			}
			allKept = allKept && change.New != nil
		}
		known[[2]chunk.Hash{from.Root(), to.Root()}] = allKept
	}
}

// A rowFinder finds the rows of one table in another version of it, which may have another key.
type rowFinder struct {
	rows tree.Tree
	// there and back are nil if that version lacks the table.
	there, back *table.Converter
}

// newRowFinder looks for rows of l in the table of data at this position, which is -1 for none.
func newRowFinder(l *table.Layout, data table.Snapshot, position int) rowFinder {
	if position < 0 {
		return rowFinder{rows: rowops.EmptyTree(data.Env)}
	}
	t := data.At(position)
	return rowFinder{rows: t.Rows, there: table.NewLenientConverter(l, t.Layout), back: table.NewLenientConverter(t.Layout, l)}
}

// missing names those of some added rows that the other version lacks.
func (f rowFinder) missing(l *table.Layout, added tree.Changes) (names []RowName, err error) {
	for change, err := range added {
		if err != nil {
			return nil, err
		}
		found, err := f.find(rowops.Row{Key: change.Key, Data: change.New})
		if err != nil {
			return nil, err
		}
		if found.Data != nil || change.New == nil {
			continue
		}
		key, _, err := rowops.KeyAsJSON(l, change.Key)
		if err != nil {
			return nil, err
		}
		names = append(names, RowName{l.Name, key})
	}
	return names, nil
}

// find returns the other version of a row, in the row's own layout, or nothing.
func (f rowFinder) find(row rowops.Row) (rowops.Row, error) {
	if f.there == nil {
		return rowops.Row{}, nil
	}
	found, err := rowops.ConvertRow(f.there, row)
	if err == nil {
		found.Data, _, err = f.rows.Get(found.Key)
	}
	if err == nil {
		found, err = rowops.ConvertRow(f.back, found)
	}
	if errors.Is(err, table.ErrRekey) {
		return rowops.Row{}, nil
	}
	// Under a narrower key, another row may hold the place.
	if !f.there.From.Keyless() && !bytes.Equal(found.Key, row.Key) {
		return rowops.Row{}, err
	}
	return found, err
}
