package split

import (
	"context"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// beforeReverts yields a part's held changes, with the real old row where only a revert's clash has made that unknown.
// Deleted rows stay unknown if the backlog imports a file, which may be the corrected sheet, and must not land beside them.
func (b *backlog) beforeReverts(ctx context.Context, p *part) tree.Changes {
	isRevert := func(c *history.Commit) bool { return !c.Reverted().IsZero() }
	if b.shared == nil || p.redefined() || !slices.ContainsFunc(b.held.work, isRevert) {
		return p.heldChanges()
	}
	imports := slices.ContainsFunc(b.held.work, func(c *history.Commit) bool { return c.Fields.HasImports() })
	base := sync.OnceValues(func() (*table.Rows, error) {
		tables, err := b.shared.BaseWithoutReverts(ctx, b.tip())
		if err != nil {
			return nil, err
		}
		return tables.Edit().Table(p.From.Name)
	})
	return func(yield func(tree.Change, error) bool) {
		for c, err := range p.heldChanges() {
			if err == nil && rowops.HasUnknown(c.Old) && (c.New != nil || !imports) {
				var rows *table.Rows
				if rows, err = base(); err == nil {
					c.Old, err = rows.Get(c.Key)
				}
			}
			if !yield(c, err) {
				return
			}
		}
	}
}
