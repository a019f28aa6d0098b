package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/storage/chunk"
)

// Two curators may settle the same clash, each in a merge commit of their own. A decision is an act too: if both take
// a count away, or bring a row back, that must happen once. So each side's view is worked out, which is the work that
// the sides have in common with that side's decisions and nothing else. Where the views agree, that is the base.

// decisions are what one side decided.
type decisions struct {
	// merges are the commits that hold the decisions.
	merges []*history.Commit
	places decidedPlaces
	// beyondCells says that it settled more than cells, which may bring back rows or definitions that no conflict row names.
	beyondCells bool
	// counted says that somebody may also have counted while one of the merges was open.
	counted bool
	// rejectsOwn says that it may have turned down work which the other side lacks.
	rejectsOwn bool
	view       Version
}

// countDecisionsOnce puts what both sides decided alike in a source's base.
func (m *Merger) countDecisionsOnce(ctx context.Context, src *source) error {
	if !slices.ContainsFunc(src.brought, hasDecisions) {
		return nil
	}
	own, err := m.commitsSince(src.bases)
	if err != nil || !slices.ContainsFunc(own, hasDecisions) {
		return err
	}
	rejectsOwn := map[chunk.Hash]bool{}
	if own, err = m.sharedDecisions(own, src.bases, rejectsOwn); err != nil {
		return err
	}
	brought, err := m.sharedDecisions(src.brought, src.bases, rejectsOwn)
	if err != nil {
		return err
	}
	theirs, err := m.decisionsIn(brought, nil)
	if err != nil {
		return err
	}
	ours, err := m.decisionsIn(own, theirs)
	if err != nil || len(ours.merges) == 0 {
		return err
	}
	if theirs, err = m.decisionsIn(brought, ours); err != nil {
		return err
	}
	for _, s := range [...]*decisions{ours, theirs} {
		s.rejectsOwn = slices.ContainsFunc(s.merges, func(c *history.Commit) bool { return rejectsOwn[c.Hash] })
		if s.view, err = m.viewOf(ctx, src, s); err != nil {
			return err
		}
	}
	src.base, err = m.agreedBase(ctx, src.base, ours, theirs)
	return err
}

// hasDecisions reports whether a commit is a merge in which somebody settled a clash.
func hasDecisions(c *history.Commit) bool { return len(c.Parents) > 1 && !c.Resolutions.IsZero() }

// decisionsIn reads the decisions in commits. If another side is given, it passes over the merges that were about
// nothing which that side decided.
func (m *Merger) decisionsIn(commits []*history.Commit, other *decisions) (*decisions, error) {
	s := &decisions{places: decidedPlaces{}}
	for _, c := range commits {
		if !hasDecisions(c) {
			continue
		}
		places, err := placesIn(m.graph, c)
		if err != nil {
			return nil, err
		}
		if other != nil && !slices.ContainsFunc(places, other.places.mayMeet) {
			continue
		}
		s.merges = append(s.merges, c)
		s.counted = s.counted || len(c.Fields.Tagged(history.TagOnlyDecided)) == 0
		for _, place := range places {
			s.places[place.row] = append(s.places[place.row], place)
			s.beyondCells = s.beyondCells || place.kind != record.Cell.String()
		}
	}
	return s, nil
}

// viewOf joins a side's merges with a source's bases, and undoes all the work in them that the bases lack.
func (m *Merger) viewOf(ctx context.Context, src *source, decided *decisions) (Version, error) {
	all := slices.Concat(decided.merges, src.bases)
	known := m.graph.Ancestry(all...)
	heads, err := known.Bases(all...)
	if err != nil {
		return Version{}, err
	}
	joined, err := m.baseOf(ctx, heads)
	if err != nil {
		return Version{}, err
	}
	extra, err := m.graph.Ancestry(src.bases...).Missing(heads...)
	if err != nil {
		return Version{}, err
	}
	undo := history.Acts{}
	if err := undo.AddCommits(extra, -1); err != nil {
		return Version{}, err
	}
	undo.AddAll(joined.Twice, 1)
	undo.AddAll(src.base.Twice, -1)
	for _, c := range extra {
		if len(c.Parents) > 1 {
			undo.Add(history.Act{Commit: c.Hash}, history.Doing{Times: 1}) // a merge's own act is its decisions, which stay
		}
	}
	view, _, err := m.redo(ctx, joined, undo, known)
	if err != nil {
		return Version{}, err
	}
	if view, err = m.movingFrom(ctx, view, heads[0]); err != nil || !decided.rejectsOwn {
		return view, err
	}
	return m.markRejectedCounts(ctx, src.base, joined, view, decided)
}

// movingFrom returns a version whose moves name the commit that they start from, so that it can stand in for another.
func (m *Merger) movingFrom(ctx context.Context, v Version, start *history.Commit) (Version, error) {
	data, err := v.Snapshot(ctx, m.graph)
	if err != nil {
		return Version{}, err
	}
	at, err := positionOf(m.graph, start, data.Moves)
	if err != nil {
		return Version{}, err
	}
	e := data.Edit()
	if err := e.StartMovesFrom(ctx, at.commit.Hash); err != nil {
		return Version{}, err
	}
	data, err = e.Snapshot(ctx)
	return v.With(data, nil), err
}
