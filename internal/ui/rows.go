package ui

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tabletrail"
)

// searchTime is how long a search reads before it shows what it has.
const searchTime = 150 * time.Millisecond

type rowsPage struct {
	Columns []column `json:"columns"`
	// Description is the table's, and Label names the columns by which people know a row.
	Description string   `json:"description,omitempty"`
	Label       []string `json:"label,omitempty"`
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
	// MoreShortcuts means that some were left out.
	MoreShortcuts bool `json:"more_shortcuts"`
	// Filled has the titles of the rows that filters refer to, by the position of the filter's column.
	Filled map[int]string `json:"filled"`
	// References say which rows those are.
	References map[int]reference `json:"references"`
}

// A link pairs columns of the table that is shown with the Others of another Table.
type link struct {
	Columns []string `json:"columns"`
	Table   string   `json:"table"`
	Others  []string `json:"others"`
}

// linksOf returns a table's foreign keys, and those that refer to it.
func linksOf(data *tabletrail.Snapshot, name string) (parents, children []link) {
	parents = []link{}
	children = []link{}
	for _, fk := range data.ForeignKeys() {
		if fk.Table == name {
			parents = append(parents, link{fk.Columns, fk.Parent, fk.ParentColumns})
		}
		if fk.Parent == name {
			children = append(children, link{fk.ParentColumns, fk.Table, fk.Columns})
		}
	}
	return parents, children
}

type shownRow struct {
	Key   []byte `json:"key"`
	Place []byte `json:"place"`
	// Seen changes with any of the row's cells.
	Seen  string `json:"seen"`
	Cells []cell `json:"cells"`
	// Sighting tells this row from any that has its key later.
	Sighting tabletrail.Sighting `json:"sighting"`
	// Clipped has, by position, a digest of each cell that is cut short.
	Clipped map[int]string `json:"clipped,omitempty"`
	// Changed are the positions of the cells that are not yet committed.
	Changed []int `json:"changed,omitempty"`
	New     bool  `json:"new,omitempty"`
	// Frozen says that others' changes to it wait for a curator.
	Frozen bool `json:"frozen,omitempty"`
	// Doubts are the checks that it meets, if it is not yet committed as it is.
	Doubts []tabletrail.Check `json:"doubts,omitempty"`
	// Name is what messages call the row. Title is a few words from it, and Titles those of the rows that its cells refer to, by position.
	Name   string         `json:"name"`
	Title  string         `json:"title,omitempty"`
	Titles map[int]string `json:"titles,omitempty"`
	// References say which rows its cells refer to, by position.
	References map[int]reference `json:"references,omitempty"`
}

func (s *Server) rows(ctx context.Context, state *tabletrail.State, in struct {
	Table string
	tabletrail.Search
}) (*rowsPage, error) {
	data := state.Working()
	t, filtered, err := s.prepareSearch(ctx, data, in.Table, &in.Search)
	if err != nil {
		return nil, err
	}
	found, err := t.Find(ctx, in.Search, searchTime)
	if err != nil {
		return nil, err
	}
	page := emptyPage(data, t)
	page.Resume = found.Resume
	page.Searched = found.Searched
	page.Total = found.Total
	page.Position = found.Position
	page.Jump = found.Jump
	if page.Rows, err = showRows(ctx, state, t, gridBytes, found.Rows...); err != nil {
		return nil, err
	}
	if page.Filled, err = parentsOf(data, t.Schema).titles(filtered); err != nil {
		return nil, err
	}
	referees, err := refereesOf(state, t)
	if err != nil {
		return nil, err
	}
	if page.References, err = referees.see(ctx, filtered); err != nil {
		return nil, err
	}
	if strings.TrimSpace(in.Text) != "" && in.From == nil {
		err = page.addShortcuts(ctx, data, t, in.Search)
	}
	return page, err
}

// emptyPage returns what a grid knows of a table before it has any rows.
func emptyPage(data *tabletrail.Snapshot, t *tabletrail.Table) *rowsPage {
	page := &rowsPage{Columns: columnsOf(t.Columns), Rows: []shownRow{}, Filled: map[int]string{}, References: map[int]reference{}}
	page.Description, page.Label = t.Description, labelColumns(t.Schema)
	for i, c := range t.Columns {
		page.Columns[i].ID = t.ColumnID(i)
		if c.Type != "BOOLEAN" {
			page.Columns[i].Choices = t.Choices(i)
		}
	}
	page.Parents, page.Children = linksOf(data, t.Name)
	return page
}

// prepareSearch completes a search as the page sent it. It returns the table, and the row that readFilters does.
func (s *Server) prepareSearch(ctx context.Context, data *tabletrail.Snapshot, table string, search *tabletrail.Search) (*tabletrail.Table, []tabletrail.Value, error) {
	t, err := data.Table(table)
	if err != nil {
		return nil, nil, err
	}
	if search.Filters, err = withWholeDays(t, search.Filters); err != nil {
		return nil, nil, err
	}
	filtered, err := readFilters(t, search.Filters)
	if err != nil {
		return nil, nil, err
	}
	search.Beside, err = s.captions.of(ctx, data, parentsOf(data, t.Schema), *search)
	return t, filtered, err
}

