package inspect

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/standing"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
)

// ErrNoRow means that a table has no row with a key.
var ErrNoRow = errors.New("no such row")

// ParseKey reads the values of a table's first key columns from text, as a file would hold them.
func ParseKey(l *table.Layout, texts []string) ([]value.Value, error) {
	if l.Keyless() {
		return nil, fmt.Errorf("%s has no key to find a row by: query trail_history_%s instead", l.Name, l.Name)
	}
	if len(texts) > len(l.KeyColumns) {
		return nil, wrongKey(l, len(texts))
	}
	key := make([]value.Value, len(texts))
	for n, text := range texts {
		var err error
		column := l.Columns[l.KeyColumns[n]]
		if key[n], err = column.Type.Parse([]byte(text)); err != nil {
			return nil, fmt.Errorf("%s, key column %s: %w", l.Name, column.Name, err)
		}
	}
	return key, nil
}

func wrongKey(l *table.Layout, given int) error {
	return fmt.Errorf("the key of %s is (%s): give one value for each column, not %d", l.Name, strings.Join(l.Names(l.KeyColumns), ", "), given)
}

// A Cell is a value, and the commit that wrote it. Commit is nil if the value is not committed yet.
type Cell struct {
	Column string
	Value  value.Value
	Commit *history.Commit
}

// Blame returns the cells of one row at a revision, which may be Working. The key is as ParseKey takes it, and whole.
// The error wraps ErrNoRow if there is no such row.
func Blame(ctx context.Context, w *repo.Work, revision, name string, keyTexts []string) ([]Cell, error) {
	g := w.Repo.Graph
	head := w.Head
	data := w.Data
	var err error
	if revision != "" && revision != Working {
		if head, err = w.Resolve(revision); err == nil {
			data, err = g.Snapshot(ctx, head)
		}
		if err != nil {
			return nil, err
		}
	}
	t, err := data.Table(name)
	if err != nil {
		return nil, err
	}
	key, err := ParseKey(t.Layout, keyTexts)
	if err != nil {
		return nil, err
	}
	if len(key) < len(t.KeyColumns) {
		return nil, wrongKey(t.Layout, len(key))
	}
	stored, err := spellings(t, key)
	if err != nil {
		return nil, err
	}
	if len(stored) == 1 {
		key = stored[0]
	}
	row, err := find(t, key)
	if err != nil {
		return nil, err
	}
	cells := make([]Cell, len(row))
	for i, v := range row {
		cells[i] = Cell{Column: t.Columns[i].Name, Value: v}
	}
	committed, err := g.Snapshot(ctx, head)
	if err != nil {
		return nil, err
	}
	source := table.MatchTables(committed.Catalog, data.Catalog)[data.Catalog.Position(name)]
	if source < 0 {
		return cells, nil
	}
	return cells, nameWriters(ctx, g, head, committed.At(source), t, encodeKey(key), cells)
}

// nameWriters fills in the commits of those cells of a row that are as head has them in its table was.
func nameWriters(ctx context.Context, g *history.Graph, head *history.Commit, was, now table.Table, key []byte, cells []Cell) error {
	key, err := committedKey(ctx, was, now, key)
	if key == nil || err != nil {
		return err
	}
	followed, err := lineage.Of(g, head, was.Name)
	if err != nil {
		return err
	}
	committed, err := rowAt(was, key)
	if err != nil {
		return err
	}
	row := committed.AppendValues(nil)
	writers, err := followed.BlameAt(ctx, key)
	for i, source := range table.MatchColumns(was.Layout, now.Layout) {
		if source < 0 || writers == nil {
			continue
		}
		if v, misfit := now.Columns[i].Type.Coerce(row[source]); row[source].Equal(cells[i].Value) || misfit == nil && v.Equal(cells[i].Value) {
			cells[i].Commit = writers[source]
		}
	}
	return err
}

func find(t table.Table, key []value.Value) ([]value.Value, error) {
	row, err := rowAt(t, encodeKey(key))
	if err != nil {
		return nil, err
	}
	if row == nil {
		return nil, fmt.Errorf("%w in %s: %s", ErrNoRow, t.Name, t.DescribeKey(encodeKey(key)))
	}
	return row.AppendValues(nil), nil
}

// An Event is what one commit did to one row.
type Event struct {
	Commit *history.Commit
	RowDiff
	Standing standing.Standing
}

// Past returns, newest first, what head and its ancestors did to the rows of a table whose keys start with these
// values, which are as ParseKey takes them.
func Past(ctx context.Context, w *repo.Work, head *history.Commit, name string, keyTexts []string) (events []Event, err error) {
	followed, err := lineage.Of(w.Repo.Graph, head, name)
	if err != nil {
		return nil, err
	}
	key, err := ParseKey(followed.Layout, keyTexts)
	if err != nil {
		return nil, err
	}
	data, err := w.Repo.Graph.Snapshot(ctx, head)
	if err != nil {
		return nil, err
	}
	var stored [][]value.Value
	if t, err := data.Table(name); err == nil && isFolded(followed.Layout, key) {
		if stored, err = spellings(t, key); err != nil {
			return nil, err
		}
	}
	var wanted []value.Value
	if len(stored) == 1 {
		key = stored[0]
	} else if isFolded(followed.Layout, key) { // the rows have gone, or have several spellings
		wanted, key = key, nil
	}
	told := toldEdits{}
	err = EachEvent(ctx, w, head, followed, key, func(e Event) error {
		if startsWith(followed.Layout, e.Key, wanted) && told.trim(&e) {
			events = append(events, e)
		}
		return nil
	})
	slices.Reverse(events)
	return events, err
}

// toldEdits are the changes of cells that a row's past has listed so far.
type toldEdits map[string]bool

// trim takes from a merge's event the cells in which it only repeats an edit, and reports whether the event is still needed.
func (told toldEdits) trim(e *Event) bool {
	changed := len(e.Columns)
	e.Columns = slices.DeleteFunc(e.Columns, func(i int) bool {
		edit := string(value.AppendCells(nil, slices.Concat(e.Key, []value.Value{value.Int(int64(i)), e.Old[i], e.New[i]})))
		repeats := told[edit] && len(e.Commit.Parents) > 1
		told[edit] = true
		return repeats
	})
	return changed == 0 || len(e.Columns) > 0
}

// EachEvent is Past for a lineage, oldest first. With no key it visits every row's, and holds few of them in memory.
func EachEvent(ctx context.Context, w *repo.Work, head *history.Commit, followed *lineage.Lineage, key []value.Value, visit func(Event) error) error {
	for judged, err := range withStandings(w, head, followed.Versions(ctx, key)) {
		if err != nil {
			return err
		}
		v := judged.Item
		e := Event{Commit: v.Commit, RowDiff: RowDiff{Layout: followed.Layout, Old: v.Old, New: v.New}}
		for _, i := range e.Layout.KeyColumns {
			e.Key = append(e.Key, v.Row()[i])
		}
		e.findColumns()
		if e.Standing, err = judged.OfRow(ctx, v.Commit, e.Layout, v.Key, e.Columns); err != nil {
			return err
		}
		if err := visit(e); err != nil {
			return err
		}
	}
	return nil
}

func withStandings(w *repo.Work, head *history.Commit, versions iter.Seq2[lineage.Version, error]) iter.Seq2[Judged[lineage.Version], error] {
	return judge(w, head, versions, func(v lineage.Version) *history.Commit { return v.Commit })
}
