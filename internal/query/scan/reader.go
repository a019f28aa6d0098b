package scan

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A reader turns a path's entries into rows.
type reader struct {
	*table.Row
	layout  *table.Layout
	summary *Summary
	rows    *tree.Cursor // finds the row for an index's entry; nil if the query needs only what the entries hold
	key     []byte
	cells   []byte // never written to, since they may be a tree's or a hash table's
	built   []byte
	held    []value.Value
	spare   []byte
}

func (t *stored) newReader() *reader {
	return &reader{Row: t.NewRow(), layout: t.Layout, summary: t.summary}
}

// load turns to the row for the entry that a cursor is on, and reports whether it passes the range's predicates.
func (r *reader) load(s *entryRange, entry *tree.Cursor) (ok bool, err error) {
	key := entry.Key()
	if s.path.Primary() {
		r.cells = entry.Value()
	} else if key, err = r.follow(s.path, s.path.Entry(entry)); err != nil {
		return false, err
	}
	return r.turn(key, r.cells, s.predicates)
}

// turn makes a row the present one, and reports whether it passes some predicates.
func (r *reader) turn(key, cells []byte, predicates []predicate) (ok bool, err error) {
	r.cells = cells
	if err := r.Reset(key, cells); err != nil {
		return false, err
	}
	for i := range predicates {
		if !predicates[i].passes(r.Column(predicates[i].column)) {
			return false, nil
		}
	}
	return true, nil
}

// follow sets r.cells for an index's entry, and returns the row's key.
func (r *reader) follow(p *table.Path, entry []byte) (key []byte, err error) {
	if r.key, err = p.AppendRowKey(r.key[:0], entry); err != nil {
		return nil, err
	}
	if r.rows == nil {
		r.held = append(r.held[:0], make([]value.Value, len(r.layout.Columns))...)
		r.spare = r.spare[:0]
		p.DecodeEntry(r.held, entry, &r.spare)
		r.built = r.layout.AppendCells(r.built[:0], r.held)
		r.cells = r.built
		return r.key, nil
	}
	if r.rows.Find(r.key) {
		r.cells = r.rows.Value()
		return r.key, nil
	}
	if r.rows.Err() != nil {
		return nil, r.rows.Err()
	}
	return nil, fmt.Errorf("%w: an index of %s lists %s, which is not there", chunk.ErrCorrupt, r.layout.Name, r.layout.DescribeKey(r.key))
}

// needsRows reports whether a plan reads a column that the entries of its index don't hold.
func (t *stored) needsRows(p *plan) bool {
	for i := range t.Columns {
		aggregated := t.summary != nil && slices.ContainsFunc(t.summary.Partials, func(x Partial) bool { return x.Column == i })
		if (aggregated || p.uses(i)) && !t.Paths[p.path].Holds(i) {
			return true
		}
	}
	return p.path > 0 && p.uses(len(t.Columns)+1)
}

// column returns one of the row's columns, or a hidden one.
func (r *reader) column(i int) value.Value {
	switch hidden := i - len(r.layout.Columns); {
	case hidden < 0:
		return r.Column(i)
	case hidden == 0:
		return value.Blob(r.Key())
	case hidden == 1:
		return value.Blob(r.cells)
	default:
		return r.summary.Partials[hidden-hiddenColumns].of(r.Row)
	}
}