func comparesValues(f tabletrail.Filter) bool {
	return slices.Contains([]string{"is", "is-not", "at-least", "at-most"}, f.Op)
}

func withWholeDays(t *tabletrail.Table, filters []tabletrail.Filter) (all []tabletrail.Filter, err error) {
	for _, f := range filters {
		i, err := t.Position(f.Column)
		if err != nil {
			return nil, err
		}
		some, err := wholeDay(t.Columns[i], f)
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, nil
}

// readFilters respells the filters' values as a file would hold them, and returns a row with those that must be matched.
func readFilters(t *tabletrail.Table, filters []tabletrail.Filter) ([]tabletrail.Value, error) {
	matched := make([]tabletrail.Value, len(t.Columns))
	for n, f := range filters {
		if !comparesValues(f) {
			continue
		}
		i, err := t.Position(f.Column)
		if err != nil {
			return nil, err
		}
		v, err := parseCell(t.Columns[i], &f.Value)
		if err != nil {
			return nil, err
		}
		filters[n].Value = v.Text()
		if f.Op == "is" {
			matched[i] = v
		}
	}
	return matched, nil
}

// oneRow returns a row with all of each value.
func oneRow(ctx context.Context, state *tabletrail.State, in rowRef) (shownRow, error) {
	return rowAt(ctx, state, in, tabletrail.MaxRowSize)
}

// reread returns the rows with some keys as they are now, and nil for each that is gone.
func reread(ctx context.Context, state *tabletrail.State, in struct {
	Table   string
	Keys    []tabletrail.RowID
	Columns seenColumns
}) ([]*shownRow, error) {
	t, err := state.Working().Table(in.Table)
	if err != nil {
		return nil, err
	}
	if err := in.Columns.follow(state, in.Table); err != nil {
		return nil, err
	}
	var found []*tabletrail.Row
	var places []int
	for i, key := range in.Keys {
		row, err := t.Row(key)
		if err != nil {
			return nil, err
		}
		if row != nil {
			found = append(found, row)
			places = append(places, i)
		}
	}
	shown, err := showRows(ctx, state, t, gridBytes, found...)
	rows := make([]*shownRow, len(in.Keys))
	for n := range shown {
		in.Columns.arrange(t, &shown[n])
		rows[places[n]] = &shown[n]
	}
	return rows, err
}

func rowAt(ctx context.Context, state *tabletrail.State, in rowRef, limit int) (shownRow, error) {
	t, row, err := in.find(state)
	if err != nil {
		return shownRow{}, err
	}
	shown, err := showRows(ctx, state, t, limit, row)
	if err != nil {
		return shownRow{}, err
	}
	return shown[0], nil
}

// showRows formats some rows of the working set for the page, with at most limit bytes of each value.
func showRows(ctx context.Context, state *tabletrail.State, t *tabletrail.Table, limit int, rows ...*tabletrail.Row) ([]shownRow, error) {
	statuses, err := state.RowStatuses(ctx, t, rows...)
	if err != nil {
		return nil, err
	}
	frozen, errFrozen := state.Frozen(ctx, t, rows...)
	doubts, err := doubtsAbout(ctx, state, t, rows, statuses)
	if err := errors.Join(errFrozen, err); err != nil {
		return nil, err
	}
	witness, err := state.Witness(t.Name)
	if err != nil {
		return nil, err
	}
	referees, err := refereesOf(state, t)
	if err != nil {
		return nil, err
	}
	parents := parentsOf(state.Working(), t.Schema)
	referred := referredColumns(state.Working(), t.Name)
	shown := make([]shownRow, len(rows))
	for n, row := range rows {
		titles, err := parents.titles(row.Values)
		if err != nil {
			return nil, err
		}
		shown[n] = shownRow{
			Key: row.ID, Place: row.Cursor, Seen: digestValues(row.Values), Cells: clipAll(row.Values, limit), Clipped: map[int]string{},
			Changed: statuses[n].Changed, New: statuses[n].New, Name: nameOf(t.Schema, row.Values, titles), Title: titleOf(t.Schema, row), Titles: titles,
			Frozen: frozen[n], Doubts: doubts[n],
		}
		if shown[n].Sighting, err = witness.See(row.ID); err != nil {
			return nil, err
		}
		if shown[n].References, err = referees.see(ctx, row.Values); err != nil {
			return nil, err
		}
		for i, v := range row.Values {
			if slices.Contains(referred, t.Columns[i].Name) {
				shown[n].Cells[i] = cellOf(v)
			} else if tooLong(v, limit) {
				shown[n].Clipped[i] = digestBytes(v.Bytes())
			}
		}
	}
	return shown, nil
}

// referredColumns names those that foreign keys refer to. They are never cut short, since a person may pick their values.
func referredColumns(data *tabletrail.Snapshot, table string) (names []string) {
	_, children := linksOf(data, table)
	for _, child := range children {
		names = append(names, child.Columns...)
	}
	return names
}
