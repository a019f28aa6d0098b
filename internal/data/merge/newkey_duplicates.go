package merge

import (
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
)

// A row that was added without a key may be another's duplicate under the key that the table has by now. The two get a
// conflict row, so that the side's other rows need not go with it.

// clashDuplicates gives each such row its conflict. Where its key is in doubt for another reason too, the table clashes whole.
func (s *step) clashDuplicates() error {
	for _, p := range s.plans {
		if !p.Rekeyed {
			continue
		}
		for _, d := range s.duplicates[p.Sides[Base].ID] {
			if err := s.clashDuplicate(p, d); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *step) clashDuplicate(p *tablePlan, d definitions.Duplicate) error {
	keeper := s.keepers[p.Sides[Base].ID]
	rows, err := s.merged.Table(p.Layout.Name)
	if err != nil {
		return err
	}
	to := s.graph.Env.NewMergeConverter(d.Table, p.Layout)
	row, err := rowops.ConvertRow(to, d.Row)
	if err != nil || p.Clashes != 0 || s.joining || !d.FitsWhole(to) {
		return s.giveUpOn(p)
	}
	holder := rowops.Row{Key: row.Key}
	if holder.Data, err = rows.Get(row.Key); err != nil {
		return err
	}
	isInDoubt := holder.Data == nil
	for _, err := range s.found.All(record.RowPlace(p.Layout.Name, row.Key)) {
		if err != nil {
			return err
		}
		isInDoubt = true
	}
	if isInDoubt {
		return s.giveUpOn(p)
	}
	m := record.Member{Table: rows.Layout}
	m.Sides[keeper] = row
	m.Sides[keeper.Other()] = holder
	if err := s.clash(record.ForTrackedRow(m, row.Key)); err != nil || keeper == Theirs {
		return err
	}
	p.rewritten = true
	return rows.Carry(row.Key, row.Data) // the tables hold ours meanwhile
}
