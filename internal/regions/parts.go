package regions

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/storage/chunk"
)

// parts works out regions' parts of the whole's commits. Each change is divided once for all of them. It lasts for a round.
type parts struct {
	whole *history.Graph
	// envs has that of each region, by its name.
	envs  map[string]*table.Env
	steps map[[2]chunk.Hash]*step
}

// A step leads from the regions' parts of one commit to those of another. It has neither field if the later declares no regions.
type step struct {
	shares *border.Shares
	// cut has the later parts themselves, if keys or chains have changed.
	cut map[string]table.Snapshot
}

// at returns a region's part of a commit, given the image of one of its ancestors. It reports false if the commit
// declares no regions, or would give every region a table that was divided.
func (p *parts) at(ctx context.Context, region string, local *history.Graph, ancestor, image, c *history.Commit) (part table.Snapshot, declared bool, err error) {
	if part, err = local.Snapshot(ctx, image); err != nil {
		return part, false, err
	}
	if image.Catalog != c.Catalog {
		data, err := p.whole.Snapshot(ctx, c)
		if err != nil || requireDivided(part, data) != nil {
			return part, false, err
		}
	}
	name := [2]chunk.Hash{ancestor.Hash, c.Hash}
	if image.Catalog != ancestor.Catalog { // the ancestor did not divide the tables, and so was passed over
		name[0] = chunk.Hash{}
	}
	s := p.steps[name]
	if s == nil {
		if s, err = p.stepBetween(ctx, ancestor, c, name[0].IsZero()); err != nil {
			return part, false, err
		}
		p.steps[name] = s
	}
	if s.shares == nil {
		part, declared = s.cut[region]
		return part, declared, nil
	}
	if s.shares.Touch(region) || ancestor.Catalog != c.Catalog {
		part, err = s.shares.Apply(ctx, region, part)
	}
	return part, true, err
}

func (p *parts) stepBetween(ctx context.Context, ancestor, c *history.Commit, afresh bool) (s *step, err error) {
	from, before, errFrom := mapped(ctx, p.whole, ancestor)
	to, after, err := mapped(ctx, p.whole, c)
	s = &step{}
	if err := errors.Join(errFrom, err); after == nil || err != nil {
		return s, err
	}
	if afresh || !border.CanDivide(before, after, from.Catalog, to.Catalog) {
		s.cut, err = border.Cut(ctx, after, to, p.envs)
		return s, err
	}
	change, err := p.whole.Delta(ctx, ancestor, c)
	if err == nil {
		s.shares, err = border.Divide(ctx, border.NewRouter(before, from), border.NewRouter(after, to), change)
	}
	return s, err
}

// mapped returns a commit's tables and their map, which is nil if they declare no regions.
func mapped(ctx context.Context, g *history.Graph, c *history.Commit) (table.Snapshot, *border.Map, error) {
	data, err := g.Snapshot(ctx, c)
	if err != nil {
		return data, nil, err
	}
	m, err := border.MapOf(data)
	return data, m, err
}
