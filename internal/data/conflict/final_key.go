package conflict

import (
	"context"
	"fmt"

	"tabletrail/internal/data/merge/rowops"
)

// requireNoTwin refuses to keep a parent if one of its landed children was entered under the key of the keeper's new row.
// Those may be two counts, or one, and only a merge that sees both inserts can ask that.
func (r *rescue) requireNoTwin(ctx context.Context, p *placement) error {
	there, err := r.rowAt(p.table, p.Now.Key)
	if p.Was.Data != nil || there.Data == nil || !r.isLanded(r.deleter) || there.ID().First != p.Now.ID().First || err != nil {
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
	return fmt.Errorf("both sides entered the row of %s with %s, and a deletion has removed one of the two, so %w: take %s, "+
		"or abort this merge, run revert %s, and merge again", p.table.Name, p.table.DescribeKey(p.Now.Key), ErrFinal, r.deleter, endings[0].After.Hash.Short())
}
