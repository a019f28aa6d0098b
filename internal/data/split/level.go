package split

import (
	"context"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A count that a backlog added to may clash although it is level: it has the base's number again. Its row is then in no
// change, and there is nothing to put back. It waits by its reason alone, which is what leaves its additions out.

// levelReason ends the reason of such a row.
const levelReason = ", and its count has changed though it is back at its old number"

// noteIfLevel notes a conflict's row if it may be level. The merge then doesn't know its base. Its cells are needed only if the
// merged table has another key than the backlog's.
func (f *rowFinder) noteIfLevel(merged *table.Layout, row rowops.Row, base []byte, reason string) {
	if row.Key == nil || !rowops.HasUnknown(base) {
		return
	}
	l := history.RefTo(merged).In(f.change.To)
	if l == nil {
		return
	}
	back := table.NewLenientConverter(merged, l)
	if row.Data == nil && !back.SameKeys() {
		return
	}
	key := keyIn(back, row.Key, nil, row.Data)
	if key == nil {
		return
	}
	if f.unknown[l] == nil {
		f.unknown[l] = map[string]string{}
	}
	f.unknown[l][string(key)] = reason
}

// asIfLevel returns their version of a conflict's row, under the key that the backlog has for it if it is level.
// The conflict may show another, since a key follows its parent.
func asIfLevel(c *record.Conflict, m record.Member) rowops.Row {
	row := m.Sides[record.Theirs]
	if m.TheirKey != nil {
		row.Key = m.TheirKey
	} else if row.Key != nil {
		row.Key = c.Key
	}
	return row
}

// holdLevelRows picks those of the noted rows that are in no change.
func (f *rowFinder) holdLevelRows() error {
	for _, l := range f.change.To.Tables {
		reasons := f.unknown[l]
		if reasons == nil || !l.HasCounter() {
			continue
		}
		p := f.partFor(l)
		for change, err := range p.changesAt(maps.Keys(reasons)) {
			if err != nil {
				return err
			}
			delete(reasons, string(change.Key))
		}
		for _, key := range slices.Sorted(maps.Keys(reasons)) {
			if p.rows[key] == "" {
				f.holdLevelRow(p, key, reasons[key]+levelReason)
			}
		}
	}
	return nil
}

func (s *selection) holdLevelRow(p *part, key, reason string) {
	s.holdRow(p, []byte(key), reason)
	p.rows[key] = reason // the listing needs it even if the table waits whole
	p.level++
}

// partFor returns the part of one of the backlog's tables, which is new if that has no changes.
func (s *selection) partFor(l *table.Layout) *part {
	if at := slices.IndexFunc(s.parts, func(p *part) bool { return p.To == l }); at >= 0 {
		return s.parts[at]
	}
	p := &part{TableDelta: table.TableDelta{From: l, To: l, Rows: rowops.ListChanges()}, rows: map[string]string{}}
	s.parts = append(s.parts, p)
	return p
}

// levelRows counts the level rows that are picked.
func (s *selection) levelRows() (rows int) {
	for _, p := range s.parts {
		rows += p.level
	}
	return rows
}

// countLevelRows counts those of a backlog that waits whole. It merges that on trial only if there may be any.
func countLevelRows(ctx context.Context, g *history.Graph, start starter, input merge.Input, change table.Delta) (int, error) {
	if adds, err := addsToUnchangedRow(g, input, change); !adds {
		return 0, err
	}
	m, err := start()
	if err != nil {
		return 0, err
	}
	b, err := (&Splitter{Graph: g}).open(ctx, m, input.Theirs.Commit)
	if err != nil {
		return 0, err
	}
	err = b.held.holdConflicts(ctx, b.clashes)
	return b.held.levelRows(), err
}

// addsToUnchangedRow reports whether a backlog has added to a count under a key that is in none of its changes.
func addsToUnchangedRow(g *history.Graph, input merge.Input, change table.Delta) (bool, error) {
	work, err := g.WorkIn(input.Brought)
	if err != nil {
		return false, err
	}
	added := map[string]bool{}
	for _, c := range work {
		for _, f := range slices.DeleteFunc(slices.Clone(c.Fields), func(f history.Field) bool { return !counts.Recorded(history.Fields{f}) }) {
			amounts := g.Env.Trees.Open(f.Trees[0]).Cursor()
			for amounts.Next() {
				added[string(f.Table)+string(amounts.Key())] = true
			}
			if err := amounts.Err(); err != nil {
				return false, err
			}
		}
	}
	for i := 0; i < len(change.Tables) && len(added) > 0; i++ {
		for c, err := range change.Tables[i].Rows {
			if err != nil {
				return false, err
			}
			delete(added, string(change.Tables[i].Layout().ID)+string(c.Key))
		}
	}
	return len(added) > 0, nil
}

// addLevelRows adds the level rows among the reasons to the listing's changes.
func (l *listing) addLevelRows(ctx context.Context) error {
	for _, layout := range l.change.To.Tables {
		keys, err := l.levelKeys(layout)
		if err != nil {
			return err
		}
		if len(keys) == 0 {
			continue
		}
		data, err := l.graph.Snapshot(ctx, l.review)
		if err != nil {
			return err
		}
		rows, err := data.Edit().Table(layout.Name)
		level := map[string][]byte{}
		for i := 0; i < len(keys) && err == nil; i++ {
			level[keys[i]], err = rows.Get([]byte(keys[i]))
		}
		if err != nil {
			return err
		}
		l.addUnchanged(layout, level)
	}
	return nil
}

func (l *listing) levelKeys(layout *table.Layout) (keys []string, err error) {
	if !layout.HasCounter() {
		return nil, nil
	}
	prefix := string(record.TablePlace(layout.Name))
	places := l.reasons.Cursor()
	for places.Next() {
		key, whole := record.KeyIn(places.Key())
		if whole && strings.HasPrefix(string(places.Key()), prefix) && strings.Contains(string(places.Value()), levelReason) {
			keys = append(keys, string(key))
		}
	}
	return keys, places.Err()
}

// addUnchanged adds some rows of a table to the listing's changes, unless they are there.
func (l *listing) addUnchanged(layout *table.Layout, rows map[string][]byte) {
	at := slices.IndexFunc(l.change.Tables, func(t table.TableDelta) bool { return t.To == layout })
	if at < 0 {
		at = len(l.change.Tables)
		l.change.Tables = append(l.change.Tables, table.TableDelta{From: layout, To: layout, Rows: rowops.ListChanges()})
	}
	l.change.Tables[at].Rows = withUnchanged(l.change.Tables[at].Rows, rows)
}

// withUnchanged yields some changes, and in their midst those of some rows that they lack.
func withUnchanged(changes tree.Changes, rows map[string][]byte) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		keys := slices.Sorted(maps.Keys(rows))
		yieldWhile := func(wanted func(key string) bool) bool {
			for ; len(keys) > 0 && wanted(keys[0]); keys = keys[1:] {
				if !yield(tree.Change{Key: []byte(keys[0]), Old: rows[keys[0]], New: rows[keys[0]]}, nil) {
					return false
				}
			}
			return true
		}
		for c, err := range changes {
			if !yieldWhile(func(key string) bool { return key < string(c.Key) }) || !yield(c, err) {
				return
			}
			if len(keys) > 0 && keys[0] == string(c.Key) {
				keys = keys[1:]
			}
		}
		yieldWhile(func(string) bool { return true })
	}
}
