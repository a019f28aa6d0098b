package moves

import (
	"maps"
	"slices"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// A knot is a set of keys among which a side's trail may be wrong. If theirs has had to do with any of them, all are
// tracked as one chain. A row of the base is followed into a knot only if it is just as it was.
type knot struct {
	keys [][]byte
	// tracked says that its keys are in a chain.
	tracked bool
}

// knots are listed under each of their keys.
type knots map[string][]*knot

func (all *knots) add(keys [][]byte) {
	if *all == nil {
		*all = knots{}
	}
	k := &knot{keys: keys}
	for _, key := range keys {
		(*all)[string(key)] = append((*all)[string(key)], k)
	}
}

// listKnots lists a side's knots by their keys.
func (t *tracker) listKnots(side Side) {
	if t.Layouts[side] == nil {
		return
	}
	for _, keys := range t.Knots[side] {
		t.knots[side].add(keys)
	}
}

func (t *tracker) isKnotted(side Side, key []byte) bool { return t.knots[side][string(key)] != nil }

// tiedTo returns the keys that share a knot with one that is being tracked, unless it has returned them before.
func (all knots) tiedTo(key []byte) (keys [][]byte) {
	for _, k := range all[string(key)] {
		if !k.tracked {
			k.tracked = true
			keys = append(keys, k.keys...)
		}
	}
	return keys
}

// trackKnots tracks their knots, and those of ours in which they changed a key.
func (t *tracker) trackKnots() error {
	for _, key := range slices.Sorted(maps.Keys(t.knots[Theirs])) {
		if err := t.track([]byte(key)); err != nil {
			return err
		}
	}
	if t.knots[Ours] == nil {
		return nil
	}
	for c, err := range t.changesOf(Theirs) {
		if err == nil && t.isKnotted(Ours, c.Key) {
			err = t.track(c.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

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

// addPassedKeys gives the members of a tangle the keys of their chains that none of them has. A review of many is one
// commit, whose net moves may leave those out.
func addPassedKeys(rows []*row, members []record.Member) {
	listed := map[*slot]bool{}
	for _, r := range rows {
		for _, at := range r.slots() {
			listed[at] = true
		}
	}
	done := map[*slot]bool{}
	for n, r := range rows {
		chain := r.table.chains[r.slots()[0].chain]
		if done[chain[0]] {
			continue
		}
		done[chain[0]] = true
		for _, at := range chain {
			if !listed[at] {
				members[n].Passed = append(members[n].Passed, at.key)
			}
		}
	}
}

// slots returns those of a row's versions.
func (r *row) slots() (slots []*slot) {
	for _, side := range allSides {
		if r.has(side) {
			slots = append(slots, r.table.slots[string(r.sides[side].Key)])
		}
	}
	return slots
}
