package ui

import (
	"context"
	"slices"

	"tabletrail"
)

// A reference says which row a cell referred to when it was seen, since its Value may stand for another by now.
type reference struct {
	Key      tabletrail.RowID    `json:"key"`
	Sighting tabletrail.Sighting `json:"sighting"`
	// Value is what that row had in the column that the cell refers to.
	Value cell `json:"value"`
}

// A referee makes and checks the references of one foreign key.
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
		seen[i] = reference{row.ID, sighting, r.referred(row, i)}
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

// referred returns what a parent has in the column that the one at a position refers to.
func (r *referee) referred(parent *tabletrail.Row, position int) cell {
	return cellOf(parent.Values[r.others[slices.Index(r.columns, position)]])
}

// requireParents refuses the cells of an edit unless each surely still stands for the parent that was seen, if one was.
func (all referees) requireParents(ctx context.Context, t *tabletrail.Table, edits []cellEdit) error {
	for _, edit := range edits {
		i, err := t.Position(edit.Column)
		if err != nil {
			return err
		}
		r := all[i]
		if r == nil || edit.Parent == nil || edit.Value == nil {
			continue
		}
		stands, err := r.stands(ctx, i, *edit.Parent)
		if err != nil {
			return err
		}
		if !stands {
			return wrongValue(t.Columns[i], "%s may no longer stand for the row of %s that you saw. Choose that row again.", quoted(*edit.Value), r.parent.Name)
		}
	}
	return nil
}

// stands reports whether the parent that was seen still has its key, and the value that the column at a position refers to.
func (r *referee) stands(ctx context.Context, position int, seen reference) (bool, error) {
	row, err := r.parent.Row(seen.Key)
	if err != nil || row == nil || !sameCell(r.referred(row, position), seen.Value) {
		return false, err
	}
	return r.witness.Knows(ctx, seen.Sighting, seen.Key)
}
