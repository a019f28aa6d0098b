package inspect

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/standing"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
)

// A Baseline is one table of the working set as the head has it.
type Baseline struct {
	work    *repo.Work
	working table.Table
	// committed has no Layout if the table is new. sources has its position of each working column, or -1.
	committed table.Table
	sources   []int
}

// BaselineOf finds a table of the working set in the head, across renames.
func BaselineOf(ctx context.Context, w *repo.Work, name string) (*Baseline, error) {
	t, err := w.Data.Table(name)
	if err != nil {
		return nil, err
	}
	head, err := w.DataAt(ctx, "HEAD")
	if err != nil {
		return nil, err
	}
	b := &Baseline{work: w, working: t}
	if i := table.MatchTables(head.Catalog, w.Data.Catalog)[w.Data.Catalog.Position(name)]; i >= 0 {
		b.committed = head.At(i)
		b.sources = table.MatchColumns(b.committed.Layout, t.Layout)
	}
	return b, nil
}

// Compare returns the positions of a working row's uncommitted cells, and whether the head has its encoded key at all.
func (b *Baseline) Compare(key []byte, values []value.Value) (changed []int, found bool, err error) {
	if b.committed.Layout == nil {
		return nil, false, nil
	}
	cells, found, err := b.committed.Rows.Get(key)
	if err != nil || !found {
		return nil, false, err
	}
	old := b.committed.NewRow()
	if err := old.Reset(key, cells); err != nil {
		return nil, false, err
	}
	for i, source := range b.sources {
		var was value.Value
		if source >= 0 {
			was = old.Column(source)
		}
		if !values[i].Equal(was) {
			changed = append(changed, i)
		}
	}
	return changed, true, nil
}

// Committed returns what the head has of the working row with an encoded key, in the working columns. It is nil for a new row.
func (b *Baseline) Committed(ctx context.Context, key []byte) ([]value.Value, error) {
	if b.committed.Layout == nil {
		return nil, nil
	}
	key, err := committedKey(ctx, b.committed, b.working, key)
	if key == nil || err != nil {
		return nil, err
	}
	old, err := rowAt(b.committed, key)
	if old == nil || err != nil {
		return nil, err
	}
	values := make([]value.Value, len(b.sources))
	for i, source := range b.sources {
		if source >= 0 {
			values[i] = old.Column(source).Clone()
		}
	}
	return values, nil
}

// A CellEvent is a value that a commit gave to a cell. Kind says what happened to its row.
type CellEvent struct {
	Commit   *history.Commit
	Kind     Kind
	Value    value.Value
	Standing standing.Standing
}

// CellLog returns the committed values of one cell of the working row with an encoded key. The one that stands comes
// first, and then the newest. It is empty if the column is new.
func (b *Baseline) CellLog(ctx context.Context, key []byte, column int) ([]CellEvent, error) {
	if b.committed.Layout == nil || b.sources[column] < 0 {
		return nil, nil
	}
	encoded, err := b.keyOfPast(ctx, key)
	if encoded == nil || err != nil {
		return nil, err
	}
	followed, err := lineage.Of(b.work.Repo.Graph, b.work.Head, b.committed.Name)
	if err != nil {
		return nil, err
	}
	versions := followed.RowVersions(ctx, encoded)
	source := b.sources[column]
	var events []CellEvent
	for judged, err := range withStandings(b.work, b.work.Head, versions) {
		if err != nil {
			return nil, err
		}
		v := judged.Item
		stands, err := judged.OfRow(ctx, v.Commit, followed.Layout, v.Key, []int{source})
		if err != nil {
			return nil, err
		}
		withdrawn, err := standing.WithdrawnBy(b.work.Repo.Graph, v.Commit, followed.Layout, v.Key)
		if err != nil {
			return nil, err
		}
		for i, e := range events {
			if slices.Contains(withdrawn, e.Commit.Hash) {
				events[i].Standing = standing.Withdrawn
			}
		}
		if withdrawn != nil {
			continue // what it put back never stood
		}
		events = appendCellEvent(events, CellEvent{Commit: v.Commit, Standing: stands}, cellAt(v.Old, source), cellAt(v.New, source))
	}
	slices.Reverse(events)
	return b.standingFirst(events, encoded, source)
}

// keyOfPast returns the key under which the head has a working row's past, or nil. If the head has neither the row nor
// its key, that is the past of the rows that were deleted there.
func (b *Baseline) keyOfPast(ctx context.Context, key []byte) ([]byte, error) {
	former, err := committedKey(ctx, b.committed, b.working, key)
	if former != nil || err != nil || !table.NewConverter(b.committed.Layout, b.working.Layout).SameKeys() {
		return former, err
	}
	if _, isTaken, err := b.committed.Rows.Get(key); isTaken || err != nil {
		return nil, err
	}
	return key, nil
}

// standingFirst moves to the front the event that gave a cell the value which the head has.
func (b *Baseline) standingFirst(events []CellEvent, key []byte, column int) ([]CellEvent, error) {
	cells, found, err := b.committed.Rows.Get(key)
	if !found || err != nil {
		return events, err
	}
	row := b.committed.NewRow()
	if err := row.Reset(key, cells); err != nil {
		return nil, err
	}
	gave := func(e CellEvent) bool { return e.Kind != Deleted && e.Value.Equal(row.Column(column)) }
	at := slices.IndexFunc(events, func(e CellEvent) bool { return gave(e) && e.Standing == "" })
	if at < 0 {
		at = slices.IndexFunc(events, gave)
	}
	if at > 0 {
		events = slices.Concat(events[at:at+1], events[:at], events[at+1:])
	}
	return events, nil
}

// cellAt returns one cell of a row, or nil if there is no row.
func cellAt(row []value.Value, i int) *value.Value {
	if row == nil {
		return nil
	}
	return new(row[i].Clone())
}

// appendCellEvent adds what a commit did to a cell, if that is news. A merge that settled the row is news only if it
// took the cell away from the last value listed.
func appendCellEvent(events []CellEvent, event CellEvent, before, after *value.Value) []CellEvent {
	event.Kind = Deleted
	if after != nil {
		event.Kind = kindOf(before != nil, true)
		event.Value = *after
	}
	isMerge := len(event.Commit.Parents) > 1
	last := len(events) - 1
	for last >= 0 && events[last].Standing == standing.Withdrawn {
		last--
	}
	if isMerge && last >= 0 && events[last].Value.Equal(event.Value) {
		return events
	}
	if !isMerge && event.Kind == Changed && before.Equal(*after) {
		return events
	}
	return append(events, event)
}
