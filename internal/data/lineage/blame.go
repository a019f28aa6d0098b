package lineage

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Blame returns, for each column of the row with this key, the commit that gave the cell its value. It is nil if the
// newest commit has no such row.
//
// A merge is named only for a value that none of its parents has, such as the sum in a counter. If several have it,
// the newest of their writers is named, unless the first parent has that commit and names another, or it is a merge that
// only repeats an edit.
// A rename or a change of type writes no cell, and a new key writes only the key.
func (l *Lineage) Blame(ctx context.Context, key []value.Value) ([]*history.Commit, error) {
	return l.BlameAt(ctx, l.encodeKey(l.eras[l.head.Catalog], key))
}

// BlameAt is Blame for an encoded key, which may be a hidden one.
func (l *Lineage) BlameAt(ctx context.Context, key []byte) ([]*history.Commit, error) {
	c, err := l.courseOf(ctx, key)
	if err != nil {
		return nil, err
	}
	if err := c.findStrangers(ctx); err != nil {
		return nil, err
	}
	newest := c.traces[0]
	writers := make([][]*history.Commit, len(newest.stages))
	for i, s := range newest.stages {
		t := cmp.Or(c.at(s), newest)
		if t.states[i].cells == nil {
			continue
		}
		if writers[i], err = t.writers(c, i, writers); err != nil {
			return nil, err
		}
	}
	return writers[len(writers)-1], nil
}

// writers returns who wrote each cell of the row in stage i, given the same for all earlier stages of its course.
func (t *trace) writers(c *course, i int, earlier [][]*history.Commit) ([]*history.Commit, error) {
	s, cells := t.stages[i], t.states[i].cells
	parents := c.sourcesOf(s, t)
	if shared := t.sharedWriters(s, parents, cells, earlier); shared != nil {
		return shared, nil
	}
	now, err := valuesIn(s.layout, t.keys[s.era], cells, s.layout)
	if err != nil {
		return nil, err
	}
	list := make([]*history.Commit, len(s.layout.Columns))
	for _, parent := range parents {
		was, err := c.rowBefore(s, parent, t)
		if err != nil {
			return nil, err
		}
		if was == nil {
			continue
		}
		for column, source := range table.MatchColumns(parent.layout, s.layout) {
			if source >= 0 && was[column].Equal(now[column]) {
				list[column], err = t.better(s, list[column], earlier[parent.place][source])
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return list, t.nameTheRest(c, s, list, earlier)
}

// rowBefore returns a parent's row in a stage's columns. If the parent lacks the row, it is the one that has its key in t, or nil.
func (c *course) rowBefore(s, parent *stage, t *trace) ([]value.Value, error) {
	if then := c.at(parent); then != nil {
		t = then
	} else if c.at(s) != nil && c.isStranger(t.keys[parent.era], t.states[parent.place].cells) {
		return nil, nil
	} else if cells, err := t.carried(parent, s); cells == nil || err != nil {
		return nil, err
	}
	return valuesIn(parent.layout, t.keys[parent.era], t.states[parent.place].cells, s.layout)
}

// valuesIn is present, for a row of one layout in the columns of another.
func valuesIn(from *table.Layout, key, cells []byte, to *table.Layout) ([]value.Value, error) {
	return (&Lineage{Layout: to}).present(&era{layout: from, sources: table.MatchColumns(from, to)}, key, cells)
}

// nameTheRest names a writer for each cell that no parent has. That is the commit itself, unless it is a decision that has
// given back what a deletion removed.
func (t *trace) nameTheRest(c *course, s *stage, list []*history.Commit, earlier [][]*history.Commit) (err error) {
	for column := range list {
		if newest := slices.Index(s.sources, column); list[column] == nil && newest >= 0 && !s.Resolutions.IsZero() {
			if list[column], err = t.writerOfRemoved(c, s, newest, earlier); err != nil {
				return err
			}
		}
		list[column] = cmp.Or(list[column], s.Commit)
	}
	return nil
}

// writerOfRemoved returns who had written a stage's value when its row or its column was removed, or nil. The column is
// the newest layout's.
func (t *trace) writerOfRemoved(c *course, s *stage, column int, earlier [][]*history.Commit) (*history.Commit, error) {
	now, err := t.present(s.era, t.keys[s.era], t.states[s.place].cells)
	seen := map[*stage]bool{}
	for queue := slices.Clone(t.sourcesOf(s)); len(queue) > 0 && err == nil; queue = queue[1:] {
		from := queue[0]
		under := cmp.Or(c.at(from), t)
		var then []value.Value
		then, err = t.present(from.era, under.keys[from.era], under.states[from.place].cells)
		switch {
		case seen[from]:
		case then == nil || from.sources[column] < 0:
			queue = append(queue, t.sourcesOf(from)...)
		case then[column].Equal(now[column]):
			return earlier[from.place][from.sources[column]], nil
		case from.Holding() != nil && from.TurnsDown() && c.at(from.parents[0]) == nil: // it turns the row's deletion down
			queue = append(queue, from.parents[0])
		}
		seen[from] = true
	}
	return nil, err
}

// sourcesOf is that of a trace. Under an older key it has only the stages with the row, since the newest key may be another's there.
func (c *course) sourcesOf(s *stage, t *trace) []*stage {
	if t == c.traces[0] {
		return t.sourcesOf(s)
	}
	return slices.DeleteFunc(slices.Clone(t.sourcesOf(s)), func(source *stage) bool { return c.at(source) == nil })
}

// sourcesOf returns the stages from which one has its cells. Those are its parents, but a commit of a split only puts
// rows as they were in its backlog's bases, or at its tip.
func (t *trace) sourcesOf(s *stage) []*stage {
	h := s.Holding()
	if h == nil {
		return s.parents
	}
	from := []chunk.Hash{h.Tip}
	if !h.Waits {
		from = append(from, h.Bases...)
	}
	var sources []*stage
	for _, hash := range from {
		sources = append(sources, t.byHash[hash])
	}
	return sources
}

// better returns which of two writers of a value is to be named in a stage. The first is an earlier parent's, or nil.
func (t *trace) better(s *stage, first, other *history.Commit) (*history.Commit, error) {
	if first == nil {
		return other, nil
	}
	// A merge that only repeats an edit has no mark for the row, so a shortcut may pass over it.
	if history.NewestFirst(other, first) >= 0 || t.states[t.byHash[other.Hash].place].borrowed {
		return first, nil
	}
	if passedOver, err := t.graph.IsAncestor(other, s.parents[0].Commit); passedOver && s.Holding() == nil || err != nil {
		return first, err
	}
	return other, nil
}

// sharedWriters returns the writers of the row in the parents of s, if they and s all agree. Most stages end here.
func (t *trace) sharedWriters(s *stage, parents []*stage, cells []byte, earlier [][]*history.Commit) (shared []*history.Commit) {
	for _, parent := range parents {
		if parent.era != s.era || !tree.SameValue(t.states[parent.place].cells, cells) || shared != nil && !slices.Equal(shared, earlier[parent.place]) {
			return nil
		}
		shared = earlier[parent.place]
	}
	return shared
}
