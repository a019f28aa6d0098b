package merge

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Sometimes nobody can tell whether what both sides counted is one count or two. Two files that began as one export, for
// example, may be two saves of one sheet, or two people's copies. The base is then made unknown there, so that the sides
// clash.

// markSimilarImports returns the base, unknown wherever a file of ours and another of theirs may hold the same edit.
func (f *actFinder) markSimilarImports(ctx context.Context, base Version, shared history.Acts) (Version, error) {
	var pairs [][2]history.Doing
	theirFiles := unsharedFiles(f.done[Theirs], shared)
	for _, ours := range unsharedFiles(f.done[Ours], shared) {
		for _, theirs := range theirFiles {
			if ours.File.Akin(theirs.File) {
				pairs = append(pairs, [2]history.Doing{ours, theirs})
			}
		}
	}
	if len(pairs) == 0 {
		return base, nil
	}
	return f.markUnknown(ctx, base, func(u *unknownMarker) error {
		for _, pair := range pairs {
			if err := u.files(f.graph.Env, pair[0], pair[1]); err != nil {
				return err
			}
		}
		return nil
	})
}

func unsharedFiles(done, shared history.Acts) (files []history.Doing) {
	for act, d := range done {
		if d.File != nil && d.Times != shared[act].Times {
			files = append(files, d)
		}
	}
	return files
}

// markAllCounts is for a base that lacks an act, because it is that of a commit which was copied and never merged. Any
// count that both sides changed may have come from there, and so may whatever the other acts changed.
func (f *actFinder) markAllCounts(ctx context.Context, base Version) (Version, error) {
	ours, err := f.editor.Snapshot(ctx)
	if err != nil {
		return Version{}, err
	}
	var changes [3]table.Delta
	for side, v := range [...]Version{Base: base, Ours: {Data: &ours}, Theirs: f.theirs} {
		if changes[side], err = f.base.ChangesTo(ctx, f.graph, v); err != nil {
			return Version{}, err
		}
	}
	return f.markUnknown(ctx, base, func(u *unknownMarker) error {
		if err := u.countsInBoth(changes[Ours], changes[Theirs]); err != nil {
			return err
		}
		return u.each(changes[Base], func(rows *table.Rows, key []byte, was, now *table.Row) error {
			if now == nil {
				return rows.Set(key, rowops.UnknownRow(rows.Layout))
			}
			return rowops.MarkUnknown(rows, key, changedCounters(rows.Layout, was, now))
		})
	})
}

// markDecidedCounts marks as unknown the counts that one side takes back, if the other side has settled a clash over them since.
// Its decision may have taken them away already.
func (f *actFinder) markDecidedCounts(ctx context.Context, base Version, shared history.Acts, side Side) (Version, error) {
	merges := slices.DeleteFunc(slices.Clone(f.commits[side.Other()]), func(c *history.Commit) bool { return !hasDecisions(c) })
	if len(merges) == 0 {
		return base, nil
	}
	undone := f.unshared(side, shared)
	maps.DeleteFunc(undone, func(_ history.Act, d history.Doing) bool { return d.Times > 0 || d.File != nil })
	patches, err := newRedoPlan(f.graph, undone, f.known).patches()
	if err != nil {
		return Version{}, err
	}
	for _, p := range patches {
		joins, err := mergesThatJoin(f.graph, merges, p.from.Commit)
		if err != nil {
			return Version{}, err
		}
		if len(joins) == 0 {
			continue
		}
		decided, err := f.decisionsIn(joins, nil)
		if err != nil {
			return Version{}, err
		}
		changes, err := p.from.ChangesTo(ctx, f.graph, p.to)
		if err != nil {
			return Version{}, err
		}
		if base, err = f.markUnknown(ctx, base, func(u *unknownMarker) error { return u.countsDecided(changes, decided) }); err != nil {
			return Version{}, err
		}
	}
	return base, nil
}

// markCopiedCounts marks as unknown the counts of a side's commits that the other side has copied, where either has settled
// a clash too. The decision may have kept or dropped the count, whatever the acts add up to.
func (f *actFinder) markCopiedCounts(ctx context.Context, base Version, side Side) (Version, error) {
	merges := slices.DeleteFunc(slices.Concat(f.commits[Ours], f.commits[Theirs]), func(c *history.Commit) bool { return !hasDecisions(c) })
	if len(merges) == 0 {
		return base, nil
	}
	copied, err := copiedBy(f.commits[side.Other()], f.commits[side])
	if len(copied) == 0 || err != nil {
		return base, err
	}
	decided, err := f.decisionsIn(merges, nil)
	if err != nil {
		return Version{}, err
	}
	return f.markCountsOf(ctx, base, copied, decided)
}

