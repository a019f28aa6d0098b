package conflict

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// requireNoTwin refuses to keep a parent if one of its landed children was entered under the key of the keeper's new row.
// Those may be two counts, or one, and only a merge that sees both inserts can ask that.
func (r *rescue) requireNoTwin(ctx context.Context, p *placement) error {
	if p.Was.Data != nil || !r.isLanded(r.deleter) {
		return nil
	}
	there, err := r.claimant(p.table, p.Now.Key)
	if there.Data == nil || there.Is(p.Now.ID()) || there.ID().First != p.Now.ID().First || err != nil {
		return err
	}
	for _, row := range [...]rowops.Row{there, p.Now} {
		if old, err := r.rowThen(ctx, r.sides[Base], p.table, row); old.Data != nil && !rowops.HasUnknown(old.Data) || row.ID().ByQuery() || err != nil {
			return err
		}
	}
	endings, err := r.deletionsOf(ctx, p.table, p.Now)
	if len(endings) == 0 || endings[0].After == nil || err != nil {
		return err
	}
	return r.refuseTwin(ctx, endings[0], p)
}

// refuseTwin names the revert of a deletion, unless that would take back other work.
func (r *rescue) refuseTwin(ctx context.Context, e ending, p *placement) error {
	family := familyIn(e.before.editor.Catalog(), p.table)
	isAlone, err := r.deletesOneFamily(ctx, e, family)
	if err != nil {
		return err
	}
	way := WayOn{Why: "both sides entered that row, a deletion has removed one of the two", Redo: !isAlone}
	refusal := r.refuseAsFinal("in "+p.table.Name+", "+p.table.DescribeKey(p.Now.Key), r.deleter, way)
	if isAlone {
		refusal.Reverts = []Revert{revertOf(e.Ending, family...)}
		refusal.landsWith = e.effective()
	}
	return refusal
}

// claimant returns the row that has a key, or the keeper's that still waits for it in a conflict row.
func (r *rescue) claimant(l *table.Layout, key []byte) (rowops.Row, error) {
	there, err := r.rowAt(l, key)
	if there.Data != nil || err != nil {
		return there, err
	}
	deletion := &record.Conflict{Kind: record.Delete, Table: l, Key: key, Column: -1}
	if waits, err := hasPrefix(r.conflicts.IDs(), deletion.Place()); !waits || err != nil {
		return rowops.Row{}, err
	}
	return r.sides[r.keeper].row(l, key)
}

// familyIn names a table as a catalog does, and all that foreign keys join to it there.
func familyIn(catalog *table.Catalog, l *table.Layout) []string {
	family := []*table.Layout{cmp.Or(history.RefTo(l).In(catalog), l)}
	for n := 0; n < len(family); n++ {
		for _, link := range catalog.Links() {
			if link.Broken != nil || link.Child != family[n] && link.Target != family[n] {
				continue
			}
			for _, joined := range [...]*table.Layout{link.Child, link.Target} {
				if !slices.Contains(family, joined) {
					family = append(family, joined)
				}
			}
		}
	}
	return seq.Map(family, func(own *table.Layout) string { return own.Name })
}
