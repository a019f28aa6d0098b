package tabletrail

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/query/scan"
)

// While two rows share a key, the children of both hang on it, and two of those may share a key as well. So each child
// is asked whose it is, and where that has no answer the two rows can't be parted yet.

// mostMovedChildren is the most rows of one table that may hang on a row which KeepBothScript parts or moves.
const mostMovedChildren = 999

// A namedRow has a row's values by column, so that versions with other columns can be compared. Nil is no row.
type namedRow map[string]Value

func nameRow(t *Table, row *Row) namedRow { return namedRow{}.with(columnNames(t), row.Values) }

func columnNames(t *Table) []string {
	return convertAll(t.Columns, func(c Column) string { return c.Name })
}

func keyNames(t *Table) []string {
	return convertAll(t.Key, func(i int) string { return t.Columns[i].Name })
}

// rowIn returns a version's row, or nil if it lacks that or the table.
func rowIn(version *Snapshot, table string, id RowID) (namedRow, error) {
	t, missing := version.Table(table)
	if missing != nil {
		return nil, nil
	}
	row, err := t.Row(id)
	if row == nil {
		return nil, err
	}
	return nameRow(t, row), nil
}

func (r namedRow) at(columns []string) []Value {
	return convertAll(columns, func(column string) Value { return r[column] })
}

func (r namedRow) has(columns []string, values []Value) bool {
	return r != nil && slices.EqualFunc(r.at(columns), values, Value.Equal)
}

func (r namedRow) with(columns []string, values []Value) namedRow {
	changed := maps.Clone(r)
	for n, column := range columns {
		changed[column] = values[n]
	}
	return changed
}

// differs reports whether both rows have a column, with different values.
func (r namedRow) differs(other namedRow, column string) bool {
	own, hasOwn := r[column]
	others, hasOthers := other[column]
	return hasOwn && hasOthers && !own.Equal(others)
}

// agrees reports whether two rows differ in no column, but perhaps in some.
func (r namedRow) agrees(other namedRow, except []string) bool {
	for column := range r {
		if r.differs(other, column) && !slices.Contains(except, column) {
			return false
		}
	}
	return true
}

// childrenIn returns the rows that refer to a parent in some version.
func childrenIn(ctx context.Context, version *Snapshot, fk ForeignKey, parent namedRow) (*Table, []*Row, error) {
	t, missing := version.Table(fk.Table)
	values := parent.at(fk.ParentColumns)
	if missing != nil || slices.ContainsFunc(values, Value.IsNull) {
		return nil, nil, nil
	}
	search := Search{Limit: mostMovedChildren + 1}
	for n, column := range fk.Columns {
		if !slices.Contains(columnNames(t), column) {
			return nil, nil, nil
		}
		search.Filters = append(search.Filters, Filter{Column: column, Op: "is", Value: values[n].Text()})
	}
	found, err := t.Find(ctx, search, 0)
	if err != nil {
		return nil, nil, err
	}
	if found.Resume != nil || len(found.Rows) > mostMovedChildren {
		return nil, nil, fmt.Errorf("too many rows of %s hang on that row to move them here: settle it with SQL", fk.Table)
	}
	return t, found.Rows, nil
}

// moveChildren points their children of the row at its new values.
func (p *parting) moveChildren(ctx context.Context, fk ForeignKey, rekeyed namedRow) error {
	if rekeyed.has(fk.ParentColumns, p.row.at(fk.ParentColumns)) {
		return nil
	}
	theirs, err := p.theirChildren(ctx, fk)
	if err != nil {
		return err
	}
	t, children, err := childrenIn(ctx, p.state.Working(), fk, p.row)
	for i := 0; i < len(children) && err == nil; i++ {
		var moves bool
		if moves, err = p.isTheirs(t, fk, children[i], theirs); moves {
			err = p.move(ctx, t, children[i], fk, rekeyed)
		}
	}
	return err
}

// theirChildren returns the row's children on their side. It refuses one that still clashes, since the answer to that
// would put it under the old key.
func (p *parting) theirChildren(ctx context.Context, fk ForeignKey) (map[string]namedRow, error) {
	t, rows, err := childrenIn(ctx, p.theirs, fk, p.row)
	if len(rows) == 0 {
		return nil, err
	}
	children := map[string]namedRow{}
	for _, row := range rows {
		if !p.isParted(t, row) {
			children[string(row.ID)] = nameRow(t, row)
		}
	}
	for _, c := range p.open[fk.Table] {
		row, err := t.RowByKey(c.RowKey)
		if err != nil {
			return nil, err
		}
		if row != nil && children[string(row.ID)] != nil && c.Source == p.conflict.Source {
			return nil, fmt.Errorf("%s %s hangs on this row, and clashes too: settle that first", fk.Table, c.RowKey)
		}
	}
	return children, nil
}

