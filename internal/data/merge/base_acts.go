package merge

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A three-way merge takes the changes of the two sides for separate work. That is wrong where both did one act, such as
// reverting the same commit or importing the same file: a count would change twice. Such an act is therefore done in the
// base too, as if a common ancestor had done it. Everything else about the merge stays the same.

// An actFinder finds the acts that two sides share.
type actFinder struct {
	*Merger
	base, theirs Version
	// done holds the acts that lead from the base to each side.
	done [3]history.Acts
	// commits are those that each side has and the base lacks.
	commits [3][]*history.Commit
	// known holds the commits that every laptop which makes this merge has.
	known *history.Ancestry
}

// countActsOnce puts the acts that both sides did in a source's base, and notes them as counted twice.
func (m *Merger) countActsOnce(ctx context.Context, src *source) error {
	hasActs := slices.ContainsFunc(src.brought, func(c *history.Commit) bool { return c.Fields.HasActs() || hasDecisions(c) })
	if !hasActs && len(src.base.Twice) == 0 && !m.markedSince(src, history.Copies) {
		return nil
	}
	if apart, err := m.hasOnlyOwnImports(src); apart || err != nil {
		return err
	}
	own, err := m.commitsSince(src.bases)
	if err != nil {
		return err
	}
	f := &actFinder{Merger: m, base: src.base, theirs: src.theirs, known: m.graph.Ancestry(append(m.heads(), src.theirs.Commit)...)}
	f.commits[Ours] = own
	f.commits[Theirs] = src.brought
	for _, side := range [...]Side{Ours, Theirs} {
		f.done[side] = history.Acts{}
		if err := f.done[side].AddCommits(f.commits[side], 1); err != nil {
			return err
		}
		f.done[side].AddAll(src.base.Twice, 1)
	}
	f.done[Ours].AddAll(m.twice(), -1)
	if src.base, src.twice, err = f.run(ctx); err != nil {
		return err
	}
	// Each side has taken away what the bases did twice, and so that has been taken away twice.
	src.twice.AddAll(src.base.Twice, -1)
	return nil
}

// countAppliedActsOnce is countActsOnce for Apply, whose base need not be an ancestor of the sides. It returns the acts that lead
// from the base to theirs.
func (m *Merger) countAppliedActsOnce(ctx context.Context, src *source) (_ history.Acts, err error) {
	f := &actFinder{Merger: m, base: src.base, theirs: src.theirs, known: m.graph.Ancestry(m.heads()...)}
	if f.done[Theirs], err = src.base.ActsTo(m.graph, src.theirs); err != nil || len(f.done[Theirs]) == 0 {
		return nil, err
	}
	if f.done[Ours], err = src.base.ActsTo(m.graph, m.ours); err != nil {
		return nil, err
	}
	if src.base.Commit != nil {
		if f.commits[Ours], err = m.commitsSince([]*history.Commit{src.base.Commit}); err != nil {
			return nil, err
		}
	}
	if src.base, src.twice, err = f.run(ctx); err == nil && len(src.twice) > 0 {
		src.base, err = f.markOverruledActs(ctx, src.base, src.twice)
	}
	return f.done[Theirs], err
}

// twice returns the acts that the sources have brought a second time.
func (m *Merger) twice() history.Acts {
	sum := history.Acts{}
	for _, src := range m.sources {
		sum.AddAll(src.twice, 1)
	}
	return sum
}

// heads returns the commits that are merged so far.
func (m *Merger) heads() []*history.Commit {
	heads := []*history.Commit{m.ours.Commit}
	for _, src := range m.sources {
		heads = append(heads, src.theirs.Commit)
	}
	return slices.DeleteFunc(heads, func(c *history.Commit) bool { return c == nil })
}

// commitsSince returns the commits of ours and of the earlier sources that the bases lack.
func (m *Merger) commitsSince(bases []*history.Commit) ([]*history.Commit, error) {
	return m.graph.Ancestry(bases...).Missing(m.heads()...)
}