// markCountsOf marks as unknown the counts that these commits changed, where they were decided on.
func (f *actFinder) markCountsOf(ctx context.Context, base Version, commits []*history.Commit, decided *decisions) (Version, error) {
	return f.markUnknown(ctx, base, func(u *unknownMarker) error {
		for _, c := range commits {
			changes, err := f.graph.OwnDelta(ctx, c)
			if err == nil {
				err = u.countsDecided(changes, decided)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// copiedBy returns the ordinary commits among others whose acts some commits record.
func copiedBy(commits, others []*history.Commit) ([]*history.Commit, error) {
	named := map[chunk.Hash]bool{}
	for _, c := range commits {
		acts, err := c.Acts()
		if err != nil {
			return nil, err
		}
		for act := range acts {
			named[act.Commit] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(others), func(c *history.Commit) bool { return !named[c.Hash] || len(c.Parents) != 1 }), nil
}

// mergesThatJoin returns the merges that have a commit from some of their parents, and not from all.
func mergesThatJoin(g *history.Graph, merges []*history.Commit, c *history.Commit) (joins []*history.Commit, err error) {
	for i := 0; c != nil && i < len(merges); i++ {
		has := map[bool]bool{}
		for _, h := range merges[i].Parents {
			parent, err := g.Load(h)
			if err != nil {
				return nil, err
			}
			contained, err := g.IsAncestor(c, parent)
			if err != nil {
				return nil, err
			}
			behind, err := g.WorkBehind(parent)
			if err != nil {
				return nil, err
			}
			has[contained] = true
			if parent.WaitsForReview() && slices.ContainsFunc(behind, func(held *history.Commit) bool { return held.Hash == c.Hash }) {
				has[false] = true // the other parents have the commit, but not the rows that were held
			}
		}
		if len(has) > 1 {
			joins = append(joins, merges[i])
		}
	}
	return joins, nil
}

// An unknownMarker marks cells and rows of a base as unknown. The order in which it does so makes no difference.
type unknownMarker struct {
	editor *table.Editor
	toBase *rowops.Converters
}

// markUnknown returns a version as mark leaves it.
func (m *Merger) markUnknown(ctx context.Context, v Version, mark func(*unknownMarker) error) (Version, error) {
	data, err := v.Snapshot(ctx, m.graph)
	if err != nil {
		return Version{}, err
	}
	u := &unknownMarker{data.Edit(), rowops.NewConverters(data.Catalog)}
	if err := mark(u); err != nil {
		return Version{}, err
	}
	data, err = u.editor.Snapshot(ctx)
	v.HasUnknownCells = true
	return v.With(data, nil), err
}

// editsOf returns a file's edits as changes to its table.
func editsOf(env *table.Env, file *history.FileEdits) table.Delta {
	rows := tree.Diff(env.Trees.Open(file.Before), env.Trees.Open(file.After))
	return table.Delta{Tables: []table.TableDelta{{From: file.Layout, To: file.Layout, Rows: rows}}}
}

func (u *unknownMarker) files(env *table.Env, ours, theirs history.Doing) error {
	edits := [...]table.Delta{editsOf(env, ours.File), editsOf(env, theirs.File)}
	if err := u.countsInBoth(edits[0], edits[1]); err != nil {
		return err
	}
	switch {
	case ours.Times < 0 || theirs.Times < 0:
		return nil
	case ours.File.MadeUpKeys && theirs.File.MadeUpKeys:
		return u.similarNewRows(edits[0], edits[1])
	}
	return u.correctedNewRows(edits[0], edits[1])
}

// each visits a delta's changes to the tables that the base has, in the base's layouts.
func (u *unknownMarker) each(delta table.Delta, visit func(rows *table.Rows, key []byte, was, now *table.Row) error) error {
	for _, t := range delta.Tables {
		to := u.toBase.From(t.To)
		if to == nil {
			continue
		}
		rows, err := u.editor.Table(to.To.Name)
		if err != nil {
			return err
		}
		reader := rowops.NewChangeReader(to.To)
		for change, err := range rowops.ConvertChanges(to, t.Rows) {
			was, now, err := reader.Read(change, err)
			if err == nil {
				err = visit(rows, change.Key, was, now)
			}
			if err != nil && !errors.Is(err, table.ErrRekey) { // under another key, the base has none of these rows
				return err
			}
		}
	}
	return nil
}

// A cellPlace is one cell of one table.
type cellPlace struct {
	table  *table.Layout
	key    string
	column int
}

// countsInBoth marks as unknown each COUNTER cell that both deltas change.
func (u *unknownMarker) countsInBoth(first, second table.Delta) error {
	changed := map[cellPlace]bool{}
	err := u.each(first, func(rows *table.Rows, key []byte, was, now *table.Row) error {
		for _, i := range changedCounters(rows.Layout, was, now) {
			changed[cellPlace{rows.Layout, string(key), i}] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	return u.each(second, func(rows *table.Rows, key []byte, was, now *table.Row) error {
		both := slices.DeleteFunc(changedCounters(rows.Layout, was, now), func(i int) bool {
			return !changed[cellPlace{rows.Layout, string(key), i}]
		})
		return rowops.MarkUnknown(rows, key, both)
	})
}

// countsDecided marks each COUNTER cell that a delta changes, and that a decision was about.
func (u *unknownMarker) countsDecided(delta table.Delta, decided *decisions) error {
	cells, err := u.decidedCounts(delta, decided)
	if err != nil {
		return err
	}
	return u.markCells(cells)
}

// decidedCounts returns the COUNTER cells that a delta changes or removes, and that a decision was about.
func (u *unknownMarker) decidedCounts(delta table.Delta, decided *decisions) (map[cellPlace]bool, error) {
	cells := map[cellPlace]bool{}
	return cells, u.each(delta, func(rows *table.Rows, key []byte, was, now *table.Row) error {
		if now == nil {
			was, now = nil, was
		}
		row, _, err := rowops.KeyAsJSON(rows.Layout, key)
		for _, i := range changedCounters(rows.Layout, was, now) {
			if decided.places.covers(rows.Layout, string(row), i) {
				cells[cellPlace{rows.Layout, string(key), i}] = true
			}
		}
		return err
	})
}

func (u *unknownMarker) markCells(cells map[cellPlace]bool) error {
	for cell := range cells {
		rows, err := u.editor.Table(cell.table.Name)
		if err != nil {
			return err
		}
		if err := rowops.MarkUnknown(rows, []byte(cell.key), []int{cell.column}); err != nil {
			return err
		}
	}
	return nil
}

func changedCounters(l *table.Layout, was, now *table.Row) []int {
	return slices.DeleteFunc(rowops.CellColumns(l), func(i int) bool {
		return l.Columns[i].Type.Kind != value.KindCounter || !rowops.Wrote(was, now, i)
	})
}
