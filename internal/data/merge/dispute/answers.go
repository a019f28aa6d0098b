package dispute

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// An answer is a settled conflict row, in the terms of the base.
type answer struct {
	Place
	// table is nil if the base lacks it, and keys are nil for a definition. column is -1 for all of a row.
	table  *table.Layout
	keys   [][]byte
	column int
}

// A spot is a row under one of its keys or, with an empty key, the definition of a table or view.
type spot struct{ name, key string }

func (a *answer) spots() []spot {
	name := a.Name
	if a.table != nil {
		name = a.table.Name
	}
	spots := make([]spot, max(len(a.keys), 1))
	for i := range spots {
		spots[i].name = table.Fold(name)
	}
	for i, key := range a.keys {
		spots[i].key = string(key)
	}
	return spots
}

// meets reports whether two answers at one spot are about the same thing.
func (a *answer) meets(b *answer) bool {
	if a.keys == nil {
		return a.Get("column_name").IsNull() || b.Get("column_name").IsNull() || a.Get("column_name").Equal(b.Get("column_name"))
	}
	return a.column < 0 || b.column < 0 || a.column == b.column
}

// agreesWith compares results. Of a row that another answer took along, it is only known whether it stayed.
func (a *answer) agreesWith(b *answer) bool {
	if a.Fate() != "" || b.Fate() != "" {
		return a.keepsRow() == b.keepsRow()
	}
	return a.Get("result").Equal(b.Get("result"))
}

func (a *answer) keepsRow() bool {
	return a.Fate() == record.Revived || rowops.TextOf(a.Get("kind")) == record.Cell.String() || !a.Get("result").IsNull()
}

// A pair is an answer of each side about one thing.
type pair struct{ ours, theirs *answer }

// compareAnswers returns the base with what the sides answered alike, and unknown where they didn't.
func (m Merge) compareAnswers(ctx context.Context, base bases.Version) (bases.Version, error) {
	pairs, err := m.pairs(base)
	if len(pairs) == 0 || err != nil {
		return base, err
	}
	data, err := base.Snapshot(ctx, m.Graph)
	if err != nil {
		return base, err
	}
	tables := data.Edit()
	var differing []pair
	for _, p := range pairs {
		if !p.ours.agreesWith(p.theirs) {
			differing = append(differing, p)
		} else if err := m.takeAgreed(ctx, tables, p); err != nil {
			return base, err
		}
	}
	var definitions []*answer
	for _, p := range differing {
		if p.ours.keys == nil {
			definitions = append(definitions, p.ours)
		} else if err := markRow(tables, p); err != nil {
			return base, err
		}
	}
	if data, err = tables.Snapshot(ctx); err != nil {
		return base, err
	}
	base.Data = &data
	for i := 0; i < len(definitions) && err == nil; i++ {
		base, err = withUnknownDefinition(base, definitions[i].Name, definitions[i].Table)
	}
	return base, err
}

// pairs returns each answer of ours with each of theirs that is about the same thing.
func (m Merge) pairs(base bases.Version) (pairs []pair, err error) {
	decides := func(c *history.Commit) bool { return !c.Resolutions.IsZero() || c.WaitsForReview() }
	if len(m.Open) == 0 && !slices.ContainsFunc(m.Ours, decides) || !slices.ContainsFunc(m.Theirs, decides) {
		return nil, nil
	}
	catalog, err := base.Catalog(m.Graph)
	if err != nil {
		return nil, err
	}
	theirs, err := m.answersIn(m.Theirs, nil, catalog)
	if len(theirs) == 0 || err != nil {
		return nil, err
	}
	bySpot := map[spot][]*answer{}
	for _, a := range theirs {
		for _, at := range a.spots() {
			bySpot[at] = append(bySpot[at], a)
		}
	}
	ours, err := m.answersIn(m.Ours, m.Open, catalog)
	for _, a := range ours {
		for _, at := range a.spots() {
			for _, b := range bySpot[at] {
				if a.meets(b) {
					pairs = append(pairs, pair{a, b})
				}
			}
		}
	}
	return pairs, err
}

// answersIn returns the answers that one side gave, in commits and since. Those to rules are left to markDisputedWork.
func (m Merge) answersIn(commits []*history.Commit, open []record.Resolution, base *table.Catalog) (answers []*answer, err error) {
	var places []Place
	for _, r := range open {
		places = append(places, placeOf(r, nil, m.Catalog.Table(rowops.TextOf(r.Get("table_name")))))
	}
	for _, c := range commits {
		committed, err := m.placesOf(c)
		if err != nil {
			return nil, err
		}
		places = append(places, committed...)
	}
	toBase := rowops.NewConverters(base)
	for _, p := range places {
		if a := inBase(p, toBase); a != nil && !p.IsOverRule() {
			answers = append(answers, a)
		}
	}
	return answers, nil
}

// placesOf returns where a commit decided. Format 2 put decided rows back, so the commit that writes held rows again
// has the decisions about them too.
func (m Merge) placesOf(c *history.Commit) (places []Place, err error) {
	deciders := []*history.Commit{c}
	if c.WaitsForReview() {
		if deciders, err = m.Graph.WorkBehind(c); err != nil {
			return nil, err
		}
	}
	for _, decider := range deciders {
		for p, err := range Places(m.Graph, decider) {
			counts := decider == c
			if err == nil && !counts {
				counts, err = record.IsHeld(m.Graph.Env.Trees.Open(c.Holding().Reasons), p.Name, append(p.Keys, nil)[0])
			}
			if err != nil {
				return nil, err
			}
			if counts {
				places = append(places, p)
			}
		}
	}
	return places, nil
}