// markedSince reports whether either side may have a commit with a mark that the source's bases lack.
func (m *Merger) markedSince(src *source, mark history.Mark) bool {
	var inBase uint64
	for _, c := range src.bases {
		inBase = max(inBase, c.Marked(mark))
	}
	return m.ours.Commit.Marked(mark) > inBase || m.marked[mark] || brings(src, mark)
}

func brings(src *source, mark history.Mark) bool {
	return slices.ContainsFunc(src.brought, func(c *history.Commit) bool { return c.Is(mark) })
}

// run returns the base with the shared acts done in it, and those acts.
func (f *actFinder) run(ctx context.Context) (Version, history.Acts, error) {
	catalog, err := f.base.Catalog(f.graph)
	if err != nil {
		return Version{}, nil, err
	}
	scopes := scopesOf(catalog, f.done[Ours], f.done[Theirs])
	everywhere := f.shared(scopes[0])
	twice := maps.Clone(everywhere)
	for _, s := range scopes[1:] {
		// What is shared in all tables holds for this one too, so only the difference is noted for it.
		twice.AddAll(f.shared(s).Within(s.has, s.table), 1)
		twice.AddAll(everywhere.Within(s.has, s.table), -1)
	}
	base, whole, err := f.redo(ctx, f.base, twice, f.known)
	if err == nil && !whole {
		base, err = f.markAllCounts(ctx, base)
	}
	if err == nil {
		base, err = f.markSimilarImports(ctx, base, twice)
	}
	if err == nil {
		base, err = f.markDecidedImports(ctx, base)
	}
	if err == nil {
		base, err = f.markContestedCounts(ctx, base)
	}
	for _, side := range [...]Side{Ours, Theirs} {
		if err == nil {
			base, err = f.markDecidedCounts(ctx, base, twice, side)
		}
		if err == nil {
			base, err = f.markRejectedCounts(ctx, base, side)
		}
		if err == nil {
			base, err = f.markCopiedCounts(ctx, base, side)
		}
		if err == nil {
			base, err = f.markUnknownDecisions(ctx, base, twice, side)
		}
	}
	return base, twice, err
}

// A scope is one table that a side restored by itself or, if table is zero, all the others.
type scope struct {
	table history.TableRef
	has   func(history.TableRef) bool
}

// scopesOf returns the scope of the other tables, and then that of each table in which alone a commit's act was done.
func scopesOf(base *table.Catalog, sums ...history.Acts) []scope {
	nameOf := func(ref history.TableRef) string {
		if l := ref.In(base); l != nil {
			return table.Fold(l.Name)
		}
		return table.Fold(ref.Name)
	}
	labelled := history.Acts{}
	for _, sum := range sums {
		for act := range sum {
			labelled[history.Act{Table: act.Table}] = history.Doing{}
		}
	}
	named := map[string]bool{}
	scopes := []scope{{has: func(ref history.TableRef) bool { return !named[nameOf(ref)] }}}
	for _, act := range labelled.Sorted() {
		name := nameOf(act.Table)
		if act.Table != (history.TableRef{}) && !named[name] {
			named[name] = true
			scopes = append(scopes, scope{act.Table, func(ref history.TableRef) bool { return nameOf(ref) == name }})
		}
	}
	return scopes
}

// shared returns the acts that both sides did in a scope, or both undid.
func (f *actFinder) shared(s scope) history.Acts {
	shared := history.Acts{}
	ours := f.done[Ours].Within(s.has, history.TableRef{})
	for act, theirs := range f.done[Theirs].Within(s.has, history.TableRef{}) {
		switch own := ours[act].Times; {
		case own > 0 && theirs.Times > 0:
			shared.Add(act, history.Doing{Times: min(own, theirs.Times), File: theirs.File})
		case own < 0 && theirs.Times < 0:
			shared.Add(act, history.Doing{Times: max(own, theirs.Times), File: theirs.File})
		}
	}
	return shared
}
