package audit

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A hearing judges one move of main.
type hearing struct {
	*auditor
	repo.Arrival
	// after are the rules and the members once it has been made.
	after rules.CharterRows
	// doubts has each commit that has not passed, with the reason.
	doubts map[chunk.Hash]string
	// heeded has the commits that may change the rules and the members, and wishes what they wrote there.
	heeded map[chunk.Hash]bool
	wishes wishes
}

// take checks one move of main, and goes on from there.
func (a *auditor) take(ctx context.Context, arrival repo.Arrival) error {
	after, err := a.charter.At(ctx, arrival.Head)
	if err != nil {
		return err
	}
	warned := len(a.Findings) > 0
	if a.trusted.NamesProved {
		h := &hearing{auditor: a, Arrival: arrival, after: after, doubts: map[chunk.Hash]string{}, heeded: map[chunk.Hash]bool{}}
		if err := h.run(ctx); err != nil {
			return err
		}
	} else if err := a.listEarlier(ctx, arrival.Commits); err != nil {
		return err
	}
	if err := a.listUnproved(ctx, arrival.Commits); err != nil {
		return err
	}
	if err := a.findPassed(ctx, arrival); err != nil {
		return err
	}
	if slices.ContainsFunc(arrival.Commits, func(c *history.Commit) bool { return c.Hash == a.Believed }) {
		warned = true
		a.Findings = nil
	}
	if after.Roots() != a.Roots || warned || len(a.Findings) > 0 {
		a.trusted, err = a.rulesWith(ctx, after, nil)
	}
	a.Stamp = max(a.Stamp, arrival.Head.Stamp())
	a.rows = after
	a.Roots = after.Roots()
	a.Head = arrival.Head.Hash
	return err
}

// findPassed notes the commits of a move that a rule should have held, if every merge is being made again.
func (a *auditor) findPassed(ctx context.Context, arrival repo.Arrival) error {
	if !a.remerges || !a.trusted.NamesProved || a.Head.IsZero() {
		return nil
	}
	before, err := a.graph.Load(a.Head)
	if err != nil {
		return err
	}
	passed, err := rules.PassedIn(ctx, a.graph, before, arrival.Head, arrival.Commits)
	for _, p := range passed {
		if !slices.ContainsFunc(a.Findings, func(f Finding) bool { return f.Commit == p.Commit.Hash }) {
			a.note(Finding{Commit: p.Commit.Hash, Text: fmt.Sprintf("commit %s of %s %s, and no curator let it through", p.Commit.Hash.Short(), p.Commit.Author, p.Reason)})
		}
	}
	return err
}

// run judges by the members before the move. A lander goes by what its batch has so far, so a commit that fails is tried
// again with what the curators among the others have changed.
func (h *hearing) run(ctx context.Context) error {
	for _, c := range h.Commits {
		h.doubts[c.Hash] = "unheard"
	}
	var wrong []Row
	for inForce := h.trusted; ; {
		heeded := len(h.heeded)
		if err := h.hear(ctx, inForce); err != nil {
			return err
		}
		var err error
		if wrong, err = h.wrongRows(); err != nil {
			return err
		}
		if len(h.doubts)+len(wrong) == 0 || len(h.heeded) == heeded {
			break
		}
		revoked, err := h.beforeRevoking()
		if err != nil {
			return err
		}
		if inForce, err = h.rulesWith(ctx, h.after, slices.Concat(wrong, revoked)); err != nil {
			return err
		}
	}
	for _, c := range h.Commits {
		if err := h.excuseCarriedSplit(ctx, c); err != nil {
			return err
		}
	}
	if err := h.excuseLanders(ctx); err != nil {
		return err
	}
	return h.report(wrong)
}

// hear passes the commits that some rules let in.
func (h *hearing) hear(ctx context.Context, inForce rules.Rules) error {
	gate, err := h.gate(ctx, inForce)
	if err == nil {
		err = h.heedImages(ctx, gate)
	}
	if err != nil {
		return err
	}
	vouched, err := inForce.Vouched(h.graph, gate, h.Commits)
	if err != nil {
		return err
	}
	for _, c := range h.Commits {
		if vouched[c.Hash] {
			delete(h.doubts, c.Hash)
			err = h.heed(c, false)
		} else {
			err = h.hearOne(ctx, gate, inForce, c)
		}
		if err != nil {
			return err
		}
	}
	if err := h.hearLandedBefore(ctx, inForce); err != nil {
		return err
	}
	if err := h.hearLifted(gate, inForce); err != nil {
		return err
	}
	return h.heedChosen(inForce)
}

