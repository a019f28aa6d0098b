package bases

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A Doubt is a place in which a base is to be unknown, so that the sides clash there unless they are equal. It may be
// given in the terms of any version.
type Doubt struct {
	// Name is that of a table or, if Table is nil, of a view.
	Name  string
	Table *table.Layout
	// Keys are those that a row may have. Without any, the doubt is about the definition.
	Keys [][]byte
	// Parts narrow a doubt about a table's definition. Without any, it is about all of the table.
	Parts []Part
	// Cells, if they are known, find the row under another form of key.
	Cells []byte
	// Column is -1 for all of the row.
	Column int
	// Existence says that the row may be on one side only. If the base lacks it, or its table, it then gets that.
	Existence bool
	// Unless, if it is set, says what the base may have there and stay as it is: a cell, or a row as rowops.Shown gives it.
	Unless func(value.Value) bool
	// Becomes, if it is set, is what the cell gets in place of an unknown value.
	Becomes *value.Value
}

// In returns a doubt in the terms of a catalog, or as it is if that lacks its table. It reports false for a row or a
// cell that the table can't have there.
func (d Doubt) In(catalog *rowops.Converters) (Doubt, bool) {
	to := catalog.From(d.Table)
	if to == nil {
		return d, true
	}
	in := d
	in.Name = to.To.Name
	in.Table = to.To
	in.Keys = nil
	in.Column = -1
	if d.Keys == nil {
		return in, true
	}
	if d.Column >= 0 && !d.Table.InKey(d.Column) {
		if in.Column = slices.Index(to.Sources, d.Column); in.Column < 0 {
			return in, false
		}
	}
	for _, key := range d.Keys {
		row, err := rowops.ConvertRow(to, rowops.Row{Key: key, Data: append([]byte{}, d.Cells...)})
		if err == nil && to.To.NewRow().Reset(row.Key, nil) == nil {
			in.Keys = append(in.Keys, row.Key)
			in.Cells = row.Data
		}
	}
	return in, in.Keys != nil
}

// A Marker makes places of a base unknown. It builds the base's tables only once there is one.
type Marker struct {
	graph  *history.Graph
	base   Version
	editor *table.Editor
	toBase *rowops.Converters
	// definitions are marked last, since they may give the base another table.
	definitions []Doubt
	standIns    standIns
}

// NewMarker returns a marker that has marked nothing.
func NewMarker(g *history.Graph, base Version) *Marker {
	return &Marker{graph: g, base: base, standIns: standIns{}}
}

// Mark makes one place unknown.
func (m *Marker) Mark(ctx context.Context, d Doubt) error {
	if m.editor == nil {
		data, err := m.base.Snapshot(ctx, m.graph)
		if err != nil {
			return err
		}
		m.editor = data.Edit()
		m.toBase = rowops.NewConverters(data.Catalog)
	}
	lacked := m.toBase.From(d.Table) == nil
	knowsRow := d.Cells != nil
	switch d, ok := d.In(m.toBase); {
	case !ok:
	case d.Keys != nil && !lacked:
		return m.markRow(d, knowsRow)
	case d.Keys == nil || d.Existence:
		isKnown := func(known Doubt) bool { return known.Name == d.Name && known.Parts == nil }
		if !slices.ContainsFunc(m.definitions, isKnown) {
			m.definitions = append(m.definitions, d)
		}
	}
	return nil
}

// MarkAll is Mark for several places.
func (m *Marker) MarkAll(ctx context.Context, doubts []Doubt) (err error) {
	for i := 0; i < len(doubts) && err == nil; i++ {
		err = m.Mark(ctx, doubts[i])
	}
	return err
}

// markRow marks a row under whichever of its keys the base has it. knowsRow says that the doubt's cells have the row's ID.
func (m *Marker) markRow(d Doubt, knowsRow bool) error {
	rows, err := m.editor.Table(d.Name)
	if err != nil {
		return err
	}
	found := false
	for _, key := range d.Keys {
		has, err := d.markUnder(rows, key)
		if err != nil {
			return err
		}
		if has && d.Existence {
			m.standIns.share(d, key)
		}
		found = found || has
	}
	if found || !d.Existence || d.excuses(nil) {
		return nil
	}
	if knowsRow {
		m.standIns.enter(d)
	}
	return rows.Set(d.Keys[0], table.WithID(d.Keys[0], rowops.UnknownRow(d.Table), table.IDOf(d.Keys[0], d.Cells)))
}

// markUnder marks the base's row under one key, and reports whether there is one.
func (d Doubt) markUnder(rows *table.Rows, key []byte) (bool, error) {
	own, err := rowops.Read(rows, key)
	switch {
	case own == nil || d.excuses(own):
	case d.Becomes != nil:
		own[d.Column] = *d.Becomes
		var cells []byte
		if cells, err = rowops.Rewrite(rows, key, own); err == nil {
			err = rows.Carry(key, cells)
		}
	case d.Column < 0:
		err = rowops.MarkUnknown(rows, key, rowops.CellColumns(d.Table))
	default:
		err = rowops.MarkUnknown(rows, key, []int{d.Column})
	}
	return own != nil, err
}

// excuses reports whether a row of the base, which may be nil, is one that Unless allows.
func (d Doubt) excuses(row []value.Value) bool {
	if d.Unless != nil && d.Column >= 0 && row != nil {
		return d.Unless(row[d.Column])
	}
	return d.Unless != nil && d.Unless(rowops.Shown(d.Table, row))
}

// Base returns the base as it is marked.
func (m *Marker) Base(ctx context.Context) (Version, error) {
	base := m.base
	if m.editor == nil {
		return base, nil
	}
	data, err := m.editor.Snapshot(ctx)
	base.Data = &data
	for i := 0; i < len(m.definitions) && err == nil; i++ {
		base, err = m.markDefinition(ctx, base, m.definitions[i])
	}
	return base, err
}

// markDefinition returns a base, which has its Data, with one more definition unknown.
func (m *Marker) markDefinition(ctx context.Context, base Version, d Doubt) (_ Version, err error) {
	switch {
	case d.Table == nil:
		return base.withUnknown(record.NamedID(d.Name), record.OfView), nil
	case m.toBase.From(d.Table) == nil:
		data, err := base.Data.With(table.Table{Layout: d.Table, Rows: rowops.EmptyTree(base.Data.Env)})
		base.Data = &data
		return base.withUnknown(d.Table.ID, record.OfWhole), err
	case d.Parts == nil && m.base.IsPartlyUnknown(d.Table):
		return base.withDisputedColumns(d.Table), nil
	case d.Parts == nil:
		return base.withUnknown(d.Table.ID, record.OfWhole), nil
	}
	for i := 0; i < len(d.Parts) && err == nil; i++ {
		base, err = base.withUnknownPart(ctx, d.Name, d.Parts[i])
	}
	return base, err
}
