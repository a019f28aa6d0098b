package lineage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A change of schema can alter values without an edit: a new column gets its default, and a new type may respell a value.
// Each row that it alters has a version in that commit, so that a row's last version is always the row.

// rewrites reports whether a stage's schema may give rows values, in the newest layout's columns, that its base's rows lack.
func (l *Lineage) rewrites(s *stage) bool {
	from := s.base()
	if from == nil || from.era == s.era || from.layout == nil || s.layout == nil || s.Holding() != nil {
		return false
	}
	for newest := range s.sources {
		if l.rewritesColumn(s, newest) {
			return true
		}
	}
	return false
}

// rewritesColumn is rewrites for one column of the newest layout.
func (l *Lineage) rewritesColumn(s *stage, newest int) bool {
	from := s.base()
	source, at := from.sources[newest], s.sources[newest]
	if at < 0 { // its values are gone for good if the newest layout only has its namesake
		return source >= 0 && from.layout.Columns[source].ID != l.Layout.Columns[newest].ID
	}
	column := s.layout.Columns[at]
	if source < 0 {
		return len(column.Fill) > 0
	}
	// Older rows are shown in the newest type, so a change to that very type shows nothing new.
	return column.Type != from.layout.Columns[source].Type && column.Type != l.Layout.Columns[newest].Type
}

// drops reports whether a stage's own work drops the table, and makes whether it makes it.
func (s *stage) drops() bool { return s.isWork() && s.layout == nil && s.base().layout != nil }
func (s *stage) makes() bool { return s.isWork() && s.layout != nil && s.base().layout == nil }

func (s *stage) isWork() bool { return len(s.parents) == 1 && s.Holding() == nil }

// visitDropped yields the deletion of the wanted rows by a stage that drops the table, if that was made again afterwards.
// Otherwise a merge has kept the table, and the rows never went.
func (v *versions) visitDropped(ctx context.Context, s *stage, yield func(Version, error) bool) (more bool, err error) {
	if remade, err := v.isRemadeAfter(s); !remade || err != nil {
		return true, err
	}
	from := s.base()
	rows, err := v.rowsIn(ctx, s.Against(), from.era)
	if err != nil {
		return false, err
	}
	for old, err := range under(v.prefixIn(from.era), rows) {
		version := Version{Commit: s.Commit, Key: bytes.Clone(old.Key)}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			version.Old, err = v.present(from.era, old.Key, old.New)
		}
		if err != nil || v.wanted(version) && !yield(version, nil) {
			return false, err
		}
	}
	return true, nil
}

func (v *versions) isRemadeAfter(drop *stage) (bool, error) {
	for _, s := range v.stages {
		if !s.makes() {
			continue
		}
		if isLater, err := v.graph.IsAncestor(drop.Commit, s.Commit); isLater || err != nil {
			return isLater, err
		}
	}
	return false, nil
}

// A rewrite has the wanted rows before and after a stage that rewrites them. If that is a merge, others has its other parents' rows.
type rewrite struct {
	before tree.Changes
	after  finder
	others map[*stage]finder
}

// A finder returns the cells of the row with a key.
type finder func(key []byte) (cells []byte, ok bool, err error)

func (v *versions) visitRewritten(ctx context.Context, s *stage, yield func(Version, error) bool) (more bool, err error) {
	if s.drops() {
		return v.visitDropped(ctx, s, yield)
	}
	r, err := v.rewriteOf(ctx, s)
	if err != nil {
		return false, err
	}
	converter := table.NewLenientConverter(s.base().layout, s.layout)
	for old, err := range r.before {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		version, err := v.unedited(s, r.after, converter, old)
		if err != nil {
			return false, err
		}
		if version.New == nil || !v.wanted(version) {
			continue
		}
		if isNew, err := v.givesNewValue(version, r.others); err != nil || isNew && !yield(version, nil) {
			return false, err
		}
	}
	return true, nil
}

