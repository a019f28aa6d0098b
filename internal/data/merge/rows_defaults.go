package merge

import (
	"context"

	"tabletrail/internal/data/merge/rowops"
)

// giveLateDefaults fills a column that one side added, in the rows that the other inserted. A constant default is there
// already, since converting a row gives it.
func (s *step) giveLateDefaults(ctx context.Context) error {
	for _, p := range s.plans {
		for i, c := range p.Columns {
			if c.Sides[Base] != nil || c.Merged.Default == "" || len(c.Merged.Fill) > 0 {
				continue
			}
			for _, side := range [...]Side{Ours, Theirs} {
				if c.Sides[side] != nil {
					continue
				}
				if err := s.giveLateDefault(ctx, p, side, i); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// giveLateDefault fills merged column i in the rows that a side inserted.
func (s *step) giveLateDefault(ctx context.Context, p *tablePlan, side Side, i int) error {
	changes, err := s.mergedChanges(ctx, p, side)
	if err != nil {
		return err
	}
	rows, err := s.merged.Table(p.Layout.Name)
	if err != nil {
		return err
	}
	for change, err := range changes {
		if err != nil {
			return err
		}
		if change.Old != nil {
			continue
		}
		row, err := rowops.Read(rows, change.Key)
		if err != nil {
			return err
		}
		if row == nil || !row[i].IsNull() {
			continue
		}
		row[i] = s.graph.Env.LateDefault(&rows.Columns[i], change.Key)
		p.rewritten = true
		if err := rows.Carry(change.Key, rows.AppendCells(nil, row)); err != nil {
			return err
		}
	}
	return nil
}
