package split

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// A curator answers each of the rules' holds on a review branch by itself. Those that are not accepted are taken out
// as they were held: by the first commit of a split, which no second follows.

// A Hold is what one rule holds of a review branch, in one table or view.
type Hold struct {
	rules.Breach
	// Rows counts the rows of that table which it holds.
	Rows table.Counts
	// Along names the other tables that have changes which can't stand without these. Inseparable says that nothing
	// on the branch can.
	Along       []string
	Inseparable bool
	// Authors made any of that.
	Authors []string
	// Respelling, unless it is nil, is a way to turn it down that takes less along.
	Respelling *Respelling
}

// A Branch is work under review.
type Branch struct {
	backlog *backlog
	// shared is the branch that it waits for.
	shared Target
}

// OpenBranch reads a review branch that is to be added to a merger, which has gone on from a shared head.
func OpenBranch(ctx context.Context, g *history.Graph, shared *history.Commit, m *merge.Merger, head *history.Commit) (Branch, error) {
	input, err := m.InputFor(ctx, head)
	if err != nil {
		return Branch{}, err
	}
	target := TargetAt(ctx, g, shared)
	target.start = func() (*merge.Merger, error) { return m, nil }
	b, err := newBacklog(ctx, g, input)
	return Branch{b, target}, err
}

// BranchOf is OpenBranch for a merge into a shared head.
func BranchOf(ctx context.Context, g *history.Graph, shared, head *history.Commit) (Branch, error) {
	target := TargetAt(ctx, g, shared)
	input, err := inputFor(ctx, g, target.start, shared, head)
	if err != nil {
		return Branch{}, err
	}
	b, err := newBacklog(ctx, g, input)
	return Branch{b, target}, err
}

// HoldsOn returns the Holds of a branch that waits for a shared head.
func HoldsOn(ctx context.Context, g *history.Graph, shared, head *history.Commit, inForce rules.Rules) ([]Hold, error) {
	if !MayHaveHolds(inForce, head) {
		return nil, nil
	}
	branch, err := BranchOf(ctx, g, shared, head)
	if err != nil {
		return nil, err
	}
	return branch.Holds(ctx, inForce)
}

// MayHaveHolds reports whether it is worth asking for the Holds of a branch.
func MayHaveHolds(inForce rules.Rules, head *history.Commit) bool {
	return inForce.HoldsAny() || inForce.NamesProved || head.WaitsForReview() && len(head.Holding().Rules) > 0
}

// Holds returns what the rules hold of the branch, and what they held when it was saved.
func (r Branch) Holds(ctx context.Context, inForce rules.Rules) ([]Hold, error) {
	breaches, err := r.breaches(ctx, inForce)
	if err != nil {
		return nil, err
	}
	return r.describe(ctx, breaches)
}

// Everything returns a Hold of all the changes to each table and view, whatever the rules are. There is at least one.
func (r Branch) Everything(ctx context.Context, inForce rules.Rules) ([]Hold, error) {
	breaches, err := r.breaches(ctx, inForce)
	if err != nil {
		return nil, err
	}
	for _, other := range rules.Changes(r.backlog.change) {
		if !slices.ContainsFunc(breaches, func(b rules.Breach) bool { return b.Name == other.Name }) {
			breaches = append(breaches, other)
		}
	}
	if len(breaches) == 0 {
		breaches = append(breaches, rules.Breach{Reason: "changes nothing"})
	}
	holds := make([]Hold, len(breaches))
	for i, breach := range breaches {
		holds[i].Breach = breach
		breach.Rule = rules.Curators
		breach.Keys = nil
		b, err := r.holding(ctx, breach)
		if err == nil {
			err = b.findAuthors(ctx, &holds[i])
		}
		if err != nil {
			return nil, err
		}
	}
	return holds, nil
}

// breaches returns those of today's rules, and those for which the branch was held.
func (r Branch) breaches(ctx context.Context, inForce rules.Rules) ([]rules.Breach, error) {
	b := r.backlog
	s := &Splitter{Graph: b.graph, Rules: inForce}
	if err := s.Await(b.tip()); err != nil {
		return nil, err
	}
	breaches, err := s.Breaches(ctx, r.shared, b.input.Brought, func() (table.Delta, error) { return b.change, nil })
	if err != nil {
		return nil, err
	}
	return rules.StillHolding(ctx, breaches, b.change)
}

func (r Branch) describe(ctx context.Context, breaches []rules.Breach) (holds []Hold, err error) {
	for _, breach := range breaches {
		h, b, err := r.describeOne(ctx, breach)
		if err == nil {
			h.Respelling, err = r.respellingOf(ctx, b, h)
		}
		if err != nil {
			return nil, err
		}
		holds = append(holds, h)
	}
	return holds, nil
}

// describeOne returns the hold of a breach, and a backlog in which all that goes with it is picked.
func (r Branch) describeOne(ctx context.Context, breach rules.Breach) (Hold, *backlog, error) {
	h := Hold{Breach: breach}
	b, err := r.holding(ctx, breach)
	if err == nil {
		err = b.pickUntil(ctx, b.canPutBack)
	}
	h.Inseparable = errors.Is(err, errInseparable)
	if err == nil || h.Inseparable {
		err = cmp.Or(b.count(ctx, &h), b.findAuthors(ctx, &h))
	}
	return h, b, err
}

// holding returns the branch as a backlog of which just these breaches are picked.
func (r Branch) holding(ctx context.Context, breaches ...rules.Breach) (*backlog, error) {
	b := *r.backlog
	b.held = b.newSelection()
	b.turnsDown = true
	return &b, b.holdBreaches(ctx, breaches)
}

