package linked

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/cascade"
	"tabletrail/internal/storage/tree"
)

// Most programs leave foreign keys off, so the children in a file may not have followed a parent whose key was changed.
// Those that the file left alone follow it here. A reference that the file has written stands. But if a parent left that key
// afterwards, it may have meant that parent or the next, so it clashes. So does a child whose deleted parent's key passes on.

// version is tables, with the children of moved rows in step. It also returns the foreign keys to such rows.
func (r *reading) version(ctx context.Context, at moment) (data table.Snapshot, moved []*table.Link, err error) {
	data, err = r.tables(at)
	written := map[table.ID]*references{}
	for i := 0; i < len(r.sheets) && err == nil; i++ {
		s := r.sheets[i]
		written[s.ID] = &references{}
		if r.mayCascade(s, at) {
			written[s.ID], err = referencesIn(s, at(s).rows, r.base.Catalog.Links())
		}
	}
	for _, link := range r.base.Catalog.Links() {
		if parent, child, ok := r.ends(link); ok && err == nil && (written[parent.ID].parents != nil || parent.hasPassedKeys) {
			moved = append(moved, link)
			err = written[child.ID].addLogged(child, at(child).entries, link)
		}
	}
	stands := func(link *table.Link, child []byte) bool {
		own := written[link.Child.ID]
		return !rowops.Cascades(link) || own != nil && overlap(own.columns[string(child)], link.ChildColumns)
	}
	for i := 0; i < len(r.sheets) && err == nil; i++ {
		id := r.sheets[i].ID
		data, err = cascade.FollowUnchecked(ctx, data, id, written[id].parents, stands)
	}
	return data, moved, err
}

// ends returns the sheets that a foreign key joins, if the file has both.
func (r *reading) ends(link *table.Link) (parent, child *sheet, ok bool) {
	for _, s := range r.sheets {
		if link.Broken == nil && s.ID == link.Target.ID {
			parent = s
		}
		if s.ID == link.Child.ID {
			child = s
		}
	}
	return parent, child, parent != nil && child != nil
}

// mayCascade reports whether a table is at either end of a foreign key whose parents were edited.
func (r *reading) mayCascade(s *sheet, at moment) bool {
	isEdited := func(parent *sheet) bool { return at(parent).rows.Root() != parent.Rows.Root() }
	isToIt := func(link *table.Link) bool { return link.Broken == nil && link.Target.ID == s.ID }
	return slices.ContainsFunc(r.base.Catalog.Links(), isToIt) || slices.ContainsFunc(r.parentsOf(s), isEdited)
}

// references are the edits of one table that bear on foreign keys.
type references struct {
	// parents are the rows that have changed in columns which others refer to.
	parents []rowops.Change
	// columns has, by key, all that was written in the rows in which a reference was.
	columns map[string][]int
	// times has, by key, the entry that wrote the reference, if addLogged has found one.
	times map[string]int64
}

func referencesIn(s *sheet, rows tree.Tree, links []*table.Link) (*references, error) {
	var referring, referred []int
	for _, link := range links {
		if link.Child.ID == s.ID {
			referring = append(referring, link.ChildColumns...)
		}
		if link.Broken == nil && link.Target.ID == s.ID {
			referred = append(referred, link.TargetColumns...)
		}
	}
	found := &references{columns: map[string][]int{}, times: map[string]int64{}}
	comparer := newComparer(s.Layout)
	for c, err := range table.DiffByID(tree.Diff(s.Rows, rows)) {
		columns, readErr := comparer.changed(c)
		if err := errors.Join(err, readErr); err != nil {
			return nil, err
		}
		if c.New != nil && overlap(columns, referring) {
			found.columns[string(c.NewKey)] = slices.Clone(columns)
		}
		if c.New != nil && c.Old != nil && overlap(columns, referred) {
			found.parents = append(found.parents, rowops.Change{
				Was: rowops.Row{Key: slices.Clone(c.OldKey), Data: slices.Clone(c.Old)},
				Now: rowops.Row{Key: slices.Clone(c.NewKey), Data: slices.Clone(c.New)},
			})
		}
	}
	return found, nil
}

// addLogged adds the references that some entries changed, since they may have changed them back.
func (found *references) addLogged(s *sheet, entries []entry, link *table.Link) error {
	logged, err := s.trace(entries, link.ChildColumns)
	for name, seq := range logged.written {
		if key, isStored := strings.CutPrefix(name, storedKey); isStored && seq > 0 {
			found.columns[key] = append(found.columns[key], link.ChildColumns...)
			found.times[key] = seq
		}
	}
	return err
}

// A trace is what a log says of some columns of a table. Their values are packed.
type trace struct {
	// written has the entry that last changed them in each row, by the name of its key.
	written map[string]int64
	// left has, by values, the last entry that gave a row others in place of those.
	left map[string]int64
}

