package moves

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Each commit's moves start from one parent, a merge's too: it repeats the moves that it took from the others. So
// those parents make a tree, and one route leads through it from any commit to any other. The moves of a split's
// first commit may start from the backlog's base, so that the route passes by those which it takes back.

// A Position is where a version's rows are: as in a commit, which is nil if it is not known, and then moved as a tree says.
type Position struct {
	Commit *history.Commit
	Moves  chunk.Hash
}

// At returns the position of tables whose moves start from c, unless their tree names another commit.
func At(g *history.Graph, c *history.Commit, moves chunk.Hash) (Position, error) {
	start, err := g.Env.MovesStart(moves)
	if err == nil && !start.IsZero() {
		c, err = g.Load(start)
	}
	return Position{c, moves}, err
}

// A Route is the trees of moves that lead from one version to another. It is not safe for concurrent use.
type Route struct {
	env    *table.Env
	stages []stage
	// turn is a commit at which a route from Between has done with undoing moves, and has made none yet.
	turn *history.Commit
	// skipped are the tables whose moves come to nothing.
	skipped []table.ID
	// spaces says which stages have moves in each key space, once a trail has been asked for.
	spaces map[table.KeySpace][]int
}

// A stage is the tree of moves of one commit, or of uncommitted work.
type stage struct {
	root chunk.Hash
	// undone says that the moves are played backwards.
	undone bool
	// catalog is the hash of the commit's, or of the one from which uncommitted work started. It may be zero.
	catalog chunk.Hash
}

func (r *Route) add(root chunk.Hash, undone bool) {
	if !root.IsZero() {
		r.stages = append(r.stages, stage{root: root, undone: undone})
	}
}

func (r *Route) addUncommitted(at Position, undone bool) {
	r.add(at.Moves, undone)
	if !at.Moves.IsZero() && at.Commit != nil {
		r.stages[len(r.stages)-1].catalog = at.Commit.Catalog
	}
}

func (r *Route) addCommit(c *history.Commit, undone bool) {
	if root := c.Fields.Moves(); !root.IsZero() {
		r.stages = append(r.stages, stage{root: root, undone: undone, catalog: c.Catalog})
	}
}

// layoutsOf returns the layouts that a table has in the route's commits. Some may be nil.
func (r *Route) layoutsOf(l *table.Layout) (layouts []*table.Layout, err error) {
	var seen []chunk.Hash
	for _, s := range r.stages {
		if s.catalog.IsZero() || slices.Contains(seen, s.catalog) {
			continue
		}
		seen = append(seen, s.catalog)
		catalog, err := r.env.LoadCatalog(s.catalog)
		if err != nil {
			return nil, err
		}
		layouts = append(layouts, history.RefTo(l).In(catalog))
	}
	return layouts, nil
}

// IsEmpty reports whether no row moves along the route.
func (r *Route) IsEmpty() bool { return len(r.stages) == 0 }

// Between returns the route from one position to another.
func Between(g *history.Graph, from, to Position) (_ *Route, err error) {
	down := &Route{env: g.Env}
	up := &Route{env: g.Env}
	down.addUncommitted(from, true)
	up.addUncommitted(to, false)
	a, b := from.Commit, to.Commit
	for a != nil && b != nil && a.Hash != b.Hash && a.Movers()+b.Movers() > 0 {
		if a.Height >= b.Height {
			down.addCommit(a, true)
			a, err = commitBeforeMoves(g, a)
		} else {
			up.addCommit(b, false)
			b, err = commitBeforeMoves(g, b)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(up.stages)
	route := down.Then(up)
	route.turn = b
	return route, nil
}

// Turn returns the commit on the way to its end from which a route makes moves, or nil if that is not known.
func (r *Route) Turn() *history.Commit { return r.turn }

// Skip says that every row of a table ends where it started. A route that is made from this one doesn't know that.
func (r *Route) Skip(l *table.Layout) { r.skipped = append(r.skipped, l.ID) }

func commitBeforeMoves(g *history.Graph, c *history.Commit) (*history.Commit, error) {
	if len(c.Parents) == 0 {
		return nil, nil
	}
	start, err := g.Env.MovesStart(c.Fields.Moves())
	if err != nil {
		return nil, err
	}
	// A commit may name the start of a merge that it began as, and that was not committed as one.
	if start.IsZero() || !slices.Contains(c.Parents, start) && c.Holding() == nil {
		start = c.Parents[0]
	}
	return g.Load(start)
}

// Then returns the route that goes along r, and on along next.
func (r *Route) Then(next *Route) *Route {
	return &Route{env: r.env, stages: slices.Concat(r.stages, next.stages)}
}

// Reversed returns the route that leads back.
func (r *Route) Reversed() *Route {
	back := &Route{env: r.env}
	for _, s := range slices.Backward(r.stages) {
		s.undone = !s.undone
		back.stages = append(back.stages, s)
	}
	return back
}

// stagesIn returns the positions of the stages that have moves in a key space.
func (r *Route) stagesIn(space table.KeySpace) ([]int, error) {
	if r.spaces == nil && !r.IsEmpty() {
		r.spaces = map[table.KeySpace][]int{}
		for i, s := range r.stages {
			spaces, err := r.env.MovedSpaces(s.root)
			if err != nil {
				return nil, err
			}
			for _, moved := range spaces {
				r.spaces[moved] = append(r.spaces[moved], i)
			}
		}
	}
	return r.spaces[space], nil
}
