package audit

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
)

// A Marker marks the commits whose authors' names no key proves. It marks none unless names are proved.
type Marker struct {
	graph   *history.Graph
	inForce rules.Rules
	prover  *members.Prover
}

// NewMarker returns one that goes by the rules and the members of some work.
func NewMarker(w *repo.Work) (*Marker, error) {
	data := w.Data
	findings, err := Findings(w.Metadata)
	if len(findings) > 0 { // a key that no curator listed proves nothing
		data, err = PutRight(context.Background(), w.Repo.Graph, data, findings)
	}
	if err != nil {
		return nil, err
	}
	g := w.Repo.Graph
	inForce, err := rules.Of(data)
	inForce.Members = inForce.Members.WithJoinsOn(context.Background(), g, g.SharedHeads).IgnoringRevocations()
	return &Marker{graph: g, inForce: inForce, prover: members.NewProver(g).Heeding(pastRelayers(context.Background(), g, inForce))}, err
}

// IsUnproved reports whether a commit gets the mark. The first commit and those of a split or a rejoining are nobody's work.
// Neither is a lander's merge that comes out alike when it is made again.
func (m *Marker) IsUnproved(c *history.Commit) bool {
	if !m.inForce.NamesProved || len(c.Parents) == 0 || c.Holding() != nil || rules.IsRejoining(c) {
		return false
	}
	proved, _ := m.prover.ProvesName(m.inForce.Members, c) // a signature that can't be read proves nothing
	switch {
	case proved || !c.IsLanders():
	case c.IsTranslated():
		proved, _ = m.prover.IsSound(c)
	default:
		proved, _ = rules.ComesOutAlike(context.Background(), m.graph, c, nil) // nor does a merge that fails
	}
	return !proved
}