// heedChosen takes note of the wishes of the commits that have passed, and that a curator has merged in by hand.
func (h *hearing) heedChosen(inForce rules.Rules) error {
	for _, c := range h.Commits {
		if !c.IsChosen() || h.doubts[c.Hash] != "" || !inForce.Trusts(c.Author) {
			continue
		}
		brought, err := h.graph.BroughtBy(c)
		for i := 0; i < len(brought) && err == nil; i++ {
			if h.doubts[brought[i].Hash] == "" && slices.ContainsFunc(h.Commits, func(arrived *history.Commit) bool { return arrived.Hash == brought[i].Hash }) {
				err = h.heed(brought[i], false)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *hearing) hearOne(ctx context.Context, gate *members.Gate, inForce rules.Rules, c *history.Commit) error {
	doubt, err := h.doubtOf(ctx, gate, inForce, c)
	if doubt != "" || err != nil {
		if h.doubts[c.Hash] != "" { // or else it has passed under the earlier rules
			h.doubts[c.Hash] = doubt
		}
		return err
	}
	delete(h.doubts, c.Hash)
	switch {
	case gate.LetsJoin(c):
		return h.heed(c, false)
	case inForce.Governs(c.Author) && !c.IsLanders() && c.Holding() == nil:
		return h.heed(c, true)
	}
	return nil
}

func (h *hearing) doubtOf(ctx context.Context, gate *members.Gate, inForce rules.Rules, c *history.Commit) (string, error) {
	if len(c.Parents) == 0 {
		return "the start of another survey", nil
	}
	if c.IsTranslated() {
		return gate.Doubt(c)
	}
	if repeats, err := members.RepeatsItsWork(ctx, h.graph, c); repeats || err != nil {
		return "", err
	}
	if vouched, err := gate.IsVouchedFor(c); vouched && inForce.Trusts(c.Author) || err != nil {
		return "", err
	}
	return gate.Doubt(c)
}

// heed takes note of what a commit wishes for the rules and the members. A curator's wishes must come true.
func (h *hearing) heed(c *history.Commit, byCurator bool) error {
	if h.heeded[c.Hash] {
		return nil
	}
	h.heeded[c.Hash] = true
	if byCurator && len(c.Fields.Tagged(history.TagSettles)) > 0 {
		if err := h.settle(c); err != nil {
			return err
		}
	}
	return h.wishes.add(h.graph, h.charter, c, byCurator && len(c.Parents) == 1)
}

// excuseLanders passes the commits that are nobody's work. A lander that is a member answers for the splits in its
// batch. But anybody may land, as one does who has yet to send any work. Their merge passes if it comes out alike when it
// is made again, and their split if it only puts rows back.
func (h *hearing) excuseLanders(ctx context.Context) error {
	answered := h.underMembersMerges()
	excusable, err := h.excusable()
	if err != nil {
		return err
	}
	for _, c := range slices.DeleteFunc(slices.Clone(h.Commits), (*history.Commit).IsTranslated) {
		isRejoining := h.doubts[c.Hash] != "" && rules.IsRejoining(c)
		if lander := answered[c.Hash]; lander != nil && (c.Holding() != nil || isRejoining) {
			if follows, err := h.followsNewWork(c, lander); err != nil {
				return err
			} else if follows {
				delete(h.doubts, c.Hash)
			}
		}
		if (c.IsLanders() || isRejoining) && (h.remerges || h.doubts[c.Hash] != "") {
			if err := h.remerge(ctx, c); err != nil {
				return err
			}
		}
	}
	h.excuse(excusable)
	return nil
}

// excuseCarriedSplit passes a split that a former home made, and that may have come without that home's merge. It must be
// sound by the bases that it records. A forger could record older ones, so all the work that it holds must arrive with it.
func (h *hearing) excuseCarriedSplit(ctx context.Context, c *history.Commit) error {
	if h.doubts[c.Hash] == "" || c.Holding() == nil || c.IsTranslated() || !h.followsItsAuthor(c) {
		return nil
	}
	backlog, err := h.graph.BacklogOf(c.Holding())
	if err != nil {
		return err
	}
	arrived := map[chunk.Hash]bool{}
	for _, other := range h.Commits {
		arrived[other.Hash] = true
	}
	if slices.ContainsFunc(backlog, func(held *history.Commit) bool { return !arrived[held.Hash] }) {
		return nil
	}
	sound, err := rules.IsSoundSplit(ctx, h.graph, c)
	if sound {
		delete(h.doubts, c.Hash)
	}
	return err
}

// underMembersMerges returns, for each commit that is an ancestor of a lander's merge which has passed, the oldest such.
func (h *hearing) underMembersMerges() map[chunk.Hash]*history.Commit {
	return h.under(func(c *history.Commit) bool { return c.IsLanders() && h.doubts[c.Hash] == "" })
}

// under returns, for each commit that is an ancestor of one of the wanted among the arrival's, the oldest such.
func (h *hearing) under(wanted func(*history.Commit) bool) map[chunk.Hash]*history.Commit {
	under := map[chunk.Hash]*history.Commit{}
	for _, c := range slices.Backward(h.Commits) {
		above := under[c.Hash]
		if wanted(c) {
			above = c
		}
		for _, parent := range c.Parents {
			if was := under[parent]; above != nil && (was == nil || above.Height < was.Height) {
				under[parent] = above
			}
		}
	}
	return under
}

// followsNewWork reports whether a commit's first parent is under the same name, and was new to the branch that a lander's
// merge added it to. This laptop may have had it for longer, from before the host was restored.
func (h *hearing) followsNewWork(c, lander *history.Commit) (bool, error) {
	parent, err := h.graph.Load(c.Parents[0])
	if err != nil || parent.Author != c.Author {
		return false, err
	}
	if h.followsItsAuthor(c) {
		return true, nil
	}
	onto, err := h.graph.Load(lander.Parents[0])
	if err != nil {
		return false, err
	}
	had, err := h.graph.IsAncestor(parent, onto)
	return !had, err
}

// followsItsAuthor reports whether a commit's first parent has just arrived, under the same name.
func (h *hearing) followsItsAuthor(c *history.Commit) bool {
	return slices.ContainsFunc(h.Commits, func(parent *history.Commit) bool { return parent.Hash == c.Parents[0] && parent.Author == c.Author })
}

// remerge makes a merge again, and passes or doubts it by that.
func (h *hearing) remerge(ctx context.Context, c *history.Commit) error {
	alike, err := rules.ComesOutAlike(ctx, h.graph, c, func(m *merge.Merger, parent *history.Commit) error {
		if h.doubts[parent.Hash] == "" || parent.Holding() == nil {
			return nil
		}
		if follows, err := h.followsNewWork(parent, c); !follows || err != nil {
			return err
		}
		sound, err := rules.OnlyPutsBack(ctx, h.graph, m, parent)
		if sound {
			delete(h.doubts, parent.Hash)
		}
		return err
	})
	if alike {
		delete(h.doubts, c.Hash)
	} else {
		h.doubts[c.Hash] = fmt.Sprintf("a merge under the name %s that has other rows than its parents give", c.Author)
	}
	return err
}

// report makes findings of what has not passed.
func (h *hearing) report(wrong []Row) error {
	h.forgetMended()
	if len(h.doubts)+len(wrong) == 0 {
		return nil
	}
	by, err := h.lander()
	if err != nil {
		return err
	}
	for _, c := range h.Commits {
		if doubt := h.doubts[c.Hash]; doubt != "" {
			h.note(Finding{Commit: c.Hash, Text: fmt.Sprintf("commit %s is %s. It came to main with a commit from %s", c.Hash.Short(), doubt, by)})
		}
	}
	if len(wrong) > 0 {
		text := fmt.Sprintf("commit %s leaves %s otherwise than the curators did. It came to main with a commit from %s", h.Head.Hash.Short(), h.describe(wrong), by)
		h.note(Finding{Commit: h.Head.Hash, Text: text, Rows: wrong})
	}
	return nil
}

// lander says whose key made the head that main moved to.
func (h *hearing) lander() (string, error) {
	person, err := h.trusted.Members.Person(members.Address(h.Head.Author))
	if err != nil {
		return "", err
	}
	claimed, err := members.RosterIn(h.after[1]).Person(members.Address(h.Head.Author))
	if err != nil {
		return "", err
	}
	proof, err := h.prover.ByAnyone(h.Head, slices.Concat(person, claimed))
	if proof.Key == "" || err != nil {
		return "a laptop that left no true signature", err
	}
	owner := members.Address(h.Head.Author)
	if _, listed := person.Row(proof.Key); !listed {
		owner, err = h.trusted.Members.OwnerOf(proof.Key)
	}
	if owner == "" {
		return fmt.Sprintf("the laptop %s, which is no member's", proof.Key.Short()), err
	}
	return fmt.Sprintf("the laptop %s of %s", proof.Key.Short(), owner), err
}
