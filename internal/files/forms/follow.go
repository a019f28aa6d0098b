package forms

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// FollowForm returns some rows of the form under their new keys, and the changes that lead there. Each keeps its ID.
func (s *Shift) FollowForm(ctx context.Context, t table.Table) (tree.Tree, []rowops.Change, error) {
	return rewrite(ctx, t, func(key []byte, _ []value.Value) map[int]value.Value { return s.cells[string(key)] })
}

// FollowRepeat is FollowForm for a repeat, some of whose columns begin with the key of a submission.
func (s *Shift) FollowRepeat(ctx context.Context, t table.Table, columns []int) (tree.Tree, []rowops.Change, error) {
	return rewrite(ctx, t, func(_ []byte, row []value.Value) map[int]value.Value {
		cells := map[int]value.Value{}
		for _, i := range columns {
			text := Text(row[i])
			prefix, _, _ := strings.Cut(text, "/")
			if now, hasMoved := s.prefixes[prefix]; hasMoved {
				cells[i] = value.Text(now + text[len(prefix):])
			}
		}
		return cells
	})
}

// rewrite gives rows new values in some columns, all at once, since they may swap keys.
func rewrite(ctx context.Context, t table.Table, newCells func(key []byte, row []value.Value) map[int]value.Value) (_ tree.Tree, changes []rowops.Change, _ error) {
	rows := t.Rows.Edit()
	err := eachRow(ctx, t.Layout, t.Rows, func(key, cells []byte, row []value.Value) error {
		changed := newCells(key, row)
		if len(changed) == 0 {
			return nil
		}
		was := rowops.Row{Key: slices.Clone(key), Data: slices.Clone(cells)}
		now, err := withCells(t.Layout, was, row, changed)
		changes = append(changes, rowops.Change{Was: was, Now: now})
		return errors.Join(err, rows.Delete(was.Key))
	})
	for i := 0; i < len(changes) && err == nil; i++ {
		now := changes[i].Now
		if _, isTaken, _ := rows.Get(now.Key); isTaken { // a failure comes up again
			return t.Rows, nil, fmt.Errorf("%s has a row %s already: give that another key, and import the download again", t.Name, t.DescribeKey(now.Key))
		}
		err = rows.Put(now.Key, now.Data)
	}
	if err != nil {
		return t.Rows, nil, err
	}
	t.Rows, err = rows.Flush(ctx)
	return t.Rows, changes, err
}

func withCells(l *table.Layout, was rowops.Row, row []value.Value, cells map[int]value.Value) (now rowops.Row, err error) {
	for _, i := range slices.Sorted(maps.Keys(cells)) {
		if row[i], err = l.Columns[i].Type.Coerce(cells[i]); err != nil {
			return now, fmt.Errorf("%s.%s: %w", l.Name, l.Columns[i].Name, err)
		}
	}
	now.Key, err = l.AppendKey(nil, row)
	now.Data = table.WithID(now.Key, l.AppendCells(nil, row), table.IDOf(was.Key, was.Data))
	return now, err
}
