package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/scan"
)

// KeepBothScript returns SQL that settles the conflicts over a key under which both sides added a row, by keeping both rows.
// Ours stays. Theirs gets a new key, with a value for each of the key's columns, and the rows that their side hung on it go along.
// Where it isn't clear whose a row is, the error says what to settle first. The script is right only for this State's Version.
func (s *State) KeepBothScript(ctx context.Context, c *Conflict, key []Value) (string, error) {
	if c.Kind != "cell" || !c.Absent[Base] {
		return "", errors.New("only two rows that were added under one key can be kept under two")
	}
	p, err := s.newParting(ctx, c)
	if err != nil {
		return "", err
	}
	t := p.table
	if len(key) != len(t.Key) || len(key) == 0 {
		return "", fmt.Errorf("the key of %s has %d columns", c.Table, len(t.Key))
	}
	ours, err := p.ourRow()
	if err := cmp.Or(err, p.requireFree(key)); err != nil {
		return "", err
	}
	rekeyed := p.row.with(keyNames(t), key)
	for _, fk := range s.Working().ForeignKeys() {
		if fk.Parent != t.Name {
			continue
		}
		if fk.Table == t.Name && p.row.has(fk.Columns, p.row.at(fk.ParentColumns)) { // it is its own parent
			rekeyed = rekeyed.with(fk.Columns, rekeyed.at(fk.ParentColumns))
		}
		if err := p.moveChildren(ctx, fk, rekeyed); err != nil {
			return "", err
		}
	}
	merged, err := s.Working().Table(t.Name)
	if err != nil {
		return "", err
	}
	columns := slices.DeleteFunc(columnNames(t), func(column string) bool { return !slices.Contains(columnNames(merged), column) })
	values := convertAll(rekeyed.at(columns), Value.String)
	resets, err := p.resets(merged, ours)
	if err != nil {
		return "", err
	}
	script := []string{
		"PRAGMA foreign_keys = OFF", // which stops their actions, and checks them at the end
		fmt.Sprintf("UPDATE trail_conflicts SET take = 'ours' WHERE kind = 'cell' AND source = %s AND table_name = %s AND row_key = %s",
			textLiteral(c.Source), textLiteral(c.Table), textLiteral(c.RowKey)),
	}
	script = append(script, resets...)
	script = append(script, fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s)",
		sqltext.Quote(t.Name), strings.Join(convertAll(columns, sqltext.Quote), ", "), strings.Join(values, ", ")))
	script = append(script, convertAll(p.order, (*movedRow).statement)...)
	return strings.Join(append(script, "PRAGMA foreign_keys = ON"), ";\n"), nil
}

// resets returns the SQL that takes their values out of our row, in the columns that it never had.
func (p *parting) resets(merged *Table, ours namedRow) (statements []string, err error) {
	now, err := rowIn(p.state.Working(), merged.Name, p.id)
	for _, column := range merged.Columns {
		_, had := ours[column.Name]
		theirs, has := p.row[column.Name]
		switch cell := now[column.Name]; {
		case !has || had:
		case !theirs.Equal(cell) && !cell.IsNull():
			return nil, fmt.Errorf("%s of %s %s has changed in this merge, and could be meant for either row: take that back before you keep both",
				column.Name, merged.Name, p.conflict.RowKey)
		case theirs.Equal(cell):
			statements = append(statements, fmt.Sprintf("UPDATE %s SET %s = (%s) WHERE %s = x'%x'",
				sqltext.Quote(merged.Name), sqltext.Quote(column.Name), cmp.Or(column.Default, "NULL"), scan.KeyColumn, []byte(p.id)))
		}
	}
	return statements, err
}

func textLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// A parting gives their row a key of its own.
type parting struct {
	state    *State
	conflict *Conflict
	// table and row are as theirs has them.
	theirs *Snapshot
	table  *Table
	row    namedRow
	id     RowID
	// versions are ours and each source. rivals are those that have another row under the key.
	versions []*Snapshot
	rivals   []*Snapshot
	// base is what theirs was merged against.
	base *Snapshot
	// open holds the conflicts that are about rows, by table.
	open map[string][]Conflict
	// moved holds the rows that go along, and order lists them as they were found.
	moved map[rowPlace]*movedRow
	order []*movedRow
}

