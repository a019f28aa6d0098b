package dispute

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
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
	movers, err := m.moversAround()
	if len(movers) == 0 || err != nil {
		return err
	}
	finder := chainFinder{ties: moves.TiesOf(m.Graph, movers), chains: map[spot]*chain{}}
	err = cmp.Or(finder.add(ctx, record.Ours, ours), finder.add(ctx, record.Theirs, theirs))
	for i := 0; i < len(finder.all) && err == nil; i++ {
		err = cmp.Or(m.markChain(ctx, finder.all[i]), m.markExistence(ctx, finder.all[i]))
	}
	return err
}

// moversAround returns the commits with moves that one side lacks, or that one side of a decision lacked.
func (m Merge) moversAround() (movers []*history.Commit, err error) {
	for _, side := range [...]record.Side{record.Ours, record.Theirs} {
		own, err := m.Own(side, history.Moving())
		if err != nil {
			return nil, err
		}
		movers = append(movers, own...)
		for _, c := range m.Commits[side] {
			older, err := remember(&m.Memory.movers, c.Hash, func() ([]*history.Commit, error) { return moversBehind(m.Graph, c) })
			if err != nil {
				return nil, err
			}
			movers = append(movers, older...)
		}
	}
	return history.Union(slices.DeleteFunc(movers, func(c *history.Commit) bool { return !c.MovesRows() })), nil
}

// moversBehind returns, for a commit that decides, those that may have moves and that not all its parents have.
func moversBehind(g *history.Graph, c *history.Commit) ([]*history.Commit, error) {
	if c.Resolutions.IsZero() {
		return nil, nil
	}
	common, err := g.CommonToParents(c)
	if err != nil {
		return nil, err
	}
	return common.MissingOf(history.Moving(), c)
}

// A chainFinder sorts answers into chains. It leaves out those about keys that no move touches.
type chainFinder struct {
	ties   *moves.Ties
	chains map[spot]*chain
	all    []*chain
}

func (f *chainFinder) add(ctx context.Context, side record.Side, own answers) error {
	for at, list := range own {
		if at.key == "" {
			continue
		}
		if err := f.find(ctx, list[0].Table, at); err != nil {
			return err
		}
		if c := f.chains[at]; c != nil {
			c.answers[side][at] = list
		}
	}
	return nil
}

func (f *chainFinder) find(ctx context.Context, l *table.Layout, at spot) error {
	if f.chains[at] != nil {
		return nil
	}
	keys, err := f.ties.Chain(ctx, l, []byte(at.key))
	if len(keys) < 2 {
		return err
	}
	c := &chain{keys: keys, answers: [3]answers{record.Ours: {}, record.Theirs: {}}}
	f.all = append(f.all, c)
	for _, key := range keys {
		f.chains[spot{name: at.name, key: string(key)}] = c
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

// markExistence marks every key of a chain, if the sides' answers may differ on whether a row of it stays. The side that
// kept that row may have given it any of those keys since.
func (m Merge) markExistence(ctx context.Context, c *chain) (err error) {
	for _, side := range [...]record.Side{record.Ours, record.Theirs} {
		keeper, keeps := c.answers[side].find(func(p Place) bool { return p.keepsRow() || p.Answer.IsOverTangle() })
		_, removes := c.answers[side.Other()].find(func(p Place) bool { return !p.keepsRow() || p.Answer.IsOverTangle() })
		for i := 0; i < len(c.keys) && keeps && removes && err == nil; i++ {
			err = m.Marker.Mark(ctx, keeper.rowAt(c.keys[i]))
		}
	}
	return err
}

// find returns any one of the answers that pass a test.
func (all answers) find(passes func(Place) bool) (Place, bool) {
	for _, list := range all {
		if i := slices.IndexFunc(list, passes); i >= 0 {
			return list[i], true
		}
	}
	return Place{}, false
}
