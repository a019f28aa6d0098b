package tabletrail

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo/inspect"
)

// A BlamedCell is a value, and the commit that wrote it. Commit is nil if the value is not committed yet.
type BlamedCell struct {
	Column string
	Value  Value
	Commit *Commit
}

// Blame returns the cells of one row at a revision, which may be Working, across merges and renames. The key has
// a text for each key column, as a file would hold it. The error wraps ErrNoRow if there is no such row.
func (s *State) Blame(ctx context.Context, revision, table string, key ...string) ([]BlamedCell, error) {
	cells, err := inspect.Blame(ctx, s.work, revision, table, key)
	if err != nil {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	return seq.Map(cells, func(c inspect.Cell) BlamedCell {
		cell := BlamedCell{Column: c.Column, Value: s.shown(table, c.Column, Value(c.Value))}
		if c.Commit != nil {
			cell.Commit = new(marker.commitOf(c.Commit))
		}
		return cell
	}), nil
}

// A RowEvent is what one commit did to some rows, in key order.
type RowEvent struct {
	Commit Commit
	Rows   []*RowDiff
	// Standing is set if any of that waits, or was turned down.
	Standing Standing
}

// RowLog returns, newest first, what a revision and its ancestors did to the rows whose keys start with these values.
// They are written as for Blame.
func (s *State) RowLog(ctx context.Context, revision, table string, key ...string) ([]RowEvent, error) {
	head, err := s.work.Resolve(revision)
	if err != nil {
		return nil, err
	}
	found, err := inspect.Past(ctx, s.work, head, table, key)
	if err != nil || len(found) == 0 {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	schema := schemaOf(found[0].Layout)
	var events []RowEvent
	for i := range found {
		if i == 0 || found[i].Commit != found[i-1].Commit {
			events = append(events, RowEvent{Commit: marker.commitOf(found[i].Commit)})
		}
		row := &RowDiff{Schema: schema}
		row.set(s.db.repo.Env, &found[i].RowDiff)
		last := &events[len(events)-1]
		last.Rows = append(last.Rows, row)
		last.Standing = cmp.Or(last.Standing, Standing(found[i].Standing))
	}
	for _, event := range events {
		slices.Reverse(event.Rows)
	}
	return events, nil
}

// A CellEvent is a value that a commit gave to a cell. Kind says what happened to its row.
type CellEvent struct {
	Commit Commit
	Kind   ChangeKind
	Value  Value
	// Standing is set if the value waits, or was turned down.
	Standing Standing
}

// CellLog returns the committed values of one cell of the working set: the one that stands, and then the newest first.
func (s *State) CellLog(ctx context.Context, t *Table, row *Row, column int) ([]CellEvent, error) {
	if column < 0 || column >= len(t.Columns) {
		return nil, fmt.Errorf("%s has no column at position %d", t.Name, column)
	}
	baseline, err := inspect.BaselineOf(ctx, s.work, t.Name)
	if err != nil {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	key := seq.Map(t.Key, func(i int) value.Value { return value.Value(row.Values[i]) })
	events, err := baseline.CellLog(ctx, row.ID, key, column)
	return seq.Map(events, func(e inspect.CellEvent) CellEvent {
		return CellEvent{Commit: marker.commitOf(e.Commit), Kind: ChangeKind(e.Kind), Standing: Standing(e.Standing),
			Value: s.shown(t.Name, t.Columns[column].Name, Value(e.Value))}
	}), err
}

// A RowStatus says how a row of the working set differs from the last commit.
type RowStatus struct {
	// New means that the commit has no row with its key. Otherwise Changed has the positions of the cells that differ.
	New     bool
	Changed []int
}

// RowStatuses returns the status of some rows of a table of the working set, without reading the others.
func (s *State) RowStatuses(ctx context.Context, t *Table, rows ...*Row) ([]RowStatus, error) {
	baseline, err := inspect.BaselineOf(ctx, s.work, t.Name)
	if err != nil {
		return nil, err
	}
	statuses := make([]RowStatus, len(rows))
	for i, row := range rows {
		cells := row.stored
		if cells == nil {
			cells = storedValues(row.Values)
		}
		changed, found, err := baseline.Compare(row.ID, cells)
		if err != nil {
			return nil, err
		}
		statuses[i] = RowStatus{New: !found, Changed: changed}
	}
	return statuses, nil
}
