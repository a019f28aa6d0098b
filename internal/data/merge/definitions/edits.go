package definitions

import (
	"context"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// anyEdit is anyChange, but a row that the side moved is compared with its old self, and not with the row whose key it took.
func (in Input) anyEdit(ctx context.Context, p *Table, side Side, test func(was, now *table.Row) bool) (bool, error) {
	moves, err := in.Moves(ctx, &Table{Sides: p.Sides}, side)
	if err != nil {
		return false, err
	}
	if len(moves) == 0 {
		return in.anyChange(ctx, p, side, test)
	}
	own, err := in.Rows(ctx, p, side)
	if err != nil {
		return false, err
	}
	base, err := in.rowsBefore(ctx, p, side, own)
	if err == nil {
		base, err = rowops.Rearranged(ctx, base, moves)
	}
	if err != nil {
		return false, err
	}
	return anyOf(tree.Diff(base, own), p.Sides[side], test)
}

// rowsBefore returns a side's rows with its changes taken back.
func (in Input) rowsBefore(ctx context.Context, p *Table, side Side, own tree.Tree) (tree.Tree, error) {
	changes, err := in.Changes(ctx, p, side)
	if err != nil {
		return own, err
	}
	return own.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for c, err := range changes.All() {
			if !yield(tree.Edit{Key: c.Key, Value: c.Old, Delete: c.Old == nil}, err) || err != nil {
				return
			}
		}
	})
}
