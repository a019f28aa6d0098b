package rules

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The values of the rule Names.
const (
	Trusted = "trusted"
	Proved  = "proved"
)

// WithNamesAt returns the rules of another branch, with the rule of names and the members that main has at its head.
// What main has already is not judged by those again. main is nil for its own rules. Either way, an invitation
// that was used on any shared branch is used.
func (r Rules) WithNamesAt(ctx context.Context, g *history.Graph, main *history.Commit) (Rules, error) {
	var err error
	if main != nil {
		var mains Rules
		mains, err = Alone(ctx, g, main)
		r.NamesProved = mains.NamesProved
		r.Members = mains.Members.On(r.Members)
		r.main = main
	}
	if g.SharedHeads != nil {
		r.Members = r.Members.WithJoinsOn(ctx, g, g.SharedHeads)
	}
	return r, err
}

// A nameCheck is what the rule of names makes of a backlog.
type nameCheck struct {
	// doubt says why all of it waits. It is empty if it need not.
	doubt string
	// doubted are the commits that can't pass for their authors'.
	doubted []chunk.Hash
	// passed are the commits that no other rule holds. They only list a laptop's key, which is for anybody to do who has
	// an invitation.
	passed map[chunk.Hash]bool
	// onMain are those that main has, and has not turned down.
	onMain map[chunk.Hash]bool
}

func (r Rules) checkNames(ctx context.Context, g *history.Graph, commits []*history.Commit) (check nameCheck, err error) {
	check.passed = map[chunk.Hash]bool{}
	if !r.NamesProved {
		for i := 0; i < len(commits) && r.Guarded() && err == nil; i++ {
			_, check.passed[commits[i].Hash], err = members.JoinedBy(ctx, g, commits[i])
		}
		return check, err
	}
	if check.onMain, err = r.takenByMain(g, commits); err != nil {
		return check, err
	}
	judged := slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return check.onMain[c.Hash] })
	if err := r.proveNames(ctx, g, &check, commits, judged); check.doubt == "" || r.main != nil || err != nil {
		return check, err
	}
	granted, err := r.WithGrantsIn(ctx, g, judged)
	if granted.Members.Is(r.Members) || err != nil {
		return check, err
	}
	err = granted.proveNames(ctx, g, &check, commits, judged)
	return check, err
}

// proveNames fills in a check of some commits, of which those that are judged must be by their authors' keys.
func (r Rules) proveNames(ctx context.Context, g *history.Graph, check *nameCheck, commits, judged []*history.Commit) error {
	gate, err := r.Gate(ctx, g, members.NewProver(g), judged)
	if err != nil {
		return err
	}
	for _, c := range commits {
		check.passed[c.Hash] = gate.LetsJoin(c) || check.onMain[c.Hash] && members.IsJoining(c)
	}
	check.doubt, check.doubted, err = r.doubts(ctx, g, gate, judged)
	return err
}

// DoubtOfNames says why the rule of names holds a backlog, or returns nothing if it doesn't.
func (r Rules) DoubtOfNames(ctx context.Context, g *history.Graph, commits []*history.Commit) (string, error) {
	check, err := r.checkNames(ctx, g, commits)
	return check.doubt, err
}

// takenByMain returns those of some commits that main has. It leaves out what main has only by a rejection that is not
// among them, or forged work could go on to any other branch once it had been turned down.
func (r Rules) takenByMain(g *history.Graph, commits []*history.Commit) (map[chunk.Hash]bool, error) {
	if r.main == nil {
		return nil, nil
	}
	main := g.Ancestry(r.main)
	taken := map[chunk.Hash]bool{}
	for _, c := range commits {
		if has, err := main.Contains(c); err != nil {
			return nil, err
		} else if has {
			taken[c.Hash] = true
		}
	}
	if len(taken) == 0 {
		return nil, nil
	}
	decisions, err := g.Ancestry(commits[len(commits)-1]).MissingOf(history.Deciding(), r.main)
	for _, c := range decisions {
		var brought []*history.Commit
		if c.TurnsDown() && c.Holding() == nil && err == nil {
			brought, err = g.BroughtBy(c)
		}
		for _, other := range brought {
			delete(taken, other.Hash)
		}
	}
	return taken, err
}

