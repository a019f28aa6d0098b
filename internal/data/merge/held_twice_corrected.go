package merge

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// correctedBack returns the rows in which a side has accepted a held value and then typed the old one again, while the other
// side has a third. With the old value in the base, that correction would pass for no change.
func (s *step) correctedBack(ctx context.Context, pairs [][3]*history.Commit, accepted [3]heldRows) (heldRows, error) {
	found := heldRows{}
	theirs, err := s.theirs.Snapshot(ctx, s.graph)
	if err != nil {
		return found, err
	}
	editors := [3]*table.Editor{Ours: s.merged, Theirs: theirs.Edit()}
	for _, holds := range pairs {
		for _, side := range [...]Side{Ours, Theirs} {
			tables, err := s.putBackBy(ctx, holds[side])
			for i := 0; i < len(tables) && err == nil; i++ {
				err = tables[i].findCorrected(editors[side], editors[side.Other()], accepted[side], found)
			}
			if err != nil {
				return found, err
			}
		}
	}
	return found, nil
}

func (t putBack) findCorrected(own, other *table.Editor, accepted, found heldRows) error {
	for change, err := range t.Rows {
		if err != nil {
			return err
		}
		row := heldRow{t.To.ID, string(change.Key)}
		if !accepted[row] || change.Old == nil || change.New == nil {
			continue
		}
		isCorrected, err := t.isCorrected(change, own, other)
		if err != nil {
			return err
		}
		if isCorrected {
			found[row] = true
		}
	}
	return nil
}

func (t putBack) isCorrected(change tree.Change, own, other *table.Editor) (bool, error) {
	held, old := t.To.NewRow(), t.To.NewRow()
	now, errNow := t.read(own, change.Key)
	beside, errBeside := t.read(other, change.Key)
	err := errors.Join(errNow, errBeside, held.Reset(change.Key, change.Old), old.Reset(change.Key, change.New))
	for i := 0; i < len(now) && err == nil; i++ {
		was := old.Column(i)
		if !held.Column(i).Equal(was) && now[i].Equal(was) && (beside == nil || !beside[i].Equal(was)) {
			return true, nil
		}
	}
	return false, err
}

// read returns a side's row, or nil if it lacks that or has defined the table otherwise.
func (t putBack) read(side *table.Editor, key []byte) ([]value.Value, error) {
	rows, err := side.Table(t.To.Name)
	if errors.Is(err, table.ErrNoTable) || err == nil && !table.SameSchema(rows.Layout, t.To) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return rowops.Read(rows, key)
}