// canPutBack reports whether the backlog can do without what has been picked. If not, it may pick more.
func (b *backlog) canPutBack(ctx context.Context) (bool, error) {
	if b.onlyEditsRows() {
		return true, nil
	}
	d, err := b.soundDraft(ctx)
	return d != nil, err
}

// count fills in how many rows of its own table a hold has, and which other tables.
func (b *backlog) count(ctx context.Context, h *Hold) error {
	own := b.held.partsOf(cmp.Or(h.To, h.From))
	for _, p := range b.held.parts {
		if !slices.Contains(own, p) {
			if p.holdsAny() && !h.Inseparable {
				h.Along = append(h.Along, p.Layout().Name)
			}
			continue
		}
		if p.redefined() && h.Rule != rules.Curators {
			h.Along = append(h.Along, "the definition of "+h.Name)
		}
		if p.returning == 1 {
			h.Along = append(h.Along, "1 new row of "+h.Name)
		} else if p.returning > 1 {
			h.Along = append(h.Along, fmt.Sprintf("%d new rows of %s", p.returning, h.Name))
		}
		rows, err := table.CountChanges(ctx, p.heldChanges())
		if err != nil {
			return err
		}
		h.Rows.Add(rows)
	}
	h.Along = append(h.Along, h.rowsWithDefinition()...)
	return nil
}

// rowsWithDefinition names the rows of its own table, if its reason speaks only of the definition.
func (h *Hold) rowsWithDefinition() []string {
	switch rows := h.Rows.Total(); {
	case rows == 0 || h.Rule != rules.Curators || h.From == nil || h.To == nil || table.SameSchema(h.From, h.To):
		return nil
	case rows == 1:
		return []string{"1 row of " + h.Name}
	default:
		return []string{fmt.Sprintf("%d rows of %s", rows, h.Name)}
	}
}

// findAuthors fills in whose work a hold has. Where that can't be told from their edits, it is everyone's on the branch.
func (b *backlog) findAuthors(ctx context.Context, h *Hold) error {
	work, err := b.graph.WorkIn(b.input.Brought)
	if err != nil {
		return err
	}
	everyone, err := b.graph.AuthorsIn(b.input.Brought)
	if err != nil {
		return err
	}
	for _, c := range work {
		if len(everyone) == 1 || h.Inseparable || len(c.Parents) != 1 || slices.Contains(h.Authors, c.Author) {
			continue
		}
		if has, err := b.holdsWorkOf(ctx, c); err != nil {
			return err
		} else if has {
			h.Authors = append(h.Authors, c.Author)
		}
	}
	if h.Authors == nil {
		h.Authors = everyone
	}
	return nil
}

// holdsWorkOf reports whether anything that a commit changed has been picked.
func (b *backlog) holdsWorkOf(ctx context.Context, c *history.Commit) (bool, error) {
	own, err := b.graph.OwnDelta(ctx, c)
	if err != nil {
		return false, err
	}
	for _, t := range own.Tables {
		for _, p := range b.held.partsOf(t.Layout()) {
			if holds, err := p.holdsWorkOf(t); holds || err != nil {
				return holds, err
			}
		}
	}
	return slices.ContainsFunc(own.ChangedViews(), func(name string) bool { return b.held.views[table.Fold(name)] != "" }), nil
}

// Without returns a commit that follows the branch and takes some of its holds out. If nothing on the branch can stand
// without them, the commit follows shared too and takes all of it out, and whole is true.
func (r Branch) Without(ctx context.Context, shared *history.Commit, holds []Hold) (_ *history.Commit, whole bool, err error) {
	var breaches []rules.Breach
	for _, h := range holds {
		breaches = append(breaches, h.Breach)
	}
	b, err := r.holding(ctx, breaches...)
	if err != nil {
		return nil, false, err
	}
	var first *history.Commit
	err = b.pickUntil(ctx, func(ctx context.Context) (_ bool, err error) {
		first, _, err = b.write(ctx)
		return first != nil, err
	})
	if !errors.Is(err, errInseparable) {
		return first, false, err
	}
	all, err := b.takeAllOut(ctx, shared)
	return all, true, err
}

// takeAllOut returns a commit that turns down whatever only this branch brings. Earlier branches of the review may have
// brought some of its commits too. Those are among its bases, and stay.
func (b *backlog) takeAllOut(ctx context.Context, shared *history.Commit) (*history.Commit, error) {
	m, err := merge.Start(ctx, b.graph, shared)
	for i := 0; i < len(b.input.Bases) && err == nil; i++ {
		_, err = m.Add(ctx, b.input.Bases[i], "")
	}
	if err != nil {
		return nil, err
	}
	kept, err := m.Result(ctx)
	d := history.Draft{Parents: kept.Parents, Data: kept.Data, Author: b.tip().Author, Time: b.tip().Time, Derived: true}
	if len(kept.Parents) > 1 && err == nil {
		d.Message = "Keep the work that other branches have too"
		d.Fields = history.Fields{{Tag: history.TagJoined}}
		shared, err = b.graph.Write(ctx, d)
	}
	if err != nil {
		return nil, err
	}
	d.Parents = []*history.Commit{shared, b.tip()}
	d.Message = "Take out work that a curator turned down"
	d.Fields = history.Fields{{Tag: history.TagTurnsDown}}
	return b.graph.Write(ctx, d)
}