// doubts returns what is wrong with the first of the commits that are in doubt, and all of those.
func (r Rules) doubts(ctx context.Context, g *history.Graph, gate *members.Gate, commits []*history.Commit) (first string, doubted []chunk.Hash, _ error) {
	vouched, err := r.Vouched(g, gate, commits)
	if err != nil {
		return "", nil, err
	}
	for _, c := range commits {
		if vouched[c.Hash] || g.Signatures.HasDerived(c.Hash) {
			continue
		}
		if len(c.Parents) == 0 {
			return cmp.Or(first, "has the history of another survey"), append(doubted, c.Hash), nil
		}
		doubt, err := doubtOf(ctx, g, gate, c)
		if err != nil && first == "" {
			return "", nil, err
		}
		if doubt != "" || err != nil { // the backlog waits anyway, so a commit that can't be judged is only one more doubt
			first = cmp.Or(first, "has "+doubt)
			doubted = append(doubted, c.Hash)
		}
	}
	return first, doubted, nil
}

// doubtOf is Gate.Doubt, but passes the commits that say nothing of their own. Anybody may have made those, as whoever
// merges a crew's work on a stick does.
func doubtOf(ctx context.Context, g *history.Graph, gate *members.Gate, c *history.Commit) (string, error) {
	if c.IsTranslated() { // only its exchange could make it again
		if sound, err := gate.IsSound(c); sound || err != nil {
			return "", err
		}
		return gate.Doubt(c)
	}
	if repeats, err := members.RepeatsItsWork(ctx, g, c); repeats || err != nil {
		return "", err
	}
	if sound, err := IsSoundSplit(ctx, g, c); sound || err != nil {
		return "", err
	}
	doubt, err := gate.Doubt(c)
	if doubt == "" || err != nil || !c.IsLanders() && !IsRejoining(c) {
		return doubt, err
	}
	if alike, err := ComesOutAlike(ctx, g, c, nil); alike || err != nil {
		return "", err
	}
	return doubt, nil
}

// Vouched returns those of some commits that a curator, whose key proves it, has taken in or turned down by a review
// among them. In a region, it also returns what the whole survey has judged.
func (r Rules) Vouched(g *history.Graph, gate *members.Gate, commits []*history.Commit) (map[chunk.Hash]bool, error) {
	vouched, err := Judged(gate, commits)
	if err != nil {
		return nil, err
	}
	for _, c := range slices.Backward(commits) {
		isReview := len(c.Parents) > 1 && c.Holding() == nil && (c.IsReview() || c.TurnsDown()) && !r.outdated[c.Hash]
		if vouched[c.Hash] || !isReview || !r.Trusts(c.Author) {
			continue
		}
		doubt, err := gate.Doubt(c)
		var brought []*history.Commit
		if doubt == "" && err == nil {
			brought, err = g.BroughtBy(c)
		}
		if err != nil {
			return nil, err
		}
		for _, other := range brought {
			vouched[other.Hash] = true
		}
	}
	return vouched, nil
}

// breaches returns a Breach of Names for each table and view that the backlog changes, and at least one.
func (check nameCheck) breaches(delta table.Delta) (all []Breach) {
	delta.Tables = slices.DeleteFunc(slices.Clone(delta.Tables), comesToNothing)
	changes := Changes(delta)
	if len(changes) == 0 {
		changes = []Breach{{}}
	}
	for _, b := range changes {
		b.Rule = Names
		b.Reason = check.doubt
		b.doubted = check.doubted
		if l := cmp.Or(b.To, b.From); l != nil && l.IsKeys() {
			b.Reason += ", and it changes the members"
		}
		if !slices.ContainsFunc(all, b.Is) {
			all = append(all, b)
		}
	}
	return all
}

// comesToNothing reports whether a table is as it was, as when the backlog has only merged what main did to it.
func comesToNothing(t table.TableDelta) bool {
	unchanged := table.SameSchema(t.From, t.To)
	t.Rows(func(tree.Change, error) bool { // a row that can't be read counts as changed
		unchanged = false
		return false
	})
	return unchanged
}
