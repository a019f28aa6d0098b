package files

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
)

// The office's tables may refer to a repeat's rows. If such a row looks unchanged but is in doubt, its children count as newer
// work than the last download. So they clash, as a correction of that row does, and the rest of the download comes in.

// withoutOfficesChildren returns some tables without the rows that refer, from tables that the source doesn't feed, to the
// rows of repeats that are in doubt.
func (g group) withoutOfficesChildren(ctx context.Context, data table.Snapshot) (_ table.Snapshot, hadAny bool, err error) {
	p := pruning{group: g, data: data, editor: data.Edit()}
	for _, im := range g {
		for _, key := range im.laid.replaced {
			if !im.laid.inDoubt[string(key)] || im.feed.changed[string(key)] {
				continue
			}
			cells, _, err := im.laid.base.Get(key)
			if err := cmp.Or(err, p.removeChildren(ctx, im.table.Layout, key, cells)); err != nil {
				return data, false, err
			}
		}
	}
	if p.hadAny {
		data, err = p.editor.Snapshot(ctx)
	}
	return data, p.hadAny, err
}

// A pruning is one call of withoutOfficesChildren.
type pruning struct {
	group
	data   table.Snapshot
	editor *table.Editor
	hadAny bool
}

func (p *pruning) linksTo(parent *table.Layout) []*table.Link {
	return slices.DeleteFunc(slices.Clone(p.data.Catalog.Links()), func(link *table.Link) bool {
		isFed := slices.ContainsFunc(p.group, func(im *importer) bool { return im.table.ID == link.Child.ID })
		return isFed || link.Broken != nil || link.Target == nil || link.Target.ID != parent.ID
	})
}

// removeChildren removes a row's children, and theirs.
func (p *pruning) removeChildren(ctx context.Context, l *table.Layout, key, cells []byte) error {
	row, err := origin.Decode(l, key, cells)
	if row == nil {
		return err
	}
	for _, link := range p.linksTo(l) {
		var target []value.Value
		for _, i := range link.TargetColumns {
			target = append(target, row[i])
		}
		if slices.ContainsFunc(target, value.Value.IsNull) {
			continue
		}
		var children [][]byte
		for child, err := range p.editor.Children(ctx, link, target) {
			if err != nil {
				return err
			}
			children = append(children, slices.Clone(child))
		}
		for _, child := range children {
			if err := p.remove(ctx, link.Child, child); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pruning) remove(ctx context.Context, l *table.Layout, key []byte) error {
	rows, err := p.editor.Table(l.Name)
	if err != nil {
		return err
	}
	cells, err := rows.Get(key)
	if cells == nil {
		return err
	}
	p.hadAny = true
	cells = slices.Clone(cells)
	return cmp.Or(rows.Set(key, nil), p.removeChildren(ctx, l, key, cells))
}