// unedited returns what a stage's schema has made of a row, or nothing if the row was edited too.
func (l *Lineage) unedited(s *stage, after finder, converter *table.Converter, old tree.Change) (Version, error) {
	key, carried, err := converter.Row(old.Key, old.New)
	if errors.Is(err, table.ErrRekey) {
		return Version{}, nil
	}
	if err != nil {
		return Version{}, err
	}
	cells, ok, err := after(key)
	if !ok || err != nil || !bytes.Equal(cells, carried) {
		return Version{}, err
	}
	was, wasErr := l.present(s.base().era, old.Key, old.New)
	now, nowErr := l.present(s.era, key, cells)
	return Version{Commit: s.Commit, Key: bytes.Clone(key), Old: was, New: now}, cmp.Or(wasErr, nowErr)
}

// givesNewValue reports whether a version has a value that neither the old row nor another parent has.
func (l *Lineage) givesNewValue(version Version, others map[*stage]finder) (bool, error) {
	known := [][]value.Value{version.Old}
	for parent, find := range others {
		cells, _, findErr := find(version.Key)
		row, err := l.present(parent.era, version.Key, cells)
		if err := cmp.Or(findErr, err); err != nil {
			return false, err
		}
		known = append(known, row)
	}
	for i, now := range version.New {
		if !slices.ContainsFunc(known, func(row []value.Value) bool { return row != nil && row[i].Equal(now) }) {
			return true, nil
		}
	}
	return false, nil
}

// rewriteOf builds snapshots, unless one row is wanted and its trace has it.
func (v *versions) rewriteOf(ctx context.Context, s *stage) (rewrite, error) {
	from := s.base()
	var prefix []byte
	if from.sameKeys && s.sameKeys {
		if v.row != nil {
			return v.row.rewriteOf(s), nil
		}
		prefix = v.prefixIn(from.era)
	}
	others := map[*stage]finder{}
	for commit, parent := range s.otherParents() {
		rows, err := v.rowsIn(ctx, commit, parent.era)
		if err != nil {
			return rewrite{}, err
		}
		others[parent] = rows.Get
	}
	before, beforeErr := v.rowsIn(ctx, s.Against(), from.era)
	after, afterErr := v.rowsIn(ctx, s.Hash, s.era)
	return rewrite{before: under(prefix, before), after: after.Get, others: others}, cmp.Or(beforeErr, afterErr)
}

func (t *trace) rewriteOf(s *stage) rewrite {
	in := func(s *stage) finder {
		cells := t.states[s.place].cells
		return func([]byte) ([]byte, bool, error) { return cells, cells != nil, nil }
	}
	before := func(yield func(tree.Change, error) bool) {
		if cells := t.states[s.base().place].cells; cells != nil {
			yield(tree.Change{Key: t.keys[s.base().era], New: cells}, nil)
		}
	}
	others := map[*stage]finder{}
	for _, parent := range s.otherParents() {
		others[parent] = in(parent)
	}
	return rewrite{before: before, after: in(s), others: others}
}

// otherParents returns, by their commits, the parents apart from its base that encode keys as a stage does.
func (s *stage) otherParents() map[chunk.Hash]*stage {
	others := map[chunk.Hash]*stage{}
	for i, parent := range s.parents {
		if s.Parents[i] != s.Against() && parent.layout != nil && table.NewConverter(parent.layout, s.layout).SameKeys() {
			others[s.Parents[i]] = parent
		}
	}
	return others
}

// rowsIn returns the table's rows in a commit of era e. It builds that commit's snapshot.
func (l *Lineage) rowsIn(ctx context.Context, commit chunk.Hash, e *era) (tree.Tree, error) {
	none := l.graph.Env.Trees.Open(chunk.Hash{})
	c, err := l.graph.Load(commit)
	if err != nil || e.layout == nil {
		return none, err
	}
	data, err := l.graph.Snapshot(ctx, c)
	if err != nil {
		return none, err
	}
	return data.At(e.position).Rows, nil
}
