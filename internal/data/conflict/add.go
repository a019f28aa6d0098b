package conflict

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// TakeAdd is the answer that adds up both sides' changes to a count.
const TakeAdd = "add"

// NotAdded counts the conflict rows that TakeAdd left open for one reason.
type NotAdded struct {
	Reason string `json:"reason"`
	Rows   int    `json:"conflicts"`
}

// Adds reports whether the answer is TakeAdd.
func (a Answer) Adds() bool { return table.Fold(a.Take) == TakeAdd }

// sumOf returns what TakeAdd would give a conflict's cell, or why it is no answer.
func sumOf(c *record.Conflict) (value.Value, record.Adding) {
	if c.Kind != record.Cell {
		return value.Value{}, record.NoCount
	}
	if c.Adding != record.CanAdd {
		return value.Value{}, c.Adding
	}
	values := [3]value.Value{Base: value.Int(0)}
	for side, own := range c.Sides {
		if own.Data != nil {
			values[side] = rowops.DecodeCell(own.Data)
		}
	}
	if sum, fits := counts.Sum(values); fits {
		return sum, record.CanAdd
	}
	return value.Value{}, record.NoSum
}

// addingAsListed returns whether TakeAdd answers a conflict, as its row shows it.
func (o *Open) addingAsListed(c *record.Conflict) (record.Adding, error) {
	if _, adding := sumOf(c); adding != record.CanAdd || !o.InTurn {
		return adding, nil
	}
	if o.overtaking == nil {
		later, err := o.overtakers()
		if err != nil {
			return record.NoCount, err
		}
		o.overtaking = &later
	}
	row, err := o.list(c, *o.overtaking)
	return row.Adding, err
}

// cellsOf returns the sides of a conflict in a cell.
func cellsOf(c *record.Conflict) (cells [3]value.Value) {
	for side, own := range c.Sides {
		cells[side] = rowops.DecodeCell(own.Data)
	}
	return cells
}

// add carries out TakeAdd. If an earlier source's answer has made that unsafe, the conflict row stays open.
func (o *Open) add(ctx context.Context, c *record.Conflict) error {
	sum, adding := sumOf(c)
	if adding != record.CanAdd {
		return nil
	}
	return o.settle(ctx, c, choice{Row: rowops.Row{Data: rowops.EncodeCell(sum)}, how: TakeAdd, side: Theirs})
}

// LeftByAdd says why those of some conflict rows that are still open were not added up.
func (o *Open) LeftByAdd(ids [][]byte) (left []NotAdded, err error) {
	defer func() { o.overtaking = nil }()
	for _, id := range ids {
		c, err := o.byPublicID(id)
		if err != nil {
			return nil, err
		}
		if c == nil {
			continue
		}
		adding, err := o.addingAsListed(c)
		if err != nil {
			return nil, err
		}
		reason := cmp.Or(adding.WhyNot(), "another answer has changed the conflict, which can be added up now")
		at := slices.IndexFunc(left, func(n NotAdded) bool { return n.Reason == reason })
		if at < 0 {
			at = len(left)
			left = append(left, NotAdded{Reason: reason})
		}
		left[at].Rows++
	}
	return left, nil
}
