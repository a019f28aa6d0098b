package history

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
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

// A router finds the route between two commits, a step at a time. The higher of its ends goes down until they meet.
type router struct {
	from, to   *Commit
	undo, redo []*Commit // newest first
}

func (r *router) met() bool { return r.from.Hash == r.to.Hash }

// step moves an end from a commit to its parent, and returns both. If there is no parent, there is no route.
func (r *router) step(g *Graph) (c, parent *Commit, err error) {
	end, passed := &r.from, &r.undo
	if r.to.Height > r.from.Height {
		end, passed = &r.to, &r.redo
	}
	c = *end
	if parent, err = g.parent(c); parent != nil {
		*passed = append(*passed, c)
		*end = parent
	}
	return c, parent, err
}

// route is for a router whose ends have met.
func (r *router) route() route {
	slices.Reverse(r.undo)
	slices.Reverse(r.redo)
	return route{undo: r.undo, redo: r.redo, fork: r.to}
}

// plainRoute returns the route between two commits, if every commit on it is plain.
func (g *Graph) plainRoute(from, to *Commit) (_ route, ok bool, err error) {
	r := &router{from: from, to: to}
	for !r.met() {
		if c, parent, err := r.step(g); !plain(c, parent) {
			return route{}, false, err
		}
	}
	return r.route(), true, nil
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
// short route from there to the target. A walk down from the target races a router from each anchor, a step each in turn.
func (g *Graph) nearestBuilt(target *Commit) (from *Commit, r route, err error) {
	racers := g.racersTo(target)
	for c, err := range g.Line(target, (*Commit).Against) {
		if err != nil {
			return nil, route{}, err
		}
		if g.Built(c) {
			r.fork = c
			break
		}
		for _, racer := range racers {
			racer.takeTurn(g)
			if racer.met() {
				return racer.anchor, racer.route(), nil
			}
		}
		r.redo = append(r.redo, c)
	}
	slices.Reverse(r.redo)
	return r.fork, r, nil
}

// A racer is a router from an anchor.
type racer struct {
	router
	anchor *Commit
	// waits is how many turns its last step has yet to take.
	waits uint64
}

func (g *Graph) racersTo(target *Commit) (racers []*racer) {
	g.mu.Lock()
	anchors := slices.Clone(g.anchors)
	g.mu.Unlock()
	for _, h := range anchors {
		if c, err := g.Load(h); err == nil && g.Built(c) {
			racers = append(racers, &racer{router: router{from: c, to: target}, anchor: c})
		}
	}
	return racers
}

// rowsPerStep is how many rows are converted in the time that it takes to undo an ordinary commit.
const rowsPerStep = 32

func (r *racer) met() bool { return r.waits == 0 && r.router.met() }

// takeTurn takes a step, or waits. It takes many turns to undo a commit that rewrote a table's rows.
func (r *racer) takeTurn(g *Graph) {
	if r.waits > 0 {
		r.waits--
		return
	}
	undone := len(r.undo)
	c, parent, _ := r.step(g) // another may do without it
	if len(r.undo) > undone && parent.Catalog != c.Catalog && !c.hasWhole() {
		r.waits = c.Weight / rowsPerStep
	}
}
