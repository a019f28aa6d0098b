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

	Resume    []byte            `json:"resume"`
	Searched  float64           `json:"searched"`
	Total     int64             `json:"total"`
	Position  int64             `json:"position"`
	Jump      bool              `json:"jump"`
	Shortcuts []browse.Shortcut `json:"shortcuts"`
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
		page.Shortcuts, err = browse.Shortcuts(ctx, w.Data, in.Table, text)
	}
	_ = w.KeepIndexes() // they are only a cache
	return page, err
}

// oneRow returns a row with all of each value.
func oneRow(ctx context.Context, w *repo.Work, in rowRef) (shownRow, error) {
	found, err := in.find(w.Data)
	if err != nil {
		return shownRow{}, err
	}
	show, err := newShower(ctx, w, in.Table)
	if err != nil {
		return shownRow{}, err
	}
	return show.row(browse.Row{Key: in.Key, Cells: found.cells}, table.MaxRowSize)
}

// A shower dresses one table's rows for the page.
type shower struct {
	table table.Table
	// committed is the table at the head, and sources are its positions of the columns. Its Layout is nil if the table is new.
	committed table.Table
	sources   []int
	// parents are the tables whose key a column holds, by that column's position.
	parents map[int]table.Table
}

func newShower(ctx context.Context, w *repo.Work, name string) (s *shower, err error) {
	s = &shower{parents: map[int]table.Table{}}
	if s.table, err = w.Data.Table(name); err != nil {
		return nil, err
	}
	for _, l := range w.Data.Catalog.Links() {
		if l.Broken == nil && l.Child.Name == s.table.Name && len(l.Target.KeyColumns) == 1 && len(l.TargetColumns) == 1 && l.Target.InKey(l.TargetColumns[0]) {
			s.parents[l.ChildColumns[0]] = w.Data.At(w.Data.Catalog.Position(l.Target.Name))
		}
	}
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
	shown = shownRow{Key: r.Key, Place: r.Place, Seen: seenOf(r.Cells), Cells: clipAll(values, limit), Title: titleOf(s.table.Layout, row), Titles: map[int]string{}}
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
		title, err := s.parentTitle(i, v)
		if err != nil {
			return shown, err
		}
		if title != "" {
			shown.Titles[i] = title
		}
	}
	return shown, nil
}

// parentTitle returns the title of the row that a value in column i refers to, if there is one.
func (s *shower) parentTitle(i int, v value.Value) (string, error) {
	parent, ok := s.parents[i]
	if !ok || v.IsNull() {
		return "", nil
	}
	row, _, err := readRow(parent, value.AppendKey(nil, v))
	if row == nil || err != nil {
		return "", err
	}
	return titleOf(parent.Layout, row), nil
}

// valueAt is Row.Column, but gives NULL for position -1.
func valueAt(row *table.Row, i int) value.Value {
	if i < 0 {
		return value.Value{}
	}
	return row.Column(i)
}

// titleOf returns words by which a person may know a row: a column called name, or else its first two texts that
// are no keys.
func titleOf(l *table.Layout, row *table.Row) string {
	if i := l.Position("name"); i >= 0 && !l.InKey(i) && !row.Column(i).IsNull() {
		return *clip(row.Column(i), 60)
	}
	var words []string
	for i, c := range l.Columns {
		if kind := c.Type.Kind; (kind == value.KindText || kind == value.KindDate) && !l.InKey(i) && !refers(l, c.Name) && !row.Column(i).IsNull() {
			if words = append(words, *clip(row.Column(i), 30)); len(words) == 2 {
				break
			}
		}
	}
	return strings.Join(words, " ")
}

func refers(l *table.Layout, name string) bool {
	for _, fk := range l.ForeignKeys {
		for _, c := range fk.Columns {
			if table.Fold(c) == table.Fold(name) {
				return true
			}
		}
	}
	return false
}
