package conflict

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Taking ours is never refused. If one of our rows can't come back because another has its key, or the values by which its
// children refer to it, then all the rows that this ties together are put as ours has them, at once. That can't fail,
// since ours is valid.

// A wayMaker gathers those rows.
type wayMaker struct {
	*Open
	from *versionReader
	all  []*placement
	// left and reached have the keys that the placements lead from, and those that they lead to.
	left, reached map[rowName]bool
	// childrenFollow says that the children of a row that stays just follow it.
	childrenFollow bool
}

// makeWay puts a row as a version has it, together with all that is in its way. The key is the working set's, unless
// there says that it is the version's. Children follow their parents, unless there is no room for that.
func (o *Open) makeWay(ctx context.Context, from *versionReader, l *table.Layout, key []byte, there bool) ([]*placement, error) {
	before := o.editor.Clone()
	placed, err := (&wayMaker{Open: o, childrenFollow: true}).put(ctx, from, l, key, there)
	if errors.Is(err, errInTheWay) {
		o.use(before)
		return (&wayMaker{Open: o}).put(ctx, from, l, key, there)
	}
	return placed, err
}

// put is one try of makeWay.
func (w *wayMaker) put(ctx context.Context, from *versionReader, l *table.Layout, key []byte, there bool) (placed []*placement, err error) {
	w.left = map[rowName]bool{}
	w.reached = map[rowName]bool{}
	w.from = from
	err = w.add(ctx, l, key, there)
	for i := 0; i < len(w.all) && err == nil; i++ {
		err = cmp.Or(w.noteUndoneEdit(ctx, w.all[i].table, w.all[i].Change), w.addTied(ctx, w.all[i]))
	}
	if err != nil {
		return nil, err
	}
	return w.place(ctx, w.all, typesFrom(from))
}

// add enters a row, unless it is there already. Only its key and its references change, and the values that others refer to.
func (w *wayMaker) add(ctx context.Context, l *table.Layout, key []byte, there bool) error {
	if key == nil || there && w.reached[rowName{l.ID, string(key)}] || !there && w.left[rowName{l.ID, string(key)}] {
		return nil
	}
	c, err := w.bothVersions(ctx, w.from, l, key, there)
	if err != nil || c.Was.Data == nil && c.Now.Data == nil {
		return err
	}
	if w.left[rowName{l.ID, string(c.Was.Key)}] || c.Was.Data == nil {
		c.Was = rowops.Row{}
	}
	if w.reached[rowName{l.ID, string(c.Now.Key)}] {
		c.Now = rowops.Row{}
	}
	w.left[rowName{l.ID, string(c.Was.Key)}] = c.Was.Data != nil
	w.reached[rowName{l.ID, string(c.Now.Key)}] = c.Now.Data != nil
	columns := slices.Clone(l.KeyColumns)
	for _, link := range w.editor.Catalog().Links() {
		if link.Child == l {
			columns = append(columns, link.ChildColumns...)
		}
		if link.Target == l {
			columns = append(columns, link.TargetColumns...)
		}
	}
	c.Now, err = withColumnsOf(l, c, columns)
	w.all = append(w.all, &placement{table: l, Change: c, restores: onlyCells.ifGone(c.Was)})
	return err
}

// addTied enters the row that has a placement's key, and those that each foreign key ties to it.
func (w *wayMaker) addTied(ctx context.Context, p *placement) error {
	err := w.add(ctx, p.table, p.Now.Key, false)
	for _, link := range w.editor.Catalog().Links() {
		if err == nil && link.Broken == nil && link.Child == p.table {
			err = w.addParent(ctx, link, p)
		}
		if err == nil && link.Broken == nil && link.Target == p.table {
			err = w.addRivalsAndChildren(ctx, link, p)
		}
	}
	return err
}

func (w *wayMaker) addParent(ctx context.Context, link *table.Link, child *placement) error {
	values, err := rowops.Decode(child.table, child.Now.Key, child.Now.Data)
	if values == nil {
		return err
	}
	key, err := w.from.parentOf(ctx, reference{link, rowops.Pick(values, link.ChildColumns)})
	return cmp.Or(err, w.add(ctx, link.Target, key, true))
}

// addRivalsAndChildren is for a parent that comes, goes or moves.
func (w *wayMaker) addRivalsAndChildren(ctx context.Context, link *table.Link, parent *placement) error {
	was, now, err := rowops.TargetsOf(link, parent.Change)
	if err != nil || rowops.EqualValues(was, now) {
		return err
	}
	parents, err := w.editor.Table(link.Target.Name)
	if err == nil && now != nil {
		err = w.addAll(ctx, link.Target, parents.Find(ctx, link.TargetColumns, now))
	}
	follow := w.childrenFollow && now != nil && !rowops.HasNull(now)
	if err == nil && was != nil && !rowops.HasNull(was) && !follow {
		err = w.addAll(ctx, link.Child, w.editor.Children(ctx, link, was))
	}
	return err
}

func (w *wayMaker) addAll(ctx context.Context, l *table.Layout, keys iter.Seq2[[]byte, error]) error {
	for key, err := range keys {
		if err = cmp.Or(err, w.add(ctx, l, key, false)); err != nil {
			return err
		}
	}
	return nil
}
