// Package cascade takes children along with a row whose key a file has changed, as SQL would.
package cascade

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Stands reports whether the reference of the child with a key is to stay as it is written.
type Stands func(link *table.Link, child []byte) bool

// Follow returns some tables, which have the changes to one of them, with the children of those rows in step.
func Follow(ctx context.Context, data table.Snapshot, parent table.ID, changes []rowops.Change, stands Stands) (table.Snapshot, error) {
	return follower{stands: stands, audits: true}.follow(ctx, data, parent, changes)
}

// FollowUnchecked is Follow for one side of a merge, which makes a conflict row of whatever breaks a constraint.
func FollowUnchecked(ctx context.Context, data table.Snapshot, parent table.ID, changes []rowops.Change, stands Stands) (table.Snapshot, error) {
	return follower{stands: stands}.follow(ctx, data, parent, changes)
}

type follower struct {
	stands Stands
	audits bool
}

func (f follower) follow(ctx context.Context, data table.Snapshot, parent table.ID, changes []rowops.Change) (table.Snapshot, error) {
	for _, link := range data.Catalog.Links() {
		if len(changes) == 0 || link.Target == nil || link.Broken != nil || link.Target.ID != parent {
			continue
		}
		editor := data.Edit()
		children, err := childrenOf(ctx, editor, link, changes, f.stands)
		if err == nil && len(children) > 0 {
			data, err = f.moveChildren(ctx, data, editor, link.Child, children)
		}
		if err != nil {
			return data, err
		}
	}
	return data, nil
}

// childrenOf returns what becomes of the rows that refer to some changed ones.
func childrenOf(ctx context.Context, editor *table.Editor, link *table.Link, parents []rowops.Change, stands Stands) (children []rowops.Change, err error) {
	for _, parent := range parents {
		was, now, err := rowops.TargetsOf(link, parent)
		if err != nil {
			return nil, err
		}
		if rowops.EqualValues(was, now) || slices.ContainsFunc(was, value.Value.IsNull) {
			continue
		}
		for key, err := range editor.Children(ctx, link, was) {
			switch {
			case err != nil:
				return nil, err
			case stands(link, key):
				continue
			case !rowops.Cascades(link):
				return nil, fmt.Errorf("the file changes the key of the row %s, and rows of %s refer to that without ON UPDATE CASCADE: "+
					"change the key and those rows with SQL, and export again", link.Target.DescribeKey(parent.Was.Key), link.Child.Name)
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
func (f follower) moveChildren(ctx context.Context, data table.Snapshot, editor *table.Editor, l *table.Layout, children []rowops.Change) (table.Snapshot, error) {
	before := data.At(data.Catalog.Position(l.Name)).Rows
	err := writeAtOnce(editor, l, children)
	if err == nil {
		data, err = editor.Snapshot(ctx)
	}
	if err == nil {
		data, err = f.follow(ctx, data, l.ID, children)
	}
	if err == nil && f.audits {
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
