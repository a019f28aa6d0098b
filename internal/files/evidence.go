package files

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"tabletrail/internal/table"
	"tabletrail/internal/tree"
	"tabletrail/internal/value"
)

// A suspect is a record that a file may have come from, and the evidence for that. The rows that have changed since
// the record tell: a copy of it has them as they were, and a newer file has them as they are.
type suspect struct {
	*record
	rows tree.Tree // see baseRows
	// stale and fresh count the changed cells, and whole rows, that the file has as they were, and as they are.
	stale, fresh int
	// sampled is how many of the record's rows were looked for in the file, and shared how many were found.
	sampled, shared int
}

func (s *suspect) score() int { return s.stale - s.fresh }

type rowSum [sumSize]byte

// A clue is a row to look for in a file, and what to count once that is known.
type clue struct {
	seen             atomic.Bool
	ifSeen, ifUnseen []*int
	cells            []*cellClue
}

// A cellClue is a value to look for in a clue's row.
type cellClue struct {
	seen   atomic.Bool
	column int
	value  value.Value
	ifSeen *int
}

// An inquiry holds the clues for some suspects.
type inquiry struct {
	*sheet
	clues map[rowSum]*clue
	// views are the sets of columns by which rows are compared: all that the file has, those of a row without a key,
	// and the key alone.
	views  [3][]int
	byKey  bool // the file has the key
	row    *table.Row
	values []value.Value
}

const (
	wholeView = iota
	contentView
	keyView
)

func (q *inquiry) sum(view int, row []value.Value) rowSum {
	var buffer [256]byte
	sum := rowSum(appendContentSum(buffer[:0], row, q.views[view]))
	sum[0] += byte(view)
	return sum
}

// lookFor returns the clue that a stored row is in the file, with its key or without.
func (q *inquiry) lookFor(key, cells []byte, views ...int) (*clue, error) {
	if err := q.row.Reset(key, cells); err != nil {
		return nil, err
	}
	q.values = q.row.AppendValues(q.values[:0])
	c := q.clues[q.sum(views[0], q.values)]
	if c == nil {
		c = &clue{}
	}
	for _, view := range views {
		if sum := q.sum(view, q.values); q.clues[sum] == nil {
			q.clues[sum] = c
		}
	}
	return c, nil
}

// addCells adds the clues for a row that has changed: each cell as it was, and as it is.
func (q *inquiry) addCells(s *suspect, change tree.Change) error {
	c, err := q.lookFor(change.Key, change.New, keyView)
	was := q.layout.NewRow()
	if err = errors.Join(err, was.Reset(change.Key, change.Old)); err != nil {
		return err
	}
	for _, i := range q.views[wholeView] {
		if v := was.Column(i); !v.Equal(q.values[i]) {
			c.cells = append(c.cells, &cellClue{column: i, value: v.Clone(), ifSeen: &s.stale}, &cellClue{column: i, value: q.values[i].Clone(), ifSeen: &s.fresh})
		}
	}
	return nil
}

// addRows adds the clues for a row that has come or gone, or that can be known only by its content.
func (q *inquiry) addRows(s *suspect, change tree.Change, mode Mode) (err error) {
	var was, is *clue
	if change.Old != nil {
		was, err = q.lookFor(change.Key, change.Old, wholeView, contentView)
	}
	if err == nil && change.New != nil {
		is, err = q.lookFor(change.Key, change.New, wholeView, contentView)
	}
	if err != nil || was == is {
		return err
	}
	if is != nil {
		is.ifSeen = append(is.ifSeen, &s.fresh)
	}
	if was != nil {
		was.ifSeen = append(was.ifSeen, &s.stale)
	} else if mode == Replace { // a whole table without the row is older than the row
		if is, err = q.lookFor(change.Key, change.New, keyView); err == nil {
			is.ifUnseen = append(is.ifUnseen, &s.stale)
		}
	}
	return err
}

// prepare adds the clues for one suspect. A few thousand changes tell as much as all would.
func (q *inquiry) prepare(s *suspect, now tree.Tree, mode Mode) error {
	const mostChanges, mostSampled = 10000, 256
	changes := 0
	for change, err := range tree.Diff(s.rows, now) {
		switch {
		case err != nil:
		case q.byKey && change.Old != nil && change.New != nil:
			err = q.addCells(s, change)
		default:
			err = q.addRows(s, change, mode)
		}
		if err != nil {
			return err
		}
		if changes++; changes == mostChanges {
			break
		}
	}
	cursor := s.rows.Cursor()
	for ok := cursor.Seek(nil); ok && s.sampled < mostSampled; ok = cursor.Next() {
		c, err := q.lookFor(cursor.Key(), cursor.Value(), keyView)
		if err != nil {
			return err
		}
		c.ifSeen, s.sampled = append(c.ifSeen, &s.shared), s.sampled+1
	}
	return cursor.Err()
}

// weigh reads the file once, and fills in the evidence for each suspect.
func (s *sheet) weigh(ctx context.Context, suspects []*suspect, now tree.Tree, mode Mode) error {
	l := s.layout
	q := &inquiry{sheet: s, clues: map[rowSum]*clue{}, views: [...][]int{s.given(), s.contentColumns(), l.KeyColumns}, row: l.NewRow()}
	if q.byKey = !l.Keyless() && !slices.ContainsFunc(l.KeyColumns, func(i int) bool { return !slices.Contains(s.places, i) }); !q.byKey {
		q.views[keyView] = q.views[contentView]
	}
	for _, suspect := range suspects {
		if err := q.prepare(suspect, now, mode); err != nil {
			return err
		}
	}
	err := s.each(ctx, func() {}, func() rowVisitor {
		return func(_ int64, row []value.Value) error {
			view := wholeView
			if slices.ContainsFunc(l.KeyColumns, func(i int) bool { return row[i].IsNull() }) {
				view = contentView
			}
			for _, view := range [...]int{view, keyView} {
				if c := q.clues[q.sum(view, row)]; c != nil {
					c.see(row)
				}
			}
			return nil
		}
	})
	for _, c := range q.clues {
		c.count()
	}
	return err
}

func (c *clue) see(row []value.Value) {
	c.seen.Store(true)
	for _, cell := range c.cells {
		if cell.value.Equal(row[cell.column]) {
			cell.seen.Store(true)
		}
	}
}

// count counts only once, though a clue may be under two sums.
func (c *clue) count() {
	counts := c.ifUnseen
	if c.seen.Load() {
		counts = c.ifSeen
	}
	for _, n := range counts {
		*n++
	}
	for _, cell := range c.cells {
		if cell.seen.Load() {
			*cell.ifSeen++
		}
	}
	c.ifSeen, c.ifUnseen, c.cells = nil, nil, nil
}
