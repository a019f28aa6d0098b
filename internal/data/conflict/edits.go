package conflict

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// People may edit the tables while a merge is open, and no conflict row shows that. So an answer that would undo such an
// edit is refused, and ours leaves the place as it is. A cell counts as edited if its row was written by hand, and it is
// no longer as the merge made it.

// refuseUndoing refuses an answer that would undo an edit.
func refuseUndoing(place string) error {
	return fmt.Errorf("%s was edited by hand in this merge, and the answer would undo that (ours keeps it): %w", place, errInTheWay)
}

func describeRow(l *table.Layout, key []byte) string {
	return fmt.Sprintf("in %s, the row with %s", l.Name, l.DescribeKey(key))
}

// definitionKey stands for a table's definition among its edited rows.
var definitionKey = []byte("\xffdefinition")

// noteEdits enters what some plain SQL wrote. A table is entered as the row without a key.
func (o *Open) noteEdits(delta table.Delta) error {
	o.Edited = o.Edited || len(delta.ChangedViews()) > 0
	for _, t := range delta.Tables {
		if t.To == nil {
			continue
		}
		err := o.noteEdit(t.To, nil)
		if err == nil && !table.SameSchema(t.From, t.To) {
			err = o.noteEdit(t.To, definitionKey)
		}
		if err != nil {
			return err
		}
		for change, err := range t.Rows {
			if err == nil {
				err = o.noteEdit(t.To, change.Key)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *Open) noteEdit(l *table.Layout, key []byte) error {
	id := idOf(l, key)
	o.Edited = true
	return o.edits.Put(id[:], []byte{})
}

// mayBeEdited reports whether a row or, for a nil key, anything in a table may have been written by hand.
func (o *Open) mayBeEdited(l *table.Layout, key []byte) (bool, error) {
	if !o.Edited || o.EditsUnlisted {
		return o.EditsUnlisted, nil
	}
	id := idOf(l, key)
	_, found, err := o.edits.Get(id[:])
	return found, err
}

// requireUnedited refuses a change to a row of the working set that would undo an edit.
func (o *Open) requireUnedited(ctx context.Context, l *table.Layout, c rowops.Change) error {
	key := c.Was.Key
	if c.Was.Data == nil && key == nil {
		key = c.Now.Key
	}
	if edited, err := o.mayBeEdited(l, key); !edited || key == nil || c.Was.Equal(c.Now) {
		return err
	}
	b, err := o.conflictBridge(ctx)
	if err != nil {
		return err
	}
	merged, err := b.counterpart(l, key)
	if err != nil {
		return err
	}
	var rows [3][]value.Value
	for side, row := range [...]rowops.Row{Base: merged, Ours: c.Was, Theirs: c.Now} {
		if rows[side], err = rowops.Decode(l, row.Key, row.Data); err != nil {
			return err
		}
	}
	if undoes(rows[Base], rows[Ours], rows[Theirs]) {
		return refuseUndoing(describeRow(l, key))
	}
	return nil
}

// undoes reports whether a row that was merged in one way, and is now another, loses any of the difference by becoming a third.
func undoes(merged, now, next []value.Value) bool {
	if now == nil {
		return merged != nil && next != nil
	}
	for i, v := range now {
		if (merged == nil || !merged[i].Equal(v)) && (next == nil || !next[i].Equal(v)) {
			return true
		}
	}
	return false
}

// requireUneditedCell is requireUnedited for a change of one cell, in a row that may be gone.
func (o *Open) requireUneditedCell(ctx context.Context, l *table.Layout, key []byte, i int, v value.Value) error {
	if edited, err := o.mayBeEdited(l, key); !edited {
		return err
	}
	was, err := o.rowAt(l, key)
	if err != nil {
		return err
	}
	now := rowops.Row{Key: key, Data: l.AppendCells(nil, make([]value.Value, len(l.Columns)))}
	if was.Data != nil {
		if now.Data, err = rowops.WithCell(l, was, i, v); err != nil {
			return err
		}
	}
	return o.requireUnedited(ctx, l, rowops.Change{Was: was, Now: now})
}

// requireUneditedColumn refuses to drop a column or, for -1, a table in which a value was written by hand.
func (o *Open) requireUneditedColumn(ctx context.Context, l *table.Layout, i int) error {
	if edited, err := o.mayBeEdited(l, nil); !edited {
		return err
	}
	rows, err := rowops.TreeOf(ctx, o.editor, l.Name)
	if err != nil {
		return err
	}
	for row, err := range tree.Diff(rowops.EmptyTree(o.graph.Env), rows) {
		switch {
		case err != nil:
		case i < 0:
			err = o.requireUnedited(ctx, l, rowops.Change{Was: rowops.Row{Key: row.Key, Data: row.New}})
		default:
			err = o.requireUneditedCell(ctx, l, row.Key, i, rowops.DecodeCell(l.Columns[i].Fill))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireUneditedTable refuses to replace a table that was changed by hand.
func (o *Open) requireUneditedTable(ctx context.Context, l *table.Layout) error {
	if edited, err := o.mayBeEdited(l, nil); !edited {
		return err
	}
	b, err := o.conflictBridge(ctx)
	if err != nil {
		return err
	}
	rows, err := rowops.TreeOf(ctx, o.editor, l.Name)
	if err != nil {
		return err
	}
	if merged, missing := b.from.data.Table(l.Name); missing != nil || !table.SameSchema(merged.Layout, l) || merged.Rows.Root() != rows.Root() {
		return refuseUndoing("the table " + l.Name)
	}
	return nil
}

// requireUneditedDefinition refuses to put a definition that was changed by hand, in what a conflict is about. l is the
// conflict's table by now, and i the position of its column there, or -1.
func (o *Open) requireUneditedDefinition(c *record.Conflict, l *table.Layout, i int) error {
	if edited, err := o.isRedefined(l); !edited {
		return err
	}
	if c.Column < 0 {
		renamed := c.Aspects&(record.OfName|record.OfExistence) != 0 && l.Name != c.Table.Name
		if renamed || c.Aspects&record.OfConstraints != 0 && !schemaops.SameConstraints(l, c.Table) {
			return refuseUndoing("the table " + l.Name)
		}
		return nil
	}
	merged := c.Table.Columns[c.Column]
	if i < 0 || differencesOf(merged, l.Columns[i])&c.Aspects != 0 {
		return refuseUndoing(fmt.Sprintf("in %s, the column %s", l.Name, merged.Name))
	}
	return nil
}

// isRedefined reports whether a table's definition may have been changed by hand.
func (o *Open) isRedefined(l *table.Layout) (bool, error) { return o.mayBeEdited(l, definitionKey) }

// differencesOf returns the aspects whose answers would undo a change to a column.
func differencesOf(was, now table.Column) (aspects record.Aspect) {
	if was.Name != now.Name {
		aspects |= record.OfName | record.OfExistence
	}
	if was.Type != now.Type {
		aspects |= record.OfType
	}
	if was.Default != now.Default {
		aspects |= record.OfDefault
	}
	if was.Collate != now.Collate {
		aspects |= record.OfCollation
	}
	return aspects
}

// requireUneditedNamed refuses to put a view, an index or a constraint that was made again or dropped by hand.
func (o *Open) requireUneditedNamed(ctx context.Context, c *record.Conflict) error {
	if !o.Edited && !o.EditsUnlisted {
		return nil
	}
	b, err := o.conflictBridge(ctx)
	if err != nil {
		return err
	}
	merged, errMerged := o.meaningsOf(c.Subject, b.from.data.Catalog)
	now, errNow := o.meaningsOf(c.Subject, o.editor.Catalog())
	if err := errors.Join(errMerged, errNow); err != nil || slices.Equal(merged, now) {
		return err
	}
	return refuseUndoing(c.Subject)
}

// meaningsOf returns what each view and rule of a name says in a catalog, under the working set's names.
func (o *Open) meaningsOf(name string, catalog *table.Catalog) (meanings []string, err error) {
	renaming := schemaops.NewRenaming(catalog, schemaops.SchemasOf(o.editor.Catalog()))
	if v := catalog.View(name); v.SQL != "" {
		if v, err = renaming.View(o.graph.Env, v); err != nil {
			return nil, err
		}
		meanings = append(meanings, schemaops.NormalSQL(v.SQL))
	}
	for _, l := range catalog.Tables {
		for _, r := range renaming.Rules(l) {
			if table.Fold(r.Name()) == table.Fold(name) {
				meanings = append(meanings, r.Meaning())
			}
		}
	}
	slices.Sort(meanings)
	return meanings, nil
}
