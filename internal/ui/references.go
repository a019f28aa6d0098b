package ui

import (
	"context"
	"errors"
	"slices"

	"tabletrail"
)

// A reference says which row of a Table a cell referred to when it was seen, since its value may stand for another by now.
type reference struct {
	Table    string              `json:"table"`
	Key      tabletrail.RowID    `json:"key"`
	Sighting tabletrail.Sighting `json:"sighting"`
	Title    string              `json:"title"`
	// Value is what that row had in the Column that the cell refers to.
	Column string `json:"column"`
	Value  cell   `json:"value"`
}

// A referee makes the references of one foreign key.
type referee struct {
	parent  *tabletrail.Table
	witness tabletrail.Witness
	// columns are the positions of the foreign key's own, and others those of the parent's.
	columns, others []int
}

// referees are those of a table's columns, by position. A column of several foreign keys has the first.
type referees map[int]*referee

func refereesOf(state *tabletrail.State, t *tabletrail.Table) (referees, error) {
	all := referees{}
	links, _ := linksOf(state.Working(), t.Name)
	for _, l := range slices.Backward(links) {
		r, err := refereeOf(state, t, l)
		if err != nil {
			return nil, err
		}
		for _, i := range r.columns {
			all[i] = r
		}
	}
	return all, nil
}

func refereeOf(state *tabletrail.State, t *tabletrail.Table, l link) (r *referee, err error) {
	r = &referee{columns: make([]int, len(l.Columns)), others: make([]int, len(l.Others))}
	if r.parent, err = state.Working().Table(l.Table); err != nil {
		return nil, err
	}
	for n := range l.Columns {
		if r.columns[n], err = t.Position(l.Columns[n]); err != nil {
			return nil, err
		}
		if r.others[n], err = r.parent.Position(l.Others[n]); err != nil {
			return nil, err
		}
	}
	r.witness, err = state.Witness(l.Table)
	return r, err
}

// see returns the references of a row's cells, by position.
func (all referees) see(ctx context.Context, values []tabletrail.Value) (map[int]reference, error) {
	seen := map[int]reference{}
	for i, r := range all {
		row, err := r.parentOf(ctx, values)
		if err != nil {
			return nil, err
		}
		if row == nil {
			continue
		}
		sighting, err := r.witness.See(row.ID)
		if err != nil {
			return nil, err
		}
		other := r.others[slices.Index(r.columns, i)]
		seen[i] = reference{
			Table: r.parent.Name, Key: row.ID, Sighting: sighting, Title: titleOf(r.parent.Schema, row),
			Column: r.parent.Columns[other].Name, Value: cellOf(row.Values[other]),
		}
	}
	return seen, nil
}

// parentOf returns the row that another refers to, or nil if there is none.
func (r *referee) parentOf(ctx context.Context, values []tabletrail.Value) (*tabletrail.Row, error) {
	var key []tabletrail.Value
	search := tabletrail.Search{Limit: 1}
	for n, i := range r.columns {
		c := r.parent.Columns[r.others[n]]
		v, err := c.Parse(values[i].Text())
		if fits := err == nil; !fits || values[i].IsNull() {
			return nil, nil
		}
		key = append(key, v)
		search.Filters = append(search.Filters, tabletrail.Filter{Column: c.Name, Op: "is", Value: v.Text()})
	}
	if slices.Equal(r.others, r.parent.Key) {
		return r.parent.Lookup(key...)
	}
	page, err := r.parent.Find(ctx, search, findingTime)
	if err != nil || len(page.Rows) == 0 {
		return nil, err
	}
	return page.Rows[0], nil
}

// A parentCheck knows the rows as they were before a call's edits.
type parentCheck struct {
	state     *tabletrail.State
	witnesses map[string]tabletrail.Witness
}

// require refuses the cells of an edit unless each surely still stands for the parent that was seen, if one was.
func (p parentCheck) require(ctx context.Context, t *tabletrail.Table, edits []cellEdit) error {
	for _, edit := range edits {
		if edit.Parent == nil || edit.Value == nil {
			continue
		}
		stands, err := p.stands(ctx, t, edit.Column, *edit.Parent)
		if err != nil {
			return err
		}
		if stands {
			continue
		}
		meant := "the row of " + edit.Parent.Table + " that you saw"
		if edit.Parent.Title != "" {
			meant = quoted(edit.Parent.Title)
		}
		i, err := t.Position(edit.Column)
		if err != nil {
			return err
		}
		return wrongValue(t.Columns[i], "%s may no longer stand for %s. Choose that row again.", quoted(*edit.Value), meant)
	}
	return nil
}

// stands reports whether the parent that was seen still has its key, and the value that is referred to.
func (p parentCheck) stands(ctx context.Context, child *tabletrail.Table, column string, seen reference) (bool, error) {
	parent, err := p.parentTable(child, column, seen)
	if errors.Is(err, tabletrail.ErrNoTable) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	row, err := parent.Row(seen.Key)
	if err != nil || row == nil {
		return err == nil && parent.Name == child.Name, err // the same call may add it, and the foreign key has the last word
	}
	i := slices.IndexFunc(parent.Columns, func(c tabletrail.Column) bool { return c.Name == seen.Column })
	if i < 0 || !sameCell(cellOf(row.Values[i]), seen.Value) {
		return false, nil
	}
	if _, ok := p.witnesses[parent.Name]; !ok {
		if p.witnesses[parent.Name], err = p.state.Witness(parent.Name); err != nil {
			return false, err
		}
	}
	return p.witnesses[parent.Name].Knows(ctx, seen.Sighting, seen.Key)
}

// parentTable returns the table of a reference. If none has its name any more, that is the one to which its column refers.
func (p parentCheck) parentTable(child *tabletrail.Table, column string, seen reference) (*tabletrail.Table, error) {
	data := p.state.Working()
	parent, err := data.Table(seen.Table)
	if !errors.Is(err, tabletrail.ErrNoTable) {
		return parent, err
	}
	links, _ := linksOf(data, child.Name)
	i := slices.IndexFunc(links, func(l link) bool { return slices.Contains(l.Columns, column) })
	if i < 0 {
		return nil, err
	}
	return data.Table(links[i].Table)
}
