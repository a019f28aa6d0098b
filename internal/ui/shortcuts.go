package ui

import (
	"context"
	"slices"
	"strings"

	"tabletrail"
)

// parentShortcuts is the most rows of one parent table that are offered.
const parentShortcuts = 6

// A shortcut is a filter that a key or an index serves, and that the person who searched may have meant.
type shortcut struct {
	Column string `json:"column"`
	Value  string `json:"value"`
	// Title is that of the row that Value refers to, if the search found it by that.
	Title string `json:"title"`
	// Rows counts those that pass the other filters too. It is -1 if they are too many to count at once.
	Rows int64 `json:"rows"`
}

// addShortcuts looks a search's text up in each key and index. It also looks briefly among the titles of the table's
// parents. The search itself finds the same rows, but has to read the whole table for them.
func (p *rowsPage) addShortcuts(ctx context.Context, data *tabletrail.Snapshot, t *tabletrail.Table, search tabletrail.Search) error {
	text := strings.TrimSpace(search.Text)
	parents := parentsOf(data, t.Schema)
	for i, c := range t.Columns {
		if !c.Indexed {
			continue
		}
		candidates := []shortcut{{Value: text}}
		if parent, ok := parents[i]; ok {
			titled, err := withTitle(ctx, parent, text)
			if err != nil {
				return err
			}
			candidates = append(candidates, titled...)
		}
		if err := p.offer(ctx, t, c, candidates, search.Filters); err != nil {
			return err
		}
	}
	return nil
}

// offer adds the first of one column's candidates that have rows.
func (p *rowsPage) offer(ctx context.Context, t *tabletrail.Table, c tabletrail.Column, candidates []shortcut, filters []tabletrail.Filter) (err error) {
	offered := 0
	for _, candidate := range candidates {
		candidate.Column = c.Name
		if candidate.Rows, err = countRows(ctx, t, c, candidate.Value, filters); err != nil {
			return err
		}
		if candidate.Rows == 0 {
			continue
		}
		if offered == parentShortcuts {
			p.MoreShortcuts = true
			break
		}
		p.Shortcuts = append(p.Shortcuts, candidate)
		offered++
	}
	return nil
}

// countRows returns how many rows pass some filters and have a value in an indexed column, or -1 if it can't tell at once.
func countRows(ctx context.Context, t *tabletrail.Table, c tabletrail.Column, text string, filters []tabletrail.Filter) (int64, error) {
	if _, mismatch := c.Parse(text); mismatch != nil {
		return 0, nil
	}
	search := tabletrail.Search{Filters: append([]tabletrail.Filter{{Column: c.Name, Op: "is", Value: text}}, filters...), Limit: 1}
	if len(filters) > 0 {
		search.Limit = 200
	}
	page, err := t.Find(ctx, search, 0)
	switch {
	case err != nil:
		return 0, err
	case page.Total < 0 && page.Resume == nil && len(page.Rows) < search.Limit:
		return int64(len(page.Rows)), nil
	default:
		return page.Total, nil
	}
}

// withTitle returns the keys of some rows whose titles have all the words of a text. The table's key is one column.
func withTitle(ctx context.Context, t *labeler, text string) (found []shortcut, err error) {
	page, err := t.Find(ctx, tabletrail.Search{Text: text, Limit: 100}, searchTime/10)
	if err != nil {
		return nil, err
	}
	words := strings.Fields(tabletrail.Fold(text))
	for _, row := range page.Rows {
		title, err := t.label(row)
		if err != nil {
			return nil, err
		}
		lacks := func(word string) bool { return !strings.Contains(tabletrail.Fold(title), word) }
		if !slices.ContainsFunc(words, lacks) {
			found = append(found, shortcut{Value: row.Values[t.Key[0]].Text(), Title: title})
		}
	}
	return found, nil
}
