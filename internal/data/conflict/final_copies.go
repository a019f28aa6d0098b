package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// Nothing says which of the rows that a query or a file has made are copies of ended ones, and which are new work. So no
// answer deletes them once they have landed. The other side's changes are made again by hand, or the refill is reverted first.

// requireNoCopiesLost refuses a side of a tangle that lacks such rows.
func (o *Open) requireNoCopiesLost(ctx context.Context, c *record.Conflict, taken Side) error {
	shared, aspect := Ours, record.OfOurCopies
	if o.isPull() {
		shared, aspect = Theirs, record.OfTheirCopies
	}
	if taken == shared || c.Aspects&aspect == 0 || len(o.Parents) == 0 || o.Mode == Plain && !o.isPull() {
		return nil
	}
	refills, err := o.refillsBehind(ctx, c, shared)
	if err != nil {
		return err
	}
	way := WayOn{Why: "landed rows that a query or a file made may be copies or new work", Redo: true}
	for _, commit := range slices.Backward(refills) {
		catalog, err := o.graph.Catalog(commit)
		if err != nil {
			return err
		}
		way.Reverts = append(way.Reverts, Revert{Commit: commit.Hash.Short(), Tables: familyIn(catalog, c.Table)})
	}
	refusal := o.refuseAsFinal(c.String(), shared, way)
	if len(refills) > 0 {
		refusal.landsWith = refills[len(refills)-1]
	}
	return refusal
}

func (o *Open) isPull() bool { return len(o.additions.Tagged(history.TagPulled)) > 0 }

// refillsBehind returns, oldest first, the commits of one side that have made, moved or ended a row of a tangle.
func (o *Open) refillsBehind(ctx context.Context, c *record.Conflict, side Side) (refills []*history.Commit, _ error) {
	past, err := o.pastsAgainst(c.Source)
	if err != nil {
		return nil, err
	}
	rows, filter := rowsOfTangle(c, side), history.Tagged(history.TagHolding)
	for _, own := range rows {
		filter = filter.Or(history.Editing(own.ref))
	}
	commits, err := o.graph.Ancestry(past.heads[side.Other()]...).MissingOf(filter, past.heads[side]...)
	if err == nil {
		commits, err = o.graph.WorkIn(commits)
	}
	for i := 0; i < len(commits) && err == nil; i++ {
		if len(commits[i].Parents) != 1 || commits[i].Holding() != nil {
			continue
		}
		delta, errDelta := o.graph.OwnDelta(ctx, commits[i])
		shifts, errShifts := rows.areShiftedBy(delta)
		if err = errors.Join(errDelta, errShifts); shifts {
			refills = append(refills, commits[i])
		}
	}
	return refills, err
}

// tangledRows has, for each table of a tangle, the IDs of the rows that only one of the base and a side has.
type tangledRows map[table.ID]tangledTable

type tangledTable struct {
	ref        history.TableRef
	byFirstKey map[string][]table.RowID
}

func rowsOfTangle(c *record.Conflict, side Side) tangledRows {
	rows := tangledRows{}
	for _, m := range c.Members {
		row := m.Sides[Base]
		if (row.Data == nil) == (m.Sides[side].Data == nil) {
			continue
		} else if row.Data == nil {
			row = m.Sides[side]
		}
		if rows[m.Table.ID].byFirstKey == nil {
			rows[m.Table.ID] = tangledTable{history.RefTo(m.Table), map[string][]table.RowID{}}
		}
		ids := rows[m.Table.ID].byFirstKey
		ids[row.ID().First] = append(ids[row.ID().First], row.ID())
	}
	return rows
}

// areShiftedBy reports whether some changes make, move or end any of them.
func (rows tangledRows) areShiftedBy(delta table.Delta) (bool, error) {
	for _, t := range delta.Tables {
		for _, own := range rows {
			if !own.ref.Is(history.RefTo(t.Layout())) {
				continue
			}
			if shifts, err := own.isShiftedBy(t); shifts || err != nil {
				return shifts, err
			}
		}
	}
	return false, nil
}

func (t tangledTable) isShiftedBy(delta table.TableDelta) (bool, error) {
	has := func(key, cells []byte) bool {
		id := table.IDOf(key, cells)
		return cells != nil && slices.ContainsFunc(t.byFirstKey[id.First], id.Is)
	}
	for c, err := range delta.Rows {
		if err != nil || !table.SameID(c.Old, c.New) && (has(c.Key, c.Old) || has(c.Key, c.New)) {
			return err == nil, err
		}
	}
	return false, nil
}
