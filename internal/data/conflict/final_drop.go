package conflict

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A table or a column is kept against its drop as the keeper's side has it. That is all of it, unless other work went with
// the drop, or the keys that it refers to have changed since. Then only a revert of the drop brings it back.

// A dropped is a table, or one of its columns.
type dropped struct {
	table  *table.Layout
	column int
}

// in returns the table in a catalog and the column's position there, or nil if the catalog lacks either.
func (d dropped) in(catalog *table.Catalog) (*table.Layout, int) {
	l := history.RefTo(d.table).In(catalog)
	if l == nil || d.column < 0 {
		return l, -1
	}
	i := slices.IndexFunc(l.Columns, func(own table.Column) bool { return own.Making() == d.table.Columns[d.column].Making() })
	if i < 0 {
		return nil, -1
	}
	return l, i
}

func (d dropped) isIn(catalog *table.Catalog) bool {
	l, _ := d.in(catalog)
	return l != nil
}

// lostBetween returns what a revert calls it, if only the first of two catalogs has it. isColumn says that its table has stayed.
func (d dropped) lostBetween(before, after *table.Catalog) (name string, isColumn bool) {
	then, i := d.in(before)
	switch {
	case then == nil || d.isIn(after):
		return "", false
	case i < 0 || then.InKey(i) || history.RefTo(then).In(after) == nil:
		return then.Name, false
	}
	return then.Name + "." + then.Columns[i].Name, true
}

// linksIn returns the foreign keys that it has in a catalog.
func (d dropped) linksIn(catalog *table.Catalog) []*table.Link {
	l, i := d.in(catalog)
	return slices.DeleteFunc(slices.Clone(catalog.Links()), func(link *table.Link) bool {
		return link.Broken != nil || link.Child != l || i >= 0 && !slices.Contains(link.ChildColumns, i)
	})
}

// withParents returns it, and the tables of one catalog that it needs and that another lacks.
func (d dropped) withParents(has, lacks *table.Catalog) []dropped {
	all := []dropped{d}
	for n := 0; n < len(all); n++ {
		for _, link := range all[n].linksIn(has) {
			parent := dropped{link.Target, -1}
			isListed := slices.ContainsFunc(all, func(other dropped) bool { return other.table.ID == parent.table.ID })
			if !isListed && !parent.isIn(lacks) {
				all = append(all, parent)
			}
		}
	}
	return all
}

// requireWhole refuses to keep what a side has dropped, unless the other side has all of it.
func (o *Open) requireWhole(ctx context.Context, c *record.Conflict, dropper Side) error {
	base, errBase := o.reader(ctx, o.versionOf(c, Base))
	keeper, errKeeper := o.reader(ctx, o.versionOf(c, dropper.Other()))
	lacking, errLacking := o.reader(ctx, o.versionOf(c, dropper))
	line, err := o.dropLineOf(c.Source, dropper)
	if err := errors.Join(errBase, errKeeper, errLacking, err); err != nil {
		return err
	}
	needed := dropped{c.Table, c.Column}.withParents(keeper.data.Catalog, lacking.data.Catalog)
	for _, d := range needed {
		alone, errAlone := o.earlierDropper(ctx, c, d)
		wrote, errWrote := line.lostWorkIn(ctx, d, alone != "")
		moved, err := d.hasOtherParents(ctx, base, keeper, lacking, false)
		if err := errors.Join(errAlone, errWrote, err); err != nil {
			return err
		}
		way := WayOn{Why: "its drop also removed other work", Alone: alone}
		if !wrote && !moved {
			continue
		} else if !wrote {
			way.Why = "the keys that it refers to have changed since"
		}
		if alone == "" {
			way.Reverts, err = line.revertsOf(ctx, needed)
			way.Redo = way.Reverts == nil
		}
		return cmp.Or(err, error(o.refuseAsFinal(c.String(), dropper, way)))
	}
	return nil
}

// earlierDropper names the last source before a conflict's own that has dropped something, or nothing. That drop can't be
// reverted before it has landed.
func (o *Open) earlierDropper(ctx context.Context, c *record.Conflict, d dropped) (name string, _ error) {
	for _, src := range o.Sources[:c.Source] {
		base, errBase := o.reader(ctx, src.Base)
		own, err := o.reader(ctx, src.Theirs)
		if err := errors.Join(errBase, err); err != nil {
			return "", err
		}
		if d.isIn(base.data.Catalog) && !d.isIn(own.data.Catalog) {
			name = src.Name
		}
	}
	return name, nil
}

// hasOtherParents reports whether the side that lacks it has given one of its parents another key, or that key to another
// row. A parent that is only gone from a table that stays counts if orGone is set.
func (d dropped) hasOtherParents(ctx context.Context, base, keeper, lacking *versionReader, orGone bool) (bool, error) {
	for _, link := range d.linksIn(keeper.data.Catalog) {
		for values, err := range changedTargets(ctx, link, base, lacking, orGone && dropped{link.Target, -1}.isIn(lacking.data.Catalog)) {
			if err != nil {
				return false, err
			}
			parent, errParent := base.parentRow(ctx, reference{link, values})
			children, err := keeper.childrenOf(ctx, reference{link, values})
			if err := errors.Join(errParent, err); err != nil || parent.Data != nil && len(children) > 0 {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// changedTargets yields the values by which a link could refer to a parent, and that one has left or taken between two versions.
func changedTargets(ctx context.Context, link *table.Link, from, to *versionReader, orGone bool) iter.Seq2[[]value.Value, error] {
	return func(yield func([]value.Value, error) bool) {
		before, errBefore := from.keyedLike(ctx, link.Target)
		after, err := to.keyedLike(ctx, link.Target)
		if err := errors.Join(errBefore, err); err != nil {
			yield(nil, err)
			return
		}
		for change, err := range table.DiffByID(tree.Diff(before, after)) {
			var was, now []value.Value
			if err == nil && (change.New != nil || orGone) {
				was, now, err = targetsIn(link, from, to, change)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, values := range [...][]value.Value{was, now} {
				if values != nil && !rowops.EqualValues(was, now) && !rowops.HasNull(values) && !yield(values, nil) {
					return
				}
			}
		}
	}
}

// targetsIn is rowops.TargetsOf for a row that differs between two versions.
func targetsIn(link *table.Link, from, to *versionReader, change table.RowChange) (was, now []value.Value, err error) {
	var parent rowops.Change
	if change.New != nil {
		parent.Now, err = to.row(link.Target, change.NewKey)
	}
	if change.Old != nil && err == nil {
		parent.Was, err = from.row(link.Target, change.OldKey)
	}
	if err != nil {
		return nil, nil, err
	}
	return rowops.TargetsOf(link, parent)
}
