package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// The sides of a definition, a constraint or a tangle don't show all that an answer changes. So it might undo what an
// earlier turn's answer did, before the curator has seen that. It then asks again.

// An effect is what one round of a turn's answers changed, by table. A table without rows may have changed anywhere.
type effect map[table.ID][]rowID

func effectOf(ctx context.Context, before, after table.Snapshot) (effect, error) {
	delta, err := table.Diff(ctx, before, after)
	e := effect{}
	for _, t := range delta.Tables {
		var rows []rowID
		for change, err := range t.Rows {
			if err != nil {
				return nil, err
			}
			if !table.SameSchema(t.From, t.To) || len(rows) == mostInFootprint {
				rows = nil
				break
			}
			rows = append(rows, idOf(t.To, change.Key))
		}
		e[t.Layout().ID] = rows
	}
	return e, err
}

// effects holds what the answers of the turns so far have changed, other than by keeping ours. Each map has the last
// round in which they did, counted from 1.
type effects struct {
	rows map[rowID]int
	// tables has those that were changed at all, and wholes those that may have been changed anywhere.
	tables, wholes map[table.ID]int
	// decided has those in which a row had an answer of any kind.
	decided map[table.ID]int
	// locations has where those answers were given, leaving out the ones about rules.
	locations map[location]bool
}

func newEffects() effects {
	return effects{rows: map[rowID]int{}, tables: map[table.ID]int{}, wholes: map[table.ID]int{}, decided: map[table.ID]int{}, locations: map[location]bool{}}
}

// anywhere is a location of every answer.
var anywhere = location{column: "anywhere"}

// inConstraint is a location of every answer about a constraint. Those change rows even if they keep ours.
var inConstraint = location{column: "constraint"}

// mayHaveVoided reports whether an answer so far may have taken away the conflict that a later turn's was to.
func (s effects) mayHaveVoided(a storedAnswer) bool {
	isMisfit := a.kind == record.Schema && a.key != nil
	if isMisfit && s.locations[location{table: a.table, column: a.column}] {
		return true
	}
	return s.locations[a.cause()] || a.cause() == anywhere && !a.takes(Ours) && s.locations[inConstraint]
}

// add enters a round's answers, and their effect.
func (s effects) add(fits []fit, e effect) {
	round := fits[0].round + 1
	for id, rows := range e {
		s.tables[id] = max(s.tables[id], round)
		if rows == nil {
			s.wholes[id] = max(s.wholes[id], round)
		}
		for _, row := range rows {
			s.rows[row] = max(s.rows[row], round)
		}
	}
	for _, f := range fits {
		if f.kind.IsConstraint() {
			s.locations[inConstraint] = true
		}
		if c := f.conflict; c.Key != nil { // the row was decided, even if the tables had it so already
			s.decided[c.Table.ID] = max(s.decided[c.Table.ID], round)
		}
		if c := f.conflict; c.Kind == record.Schema && c.Key != nil { // even ours may bring a type back
			s.locations[location{table: c.Table.ID, column: c.ColumnID()}] = true
		}
		if f.kind != record.Rule && !f.takes(Ours) {
			at := locationOf(f.conflict)
			s.locations[at] = true
			s.locations[location{table: at.table}] = true
			s.locations[anywhere] = true
		}
	}
}

// meetsUnseen reports whether a round's effect is in a place that was changed in that round or later.
func (s effects) meetsUnseen(round int, e effect) bool {
	for id, rows := range e {
		if s.wholes[id] > round || rows == nil && (s.tables[id] > round || s.decided[id] > round+1) {
			return true
		}
		if slices.ContainsFunc(rows, func(row rowID) bool { return s.rows[row] > round }) {
			return true
		}
	}
	return false
}
