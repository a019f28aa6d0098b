package moves

import (
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Stops tell which keys the rows of one version have in many commits. They are not safe for concurrent use.
type Stops struct {
	graph *history.Graph
	from  Position
	known map[chunk.Hash]*Stop
	// unmoved is the stop of every commit that no move parts from the start.
	unmoved *Stop
}

// A Stop is shared by a run of commits between which no row moves.
type Stop struct {
	route  *Route
	trails map[*table.Layout]*Trail
}

// StopsFrom returns the stops of the rows at a position.
func StopsFrom(g *history.Graph, from Position) *Stops {
	return &Stops{graph: g, from: from, known: map[chunk.Hash]*Stop{}, unmoved: StopAfter(&Route{env: g.Env})}
}

// Of returns the stop of a commit.
func (s *Stops) Of(c *history.Commit) (stop *Stop, err error) {
	if s.from.Commit != nil && s.from.Moves.IsZero() && s.from.Commit.Movers()+c.Movers() == 0 {
		return s.unmoved, nil
	}
	var run []chunk.Hash
	for s.known[c.Hash] == nil && s.isPassed(c) {
		run = append(run, c.Hash)
		if c, err = s.graph.Load(c.Parents[0]); err != nil {
			return nil, err
		}
	}
	if stop = s.known[c.Hash]; stop == nil {
		route, err := Between(s.graph, s.from, Position{Commit: c})
		if err != nil {
			return nil, err
		}
		stop = s.unmoved
		if !route.IsEmpty() {
			stop = StopAfter(route)
		}
	}
	for _, h := range append(run, c.Hash) {
		s.known[h] = stop
	}
	return stop, nil
}

// isPassed reports whether a commit is later than the start, and has its first parent's stop.
func (s *Stops) isPassed(c *history.Commit) bool {
	return s.from.Commit != nil && c.Height > s.from.Commit.Height && len(c.Parents) > 0 && c.Fields.Moves().IsZero()
}

// StopAfter returns the stop at the end of a route.
func StopAfter(r *Route) *Stop { return &Stop{route: r, trails: map[*table.Layout]*Trail{}} }

// Trail returns the trail of a table that leads to the stop.
func (s *Stop) Trail(l *table.Layout) (*Trail, error) {
	trail, known := s.trails[l]
	if known {
		return trail, nil
	}
	trail, err := s.route.Trail(l)
	if err == nil {
		s.trails[l] = trail
	}
	return trail, err
}
