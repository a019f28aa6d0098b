package browse

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// sortedBytes is how much of a text or a blob counts in the order, so that a Place stays small.
const sortedBytes = 256

// sorted reads the whole span, and keeps only the rows that are nearest to the query's From.
func (s *span) sorted(ctx context.Context, q Query) (*Page, error) {
	task := progress.Start(ctx, "sorting", progress.Rows, s.len())
	defer task.End()
	sign := 1 // of the order in which the page is filled
	if q.Descending != q.Back {
		sign = -1
	}
	var mu sync.Mutex
	page, all := &Page{Searched: 1}, nearest{sign: sign, limit: q.Limit}
	var passed int64
	err := table.Each(ctx, int((s.len()+stripeRows-1)/stripeRows), func(ctx context.Context, i int) error {
		mu.Lock()
		own := nearest{sign: sign, limit: q.Limit, bar: all.bar}
		mu.Unlock()
		var place []byte
		var matched, behind int64
		err := s.read(ctx, int64(i)*stripeRows, stripeRows, false, func(row *table.Row, cells, _ []byte) bool {
			place = s.appendPlace(place[:0], row)
			matched++
			if order := sign * bytes.Compare(place, q.From); len(q.From) > 0 && (order < 0 || order == 0 && q.Back) {
				behind++
			} else if own.wants(place) {
				own.add(keep(row, cells, place))
			}
			return true
		})
		task.Add(min(stripeRows, s.len()-int64(i)*stripeRows))
		mu.Lock()
		defer mu.Unlock()
		page.Total += matched
		passed += behind
		all.add(own.rows...)
		return err
	})
	all.trim()
	page.Rows = all.rows
	page.Position = passed
	if q.Back {
		slices.Reverse(page.Rows)
		page.Position = page.Total - passed - int64(len(page.Rows))
	}
	return page, err
}

// appendPlace appends bytes that sort as the row does: by its value, with NULL first, and then by its key.
func (s *span) appendPlace(dst []byte, row *table.Row) []byte {
	v := s.sieve.plain(s.sortBy, row.Column(s.sortBy))
	dst = append(dst, byte(v.Class()))
	if class := v.Class(); class == value.ClassText || class == value.ClassBlob {
		text := v.Bytes()
		text = text[:min(len(text), sortedBytes)]
		if class == value.ClassText {
			var lower [sortedBytes]byte
			text = appendLower(lower[:0], text)
		}
		dst = append(append(dst, text...), 0)
	} else if !v.IsNull() {
		dst = value.AppendKey(dst, v)
	}
	return append(dst, row.Key()...)
}

// nearest keeps the first rows of an order.
type nearest struct {
	sign, limit int
	rows        []Row
	// bar is a place that limit rows are known not to come after.
	bar []byte
}

func (n *nearest) wants(place []byte) bool {
	return n.bar == nil || n.sign*bytes.Compare(place, n.bar) < 0
}

func (n *nearest) add(rows ...Row) {
	if n.rows = append(n.rows, rows...); len(n.rows) >= 2*n.limit {
		n.trim()
	}
}

func (n *nearest) trim() {
	slices.SortFunc(n.rows, func(a, b Row) int { return n.sign * bytes.Compare(a.Place, b.Place) })
	if len(n.rows) >= n.limit {
		n.rows, n.bar = n.rows[:n.limit], n.rows[n.limit-1].Place
	}
}
