package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A row whose key a file changes takes its children along, as it does in SQL. The exception is a table that the file edits
// too: its references stand as they are written.

// cascade returns some tables, which have the drafts' rows, with the children of their moved rows in step.
func (g group) cascade(ctx context.Context, data table.Snapshot) (table.Snapshot, error) {
	for _, im := range g {
		d := im.laid
		var moved []rowops.Change
		for _, move := range d.moves {
			was, _, wasErr := d.base.Get(move.From)
			now, _, nowErr := d.rows.Get(move.To)
			if err := errors.Join(wasErr, nowErr); err != nil {
				return data, err
			}
			moved = append(moved, rowops.Change{Was: rowops.Row{Key: move.From, Data: was}, Now: rowops.Row{Key: move.To, Data: now}})
		}
		var err error
		if data, err = g.follow(ctx, data, d.layout.ID, moved); err != nil {
			return data, err
		}
	}
	return data, nil
}

// follow is cascade for some changed rows of one table.
func (g group) follow(ctx context.Context, data table.Snapshot, parent table.ID, changes []rowops.Change) (table.Snapshot, error) {
	for _, link := range data.Catalog.Links() {
		isEdited := slices.ContainsFunc(g, func(im *importer) bool { return im.table.ID == link.Child.ID && im.laid.edits() > 0 })
		if len(changes) == 0 || link.Target == nil || link.Broken != nil || link.Target.ID != parent || isEdited {
			continue
		}
		editor := data.Edit()
		children, err := childrenOf(ctx, editor, link, changes)
		if err == nil && len(children) > 0 {
			data, err = g.moveChildren(ctx, data, editor, link.Child, children)
		}
		if err != nil {
			return data, err
		}
	}
	return data, nil
}

// childrenOf returns what becomes of the rows that refer to some changed ones.
func childrenOf(ctx context.Context, editor *table.Editor, link *table.Link, parents []rowops.Change) (children []rowops.Change, err error) {
	for _, parent := range parents {
		was, now, err := rowops.TargetsOf(link, parent)
		if err != nil {
			return nil, err
		}
		if rowops.EqualValues(was, now) || slices.ContainsFunc(was, value.Value.IsNull) {
			continue
		}
		for key, err := range editor.Children(ctx, link, was) {
			if err == nil && !rowops.Cascades(link) {
				err = fmt.Errorf("the file changes the key of the row %s, and rows of %s refer to that without ON UPDATE CASCADE: "+
					"change the key and those rows with SQL, and export again", link.Target.DescribeKey(parent.Was.Key), link.Child.Name)
			}
			if err != nil {
				return nil, err
			}
			child, err := withParent(editor, link, slices.Clone(key), now)
			if err != nil {
				return nil, err
			}
			children = append(children, child)
		}
	}
	return children, nil
}

func withParent(editor *table.Editor, link *table.Link, key []byte, parent []value.Value) (c rowops.Change, err error) {
	rows, err := editor.Table(link.Child.Name)
	if err != nil {
		return c, err
	}
	cells, err := rows.Get(key)
	if err != nil {
		return c, err
	}
	c.Was = rowops.Row{Key: key, Data: slices.Clone(cells)}
	c.Now, err = rowops.WithReference(link, c.Was, parent)
	return c, err
}

// moveChildren makes some changes to one table all at once, since they may swap keys, and follows them further.
func (g group) moveChildren(ctx context.Context, data table.Snapshot, editor *table.Editor, l *table.Layout, children []rowops.Change) (table.Snapshot, error) {
	before := data.At(data.Catalog.Position(l.Name)).Rows
	err := writeAtOnce(editor, l, children)
	if err == nil {
		data, err = editor.Snapshot(ctx)
	}
	if err == nil {
		data, err = g.follow(ctx, data, l.ID, children)
	}
	if err == nil {
		err = data.Audit(ctx, l.Name, before, int64(len(children)))
	}
	return data, err
}

func writeAtOnce(editor *table.Editor, l *table.Layout, changes []rowops.Change) error {
	rows, err := editor.Table(l.Name)
	for i := 0; i < len(changes) && err == nil; i++ {
		err = rows.Set(changes[i].Was.Key, nil)
	}
	if err != nil {
		return err
	}
	for _, c := range changes {
		taken, err := rows.Get(c.Now.Key)
		if taken != nil {
			err = fmt.Errorf("a row of %s would follow a changed key to %s, which is taken", l.Name, l.DescribeKey(c.Now.Key))
		}
		if err == nil {
			err = rows.Set(c.Now.Key, c.Now.Data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
