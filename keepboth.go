package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/query/scan"
)

// mostMovedChildren is the most rows of one table that KeepBothScript moves along.
const mostMovedChildren = 999

// KeepBothScript returns SQL that settles the conflicts over a key under which both sides added a row, by keeping both rows.
// Ours stays. Theirs gets a new key, with a value for each of the key's columns, and the rows that their side hung on it go along.
// The script is right only for this State's Version.
func (s *State) KeepBothScript(ctx context.Context, c *Conflict, key []Value) (string, error) {
	if c.Kind != "cell" || !c.Absent[Base] {
		return "", errors.New("only two rows that were added under one key can be kept under two")
	}
	theirs, err := s.At(ctx, c.Source)
	if err != nil {
		return "", err
	}
	t, err := theirs.Table(c.Table)
	if err != nil {
		return "", err
	}
	row, err := t.RowByKey(c.RowKey)
	if err != nil {
		return "", err
	}
	if row == nil || len(key) != len(t.Key) || len(key) == 0 {
		return "", fmt.Errorf("%s has no row %s with a key of %d columns", c.Table, c.RowKey, len(key))
	}
	rekeyed := slices.Clone(row.Values)
	for n, i := range t.Key {
		rekeyed[i] = key[n]
	}
	names := convertAll(t.Columns, func(c Column) string { return sqltext.Quote(c.Name) })
	script := []string{
		fmt.Sprintf("UPDATE trail_conflicts SET take = 'ours' WHERE kind = 'cell' AND source = %s AND table_name = %s AND row_key = %s",
			textLiteral(c.Source), textLiteral(c.Table), textLiteral(c.RowKey)),
		fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s)", sqltext.Quote(t.Name), strings.Join(names, ", "), strings.Join(convertAll(rekeyed, Value.String), ", ")),
	}
	for _, fk := range theirs.ForeignKeys() {
		if fk.Parent != t.Name {
			continue
		}
		moves, err := s.moveChildren(ctx, theirs, fk, t.Schema, row.Values, rekeyed)
		if err != nil {
			return "", err
		}
		script = append(script, moves...)
	}
	return strings.Join(script, ";\n"), nil
}

func textLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// moveChildren returns the statements that point one side's children of a row at that row's new values.
func (s *State) moveChildren(ctx context.Context, side *Snapshot, fk ForeignKey, parent *Schema, old, rekeyed []Value) (moves []string, err error) {
	search := Search{Limit: mostMovedChildren + 1}
	var was, becomes []string
	for n, column := range fk.Columns {
		i, err := parent.Position(fk.ParentColumns[n])
		if err != nil || old[i].IsNull() {
			return nil, err
		}
		search.Filters = append(search.Filters, Filter{Column: column, Op: "is", Value: old[i].Text()})
		was = append(was, sqltext.Quote(column)+" = "+old[i].String())
		becomes = append(becomes, sqltext.Quote(column)+" = "+rekeyed[i].String())
	}
	if slices.Equal(was, becomes) {
		return nil, nil
	}
	children, err := side.Table(fk.Table)
	if err != nil {
		return nil, err
	}
	found, err := children.Find(ctx, search, 0)
	if err != nil {
		return nil, err
	}
	if found.Resume != nil || len(found.Rows) > mostMovedChildren {
		return nil, fmt.Errorf("too many rows of %s hang on that row to move them here: settle it with SQL", fk.Table)
	}
	for _, child := range found.Rows {
		if err := s.requireTheirsAlone(ctx, children, fk, child); err != nil {
			return nil, err
		}
		moves = append(moves, fmt.Sprintf("UPDATE %s SET %s WHERE %s AND %s = x'%x'",
			sqltext.Quote(fk.Table), strings.Join(becomes, ", "), strings.Join(was, " AND "), scan.KeyColumn, []byte(child.ID)))
	}
	return moves, nil
}

// requireTheirsAlone refuses a child whose key holds its parent's, if our side has that key too. The two may be one
// row by now, and moving it would take it from our parent.
func (s *State) requireTheirsAlone(ctx context.Context, t *Table, fk ForeignKey, child *Row) error {
	if !slices.ContainsFunc(t.Key, func(i int) bool { return slices.Contains(fk.Columns, t.Columns[i].Name) }) {
		return nil
	}
	head, err := s.At(ctx, "HEAD")
	if err != nil {
		return err
	}
	ours, missing := head.Table(t.Name)
	if missing != nil {
		return nil
	}
	twin, err := ours.Row(child.ID)
	if err == nil && twin != nil {
		key := convertAll(t.Key, func(i int) string { return child.Values[i].String() })
		return fmt.Errorf("the shared tables have a row of %s with the key %s too, so it isn't clear whose that is: settle this with SQL", t.Name, strings.Join(key, ", "))
	}
	return err
}
