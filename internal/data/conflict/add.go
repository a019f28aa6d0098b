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
const TakeAdd = record.ByAdding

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
	if sum, fits := counts.Sum(countsOf(c)); fits {
		return sum, record.CanAdd
	}
	return value.Value{}, record.NoSum
}

// countsOf returns the sides of a conflict over a count. Both sides of a new row have started from 0.
func countsOf(c *record.Conflict) [3]value.Value {
	values := cellsOf(c)
	if c.Sides[Base].Data == nil {
		values[Base] = value.Int(0)
	}
	return values
}

// addingAsListed returns whether TakeAdd answers a conflict, as its row shows it.
func (o *Open) addingAsListed(ctx context.Context, c *record.Conflict) (record.Adding, error) {
	c, overtaken, err := o.asItStands(ctx, c)
	if err == nil && !overtaken && moverOf(c) != Base {
		_, adding, err := o.movedSum(ctx, c)
		return adding, err
	}
	_, adding := sumOf(c)
	return adding, err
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
	chosen := choice{Row: rowops.Row{Data: rowops.EncodeCell(sum)}, how: TakeAdd, side: Theirs}
	var err error
	if moverOf(c) != Base {
		chosen.Row, adding, err = o.movedSum(ctx, c)
	}
	if adding != record.CanAdd || err != nil {
		return err
	}
	return o.settle(ctx, c, chosen)
}

// LeftByAdd says why those of some conflict rows that are still open were not added up.
func (o *Open) LeftByAdd(ctx context.Context, ids [][]byte) (left []NotAdded, err error) {
	for _, id := range ids {
		c, err := o.byPublicID(id)
		if err != nil {
			return nil, err
		}
		if c == nil {
			continue
		}
		adding, err := o.addingAsListed(ctx, c)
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
