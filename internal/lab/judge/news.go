package judge

import (
	"slices"
	"strings"

	"tabletrail/internal/lab/judge/ledger"
)

// news checks that each laptop which stayed to the end was told of every rejection on main by which somebody else turned down its work.
func (j *judge) news() {
	makers := map[string]string{}
	for _, c := range j.Calls {
		_, stayed := j.Warnings[c.Laptop]
		if stayed && c.Verb == "commit" && c.After != c.Before && j.onlySyncs(c.Laptop, Main) {
			makers[c.After] = c.Laptop
		}
	}
	for _, r := range j.works {
		curator, _, _ := strings.Cut(j.Commits[r.commit].Author, " ")
		if !r.Rejects || !j.has(j.Final[Main], r.commit) || !j.onlySyncs(curator, Main) { // one on another branch takes nothing from main
			continue
		}
		for _, w := range j.works {
			if laptop := makers[w.commit]; laptop != "" && j.Commits[r.commit].Author != j.Commits[w.commit].Author && j.turnsDown(r.commit, w) {
				j.want(slices.Contains(j.Told[laptop], r.Name), "%s never heard that %s rejected its %s", laptop, r.Name, w.Name)
			}
		}
	}
}

// onlySyncs reports whether all of a laptop's syncs are of one branch.
func (j *judge) onlySyncs(laptop, branch string) bool {
	return findCall(j.Calls, func(c *Call) bool { return c.Laptop == laptop && c.Verb == "sync" && c.Branch != branch }) == nil
}

// turnsDown reports whether a rejection took out a write of a work that was in effect on the rejected branch.
func (g *Graph) turnsDown(rejection string, w placed) bool {
	parents := g.record.Commits[rejection].Parents
	if !g.has(parents[1], w.commit) {
		return false
	}
	if _, waiting := g.Held(parents[0], w.Name); g.has(parents[0], w.commit) && !g.has(parents[1], waiting) {
		return false
	}
	had, has := g.ledger.ValuesAt(parents[1]), g.ledger.ValuesAt(rejection)
	for p, write := range w.Writes {
		if write.Kind != ledger.Adds && had[p] == write.Value && has[p] != write.Value {
			return true
		}
	}
	return false
}
