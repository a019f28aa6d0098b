package history

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Each commit's edits start from one parent, so those parents make a tree. A route leads through it from one commit
// to another: down to the fork, undoing edits, and then up, applying them. Both lists start next to the fork.
type route struct {
	undo, redo []*Commit
	// fork is nil for the empty database below the first commit.
	fork *Commit
}

// plain reports whether c differs from its parent by row edits alone, which can be joined with others and undone.
func plain(c, parent *Commit) bool {
	return parent != nil && c.Catalog == parent.Catalog && !c.hasWhole()
}

// plainRoute returns the route between two commits, if every commit on it is plain.
func (g *Graph) plainRoute(from, to *Commit) (r route, ok bool, err error) {
	for from.Hash != to.Hash {
		at, list := &from, &r.undo
		if to.Height > from.Height {
			at, list = &to, &r.redo
		}
		parent, err := g.parent(*at)
		if err != nil || !plain(*at, parent) {
			return route{}, false, err
		}
		*list = append(*list, *at)
		*at = parent
	}
	r.fork = from
	slices.Reverse(r.undo)
	slices.Reverse(r.redo)
	return r, true, nil
}

// Delta returns what changed from one commit to another; a nil from stands for no tables at all. Unless a bulk load lies
// between them, or a schema change and other commits, it comes from their edits and builds no snapshot.
func (g *Graph) Delta(ctx context.Context, from, to *Commit) (table.Delta, error) {
	if from != nil && !g.isFarAndAtHand(from, to) {
		if delta, ok, err := g.Edits(from, to); ok || err != nil {
			return delta, err
		}
		if delta, ok, err := g.redefinition(from, to); ok || err != nil {
			return delta, err
		}
	}
	was, err := g.Snapshot(ctx, from)
	if err != nil {
		return table.Delta{}, err
	}
	now, err := g.Snapshot(ctx, to)
	if err != nil {
		return table.Delta{}, err
	}
	return table.Diff(ctx, was, now)
}

// isFarAndAtHand reports whether two commits are far apart, and each is built or is nearer to the start of history.
func (g *Graph) isFarAndAtHand(a, b *Commit) bool {
	const near = 64
	apart := max(a.Height, b.Height) - min(a.Height, b.Height)
	atHand := func(c *Commit) bool { return c.Height < apart/2 || g.Built(c) }
	return apart > near && atHand(a) && atHand(b)
}

// Edits is Delta from the commits' edits alone. If a schema change or a bulk load lies between them, ok is false.
func (g *Graph) Edits(from, to *Commit) (_ table.Delta, ok bool, err error) {
	r, ok, err := g.plainRoute(from, to)
	if !ok {
		return table.Delta{}, false, err
	}
	delta, err := g.deltaAlong(r, to)
	return delta, err == nil, err
}

// redefinition is Edits for a commit that changes definitions, and its parent. If it also drops a table or holds one
// whole, ok is false.
func (g *Graph) redefinition(parent, c *Commit) (_ table.Delta, ok bool, err error) {
	if c.Against() != parent.Hash || c.hasWhole() {
		return table.Delta{}, false, nil
	}
	was, errWas := g.Catalog(parent)
	now, errNow := g.Catalog(c)
	if err := errors.Join(errWas, errNow); err != nil {
		return table.Delta{}, false, err
	}
	list, err := g.sourcesAlong(route{redo: []*Commit{c}}, now)
	if err != nil {
		return table.Delta{}, false, err
	}
	delta := table.Delta{From: was, To: now}
	kept := 0
	for i, source := range table.MatchTables(was, now) {
		t := table.TableDelta{To: now.Tables[i], Rows: g.netChanges(list.tables[i], 0)}
		if source >= 0 {
			t.From = was.Tables[source]
			kept++
		}
		if len(list.tables[i]) > 0 || !table.SameSchema(t.From, t.To) {
			delta.Tables = append(delta.Tables, t)
		}
	}
	return delta, kept == len(was.Tables), nil
}

