package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A reference means a parent, and not its values. So a row that is taken from a version gets the values that its parents
// have by now.

// A reference is the values by which a link refers to a parent.
type reference struct {
	link   *table.Link
	values []value.Value
}

// withParentsNow returns one of a version's rows, with each reference as the working set has that parent. It leaves the
// references alone for which given is true.
func (o *Open) withParentsNow(ctx context.Context, from *versionReader, l *table.Layout, row rowops.Row, given func(reference) bool) (rowops.Row, error) {
	return o.redirected(l, row, func(r reference) ([]value.Value, error) {
		if given(r) {
			return nil, nil
		}
		return o.parentNow(ctx, from, r)
	})
}

// redirected returns a row with each of its references changed to the values that to returns, unless those are nil.
func (o *Open) redirected(l *table.Layout, row rowops.Row, to func(reference) ([]value.Value, error)) (rowops.Row, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	for _, link := range o.editor.Catalog().Links() {
		if link.Child != l || link.Broken != nil || values == nil || err != nil || rowops.HasNull(rowops.Pick(values, link.ChildColumns)) {
			continue
		}
		var now []value.Value
		if now, err = to(reference{link, rowops.Pick(values, link.ChildColumns)}); now != nil {
			row, err = rowops.WithReference(link, row, now)
		}
	}
	return row, err
}

// parentNow returns the values that the working set has for the parent of a reference, or nil if they need no change.
func (o *Open) parentNow(ctx context.Context, from *versionReader, r reference) ([]value.Value, error) {
	then, err := from.parentRow(ctx, r)
	if then.Data == nil {
		return nil, err
	}
	parent, err := o.rowNow(ctx, from, r.link.Target, then)
	if err != nil {
		return nil, err
	}
	_, now, err := rowops.TargetsOf(r.link, rowops.Change{Now: parent})
	switch {
	case err != nil:
		return nil, err
	case now == nil:
		return nil, o.requireNoParent(ctx, r)
	case r.link.AsParent(now) == r.link.AsParent(r.values):
		return nil, nil
	}
	return now, nil
}

// parentOf returns the key of the version's parent for a reference, or nil.
func (r *versionReader) parentOf(ctx context.Context, to reference) ([]byte, error) {
	parent, err := r.parentRow(ctx, to)
	return parent.Key, err
}

// parentRow returns the version's parent for a reference, or nothing.
func (r *versionReader) parentRow(ctx context.Context, to reference) (rowops.Row, error) {
	parents, back := r.table(to.link.Target)
	if parents == nil {
		return rowops.Row{}, nil
	}
	columns := rowops.Pick(back.Sources, to.link.TargetColumns)
	if slices.Contains(columns, -1) || parents.PathOn(columns) == nil {
		return rowops.Row{}, nil
	}
	for key, err := range parents.Find(ctx, columns, to.values) {
		parent := rowops.Row{Key: bytes.Clone(key)}
		if err == nil {
			parent.Data, err = parents.Get(key)
		}
		if err == nil {
			parent, err = rowops.ConvertRow(back, parent)
		}
		if errors.Is(err, table.ErrRekey) {
			return rowops.Row{}, nil
		}
		return parent, err
	}
	return rowops.Row{}, nil
}

// childrenOf returns the version's rows that have a reference, in the layout of its link.
func (r *versionReader) childrenOf(ctx context.Context, to reference) (children []rowops.Row, err error) {
	rows, back := r.table(to.link.Child)
	if rows == nil {
		return nil, nil
	}
	for key, err := range r.keysReferring(ctx, rows, rowops.Pick(back.Sources, to.link.ChildColumns), to) {
		child := rowops.Row{Key: bytes.Clone(key)}
		if err == nil {
			child.Data, err = rows.Get(key)
		}
		if err == nil {
			child, err = rowops.ConvertRow(back, child)
		}
		if err != nil {
			return nil, err
		}
		children = append(children, child)
	}
	return children, nil
}

// keysReferring yields the keys of the version's rows that have a reference in some columns. If the version lacks that
// foreign key, and so has no index for it, the table is read once.
func (r *versionReader) keysReferring(ctx context.Context, rows *table.Rows, columns []int, to reference) iter.Seq2[[]byte, error] {
	for _, own := range r.editor.Catalog().Links() {
		if own.Child == rows.Layout && own.Broken == nil && slices.Equal(own.ChildColumns, columns) {
			return r.editor.Children(ctx, own, to.values)
		}
	}
	return func(yield func([]byte, error) bool) {
		if r.referring[to.link] == nil && !slices.Contains(columns, -1) {
			byParent, err := keysByParent(ctx, rows, columns, to.link)
			if err != nil {
				yield(nil, err)
				return
			}
			r.referring[to.link] = byParent
		}
		for _, key := range r.referring[to.link][to.link.AsParent(to.values)] {
			if !yield(key, nil) {
				return
			}
		}
	}
}

func keysByParent(ctx context.Context, rows *table.Rows, columns []int, link *table.Link) (map[string][][]byte, error) {
	all, err := rows.Tree(ctx)
	if err != nil {
		return nil, err
	}
	byParent := map[string][][]byte{}
	cursor := all.Cursor()
	for cursor.Next() {
		row, err := rowops.Decode(rows.Layout, cursor.Key(), cursor.Value())
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if values := rowops.Pick(row, columns); !rowops.HasNull(values) {
			parent := link.AsParent(values)
			byParent[parent] = append(byParent[parent], bytes.Clone(cursor.Key()))
		}
	}
	return byParent, cursor.Err()
}
