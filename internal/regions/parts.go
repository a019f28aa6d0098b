package regions

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/storage/chunk"
)

// A step leads from the regions' parts of one commit to those of another. It has neither field if the later declares no regions.
type step struct {
	shares *border.Shares
	// cut has the later parts themselves, for the regions of one round, if keys or chains have changed.
	cut map[string]table.Snapshot
}

// serves reports whether it has anything that a region would need.
func (s *step) serves(region string, env *table.Env) bool {
	if s.cut != nil {
		return s.cut[region].Env == env
	}
	return s.shares == nil || !s.shares.Dropped(region)
}

// mostSteps is how many are kept for the regions that take them in a later round.
const mostSteps = 256

// steps has the newest, so that each change is divided once for all regions. It is safe for concurrent use.
type steps struct {
	mu     sync.Mutex
	newest []*namedStep
}

// A namedStep is locked while it is worked out.
type namedStep struct {
	name [2]chunk.Hash
	sync.Mutex
	*step
}

func (all *steps) named(name [2]chunk.Hash) *namedStep {
	all.mu.Lock()
	defer all.mu.Unlock()
	if at := slices.IndexFunc(all.newest, func(s *namedStep) bool { return s.name == name }); at >= 0 {
		return all.newest[at]
	}
	all.newest = append(slices.Delete(all.newest, 0, len(all.newest)/mostSteps), &namedStep{name: name})
	return all.newest[len(all.newest)-1]
}

// parts works out one region's parts of the whole's commits. It lasts for a round.
type parts struct {
	region       string
	local, whole *history.Graph
	steps        *steps
	// envs has that of each of the round's regions, by its name.
	envs map[string]*table.Env
	// used are the shares that it has asked for.
	used []*border.Shares
	// last are those of the last part, or nil.
	last *border.Shares
}

// drop frees those, once the region's host has what was made of them.
func (p *parts) drop() {
	for _, shares := range p.used {
		shares.Drop(p.region)
	}
}

// step returns that from an ancestor, which has an image, to a commit.
func (p *parts) step(ctx context.Context, ancestor, image, c *history.Commit) (_ *step, err error) {
	name := [2]chunk.Hash{ancestor.Hash, c.Hash}
	if image.Catalog != ancestor.Catalog { // the ancestor did not divide the tables, and so was passed over
		name[0] = chunk.Hash{}
	}
	s := p.steps.named(name)
	s.Lock()
	defer s.Unlock()
	if s.step == nil || !s.serves(p.region, p.local.Env) {
		err = async.Guard(func() (err error) {
			s.step, err = p.stepBetween(ctx, ancestor, c, name[0].IsZero())
			return err
		})
	}
	if err != nil {
		s.step = nil
		return nil, err
	}
	if s.shares != nil {
		p.used = append(p.used, s.shares)
	}
	return s.step, nil
}

func (p *parts) stepBetween(ctx context.Context, ancestor, c *history.Commit, afresh bool) (s *step, err error) {
	before, errBefore := border.RouterAt(ctx, p.whole, ancestor)
	after, err := border.RouterAt(ctx, p.whole, c)
	s = &step{}
	if err := errors.Join(errBefore, err); after == nil || err != nil {
		return s, err
	}
	if afresh || before == nil || !border.CanDivide(before.Map, after.Map, before.Catalog(), after.Catalog()) {
		to, err := p.whole.Snapshot(ctx, c)
		if err == nil {
			s.cut, err = border.Cut(ctx, after.Map, to, p.envs)
		}
		return s, err
	}
	change, err := p.whole.Delta(ctx, ancestor, c)
	if err == nil {
		s.shares, err = border.Divide(ctx, before, after, change)
	}
	return s, err
}

// passesBy reports whether a commit has nothing that the region must hear of now. A lander's merge may have changed shared rows.
func (p *parts) passesBy(ctx context.Context, ancestor, image, c *history.Commit) (bool, error) {
	if image.Catalog != c.Catalog || ancestor.Catalog != c.Catalog {
		return false, nil
	}
	s, err := p.step(ctx, ancestor, image, c)
	return err == nil && s.shares != nil && !s.shares.Touch(p.region) && (!s.shares.TouchShared || c.IsLanders()), err
}

// at returns the region's part of a commit, given the image of one of its ancestors, and a commit of the region's that may
// have much of it. It reports false if the commit declares no regions, or would give every region a table that was divided.
func (p *parts) at(ctx context.Context, ancestor, image, like, c *history.Commit) (part table.Snapshot, declared bool, err error) {
	if part, err = p.local.Snapshot(ctx, image); err != nil {
		return part, false, err
	}
	if image.Catalog != c.Catalog {
		data, err := p.whole.Snapshot(ctx, c)
		if err != nil || requireDivided(part, data) != nil {
			return part, false, err
		}
	}
	s, err := p.step(ctx, ancestor, image, c)
	if err != nil {
		return part, false, err
	}
	p.last = s.shares
	if s.shares == nil {
		part, declared = s.cut[p.region]
		return part, declared, nil
	}
	guess, err := p.guess(ctx, image, like)
	if err == nil {
		part, err = s.shares.Apply(ctx, p.region, part, guess)
	}
	if err == nil {
		part, err = p.withShared(ctx, s.shares.Map, part, image, c)
	}
	return part, true, err
}

func (p *parts) guess(ctx context.Context, image, like *history.Commit) (guess border.Guess, err error) {
	if !p.local.Built(like) {
		return guess, nil
	}
	change, ok, err := p.local.Edits(image, like)
	if ok {
		guess.Change = change
		guess.Data, err = p.local.Snapshot(ctx, like)
	}
	return guess, err
}

// withShared gives a part the shared tables of a commit, in place of an image's.
func (p *parts) withShared(ctx context.Context, m *border.Map, part table.Snapshot, image, c *history.Commit) (table.Snapshot, error) {
	if !p.whole.Built(c) {
		if patched, ok, err := patchShared(ctx, p.whole, m, part, image, c); ok || err != nil {
			return patched, err
		}
	}
	data, err := p.whole.Snapshot(ctx, c)
	if err != nil {
		return part, err
	}
	return m.WithShared(part, data)
}

// patchShared is withShared by edits alone. It reports false if those don't tell.
func patchShared(ctx context.Context, g *history.Graph, m *border.Map, part table.Snapshot, image, c *history.Commit) (_ table.Snapshot, ok bool, err error) {
	if image.LoweredFrom().IsZero() || image.Catalog != c.Catalog {
		return part, false, nil
	}
	original, err := g.Load(image.LoweredFrom())
	if err != nil {
		return part, false, err
	}
	change, ok, err := g.Edits(original, c)
	if ok {
		part, err = m.PatchShared(ctx, part, change)
	}
	return part, ok, err
}
