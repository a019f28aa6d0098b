package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/twins"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// markTwins puts into a source's base, as unknown, the rows that both sides may have taken from one file. They
// become one tangle, which no split can put back. If each side made the table from the file, the two tables are one if
// they are equal, and otherwise they clash as a whole.
func (m *Merger) markTwins(ctx context.Context, src *source, marker *bases.Marker) error {
	if !slices.ContainsFunc(src.brought, twins.MayBringRows) {
		return nil
	}
	ours, err := m.since.Between(twins.Bringing(), m.graph.Ancestry(src.bases...), m.known)
	if err != nil || !slices.ContainsFunc(src.brought, hasImports) && !slices.ContainsFunc(ours, hasImports) {
		return err
	}
	if m.imports == nil {
		m.imports = twins.NewIndex(m.graph)
	}
	if err := m.imports.Add(ours); err != nil {
		return err
	}
	pairs, err := m.imports.Find(ctx, src.theirs.Commit, src.brought)
	if len(pairs) == 0 || err != nil {
		return err
	}
	return m.markPairs(ctx, src, pairs, whollyReverted(history.Union(ours, src.brought)), marker)
}

func hasImports(c *history.Commit) bool { return c.Fields.HasImports() }

// whollyReverted returns the commits that some others leave reverted with no answer, since an answer may have kept rows.
func whollyReverted(commits []*history.Commit) map[chunk.Hash]bool {
	reverted := history.RevertedAmong(commits)
	for _, c := range commits {
		if !c.Resolutions.IsZero() {
			delete(reverted, c.Reverted())
		}
	}
	return reverted
}

// markTwinsOfRevert is markTwins for a source of Apply, if that undoes a commit.
func (m *Merger) markTwinsOfRevert(ctx context.Context, src *source) error {
	c, parent := src.base.Commit, src.theirs.Commit
	if c == nil || parent == nil || m.ours.Commit == nil || !slices.Contains(c.Parents, parent.Hash) {
		return nil
	}
	later, err := m.graph.Ancestry(c).MissingOf(twins.Bringing(), m.ours.Commit)
	if err != nil || !slices.ContainsFunc(later, hasImports) {
		return err
	}
	index := twins.NewIndex(m.graph)
	copies, err := otherWork{graph: m.graph, heads: m.heads()}.copiesOf(ctx, c)
	if err := errors.Join(err, index.Add(later)); err != nil {
		return err
	}
	src.noteCopies(copies)
	pairs, err := index.FindUndoing(ctx, c, parent)
	if len(pairs) == 0 || err != nil {
		return err
	}
	marker := bases.NewMarker(m.graph, src.base)
	if err := m.markPairs(ctx, src, pairs, whollyReverted(later), marker); err != nil {
		return err
	}
	src.base, err = marker.Base(ctx)
	return err
}

// markPairs marks both copies of each pair, unless one of them adds nothing to the base.
func (m *Merger) markPairs(ctx context.Context, src *source, pairs []twins.Pair, reverted map[chunk.Hash]bool, marker *bases.Marker) error {
	tables, err := m.tablesOf(ctx, src)
	if err != nil {
		return err
	}
	toBase := rowops.NewConverters(tables[Base].Catalog())
	for _, pair := range pairs {
		ours, errOurs := mayAddRows(pair.Ours, tables[Base], tables[Ours], reverted)
		theirs, errTheirs := mayAddRows(pair.Theirs, tables[Base], tables[Theirs], reverted)
		err := errors.Join(errOurs, errTheirs)
		if ours && theirs && err == nil {
			err = errors.Join(src.markCopy(ctx, pair.Ours, toBase, marker), src.markCopy(ctx, pair.Theirs, toBase, marker))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayAddRows reports whether a side may have rows of a copy that the base lacks. Those of an import that stands may be
// there under any keys.
func mayAddRows(c twins.Copy, base, side *table.Editor, reverted map[chunk.Hash]bool) (bool, error) {
	if hasImports(c.Commit) && !reverted[c.Commit.Hash] {
		return true, nil
	}
	before, errBefore := countRows(base, c.Table, c.Keys)
	after, err := countRows(side, c.Table, c.Keys)
	return after > before, errors.Join(errBefore, err)
}

// countRows returns under how many of a table's keys another version has a row.
func countRows(tables *table.Editor, l *table.Layout, keys [][]byte) (found int, err error) {
	to := rowops.NewConverters(tables.Catalog()).From(l)
	if to == nil || !to.SameKeyColumns() {
		return 0, nil
	}
	rows, err := tables.Table(to.To.Name)
	for i := 0; i < len(keys) && err == nil; i++ {
		var cells []byte
		if key, misfit := rowops.ConvertKey(to, keys[i]); misfit == nil {
			cells, err = rows.Get(key)
		}
		if cells != nil {
			found++
		}
	}
	return found, err
}

func (src *source) markCopy(ctx context.Context, c twins.Copy, toBase *rowops.Converters, marker *bases.Marker) error {
	if src.twins == nil {
		src.twins = map[table.ID]map[string]bool{}
	}
	for _, key := range c.Keys {
		d, ok := bases.Doubt{Name: c.Table.Name, Table: c.Table, Keys: [][]byte{key}, Column: -1, Existence: true}.In(toBase)
		if !ok {
			continue
		}
		if src.twins[d.Table.ID] == nil {
			src.twins[d.Table.ID] = map[string]bool{}
		}
		src.twins[d.Table.ID][string(d.Keys[0])] = true
		if err := marker.Mark(ctx, d); err != nil {
			return err
		}
	}
	return nil
}
