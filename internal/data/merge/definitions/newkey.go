package definitions

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// KeyToFollow returns the side that gave a table a new key, if the other two versions should be converted to it with
// Rekey. It returns Base if there is none, or if converting is needless or would be unsafe.
func (in Input) KeyToFollow(ctx context.Context, p *Table) (changer Side, err error) {
	if changer = keyChanger(p.Sides); changer == Base {
		return Base, nil
	}
	keeper := changer.Other()
	if in.isUnknown(p.Sides[Base].ID) || keeper == Ours && in.hasEarlierConflicts(p.Sides[Ours]) {
		return Base, nil
	}
	if !table.NewConverter(p.Sides[Base], p.Sides[keeper]).SameKeys() { // it changed the key too, if only its type
		return Base, nil
	}
	if slices.ContainsFunc(in.Catalogs[changer].Links(), func(link *table.Link) bool {
		return link.Broken != nil && table.Fold(link.Parent) == table.Fold(p.Sides[changer].Name)
	}) {
		return Base, nil // the table's children need the old key
	}
	if misread, err := in.refersByOldKey(ctx, p, keeper); misread || err != nil {
		return Base, err
	}
	if worth, err := in.isWorthConverting(ctx, p, keeper); !worth {
		return Base, err
	}
	return changer, nil
}

// isWorthConverting reports whether the side that kept a table's old key has work that a conversion would carry over.
// Rows are not carried into a table that has lost its key, where nothing would say that both sides have added one row.
func (in Input) isWorthConverting(ctx context.Context, p *Table, keeper Side) (bool, error) {
	if changed, err := in.changedRows(ctx, p, keeper); changed || err != nil {
		return err == nil && !p.Sides[keeper.Other()].Keyless(), err
	}
	// References can be followed only between rows that are known in all three versions.
	isLinked := slices.ContainsFunc(in.Catalogs[keeper].Links(), func(link *table.Link) bool {
		return link.Target == p.Sides[keeper] || link.Child == p.Sides[keeper]
	})
	return isLinked || !in.isAsInBase(p, keeper), nil
}

// keyChanger returns the one side whose key has other columns than the base's, or else Base.
func keyChanger(sides [3]*table.Layout) Side {
	if slices.Contains(sides[:], nil) {
		return Base
	}
	kept := func(side Side) bool {
		sources := table.MatchColumns(sides[Base], sides[side])
		return slices.EqualFunc(sides[Base].KeyColumns, sides[side].KeyColumns, func(was, now int) bool { return sources[now] == was })
	}
	switch ours, theirs := kept(Ours), kept(Theirs); {
	case ours == theirs:
		return Base
	case ours:
		return Theirs
	default:
		return Ours
	}
}

// refersByOldKey reports whether a side made references to a table that the other side's key would misread: with a new
// foreign key that names no columns, or in one that the other side pointed at other columns.
func (in Input) refersByOldKey(ctx context.Context, p *Table, side Side) (bool, error) {
	if keyChanger(p.Sides) != side.Other() {
		return false, nil
	}
	for _, link := range in.Catalogs[side].Links() {
		if link.Target != p.Sides[side] {
			continue
		}
		if old, _ := counterpart(in.Catalogs[Base], link); old == nil && len(link.ParentColumns) == 0 {
			return true, nil
		}
		if other, alike := counterpart(in.Catalogs[side.Other()], link); other == nil || alike {
			continue
		}
		refers, err := in.wroteReference(ctx, planOf(in.Align(), link.Child, side), link, side)
		if refers || err != nil {
			return refers, err
		}
	}
	return false, nil
}

// counterpart returns another catalog's foreign key from the same columns to the same table, if it has one, and
// whether that refers to the same columns too.
func counterpart(c *table.Catalog, link *table.Link) (other *table.Link, alike bool) {
	there := rowops.NewConverters(c)
	same := func(to *table.Converter, was, now []int) bool {
		return slices.EqualFunc(was, now, func(was, now int) bool { return to.Sources[now] == was })
	}
	child := there.From(link.Child)
	target := there.From(link.Target)
	for _, other := range c.Links() {
		if child != nil && target != nil && other.Child == child.To && other.Target == target.To && same(child, link.ChildColumns, other.ChildColumns) {
			return other, same(target, link.TargetColumns, other.TargetColumns)
		}
	}
	return nil, false
}