// inBase returns a place in the terms of the base, or nil for a row that the base can't have.
func inBase(p Place, toBase *rowops.Converters) *answer {
	a := &answer{Place: p, column: -1}
	var to *table.Converter
	if p.Table != nil {
		to = toBase.From(p.Table)
	}
	if to != nil {
		a.table = to.To
	}
	if p.Get("row_key").IsNull() {
		return a
	}
	if to == nil {
		return nil
	}
	if p.Column >= 0 && !p.Table.InKey(p.Column) {
		if a.column = slices.Index(to.Sources, p.Column); a.column < 0 {
			return nil
		}
	}
	for _, key := range p.Keys {
		if row, err := rowops.ConvertRow(to, rowops.Row{Key: key, Data: []byte{}}); err == nil && to.To.NewRow().Reset(row.Key, nil) == nil {
			a.keys = append(a.keys, row.Key)
		}
	}
	if a.keys == nil {
		return nil
	}
	return a
}

// columns returns the cells that both answers are about.
func (p pair) columns() []int {
	if column := max(p.ours.column, p.theirs.column); column >= 0 {
		return []int{column}
	}
	return rowops.CellColumns(p.ours.table)
}

// markRow makes a row of the base unknown, under whichever of its keys the base has it. If it has it under none, and
// just one answer kept the row, the base gets it.
func markRow(tables *table.Editor, p pair) error {
	rows, err := tables.Table(p.ours.table.Name)
	if err != nil {
		return err
	}
	found := false
	for _, key := range slices.Concat(p.ours.keys, p.theirs.keys) {
		cells, err := rows.Get(key)
		if err != nil {
			return err
		}
		found = found || cells != nil
		if err := rowops.MarkUnknown(rows, key, p.columns()); err != nil {
			return err
		}
	}
	if found || p.ours.keepsRow() == p.theirs.keepsRow() {
		return nil
	}
	return rows.Set(p.theirs.keys[0], rowops.UnknownRow(rows.Layout))
}

// takeAgreed gives the base what both sides decided, so that what either has done since is the only change. Equal
// counts may hold different people's work, so one of the two must have decided about nothing but what both have.
func (m Merge) takeAgreed(ctx context.Context, tables *table.Editor, p pair) error {
	for _, a := range [...]*answer{p.theirs, p.ours} {
		if a.Commit == nil || a.keys == nil || a.IsConsequence() || a.Amended || a.Column >= 0 && a.column < 0 { // the last is about a cell of the key
			continue
		}
		if common, err := m.hasOnlyCommonWork(a.Commit); err != nil {
			return err
		} else if common {
			return m.copyDecided(ctx, tables, a, p.columns())
		}
	}
	return nil
}

func (m Merge) hasOnlyCommonWork(c *history.Commit) (bool, error) {
	for _, h := range c.Parents {
		if parent, err := m.Common.Find(h); parent == nil {
			return false, err
		}
	}
	return true, nil
}

// copyDecided copies some cells from the commit that gave an answer, where that and the base both have the row.
func (m Merge) copyDecided(ctx context.Context, tables *table.Editor, a *answer, columns []int) error {
	data, err := m.Graph.Snapshot(ctx, a.Commit)
	if err != nil || !table.SameSchema(data.Catalog.Table(a.Name), a.table) {
		return err
	}
	from := data.At(data.Catalog.Position(a.Name))
	rows, err := tables.Table(a.table.Name)
	if err != nil {
		return err
	}
	for _, key := range a.keys {
		cells, _, err := from.Rows.Get(key)
		if err == nil {
			err = a.copyCells(rows, key, cells, columns)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyCells copies some cells of a committed row, unless that was edited after the answer.
func (a *answer) copyCells(rows *table.Rows, key, cells []byte, columns []int) error {
	decided, err := rowops.Decode(rows.Layout, key, cells)
	if decided == nil || a.Column < 0 && string(rowops.RowAsJSON(rows.Layout, decided)) != rowops.TextOf(a.Get("result")) {
		return err
	}
	row, err := rowops.Read(rows, key)
	if row == nil {
		return err
	}
	for _, i := range columns {
		row[i] = decided[i]
	}
	return rows.Carry(key, rows.AppendCells([]byte{}, row))
}

// withUnknownDefinition returns a base, which has tables of its own, in which a table equals nothing. If l is nil, the
// name is that of a view. A table that the base lacks is given to it, empty.
func withUnknownDefinition(base bases.Version, name string, l *table.Layout) (_ bases.Version, err error) {
	data := *base.Data
	if l == nil {
		return base.WithUnknown(record.NamedID(name), record.OfView), nil
	}
	if to := rowops.NewConverters(data.Catalog).From(l); to != nil {
		l = to.To
	} else if data, err = data.With(table.Table{Layout: l, Rows: rowops.EmptyTree(data.Env)}); err != nil {
		return base, err
	}
	if base.IsPartlyUnknown(l) { // the nearest ancestors clash there, which asks a narrower question
		return base, nil
	}
	base.Data = &data
	return base.WithUnknown(l.ID, record.OfWhole), nil
}
