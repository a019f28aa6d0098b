package dispute

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Two answers may be about one row, and know it by different keys. So they also meet if any moves connect their keys,
// whether or not those moves stand.

// A chain is some keys that moves connect, and each side's answers about those.
type chain struct {
	keys    [][]byte
	answers [3]answers
}

// markMoved marks where answers meet in that way.
func (m Merge) markMoved(ctx context.Context, ours, theirs answers) error {
	ties, err := m.movesAround(ours, theirs)
	if ties == nil || err != nil {
		return err
	}
	finder := chainFinder{ties: ties, trails: map[*table.Layout]*moves.Trail{}, chains: map[spot]*chain{}}
	if err := cmp.Or(finder.add(record.Ours, ours), finder.add(record.Theirs, theirs)); err != nil {
		return err
	}
	for _, c := range finder.all {
		if err := m.markChain(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// movesAround returns the moves that some side of some answer lacked, or nil if there are none.
func (m Merge) movesAround(sides ...answers) (*moves.Route, error) {
	heads := []*history.Commit{m.Heads[record.Ours], m.Heads[record.Theirs]}
	if heads[0].Movers()+heads[1].Movers() == 0 {
		return nil, nil
	}
	parents := [][]*history.Commit{heads[:1], heads[1:]}
	merged := m.Graph.Ancestry(heads...)
	for h := range sidesOf(sides) {
		parent, err := merged.Find(h)
		if err != nil {
			return nil, err
		}
		if parent != nil {
			parents = append(parents, []*history.Commit{parent})
		}
	}
	common, err := m.Graph.Common(parents...)
	if err != nil {
		return nil, err
	}
	commits, err := common.MissingOf(history.Moving(), heads...)
	if ties := moves.Through(m.Graph, commits); !ties.IsEmpty() {
		return ties, err
	}
	return nil, err
}

// sidesOf returns the commits between which some answers chose.
func sidesOf(sides []answers) map[chunk.Hash]bool {
	commits := map[chunk.Hash]bool{}
	for _, all := range sides {
		for _, list := range all {
			for _, p := range list {
				commits[p.Answer.TheirCommit] = true
				commits[p.Commit.Parents[0]] = true
			}
		}
	}
	delete(commits, chunk.Hash{})
	return commits
}

// A chainFinder sorts answers into chains. It leaves out those about keys that no move touches.
type chainFinder struct {
	ties   *moves.Route
	trails map[*table.Layout]*moves.Trail
	chains map[spot]*chain
	all    []*chain
}

func (f *chainFinder) add(side record.Side, own answers) error {
	for at, list := range own {
		if at.key == "" {
			continue
		}
		if err := f.find(list[0].Table, at); err != nil {
			return err
		}
		if c := f.chains[at]; c != nil {
			c.answers[side][at] = list
		}
	}
	return nil
}

func (f *chainFinder) find(l *table.Layout, at spot) (err error) {
	if _, known := f.trails[l]; !known {
		f.trails[l], err = f.ties.Trail(l)
	}
	if f.chains[at] != nil || err != nil {
		return err
	}
	keys, err := f.trails[l].Chain([]byte(at.key))
	if len(keys) < 2 {
		return err
	}
	c := &chain{keys: keys, answers: [3]answers{record.Ours: {}, record.Theirs: {}}}
	f.all = append(f.all, c)
	for _, key := range keys {
		f.chains[spot{at.name, string(key)}] = c
	}
	return err
}

// markChain marks the columns of a chain that one side answered about under a key which the other's answers don't name,
// if those are about that column too.
func (m Merge) markChain(ctx context.Context, c *chain) error {
	marked := map[int]bool{}
	for _, side := range [...]record.Side{record.Ours, record.Theirs} {
		others := c.answers[side.Other()]
		rivals := onePerColumn(others)
		for at, list := range c.answers[side] {
			for _, a := range list {
				isShared := func(s spot) bool { return slices.ContainsFunc(others[s], a.meets) }
				if !slices.ContainsFunc(rivals, a.meets) || isShared(at) || !a.Answer.IsOverTangle() && slices.ContainsFunc(a.spots(), isShared) {
					continue
				}
				if err := m.markInChain(ctx, c, a, at, marked); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func onePerColumn(own answers) (places []Place) {
	for _, list := range own {
		for _, p := range list {
			if !slices.ContainsFunc(places, func(known Place) bool { return known.Column == p.Column }) {
				places = append(places, p)
			}
		}
	}
	return places
}

// markInChain marks an answer's row under whichever key of the chain the base has it. marked has the columns that are done.
func (m Merge) markInChain(ctx context.Context, c *chain, a Place, at spot, marked map[int]bool) (err error) {
	if !marked[a.Column] {
		marked[a.Column] = true
		d := a.Doubt
		d.Keys = c.keys
		err = m.Marker.Mark(ctx, d)
	}
	if a.Column < 0 && err == nil {
		err = m.Marker.Mark(ctx, a.rowAt([]byte(at.key)))
	}
	return err
}
