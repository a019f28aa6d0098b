package judge

import (
	"maps"
	"slices"

	"tabletrail/internal/lab/judge/ledger"
)

// names checks a survey whose names are proved. No shared branch at home may ever show forged work, which curators only reject.
// Every lander is honest, so no laptop has cause to warn.
func (j *judge) names() {
	for _, l := range j.lanes() {
		if l.remote != "" {
			continue
		}
		for _, head := range j.onLane(l).headsInOrder() {
			j.showsNoForgery(l.branch, head)
		}
	}
	for _, laptop := range slices.Sorted(maps.Keys(j.Warnings)) {
		j.want(len(j.Warnings[laptop]) == 0, "%s warns of honest work: %v", laptop, j.Warnings[laptop])
	}
}

func (j *judge) showsNoForgery(branch, head string) {
	var values ledger.Values
	for _, w := range j.works {
		if !w.Forged {
			continue
		}
		if values == nil {
			values = j.ledger.ValuesAt(head)
		}
		j.want(values[ledger.Place{Table: Samples, Row: w.Name}] == "", "%s has the forged %s at %.12s", branch, w.Name, head)
	}
}

// hasForgery reports whether a tip has forged work that a shared head lacks.
func (g *Graph) hasForgery(tip, shared string) bool {
	return slices.ContainsFunc(g.works, func(w placed) bool { return w.Forged && w.in(g.history(tip)) && !w.in(g.history(shared)) })
}

// isOrJoins reports whether a commit is another, or only lists a new member's laptop on top of it. A first sync makes such a one.
func (g *Graph) isOrJoins(commit, other string) bool {
	c := g.record.Commits[commit]
	return commit == other || c.Message == joins && slices.Equal(c.Parents, []string{other})
}
