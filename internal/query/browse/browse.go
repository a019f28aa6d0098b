// Package browse finds one page of a table's rows, in time that doesn't grow with the table wherever a key or an
// index allows. Any other search reads the table on all cores, a slice of time in each call, and says where to go on.
package browse

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"tabletrail/internal/data/table"
)

// MaxLimit is the most rows of one Page.
const MaxLimit = 1000

// A Query picks rows, puts them in order, and says which of them are wanted.
type Query struct {
	// Text holds words that must each be somewhere in the row, in any letter case.
	Text    string   `json:"text"`
	Filters []Filter `json:"filters"`
	// Captions are searched for the words too.
	Captions []Caption `json:"-"`
	// Sort names a column. Without it, the order is that of the key or index that serves the filters best.
	Sort       string `json:"sort"`
	Descending bool   `json:"descending"`

	// From is a Row's Place or a Page's Resume, for the same search. The page starts with that row or, if Back is
	// set, ends just before it. Without From it is the first page, or the last.
	From []byte `json:"from"`
	Back bool   `json:"back"`
	// Skip passes over so many rows at the start. It is for searches whose Page can Jump.
	Skip  int64 `json:"skip"`
	Limit int   `json:"limit"`
}

// A Row is an encoded row, and its Place in the order of a search, which stays good while the table changes.
type Row struct{ Key, Cells, Place []byte }

// A Page is the rows that one call found, in order.
type Page struct {
	Rows []Row
	// Resume is set if time ran out before the page was full. It is the From with which to go on.
	Resume []byte
	// Searched is the share of the rows that lies behind, from 0 to 1.
	Searched float64
	// Total counts all rows that match, and Position those before the page. Both are -1 if they aren't known.
	Total, Position int64
	// Jump says that Query.Skip works.
	Jump bool
}

// Find returns a page of the named table. A search that has to read the rows stops after about patience; only
// sorting by a column without an index goes on to the end, or until ctx is done.
func Find(ctx context.Context, data table.Snapshot, name string, q Query, patience time.Duration) (*Page, error) {
	if q.Limit < 1 || q.Limit > MaxLimit || q.Skip < 0 {
		return nil, fmt.Errorf("a page has from 1 to %d rows, and starts at row 0 or later", MaxLimit)
	}
	s, err := plan(ctx, data, name, q)
	if err != nil {
		return nil, err
	}
	if s.sortBy >= 0 {
		return s.sorted(ctx, q)
	}
	return s.inOrder(ctx, q, time.Now().Add(patience))
}

// inOrder reads the span in its own order. The first round is only a page long, since that is often enough.
func (s *span) inOrder(ctx context.Context, q Query, deadline time.Time) (*Page, error) {
	page := &Page{Total: -1, Position: -1, Jump: s.sieve.passesAll()}
	// at counts the entries that lie behind, in the direction of reading.
	falling := q.Descending != q.Back
	at, err := s.behind(q)
	if err != nil {
		return nil, err
	}
	start := at
	for stripes, size := 1, int64(q.Limit); at < s.len() && len(page.Rows) < q.Limit; stripes, size = runtime.GOMAXPROCS(0), stripeRows {
		found := make([][]Row, stripes)
		err := table.Each(ctx, stripes, func(ctx context.Context, i int) error {
			return s.read(ctx, at+int64(i)*size, size, falling, func(row *table.Row, cells, entry []byte) bool {
				found[i] = append(found[i], keep(row, cells, entry))
				return len(found[i]) < q.Limit
			})
		})
		if err != nil {
			return nil, err
		}
		page.Rows = append(page.Rows, slices.Concat(found...)...)
		at = min(at+int64(stripes)*size, s.len())
		if at < s.len() && len(page.Rows) < q.Limit && time.Until(deadline) <= 0 {
			next := at
			if q.Back {
				next-- // going back starts beyond From
			}
			if page.Resume, err = s.entryAt(next, falling); err != nil {
				return nil, err
			}
			break
		}
	}
	page.Rows = page.Rows[:min(len(page.Rows), q.Limit)]
	page.Searched = float64(at) / float64(max(s.len(), 1))
	if q.Back {
		slices.Reverse(page.Rows)
		start = s.len() - start - int64(len(page.Rows))
	}
	if page.Jump {
		page.Total = s.len()
		page.Position = start
	}
	return page, nil
}

func keep(row *table.Row, cells, place []byte) Row {
	return Row{bytes.Clone(row.Key()), append([]byte{}, cells...), bytes.Clone(place)}
}
