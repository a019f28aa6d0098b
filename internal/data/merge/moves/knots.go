package moves

import (
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// Through returns a route with the moves of some commits. It leads nowhere, and only tells which keys they connect.
func Through(g *history.Graph, commits []*history.Commit) *Route {
	r := &Route{env: g.Env}
	for _, c := range commits {
		r.addCommit(c, false)
	}
	return r
}

// Chain returns a key, and all that the trail's moves connect it with.
func (t *Trail) Chain(start []byte) (chain [][]byte, err error) {
	seen := map[string]bool{}
	for keys := [][]byte{start}; len(keys) > 0 && err == nil; keys = keys[1:] {
		if key := keys[0]; key != nil && !seen[string(key)] {
			seen[string(key)] = true
			chain = append(chain, key)
			var next [][]byte
			next, err = t.neighbours(key)
			keys = append(keys, next...)
		}
	}
	return chain, err
}

// Steps returns every move that a route makes in one table, though a later one may undo it or cut its trail.
func (r *Route) Steps(t table.TableDelta) (steps []table.KeyChange, err error) {
	trail, err := r.Trail(t.Layout(), t.From)
	for i := 0; trail != nil && i < len(trail.legs); i++ {
		for move, err := range trail.legs[i].All() {
			if err != nil {
				return nil, err
			}
			if move.Went != nil {
				steps = append(steps, table.KeyChange{From: move.Key, To: move.Went})
			}
		}
	}
	return steps, err
}