// DeltaSince returns what head has changed since it parted from another commit.
func (g *Graph) DeltaSince(ctx context.Context, other, head *Commit) (table.Delta, error) {
	base, err := g.Ancestry(other).FirstBase(head)
	if err != nil {
		return table.Delta{}, err
	}
	return g.Delta(ctx, base, head)
}

func (g *Graph) deltaAlong(r route, to *Commit) (table.Delta, error) {
	catalog, err := g.Catalog(to)
	if err != nil {
		return table.Delta{}, err
	}
	list, err := g.sourcesAlong(r, catalog)
	if err != nil {
		return table.Delta{}, err
	}
	delta := table.Delta{From: catalog, To: catalog}
	for i, l := range catalog.Tables {
		if rows := list.changes(i); rows != nil {
			delta.Tables = append(delta.Tables, table.TableDelta{From: l, To: l, Rows: rows})
		}
	}
	return delta, nil
}

// nearestBuilt returns a commit whose snapshot is built, or nil for the empty one below the first commit, and a
// short route from there to the target. It walks down from the target and from each anchor, a step each in turn.
func (g *Graph) nearestBuilt(target *Commit) (*Commit, route, error) {
	own := newDescent(target)
	others := g.descentsFromAnchors()
	for {
		at := own.last()
		if g.Built(at) {
			return at, route{redo: own.upward(len(own.commits) - 1), fork: at}, nil
		}
		for _, other := range others {
			if r, met := other.routeTo(own); met {
				return other.commits[0], r, nil
			}
			other.stepBack(g)
		}
		parent, err := g.parent(at)
		if parent == nil {
			return nil, route{redo: own.upward(len(own.commits))}, err
		}
		own.add(parent)
	}
}

func (g *Graph) descentsFromAnchors() (descents []*descent) {
	g.mu.Lock()
	anchors := slices.Clone(g.anchors)
	g.mu.Unlock()
	for _, h := range anchors {
		if c, err := g.Load(h); err == nil && g.Built(c) {
			descents = append(descents, newDescent(c))
		}
	}
	return descents
}

// A descent is a walk from a commit to the parent that its edits start from, and so on.
type descent struct {
	commits []*Commit
	depth   map[chunk.Hash]int // each commit's position in commits
	// waited counts the turns that it has stayed at the last of them.
	waited uint64
}

func newDescent(from *Commit) *descent {
	return &descent{commits: []*Commit{from}, depth: map[chunk.Hash]int{from.Hash: 0}}
}

func (d *descent) last() *Commit { return d.commits[len(d.commits)-1] }

func (d *descent) add(parent *Commit) {
	d.depth[parent.Hash] = len(d.commits)
	d.commits = append(d.commits, parent)
}

// rowsPerStep is how many rows are converted in the time that it takes to undo an ordinary commit.
const rowsPerStep = 32

// stepBack takes a turn of a descent whose commits will be undone. One that rewrote a table's rows takes many turns.
func (d *descent) stepBack(g *Graph) {
	c := d.last()
	parent, _ := g.parent(c) // another descent may do without it
	if parent == nil || parent.Catalog != c.Catalog && !c.hasWhole() && d.waited < c.Weight/rowsPerStep {
		d.waited++
		return
	}
	d.waited = 0
	d.add(parent)
}

// upward returns the first n commits, oldest first.
func (d *descent) upward(n int) []*Commit {
	commits := slices.Clone(d.commits[:n])
	slices.Reverse(commits)
	return commits
}

// routeTo returns the route from the start of d to that of target, if either's last step met the other.
func (d *descent) routeTo(target *descent) (r route, met bool) {
	for _, fork := range [2]chunk.Hash{target.last().Hash, d.last().Hash} {
		down, passed := d.depth[fork]
		if up, reached := target.depth[fork]; passed && reached {
			return route{undo: d.upward(down), redo: target.upward(up), fork: d.commits[down]}, true
		}
	}
	return route{}, false
}
