package conflict

import (
	"cmp"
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
// edit is refused, and ours leaves the place as it is, or else names it. A cell counts as edited if it was written by hand, and is
// no longer as the merge made it.

// refuseUndoing refuses an answer that would undo an edit.
func refuseUndoing(place string) error {
	return fmt.Errorf("%s was edited by hand in this merge, and the answer would undo that (take the edit back, and make it after the answer): %w", place, errInTheWay)
}

// describeRow names a row by its key or, in a table without one, by the first of some versions of it that is there.
func describeRow(l *table.Layout, key []byte, versions ...rowops.Row) string {
	for i := 0; i < len(versions) && l.Keyless(); i++ {
		if row, _ := rowops.Decode(l, versions[i].Key, versions[i].Data); row != nil {
			return fmt.Sprintf("in %s, the row %s", l.Name, rowops.TextOf(record.Brief(value.TextBytes(rowops.RowAsJSON(l, row)))))
		}
	}
	if l.Keyless() {
		return fmt.Sprintf("in %s, a row", l.Name)
	}
	return fmt.Sprintf("in %s, the row with %s", l.Name, l.DescribeKey(key))
}

// requireUnedited refuses a change to a row of the working set that would undo an edit.
func (o *Open) requireUnedited(ctx context.Context, l *table.Layout, c rowops.Change) error {
	key := c.Was.Key
	if c.Was.Data == nil && key == nil {
		key = c.Now.Key
	}
	if edited, err := o.mayBeEdited(ctx, l, key); !edited || key == nil || c.Was.Equal(c.Now) {
		return err
	}
	version, err := o.mergedReader(ctx)
	if err != nil {
		return err
	}
	merged, err := o.counterpart(ctx, version, l, key)
	if err != nil {
		return err
	}
	var rows [3][]value.Value
	for side, row := range [...]rowops.Row{Base: merged, Ours: c.Was, Theirs: c.Now} {
		if rows[side], err = rowops.Decode(l, row.Key, row.Data); err != nil {
			return err
		}
	}
	row, err := o.listed(ctx, l, key)
	if err != nil {
		return err
	}
	for _, i := range undone(rows[Base], rows[Ours], rows[Theirs]) {
		if edited, err := o.isByHand(row, i); edited || err != nil {
			return cmp.Or(err, refuseUndoing(describeRow(l, key, c.Was, merged)))
		}
	}
	return nil
}

// undone is for a row that was merged in one way, and is now another. It returns the columns in which it loses that
// difference by becoming a third. -1 stands for its absence.
func undone(merged, now, next []value.Value) (columns []int) {
	if now == nil && merged != nil && next != nil {
		return []int{-1}
	}
	for i, v := range now {
		if (merged == nil || !merged[i].Equal(v)) && (next == nil || !next[i].Equal(v)) {
			columns = append(columns, i)
		}
	}
	return columns
}

// requireUneditedCell is requireUnedited for a change of one cell, in a row that may be gone.
func (o *Open) requireUneditedCell(ctx context.Context, l *table.Layout, key []byte, i int, v value.Value) error {
	if edited, err := o.mayBeEdited(ctx, l, key); !edited {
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

// mindEditsIn refuses to drop a column or, for -1, a table in which a value was written by hand. Ours only names the
// table: what ours lacks is there only until the answer, and what was turned down in there must not stay.
func (o *Open) mindEditsIn(ctx context.Context, l *table.Layout, i int, side Side) error {
	if side != Ours {
		return o.requireUneditedColumn(ctx, l, i)
	}
	if !o.Edited {
		return nil
	}
	edited, err := o.wasAltered(ctx, l, i)
	if err == nil {
		err = o.requireUneditedColumn(ctx, l, i)
	}
	if edited || errors.Is(err, errInTheWay) {
		o.noteUndoneIn(l.Name)
		return nil
	}
	return err
}

// wasAltered reports whether the definition of a column or, for -1, of a table was changed by hand.
func (o *Open) wasAltered(ctx context.Context, l *table.Layout, i int) (bool, error) {
	if edited, err := o.mayBeEdited(ctx, l, definitionKey); !edited || i < 0 {
		return edited, err
	}
	merged, err := o.mergedReader(ctx)
	if err != nil {
		return false, err
	}
	was := merged.column(l, i)
	return was == nil || differencesOf(*was, l.Columns[i]) != 0, nil
}

func (o *Open) requireUneditedColumn(ctx context.Context, l *table.Layout, i int) error {
	if edited, err := o.mayBeEdited(ctx, l, nil); !edited {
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
	if edited, err := o.mayBeEdited(ctx, l, nil); !edited {
		return err
	}
	version, err := o.mergedReader(ctx)
	if err != nil {
		return err
	}
	rows, err := rowops.TreeOf(ctx, o.editor, l.Name)
	if err != nil {
		return err
	}
	if merged, missing := version.data.Table(l.Name); missing != nil || !table.SameSchema(merged.Layout, l) || merged.Rows.Root() != rows.Root() {
		return refuseUndoing("the table " + l.Name)
	}
	return nil
}

// requireUneditedDefinition refuses to put a definition that was changed by hand, in what a conflict is about. l is the
// conflict's table by now, and i the position of its column there, or -1.
func (o *Open) requireUneditedDefinition(ctx context.Context, c *record.Conflict, l *table.Layout, i int) error {
	if edited, err := o.mayBeEdited(ctx, l, definitionKey); !edited {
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
	if !o.Edited {
		return nil
	}
	version, err := o.mergedReader(ctx)
	if err != nil {
		return err
	}
	merged, errMerged := o.meaningsOf(c.Subject, version.data.Catalog)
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
