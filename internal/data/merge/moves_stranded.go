package merge

import (
	"bytes"
	"context"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A child whose parent lost its key (see moves_displaced.go) has a conflict of its own, so that no decision on the
// parents alone leaves it with the wrong one.

// addStrandedConflicts makes the conflicts of the dependants of a table's displaced rows.
func (r *rowMerger) addStrandedConflicts(ctx context.Context) error {
	for _, group := range r.plan.groups.swaps() {
		for _, at := range group.keys {
			for _, side := range [...]Side{Ours, Theirs} {
				for _, d := range group.stranded(side, at) {
					if err := r.strand(ctx, d, side); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

// strand makes a delete conflict between a side's dependant and that row without its new reference, which may be no row.
func (s *step) strand(ctx context.Context, d dependant, side Side) error {
	p := s.planOf(d.link.Child)
	rows, err := s.merged.Table(p.Layout.Name)
	if err != nil {
		return err
	}
	row := rowops.Row{Key: d.Key}
	if key := p.mergedKeys[side][string(d.Key)]; key != nil {
		row.Key = key
	}
	if row.Data, err = rows.Get(row.Key); row.Data == nil {
		return err
	}
	if alone, err := s.standsAlone(p, d, side, row.Key); !alone {
		return err
	}
	c := &record.Conflict{Kind: record.Delete, Table: rows.Layout, Key: row.Key, Column: -1, Subject: record.TrackedRowSubject(nil)}
	c.Sides[Base].Key = row.Key
	c.Sides[side] = row
	if d.Old != nil { // its other cells have merged, and only the reference is in question
		if c.Sides[Base], err = s.withOldReference(ctx, d, side, row); err != nil {
			return err
		}
		c.Sides[side.Other()] = c.Sides[Base]
	}
	p.rewritten = true
	if err := rows.Set(row.Key, c.Sides[Ours].Data); err != nil {
		return err
	}
	return s.clash(c)
}

// standsAlone reports whether the merged row under a key is a dependant and no other row, and has no conflict yet.
// Otherwise that conflict, or the one over its parent, decides it.
func (s *step) standsAlone(p *tablePlan, d dependant, side Side, key []byte) (bool, error) {
	if moved, err := s.mayHaveMoved(p, d, side); moved || d.contested || err != nil {
		return false, err
	}
	for _, err := range s.found.All(record.RowPlace(p.Layout.Name, key)) {
		return false, err
	}
	return !p.groups.inSwap(key), nil
}

// mayHaveMoved reports whether a dependant may be a row that the other side has under another key.
func (s *step) mayHaveMoved(p *tablePlan, d dependant, side Side) (bool, error) {
	own, err := s.trailOf(p, side)
	if err != nil {
		return false, err
	}
	if side == Ours || d.Old != nil {
		return own.touches(d.Key)
	}
	origin, err := own.came(d.Key)
	if origin == nil {
		return false, err
	}
	ours, err := s.unmerged.Table(p.Layout.Name)
	if err != nil {
		return false, err
	}
	cells, err := ours.Get(origin)
	return cells != nil, err
}

// withOldReference returns a dependant's merged row, referring to its old parent wherever that is by now.
func (s *step) withOldReference(ctx context.Context, d dependant, side Side, row rowops.Row) (rowops.Row, error) {
	old, err := withReferenceOf(d.link, row, rowops.Row{Key: d.Key, Data: d.Old})
	if err != nil {
		return old, err
	}
	f := &cascader{step: s, plan: s.planOf(d.link.Child)}
	if f.parents[side.Other()], err = s.parentLookups(ctx, f.plan, side.Other()); err != nil {
		return old, err
	}
	followed, err := f.follow(side.Other(), old, func(link *table.Link) bool { return link == d.link })
	if !bytes.Equal(followed.Key, old.Key) {
		return old, err
	}
	return followed, err
}

// withReferenceOf returns a row that refers to what another version of it does.
func withReferenceOf(link *table.Link, row, other rowops.Row) (rowops.Row, error) {
	values, err := rowops.Decode(link.Child, row.Key, row.Data)
	if err != nil {
		return row, err
	}
	from, err := rowops.Decode(link.Child, other.Key, other.Data)
	if err != nil {
		return row, err
	}
	for _, i := range link.ChildColumns {
		values[i] = from[i]
	}
	return rowops.Row{Key: row.Key, Data: link.Child.AppendCells([]byte{}, values)}, nil
}
