package split

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A child may have another parent though none of its cells has changed: its reference has passed from one row to
// another. That waits like any other change, and so is listed.

// addRehomed adds such children to the listing's changes.
func (l *listing) addRehomed(ctx context.Context, input merge.Input) error {
	change := l.change
	moves, err := input.Moves(ctx, l.graph, change)
	l.change.Tables = slices.Clone(change.Tables)
	for _, link := range change.To.Links() {
		at := slices.IndexFunc(change.Tables, func(t table.TableDelta) bool { return t.To == link.Target })
		if at < 0 || link.Broken != nil || err != nil {
			continue
		}
		var passed [][]value.Value
		if passed, err = passedValues(link, change.Tables[at], moves[at]); len(passed) > 0 && err == nil {
			err = l.addChildren(ctx, link, passed)
		}
	}
	return err
}

// passedValues returns the values of a link that one parent had, and that another has after some changes.
func passedValues(link *table.Link, t table.TableDelta, moves []table.KeyChange) (passed [][]value.Value, err error) {
	went := destinations(moves)
	moved := table.KeysOf(moves)
	untraced := t.To.MayRenumber(t.From)
	// heirs has, by each value that a parent lost, the key that this row has now.
	heirs := map[string][]byte{}
	err = eachTarget(link, t.Rows, func(key []byte, was, now []value.Value) {
		switch {
		case was == nil:
		case moved[string(key)] || untraced:
			heirs[link.AsParent(was)] = went[string(key)]
		case !rowops.EqualValues(was, now):
			heirs[link.AsParent(was)] = bytes.Clone(key)
		}
	})
	if len(heirs) == 0 || err != nil {
		return nil, err
	}
	err = eachTarget(link, t.Rows, func(key []byte, _, now []value.Value) {
		if now == nil || rowops.HasNull(now) {
			return
		}
		if heir, lost := heirs[link.AsParent(now)]; lost && !bytes.Equal(heir, key) {
			passed = append(passed, now)
		}
	})
	return passed, err
}

// destinations returns the keys to which rows have moved, by those that they had.
func destinations(moves []table.KeyChange) map[string][]byte {
	went := map[string][]byte{}
	for _, move := range moves {
		if !move.Replaced {
			went[string(move.From)] = move.To
		}
	}
	return went
}

// eachTarget visits the values by which a link refers to each changed parent. They are in memory of their own.
func eachTarget(link *table.Link, changes tree.Changes, visit func(key []byte, was, now []value.Value)) error {
	for c, err := range changes {
		key := bytes.Clone(c.Key)
		was, now, errTargets := rowops.TargetsOf(link, rowops.Change{Was: rowops.Row{Key: key, Data: c.Old}, Now: rowops.Row{Key: key, Data: bytes.Clone(c.New)}})
		if err := cmp.Or(err, errTargets); err != nil {
			return err
		}
		visit(key, was, now)
	}
	return nil
}

// addChildren adds the branch's children that refer to some values.
func (l *listing) addChildren(ctx context.Context, link *table.Link, passed [][]value.Value) error {
	data, err := l.graph.Snapshot(ctx, l.review)
	if err != nil {
		return err
	}
	tables := data.Edit()
	rows, err := tables.Table(link.Child.Name)
	children := map[string][]byte{}
	for i := 0; i < len(passed) && err == nil; i++ {
		for key, err := range tables.Children(ctx, link, passed[i]) {
			if err == nil {
				children[string(key)], err = rows.Get(key)
			}
			if err != nil {
				return err
			}
		}
	}
	l.addUnchanged(link.Child, children)
	return err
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
