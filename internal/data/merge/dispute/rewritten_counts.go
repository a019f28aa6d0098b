package dispute

import (
	"errors"
	"slices"

	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Package counts knows that a side has set a count only if its additions don't explain its number. A revert must also
// ask where they do, as when a colleague has typed the very number that the reverted commit came to.

func (s *rewriteSearch) isCount(column int) bool {
	return column != wholeRow && s.ours.Columns[column].Type.Kind == value.KindCounter
}

// amountsAdded returns what a change by s.writer added, for those of some columns that it didn't set.
func (s *rewriteSearch) amountsAdded(c table.RowChange, columns []int) (amounts map[int]int64, err error) {
	if !slices.ContainsFunc(columns, s.isCount) {
		return nil, nil
	}
	amounts = map[int]int64{}
	for _, i := range columns {
		adds, err := counts.OnlyAddedTo(s.graph.Env, s.writer.Fields, s.ours.Layout, i, c.NewKey)
		if adds {
			amounts[i], err = counts.AmountAdded(s.graph.Env, s.writer.Fields, s.ours.Layout, i, c.NewKey)
		}
		if err != nil {
			return nil, err
		}
	}
	return amounts, nil
}

// hidesSetting is for a count that our work has written, in the row of one of their changes. It reports whether a person
// or an answer has set it, although its number looks untouched, or only added to.
func (s *rewriteSearch) hidesSetting(theirs table.RowChange, column int) (bool, error) {
	ours, errOurs := s.ourVersion(theirs)
	was, errWas := rowops.Decode(s.ours.Layout, ours.OldKey, ours.Old)
	now, err := rowops.Decode(s.ours.Layout, ours.NewKey, ours.New)
	if err := errors.Join(errOurs, errWas, err); err != nil {
		return false, err
	}
	t := s.tallyOf(theirs, column)
	switch isLevel := was[column].Equal(now[column]); {
	case s.mergesRevert: // that sets the count, so package counts finds any addition
		return isLevel && !t.adds, nil
	case isLevel:
		return t.sets || t.sum != 0, nil
	default:
		return t.sets && was[column].Class() == value.ClassInt && now[column].Equal(value.Int(was[column].Int()+t.sum)), nil
	}
}

// A tally is what our work has done to a count.
type tally struct {
	sum        int64
	adds, sets bool
}

func (s *rewriteSearch) tallyOf(theirs table.RowChange, column int) (t tally) {
	for _, w := range s.writes[theirs.ID().First] {
		if w.meets(theirs, column) {
			amount, adds := w.added[column]
			t.sum += amount
			t.adds = t.adds || adds
			t.sets = t.sets || !adds
		}
	}
	return t
}
