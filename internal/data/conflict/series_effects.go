package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// The sides of a definition, a constraint or a tangle don't show all that an answer changes. So it might undo what an
// earlier turn's answer did, before the curator has seen that. It then asks again.

// An effect has the keys of the rows that one round of a turn's answers changed, by table. A table without any may have
// changed anywhere.
type effect map[table.ID][]string

func effectOf(ctx context.Context, before, after table.Snapshot) (effect, error) {
	delta, err := table.Diff(ctx, before, after)
	e := effect{}
	for _, t := range delta.Tables {
		var rows []string
		for change, err := range t.Rows {
			if err != nil {
				return nil, err
			}
			if !table.SameSchema(t.From, t.To) || len(rows) == mostInFootprint {
				rows = nil
				break
			}
			rows = append(rows, string(change.Key))
		}
		e[t.Layout().ID] = rows
	}
	return e, err
}

// upheldBy returns the rows that some answers about constraints are for, unless they keep ours. Such an answer often
// changes only the rival of the row that it accepts, or the child of a parent whose deletion it accepts.
func (o *Open) upheldBy(ctx context.Context, fits []fit) (rows []location, err error) {
	for _, f := range fits {
		if !f.kind.IsConstraint() || f.takes(Ours) {
			continue
		}
		c, v, err := o.current(ctx, f.conflict)
		if err != nil {
			return nil, err
		}
		if v == nil {
			continue
		}
		rows = append(rows, locationOf(c))
		if v.Other != nil {
			rows = append(rows, location{table: c.Table.ID, key: string(v.Other)})
		}
		link, parent, err := o.missingParent(c)
		if err != nil {
			return nil, err
		}
		if parent != nil {
			rows = append(rows, location{table: link.Target.ID, key: string(parent)})
		}
	}
	return rows, nil
}

// effects holds what the answers of the turns so far have changed, other than by keeping ours. Each map has the last
// round in which they did, counted from 1.
type effects struct {
	// first gives the IDs that all of them go by.
	first firstIDs
	rows  map[location]int
	// tables has those that were changed at all, and wholes those that may have been changed anywhere.
	tables, wholes map[table.ID]int
	// decided has those in which a row had an answer of any kind.
	decided map[table.ID]int
	// locations has where those answers were given, leaving out the ones about rules.
	locations map[location]bool
}

func newEffects(first firstIDs) effects {
	return effects{
		first:     first,
		rows:      map[location]int{},
		tables:    map[table.ID]int{},
		wholes:    map[table.ID]int{},
		decided:   map[table.ID]int{},
		locations: map[location]bool{},
	}
}

// anywhere is a location of every answer.
var anywhere = location{column: "anywhere"}

// inConstraint is a location of every answer about a constraint. Those change rows even if they keep ours.
var inConstraint = location{column: "constraint"}

// inRescue is a location of every answer that has given back rows or cells, also if it kept ours. A later branch's edits may
// then merge, as they would one at a time. But its deletion must not, once ours has been shown with the row, and kept.
var inRescue = location{column: "rescue"}

// mayHaveVoided reports whether an answer so far may have taken away the conflict that a later turn's was to.
func (s effects) mayHaveVoided(a storedAnswer) bool {
	isMisfit := a.kind == record.Schema && a.key != nil
	if isMisfit && s.locations[s.first.at(location{table: a.table, column: a.column})] {
		return true
	}
	if a.overDeletion && s.locations[inRescue] {
		return true
	}
	return s.locations[s.first.at(a.cause())] || a.cause() == anywhere && !a.takes(Ours) && s.locations[inConstraint]
}

// add enters a round's answers, and their effect.
func (s effects) add(r *round) {
	round := r.fits[0].round + 1
	for _, row := range r.upheld {
		row = s.first.at(row)
		s.rows[row] = max(s.rows[row], round)
	}
	s.addEffect(round, r.effect)
	if r.outcome != nil && r.outcome.rescued {
		s.locations[inRescue] = true
	}
	for _, f := range r.fits {
		if f.kind.IsConstraint() {
			s.locations[inConstraint] = true
		}
		c := f.conflict
		at := s.first.at(locationOf(c))
		if c.Key != nil { // the row was decided, even if the tables had it so already
			s.decided[at.table] = max(s.decided[at.table], round)
		}
		if c.Kind == record.Schema && c.Key != nil { // even ours may bring a type back
			s.locations[location{table: at.table, column: s.first.of(c.ColumnID())}] = true
		}
		if f.kind != record.Rule && !f.takes(Ours) {
			s.locations[at] = true
			s.locations[location{table: at.table}] = true
			s.locations[anywhere] = true
		}
	}
}

func (s effects) addEffect(round int, e effect) {
	for id, rows := range e {
		id = s.first.of(id)
		s.tables[id] = max(s.tables[id], round)
		if rows == nil {
			s.wholes[id] = max(s.wholes[id], round)
		}
		for _, key := range rows {
			row := location{table: id, key: key}
			s.rows[row] = max(s.rows[row], round)
		}
	}
}

// changed reports whether an answer may have changed the row with a key.
func (s effects) changed(l *table.Layout, key []byte) bool {
	return s.meetsUnseen(0, effect{l.ID: {string(key)}})
}

// mergedSoFar returns all that the turns before the running one have changed in ours, as if in the first round.
func (s *series) mergedSoFar(ctx context.Context) (effects, error) {
	merged := newEffects(s.first)
	ours, err := s.graph.Snapshot(ctx, s.ours)
	if err != nil {
		return merged, err
	}
	var now table.Snapshot
	if len(s.batch.sources) == 0 {
		now, err = s.graph.Snapshot(ctx, s.batch.parents[0])
	} else {
		now, err = s.batch.tables.Snapshot(ctx)
	}
	if err != nil {
		return merged, err
	}
	e, err := effectOf(ctx, ours, now)
	merged.addEffect(1, e)
	return merged, err
}

// meetsUnseen reports whether a round's effect is in a place that was changed in that round or later.
func (s effects) meetsUnseen(round int, e effect) bool {
	for id, rows := range e {
		id = s.first.of(id)
		if s.wholes[id] > round || rows == nil && (s.tables[id] > round || s.decided[id] > round+1) {
			return true
		}
		if slices.ContainsFunc(rows, func(key string) bool { return s.rows[location{table: id, key: key}] > round }) {
			return true
		}
	}
	return false
}
