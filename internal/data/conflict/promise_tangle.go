package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// An answer is carried out in its own turn, on the rows that its tangle had then. A later turn may have put other rows
// in their places, which only its ours shows. Those must not go unasked.

// requireNoUnshownLoss refuses one statement's answers if they have taken such a row away. earlier is the merge before them.
func (o *Open) requireNoUnshownLoss(ctx context.Context, earlier *Open, answered []fit) error {
	tangles, err := earlier.depletedTangles(ctx, answered)
	if len(tangles) == 0 {
		return err
	}
	was, errWas := earlier.played()
	now, errNow := o.played()
	if err := errors.Join(errWas, errNow); err != nil {
		return err
	}
	delta, err := table.Diff(ctx, was, now)
	if err != nil {
		return err
	}
	shown := idsOn(earlier.rowsAnswered(answered), Base, Ours, Theirs)
	for _, t := range delta.Tables {
		if t.From == nil || tangles[t.From.ID] == nil {
			continue
		}
		if lost, err := o.losesUnshownRow(t, shown); err != nil {
			return err
		} else if lost {
			return o.notAsShown(tangles[t.From.ID])
		}
	}
	return nil
}

// depletedTangles returns the tangles that had another answer than ours, by each table from which one of our rows has gone.
func (o *Open) depletedTangles(ctx context.Context, answered []fit) (map[table.ID]*record.Conflict, error) {
	tangles := map[table.ID]*record.Conflict{}
	for _, f := range answered {
		if f.conflict.Kind != record.Tangle || f.takes(Ours) {
			continue
		}
		c, _ := f.conflict.In(o.toCurrent)
		for _, m := range c.Members {
			row, differs, err := o.standingRow(ctx, m)
			if err != nil {
				return nil, err
			}
			if differs && row.Data == nil {
				tangles[m.Table.ID] = f.conflict
			}
		}
	}
	return tangles, nil
}

// rowsAnswered returns the whole rows that the conflicts of some answers show.
func (o *Open) rowsAnswered(answered []fit) (rows []record.Member) {
	for _, f := range answered {
		c, _ := f.conflict.In(o.toCurrent)
		rows = append(rows, c.Rows()...)
		if c.Kind.IsConstraint() {
			rows = append(rows, record.Member{Table: c.Table, Sides: c.Sides})
		}
	}
	return rows
}

// losesUnshownRow reports whether a table's changes end a row that was not shown, and is in no open conflict.
func (o *Open) losesUnshownRow(t table.TableDelta, shown map[rowName][]table.RowID) (bool, error) {
	for c, err := range table.DiffByID(t.Rows) {
		if err != nil {
			return false, err
		}
		if c.New != nil || slices.ContainsFunc(shown[rowName{t.From.ID, c.ID().First}], c.ID().Is) {
			continue
		}
		if asked, err := o.asksAgain(&record.Conflict{Kind: record.Delete, Table: t.Layout(), Key: c.OldKey, Column: -1}); !asked {
			return true, err
		}
	}
	return false, nil
}
