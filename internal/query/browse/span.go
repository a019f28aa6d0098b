package browse

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// stripeRows is how many entries one core reads at a time: a few milliseconds' worth.
const stripeRows = 8192

// A span is the stretch of one key or index that holds all the rows that a query could want.
type span struct {
	table   table.Table
	path    *table.Path
	entries tree.Layered
	// first and end are ranks in entries.
	first, end int64
	// sieve has the tests that the stretch doesn't settle.
	sieve sieve
	// sortBy is the column to sort by, or -1 if the path gives the order.
	sortBy int
}

func (s *span) len() int64 { return s.end - s.first }

// bounds are what one path can do for a query.
type bounds struct {
	path      *table.Path
	low, high []byte // nil is no bound
	left      []test
	sortBy    int
	// merit favours exact values over ranges, and those over the order.
	merit int
}

func plan(ctx context.Context, data table.Snapshot, name string, q Query) (*span, error) {
	t, err := data.Table(name)
	if err != nil {
		return nil, err
	}
	tests, err := compile(t.Layout, q.Filters)
	if err != nil {
		return nil, err
	}
	for _, c := range q.Captions {
		if c.Column < 0 || c.Column >= len(t.Columns) {
			return nil, fmt.Errorf("%s has no column at position %d", t.Name, c.Column)
		}
	}
	sortBy := -1
	if q.Sort != "" {
		if sortBy, err = column(t.Layout, q.Sort); err != nil {
			return nil, err
		}
	}
	best := bounds{merit: -1}
	for _, path := range t.Paths {
		if b := boundsOn(t.Layout, path, tests, sortBy); b.merit > best.merit {
			best = b
		}
	}
	s := &span{table: t, path: best.path, sieve: newSieve(data.Env, t.Layout, best.left, q), sortBy: best.sortBy}
	if s.entries, err = data.Env.Indexes.Entries(ctx, s.path, t.Rows); err != nil {
		return nil, err
	}
	if len(best.low) > 0 {
		if s.first, err = s.entries.Rank(best.low); err != nil {
			return nil, err
		}
	}
	s.end, err = s.entries.Rank(best.high)
	s.end = max(s.end, s.first)
	return s, err
}

// take removes a test that the path's column n settles, and returns the start of the entries with its value.
func (b *bounds) take(n int, op Op, prefix []byte) []byte {
	i := slices.IndexFunc(b.left, func(t test) bool { return t.bounds(b.path.Columns[n], op) })
	if i < 0 {
		return nil
	}
	part := b.path.AppendPart(slices.Clone(prefix), n, b.left[i].value)
	if len(part) > table.EntryHead {
		return nil
	}
	b.left = slices.Delete(b.left, i, i+1)
	return part
}

func boundsOn(l *table.Layout, path *table.Path, tests []test, sortBy int) bounds {
	b := bounds{path: path, left: slices.Clone(tests), sortBy: sortBy}
	for n, c := range path.Columns {
		if path.Collation(n) != l.Columns[c].Collate {
			break
		}
		if c == b.sortBy {
			b.sortBy = -1
			b.merit++
		}
		prefix := b.low
		exact := b.take(n, Is, prefix)
		if exact == nil && path.Nullable(n) {
			exact = b.take(n, Empty, prefix)
		}
		if exact != nil {
			b.low = exact
			b.high = table.PrefixEnd(exact)
			b.merit += 8
			continue
		}
		if most := b.take(n, AtMost, prefix); most != nil {
			b.high = table.PrefixEnd(most)
			b.merit += 2
			if path.Nullable(n) {
				b.low = append(slices.Clone(prefix), 1) // the marker of all that is not NULL
			}
		}
		if least := b.take(n, AtLeast, prefix); least != nil {
			b.low = least
			b.merit += 2
		}
		break
	}
	return b
}

// behind returns how many entries a query's page starts beyond, in the direction in which it is read.
func (s *span) behind(q Query) (int64, error) {
	if len(q.From) == 0 {
		return min(q.Skip, s.len()), nil
	}
	gap := q.From
	if q.Descending {
		gap = append(slices.Clone(gap), 0)
	}
	rank, err := s.entries.Rank(gap)
	rank = min(max(rank, s.first), s.end)
	if q.Descending != q.Back {
		return s.end - rank, err
	}
	return rank - s.first, err
}

// entryAt returns the entry that has n before it or, if falling, after it.
func (s *span) entryAt(n int64, falling bool) ([]byte, error) {
	if falling {
		return s.entries.KeyAt(s.end - 1 - n)
	}
	return s.entries.KeyAt(s.first + n)
}

// read passes the rows that match, among count entries from entryAt(n, falling) on, until visit returns false.
// Any number of reads may run at once.
func (s *span) read(ctx context.Context, n, count int64, falling bool, visit func(row *table.Row, cells, entry []byte) bool) error {
	if count = min(count, s.len()-n); count <= 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	start, err := s.entryAt(n, falling)
	if err != nil {
		return err
	}
	cursor := s.entries.Cursor()
	row := s.table.NewRow()
	sieve := s.sieve
	step := cursor.Next
	if falling {
		step = cursor.Prev
	}
	var buffer []byte
	for on := cursor.Seek(start); on && count > 0; on, count = step(), count-1 {
		key := cursor.Key()
		cells := cursor.Value()
		if !s.path.Primary() {
			if buffer, cells, err = s.lookUp(buffer[:0], s.path.Entry(cursor)); err != nil {
				return err
			}
			key = buffer
		}
		if err := row.Reset(key, cells); err != nil {
			return err
		}
		passes, err := sieve.passes(row)
		if err != nil {
			return err
		}
		if passes && !visit(row, cells, cursor.Key()) {
			break
		}
	}
	return cursor.Err()
}

// lookUp returns the row that an index's entry stands for, with its key appended to dst.
func (s *span) lookUp(dst, entry []byte) (key, cells []byte, err error) {
	if key, err = s.path.AppendRowKey(dst, entry); err != nil {
		return nil, nil, err
	}
	cells, ok, err := s.table.Rows.Get(key)
	if err == nil && !ok {
		err = fmt.Errorf("%w: an index of %s names a row that is not there", chunk.ErrCorrupt, s.table.Name)
	}
	return key, cells, err
}
