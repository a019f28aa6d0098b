package ui

import (
	"context"
	"crypto/sha256"
	"strings"
	"time"

	"tabletrail/internal/repo"
	"tabletrail/internal/table"
	"tabletrail/internal/ui/browse"
	"tabletrail/internal/value"
)

// patience is how long a search reads before it shows what it has.
const patience = 150 * time.Millisecond

type rowsPage struct {
	Columns []column `json:"columns"`
	// Parents are the table's foreign keys, and Children those that refer to it.
	Parents  []link     `json:"parents"`
	Children []link     `json:"children"`
	Rows     []shownRow `json:"rows"`

	Resume    []byte     `json:"resume"`
	Searched  float64    `json:"searched"`
	Total     int64      `json:"total"`
	Position  int64      `json:"position"`
	Jump      bool       `json:"jump"`
	Shortcuts []shortcut `json:"shortcuts"`
}

// A link pairs columns of the table that is shown with the Others of another Table.
type link struct {
	Columns []string `json:"columns"`
	Table   string   `json:"table"`
	Others  []string `json:"others"`
}

type shownRow struct {
	Key   []byte `json:"key"`
	Place []byte `json:"place"`
	// Seen changes with any of the row's cells.
	Seen  string `json:"seen"`
	Cells []cell `json:"cells"`
	// Clipped are the positions of the cells that are cut short, and Changed of those that are not yet committed.
	Clipped []int `json:"clipped,omitempty"`
	Changed []int `json:"changed,omitempty"`
	New     bool  `json:"new,omitempty"`
	// Title is a few words from the row, and Titles those of the rows that its cells refer to, by position.
	Title  string         `json:"title,omitempty"`
	Titles map[int]string `json:"titles,omitempty"`
}

func rows(ctx context.Context, w *repo.Work, in struct {
	Table string
	browse.Query
}) (*rowsPage, error) {
	found, err := browse.Find(ctx, w.Data, in.Table, in.Query, patience)
	if err != nil {
		return nil, err
	}
	show, err := newShower(ctx, w, in.Table)
	if err != nil {
		return nil, err
	}
	page := &rowsPage{
		Columns: columnsOf(show.table.Layout), Parents: []link{}, Children: []link{}, Rows: make([]shownRow, len(found.Rows)),
		Resume: found.Resume, Searched: found.Searched, Total: found.Total, Position: found.Position, Jump: found.Jump,
	}
	for _, l := range w.Data.Catalog.Links() {
		if l.Broken != nil {
			continue
		}
		below, above := l.Child.Names(l.ChildColumns), l.Target.Names(l.TargetColumns)
		if l.Child.Name == show.table.Name {
			page.Parents = append(page.Parents, link{below, l.Target.Name, above})
		}
		if l.Target.Name == show.table.Name {
			page.Children = append(page.Children, link{above, l.Child.Name, below})
		}
	}
	for i, row := range found.Rows {
		if page.Rows[i], err = show.row(row, glance); err != nil {
			return nil, err
		}
	}
	if text := strings.TrimSpace(in.Text); text != "" && in.From == nil {
		page.Shortcuts, err = show.shortcuts(ctx, w.Data, text)
	}
	_ = w.KeepIndexes() // they are only a cache
	return page, err
}

// oneRow returns a row with all of each value.
func oneRow(ctx context.Context, w *repo.Work, in rowRef) (shownRow, error) {
	return rowAt(ctx, w, in, table.MaxRowSize)
}

func rowAt(ctx context.Context, w *repo.Work, in rowRef, limit int) (shownRow, error) {
	found, err := in.find(w.Data)
	if err != nil {
		return shownRow{}, err
	}
	show, err := newShower(ctx, w, in.Table)
	if err != nil {
		return shownRow{}, err
	}
	return show.row(browse.Row{Key: in.Key, Cells: found.cells}, limit)
}

// A shower dresses one table's rows for the page.
type shower struct {
	table table.Table
	// committed is the table at the head, and sources are its positions of the columns. Its Layout is nil if the table is new.
	committed table.Table
	sources   []int
	parents   parents
}

func newShower(ctx context.Context, w *repo.Work, name string) (s *shower, err error) {
	s = &shower{}
	if s.table, err = w.Data.Table(name); err != nil {
		return nil, err
	}
	s.parents = parentsOf(w.Data, s.table.Layout)
	head, err := w.DataAt(ctx, "HEAD")
	if err != nil {
		return nil, err
	}
	if i := table.MatchTables(head.Catalog, w.Data.Catalog)[w.Data.Catalog.Position(name)]; i >= 0 {
		s.committed = head.At(i)
		s.sources = table.MatchColumns(s.committed.Layout, s.table.Layout)
	}
	return s, nil
}

func seenOf(cells []byte) string { return digest(sha256.Sum256(cells)) }

func (s *shower) row(r browse.Row, limit int) (shown shownRow, err error) {
	row := s.table.NewRow()
	if err := row.Reset(r.Key, r.Cells); err != nil {
		return shown, err
	}
	values := row.AppendValues(nil)
	shown = shownRow{Key: r.Key, Place: r.Place, Seen: seenOf(r.Cells), Cells: clipAll(values, limit), Title: titleOf(s.table.Layout, row)}
	var was *table.Row
	if s.committed.Layout != nil {
		if was, _, err = readRow(s.committed, r.Key); err != nil {
			return shown, err
		}
	}
	shown.New = was == nil
	for i, v := range values {
		if tooLong(v, limit) {
			shown.Clipped = append(shown.Clipped, i)
		}
		if was != nil && !v.Equal(valueAt(was, s.sources[i])) {
			shown.Changed = append(shown.Changed, i)
		}
	}
	shown.Titles, err = s.parents.titles(values)
	return shown, err
}

// valueAt is Row.Column, but gives NULL for position -1.
func valueAt(row *table.Row, i int) value.Value {
	if i < 0 {
		return value.Value{}
	}
	return row.Column(i)
}
