package regions

import (
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// pairs say which commits of a region and of the whole stand for each other. They are read from the two logs, and have
// only what the hosts have. Those from before an earlier exchange's receipt are read when they are asked for: see settled.go.
type pairs struct {
	// lifted has, by the hash of a region's commit, that of the whole's.
	lifted map[chunk.Hash]chunk.Hash
	// lowered is the other way round. It has lifted commits' originals too.
	lowered map[chunk.Hash]chunk.Hash
	// settled is nil if both logs have been read from their starts.
	settled *settled
}

func newPairs() pairs {
	return pairs{lifted: map[chunk.Hash]chunk.Hash{}, lowered: map[chunk.Hash]chunk.Hash{}}
}

func (p pairs) add(inRegion, inWhole chunk.Hash) {
	p.lifted[inRegion] = inWhole
	p.lowered[inWhole] = inRegion
}

// A logReader goes through the commits of a log that pass a filter, and meets each once.
type logReader struct {
	filter history.Filter
	read   []*history.Commit
}

// next returns those that some refs have gained since the last call.
func (r *logReader) next(g *history.Graph, refs history.Refs) ([]*history.Commit, error) {
	heads, err := g.LoadAll(slices.Collect(maps.Values(refs)))
	if err != nil {
		return nil, err
	}
	gained, err := g.Ancestry(r.read...).MissingOf(r.filter, heads...)
	if err == nil {
		r.read = heads
	}
	return gained, err
}

// origin returns the region whose work a commit of the whole is, or holds back. It also returns the nearest commit under
// it, or that one itself, which is no region's work.
func origin(g *history.Graph, c *history.Commit) (region string, ground *history.Commit, err error) {
	if lifting := c.Lifting(); lifting.Region != "" {
		if ground, err = g.Load(lifting.Basis); err == nil {
			_, ground, err = origin(g, ground)
		}
		return lifting.Region, ground, err
	}
	var work *history.Commit
	if h := c.Holding(); h != nil {
		work, err = g.Load(h.Tip)
	} else if len(c.Fields.Tagged(history.TagJoined)) > 0 {
		work, err = g.Load(c.FirstParent())
	}
	if work != nil && err == nil {
		region, ground, err = origin(g, work)
	}
	if region == "" {
		ground = c
	}
	return region, ground, err
}
