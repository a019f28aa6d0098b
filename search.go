package tabletrail

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/browse"
	"tabletrail/internal/query/scan"
)

// A Search picks rows of a table, puts them in order, and says which page of them is wanted.
type Search struct {
	// Text holds words that must each be somewhere in the row, in any letter case, with or without accents.
	Text    string   `json:"text"`
	Filters []Filter `json:"filters"`
	// Beside gives, by a column's position, words that are shown beside its values and are searched too.
	// Many goroutines call each function at once.
	Beside map[int]func(Value) (string, error) `json:"-"`
	// Sort names a column. Without it, the order is that of the key or index that serves the filters best.
	Sort       string `json:"sort"`
	Descending bool   `json:"descending"`

	// From is a Row's Cursor or a Page's Resume, for the same search. The page starts with that row or, if Back is
	// set, ends just before it. Without From it is the first page, or the last.
	From []byte `json:"from"`
	Back bool   `json:"back"`
	// Skip passes over so many rows at the start. It is for searches whose Page can Jump.
	Skip int64 `json:"skip"`
	// Limit is the most rows of the page, from 1 to 1000.
	Limit int `json:"limit"`
}

// A Filter is a condition on one column. Its Value is written as in a file.
type Filter struct {
	Column string `json:"column"`
	// Op is "is", "is-not", "at-least", "at-most", "contains", "empty" or "not-empty". NULL passes only "empty" and "is-not".
	Op    string `json:"op"`
	Value string `json:"value"`
	// AnyCase makes "is" and "is-not" ignore the case of text. No index serves such a filter.
	AnyCase bool `json:"any_case"`
}

// A Page is the rows that one call of Find found, in order.
type Page struct {
	Rows []*Row
	// Resume is set if time ran out before the page was full. It is the From with which to go on.
	Resume []byte
	// Searched is the share of the rows that lies behind, from 0 to 1.
	Searched float64
	// Total counts all rows that match, and Position those before the page. Both are -1 if they aren't known.
	Total, Position int64
	// Jump says that Search.Skip works.
	Jump bool
}

// Find returns one page of a search, in time that doesn't grow with the table wherever the key or an index allows.
// Any other search returns what it has after about timeLimit. Only sorting by a column without an index reads to the end.
func (t *Table) Find(ctx context.Context, search Search, timeLimit time.Duration) (*Page, error) {
	found, err := browse.Find(ctx, t.snapshot.data, t.Name, search.query(), timeLimit)
	if err != nil {
		return nil, err
	}
	page := &Page{Resume: found.Resume, Searched: found.Searched, Total: found.Total, Position: found.Position, Jump: found.Jump}
	for _, encoded := range found.Rows {
		row, err := t.decode(encoded.Key, encoded.Cells)
		if err != nil {
			return nil, err
		}
		row.Cursor = encoded.Place
		page.Rows = append(page.Rows, row)
	}
	if t.snapshot.work != nil {
		_ = t.snapshot.work.KeepIndexes() // they are only a cache
	}
	return page, nil
}

// Fold returns a text as a Search compares it.
func Fold(text string) string { return string(browse.AppendFolded(nil, []byte(text))) }

// QueryFor returns the SQL that selects some of the table's rows.
func (t *Table) QueryFor(ids []RowID) string {
	literals := seq.Map(ids, func(id RowID) string { return fmt.Sprintf("x'%x'", []byte(id)) })
	return fmt.Sprintf("SELECT * FROM %s WHERE %s IN (%s)", sqltext.Quote(t.Name), scan.KeyColumn, strings.Join(literals, ", "))
}

func (s Search) query() browse.Query {
	filters := seq.Map(s.Filters, func(f Filter) browse.Filter {
		return browse.Filter{Column: f.Column, Op: browse.Op(f.Op), Value: f.Value, AnyCase: f.AnyCase}
	})
	var beside []browse.Caption
	for column, words := range s.Beside {
		beside = append(beside, browse.Caption{Column: column, Of: func(v value.Value) (string, error) { return words(Value(v)) }})
	}
	return browse.Query{
		Text: s.Text, Captions: beside, Filters: filters, Sort: s.Sort, Descending: s.Descending,
		From: s.From, Back: s.Back, Skip: s.Skip, Limit: s.Limit,
	}
}