func (s *State) newParting(ctx context.Context, c *Conflict) (p *parting, err error) {
	p = &parting{state: s, conflict: c, open: map[string][]Conflict{}, moved: map[rowPlace]*movedRow{}}
	if p.theirs, err = p.versionAt(ctx, c.Source); err != nil {
		return nil, err
	}
	if p.table, err = p.theirs.Table(c.Table); err != nil {
		return nil, err
	}
	row, err := p.table.RowByKey(c.RowKey)
	if row == nil {
		return nil, cmp.Or(err, fmt.Errorf("%s has no row %s", c.Table, c.RowKey))
	}
	p.row = nameRow(p.table, row)
	p.id = row.ID
	for other, err := range s.Conflicts(ctx) {
		if err != nil {
			return nil, err
		}
		if other.RowKey != "" {
			p.open[other.Table] = append(p.open[other.Table], Conflict{Source: other.Source, RowKey: other.RowKey, Column: other.Column, Key: convertAll(other.Key, cloneValue)})
		}
	}
	return p, p.readVersions(ctx)
}

func cloneValue(v Value) Value { return Value(value.Value(v).Clone()) }

// versionAt returns a version under the names of the merged tables.
func (p *parting) versionAt(ctx context.Context, revision string) (*Snapshot, error) {
	version, err := p.state.At(ctx, revision)
	if err != nil {
		return nil, err
	}
	return version.underNamesOf(p.state.Working())
}

func (p *parting) readVersions(ctx context.Context) error {
	open, err := conflict.Load(p.state.work.Repo.Graph, p.state.work.Merge)
	if err != nil {
		return err
	}
	base, err := open.BaseOf(ctx, max(slices.Index(open.Names(), p.conflict.Source), 0))
	if err == nil {
		p.base, err = (&Snapshot{data: base}).underNamesOf(p.state.Working())
	}
	if err != nil {
		return err
	}
	revisions := []string{"HEAD"}
	for _, src := range open.Sources {
		revisions = append(revisions, cmp.Or(src.Head, src.Theirs.Commit).String())
	}
	for _, revision := range revisions {
		version, err := p.versionAt(ctx, revision)
		if err != nil {
			return err
		}
		row, err := rowIn(version, p.table.Name, p.id)
		if err != nil {
			return err
		}
		p.versions = append(p.versions, version)
		if row != nil && !row.agrees(p.row, nil) {
			p.rivals = append(p.rivals, version)
		}
	}
	return nil
}

// ourRow returns the rival's row that stays under the key. It refuses if the merged row is no longer any rival's, since an
// answer has mixed the two.
func (p *parting) ourRow() (namedRow, error) {
	merged, err := rowIn(p.state.Working(), p.table.Name, p.id)
	if err != nil {
		return nil, err
	}
	var asked []string
	for _, c := range p.open[p.table.Name] {
		if c.RowKey == p.conflict.RowKey && c.Source == p.conflict.Source {
			asked = append(asked, c.Column)
		}
	}
	for _, version := range p.rivals {
		rival, err := rowIn(version, p.table.Name, p.id)
		if err != nil {
			return nil, err
		}
		isMixed := func(column string) bool {
			return rival.differs(p.row, column) && rival.differs(merged, column) && !slices.Contains(asked, column)
		}
		if merged != nil && !slices.ContainsFunc(columnNames(p.table), isMixed) {
			return rival, nil
		}
	}
	return nil, fmt.Errorf("some cells of %s %s have been decided as if it were one row: take that back before you keep both", p.table.Name, p.conflict.RowKey)
}

// requireFree refuses a key under which another answer may bring a row back.
func (p *parting) requireFree(key []Value) error {
	taken := fmt.Errorf("one of the sides has a row of %s with that key, which an answer may bring back: choose another", p.table.Name)
	for _, version := range p.versions {
		t, missing := version.Table(p.table.Name)
		if missing != nil {
			continue
		}
		row, err := t.Lookup(key...)
		if err != nil {
			return err
		}
		if row != nil {
			return taken
		}
	}
	if slices.ContainsFunc(p.open[p.table.Name], func(c Conflict) bool { return slices.EqualFunc(c.Key, key, Value.Equal) }) {
		return taken
	}
	return nil
}