func (s *sheet) trace(entries []entry, columns []int) (trace, error) {
	t := trace{written: map[string]int64{}, left: map[string]int64{}}
	latest := map[string]string{}
	return t, s.eachEdit(entries, func(e entry, op string, key, values []value.Value) (err error) {
		if op != opInserted && op != opUpdated {
			return nil
		}
		from, to := s.nameOf(key), s.nameOf(pick(values, s.key))
		was, isKnown := latest[from]
		if !isKnown && from[:1] == storedKey {
			was, err = s.valuesAt(s.Rows, []byte(from[1:]), columns)
		}
		latest[to] = string(pack(pick(values, columns)))
		if was == latest[to] {
			t.written[to] = t.written[from]
			return err
		}
		t.written[to] = e.seq
		if op == opUpdated && was != "" && !rowops.HasNull(packed(was).values()) {
			t.left[was] = e.seq
		}
		return err
	})
}

// valuesAt returns some columns of a row, packed as the file spells them. They are empty if there is no such row.
func (s *sheet) valuesAt(rows tree.Tree, key []byte, columns []int) (string, error) {
	cells, isThere, err := rows.Get(key)
	if !isThere {
		return "", err
	}
	spelled, err := s.spell(key, cells)
	if err != nil {
		return "", err
	}
	return string(pack(pick(spelled, columns))), nil
}

// doubtOvertaken makes each row unknown whose reference was written before a parent left that key.
func (r *reading) doubtOvertaken(link *table.Link) error {
	parent, child, _ := r.ends(link)
	targets, err := parent.trace(parent.entries, link.TargetColumns)
	maps.DeleteFunc(targets.left, func(_ string, seq int64) bool { return parent.hasTaken(seq) })
	if len(targets.left) == 0 || err != nil {
		return err
	}
	return child.doubtReferences(link, targets.left)
}

// doubtReferences is given the last entry at which a parent left each key.
func (s *sheet) doubtReferences(link *table.Link, left map[string]int64) error {
	written, err := referencesIn(s, s.held, []*table.Link{link})
	if err == nil {
		err = written.addLogged(s, s.entries, link)
	}
	former, movesErr := s.formerKeys()
	if err := errors.Join(err, movesErr); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(written.columns)) {
		target, err := s.valuesAt(s.held, []byte(key), link.ChildColumns)
		if err != nil {
			return err
		}
		if left[target] > written.times[key] {
			s.unknown = append(s.unknown, []byte(cmp.Or(former[key], key)))
		}
	}
	return nil
}

// formerKeys returns those in taken of the rows that have others in held.
func (s *sheet) formerKeys() (map[string]string, error) {
	former := map[string]string{}
	for c, err := range table.DiffByID(tree.Diff(s.taken, s.held)) {
		if err != nil {
			return nil, err
		}
		if c.Moved() {
			former[string(c.NewKey)] = string(c.OldKey)
		}
	}
	return former, nil
}

func (s *sheet) hasTaken(seq int64) bool {
	return s.takenEntries > 0 && seq <= s.entries[s.takenEntries-1].seq
}

// doubtAdopted makes each child of a deleted parent unknown that the file leaves under another, which has moved to that key.
func (r *reading) doubtAdopted(ctx context.Context, link *table.Link, base table.Snapshot) error {
	parent, child, _ := r.ends(link)
	inherited, err := inheritedKeys(link, tree.Diff(parent.taken, parent.held))
	for _, target := range inherited {
		for key, err := range base.Edit().Children(ctx, link, target) {
			cells, _, readErr := child.held.Get(key)
			row, decodeErr := rowops.Decode(child.Layout, key, cells)
			if err := errors.Join(err, readErr, decodeErr); err != nil {
				return err
			}
			if row != nil && rowops.EqualValues(pick(row, link.ChildColumns), target) {
				child.unknown = append(child.unknown, slices.Clone(key))
			}
		}
	}
	return err
}

// inheritedKeys returns the values to refer to that some changes pass from a deleted parent to one that had others.
func inheritedKeys(link *table.Link, changes tree.Changes) (inherited [][]value.Value, err error) {
	ended, reached := map[string]bool{}, map[string]bool{}
	comparer := newComparer(link.Target)
	for c, err := range table.DiffByID(changes) {
		columns, readErr := comparer.changed(c)
		if err := errors.Join(err, readErr); err != nil {
			return nil, err
		}
		if c.Old == nil && !c.ID().ByQuery() || !overlap(columns, link.TargetColumns) {
			continue
		}
		set := reached
		last := rowops.Row{Key: c.NewKey, Data: c.New}
		if c.New == nil {
			set = ended
			last = rowops.Row{Key: c.OldKey, Data: c.Old}
		}
		row, err := rowops.Decode(link.Target, last.Key, last.Data)
		if err != nil {
			return nil, err
		}
		if target := pick(row, link.TargetColumns); !rowops.HasNull(target) {
			set[string(pack(target))] = true
		}
	}
	for _, target := range slices.Sorted(maps.Keys(reached)) {
		if ended[target] {
			inherited = append(inherited, packed(target).values())
		}
	}
	return inherited, nil
}