func (p *parting) isParted(t *Table, row *Row) bool {
	return t.Name == p.table.Name && slices.Equal(row.ID, p.id)
}

// isTheirs reports whether a child in the merged tables is one of their children, or is one under the key that it got
// when it was kept beside ours.
func (p *parting) isTheirs(t *Table, fk ForeignKey, child *Row, theirs map[string]namedRow) (bool, error) {
	merged := nameRow(t, child)
	own := theirs[string(child.ID)]
	isOurs, isAsOurs := false, false
	for _, version := range p.rivals {
		rival, err := rowIn(version, t.Name, child.ID)
		if err != nil {
			return false, err
		}
		if rival.has(fk.Columns, merged.at(fk.Columns)) {
			isOurs = true
			isAsOurs = isAsOurs || rival.agrees(merged, nil)
		}
	}
	old, err := rowIn(p.base, t.Name, child.ID)
	switch {
	case err != nil || p.isParted(t, child):
		return false, err
	case own != nil && isOurs && (old != nil || own.agrees(merged, nil) == isAsOurs):
		return false, fmt.Errorf("both sides have a row of %s with the key %s on this row, so it isn't clear whose that is: settle this with SQL", t.Name, describeKey(t, merged))
	case own != nil:
		return !isAsOurs, nil
	case isOurs:
		return false, nil
	}
	return p.isTheirsRekeyed(t, child, theirs)
}

func describeKey(t *Table, row namedRow) string {
	return strings.Join(convertAll(row.at(keyNames(t)), Value.String), ", ")
}

// isTheirsRekeyed reports whether a child is one of theirs that got another key in this merge. That is known only by its
// values. So if one of theirs is nowhere to be found, a new child with other values may be that one, and is refused.
func (p *parting) isTheirsRekeyed(t *Table, child *Row, theirs map[string]namedRow) (bool, error) {
	if isNew, err := p.isNew(t, child); !isNew {
		return false, err
	}
	merged := nameRow(t, child)
	isDisplaced := false
	for id, other := range theirs {
		if other.agrees(merged, keyNames(t)) {
			return true, nil
		}
		there, err := rowIn(p.state.Working(), t.Name, RowID(id))
		if err != nil {
			return false, err
		}
		isDisplaced = isDisplaced || there == nil || !there.agrees(other, nil)
	}
	if isDisplaced {
		return false, fmt.Errorf("the row of %s with the key %s hangs on this row, and is as neither side has it, so it isn't clear whose that is: "+
			"take back your edit of it, or settle this with SQL", t.Name, describeKey(t, merged))
	}
	return false, nil
}

// isNew reports whether no version has a row, which was therefore added in this merge.
func (p *parting) isNew(t *Table, row *Row) (bool, error) {
	for _, version := range p.versions {
		if there, err := rowIn(version, t.Name, row.ID); there != nil || err != nil {
			return false, err
		}
	}
	return true, nil
}

// A movedRow is a row of the merged tables that follows their row, with the values that it is to have.
type movedRow struct {
	table    *Table
	id       RowID
	was, now namedRow
}

type rowPlace struct{ table, id string }

// move points a child at a parent, and its own children at it if they refer to those columns.
func (p *parting) move(ctx context.Context, t *Table, child *Row, fk ForeignKey, parent namedRow) error {
	place := rowPlace{t.Name, string(child.ID)}
	row := p.moved[place]
	if row == nil {
		row = &movedRow{table: t, id: child.ID, was: nameRow(t, child), now: nameRow(t, child)}
		p.moved[place] = row
		p.order = append(p.order, row)
	}
	if row.now.has(fk.Columns, parent.at(fk.ParentColumns)) {
		return nil
	}
	row.now = row.now.with(fk.Columns, parent.at(fk.ParentColumns))
	for _, below := range p.state.Working().ForeignKeys() {
		if below.Parent != t.Name || row.now.has(below.ParentColumns, row.was.at(below.ParentColumns)) {
			continue
		}
		rows, children, err := childrenIn(ctx, p.state.Working(), below, row.was)
		for i := 0; i < len(children) && err == nil; i++ {
			err = p.move(ctx, rows, children[i], below, row.now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// statement returns the SQL that changes the row.
func (r *movedRow) statement() string {
	var sets []string
	for _, column := range columnNames(r.table) {
		if r.now.differs(r.was, column) {
			sets = append(sets, sqltext.Quote(column)+" = "+r.now[column].String())
		}
	}
	return fmt.Sprintf("UPDATE %s SET %s WHERE %s = x'%x'", sqltext.Quote(r.table.Name), strings.Join(sets, ", "), scan.KeyColumn, []byte(r.id))
}
