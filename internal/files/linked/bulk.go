package linked

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A script may edit millions of rows, which are too many to keep. So in a long log a plain edit goes straight to held, and
// the whole table is then compared with that.

// isBulk reports whether a log is that long for a table.
func isBulk(entries int, rows int64) bool {
	const fewest, rowsForEach = 1000, 32
	return entries >= fewest && int64(entries)*rowsForEach >= rows
}

// playPlain makes an edit if it is plain: it takes no other row's key, and is spelled just as a refresh would spell it.
// All that rowAt needs to know of such a row is then in held and in departures.
func (s *sheet) playPlain(ctx context.Context, op, name string, values []value.Value, birth table.Birth) (isPlain bool, err error) {
	if op != opUpdated && op != opInserted && op != opDeleted || s.rows[name] != nil {
		return false, nil
	}
	r, err := s.rowInHeld(name)
	if err != nil || op == opInserted && r.cells != nil {
		return false, err
	}
	if op == opDeleted {
		return s.deletePlain(r)
	}
	if r.cells == nil {
		if err := s.recallDeleted(r, name); r.hasOrigin || r.from != nil || err != nil {
			return false, err
		}
	}
	return s.writePlain(ctx, name, r, values, birth)
}

// writePlain is playPlain for an update or an insert, given the row that held has under that name.
func (s *sheet) writePlain(ctx context.Context, name string, r *row, values []value.Value, birth table.Birth) (isPlain bool, err error) {
	if s.Keyless() {
		r.key = pack(pick(values, s.key))
	}
	key, cells, problem := s.encodeValues(ctx, r, values)
	if problem != nil || name[:1] != storedKey {
		return false, nil
	}
	if spelled, err := s.spell(key, cells); err != nil || !slices.EqualFunc(spelled, values, same) {
		return false, err
	}
	if name[1:] != string(key) {
		return s.movePlain(r, key, cells)
	}
	if r.cells == nil {
		s.bear(r, key, birth)
	}
	s.mayTakeBack = s.mayTakeBack || !table.SameCells(r.cells, cells)
	return true, s.edited.Put(key, table.WithID(key, cells, r.id))
}

// takeBackPlain leaves to settle the plain edits of this stage in a row that has had another kind. A short log and a long
// one must give the same rows, since one may grow into the other between intakes.
func (s *sheet) takeBackPlain(r *row) error {
	if r.hasOrigin {
		s.departures.recalled = append(s.departures.recalled, r)
		return nil
	}
	cells, _, err := s.held.Get(r.storedKey)
	if err != nil || cells != nil && bytes.Equal(cells, r.cells) {
		return err
	}
	s.set(r, r.values)
	r.cells = cells
	if cells != nil {
		return s.edited.Put(r.storedKey, cells)
	}
	r.id = table.RowID{}
	return s.edited.Delete(r.storedKey)
}
