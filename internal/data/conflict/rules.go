package conflict

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
)

// In a review, each hold that a rule has on a branch is a conflict row. Until that is answered with theirs, the branch's
// turn merges a commit that takes the held rows out, in place of the branch itself. So the answer itself changes no
// table, and rows that are taken go through the merge like any others.

// ruleConflict returns the conflict for one hold on a source.
func ruleConflict(h split.Hold) *record.Conflict {
	c := &record.Conflict{Kind: record.Rule, Table: cmp.Or(h.To, h.From), Column: -1, Subject: h.Rule}
	if c.Table == nil {
		c.Aspects = record.OfView
		c.Subject = cmp.Or(h.Name, "*") // a branch that changes nothing is turned down all the same
	}
	what := h.Reason
	if h.Inseparable {
		what += ", and all else on the branch goes with that"
	} else if len(h.Along) > 0 {
		what += ", and changes to " + strings.Join(h.Along, ", ") + " go with that"
	}
	if h.Respelling != nil {
		what += " (the rows under its new keys land either way)"
	}
	c.Sides[Ours].Data = []byte("does without that")
	c.Sides[Theirs] = rowops.Row{Key: []byte(h.Rule), Data: []byte(what)}
	c.Authors[Theirs] = strings.Join(h.Authors, record.AuthorSeparator)
	return c
}

// applyRules finds the turn's conflicts of kind rule, and returns the commit to merge, given their answers so far.
func (t *turn) applyRules(ctx context.Context) (*history.Commit, error) {
	branch, holds, err := t.holds(ctx)
	if err != nil {
		return nil, err
	}
	t.ruled = nil
	t.turnedDown = nil
	var out []split.Hold
	allAnswered := true
	t.respelled = nil
	accepted := false
	for _, h := range holds {
		h, doubts := t.spare(h)
		c := ruleConflict(h)
		t.ruled = append(t.ruled, c)
		a, answered := t.answerToRule(c)
		allAnswered = allAnswered && answered
		if a.takes(Theirs) {
			accepted = true
			continue
		}
		t.respelled = append(t.respelled, doubts...)
		if doubts == nil || len(h.Keys) > 0 {
			out = append(out, h)
		}
	}
	if err := t.refuseTiedToOverwrites(ctx, branch, holds); len(out) == 0 || err != nil {
		return t.head, err
	}
	rest, whole, err := branch.Without(ctx, t.series.ours, out)
	if !allAnswered || err != nil {
		return rest, err
	}
	if whole && accepted {
		return nil, fmt.Errorf("nothing on it can be taken without the work that %s: give its rule conflicts one answer", out[0].Reason)
	}
	if !whole {
		t.turnedDown = out
	}
	return rest, t.findEmptied(ctx, branch, holds, out, rest)
}

// findEmptied notes the accepted holds of which nothing is left in rest, since it all goes with those that are out.
func (t *turn) findEmptied(ctx context.Context, branch split.Branch, holds, out []split.Hold, rest *history.Commit) error {
	for i, h := range holds {
		a, _ := t.answerToRule(t.ruled[i])
		if !a.takes(Theirs) || !slices.ContainsFunc(out, func(other split.Hold) bool { return slices.Contains(other.Along, h.Name) }) {
			continue
		}
		less, _, err := branch.Without(ctx, t.series.ours, append(slices.Clip(out), h))
		if err != nil {
			return err
		}
		with, errWith := t.series.graph.Snapshot(ctx, rest)
		without, err := t.series.graph.Snapshot(ctx, less)
		if err := errors.Join(errWith, err); err != nil {
			return err
		}
		if with.Hash() == without.Hash() {
			t.emptied = append(t.emptied, t.ruled[i])
		} else {
			t.thinned = append(t.thinned, t.ruled[i])
		}
	}
	return nil
}

// asAccepted returns a conflict of kind rule as its resolution is to tell of it.
func (t *turn) asAccepted(c *record.Conflict) *record.Conflict {
	if !slices.Contains(t.thinned, c) {
		return c
	}
	told := *c
	told.Sides[Theirs].Data = slices.Concat(c.Sides[Theirs].Data, []byte(" (but not the rows that went with the work that was turned down)"))
	return &told
}

// answerToRule returns the last answer to a conflict of kind rule that still means what it did.
func (t *turn) answerToRule(c *record.Conflict) (_ storedAnswer, ok bool) {
	stamp := stampOf(c, t.number)
	for _, a := range slices.Backward(t.answers) {
		if a.stamp == stamp || a.stamp.Identity == stamp.Identity && a.standsAnyway(c) {
			return a, true
		}
	}
	return storedAnswer{}, false
}

// holds returns what the rules, as the earlier turns have left them, hold of the turn's branch.
func (t *turn) holds(ctx context.Context) (branch split.Branch, holds []split.Hold, err error) {
	s, head := t.series, t.head
	if s.mode != Review {
		return branch, nil, nil
	}
	inForce, err := rules.In(ctx, s.batch.tables)
	if err == nil {
		inForce, err = inForce.WithNamesAt(ctx, s.graph, s.main)
	}
	if err != nil || !split.MayHaveHolds(inForce, head) {
		return branch, nil, err
	}
	if branch, err = split.OpenBranch(ctx, s.graph, s.ours, s.batch.merger, head); err != nil {
		return branch, nil, err
	}
	t.inForce = inForce
	holds, err = branch.Holds(ctx, inForce)
	return branch, holds, err
}

// answerRule settles a conflict of kind rule, whose turn has taken its rows in or left them out already.
func (o *Open) answerRule(c *record.Conflict, side Side) error {
	if side == Base {
		side = Ours
	}
	return cmp.Or(o.logResolution(c, side.String(), c.Sides[side]), o.conflicts.Remove(c))
}

// AcceptRules answers every conflict row of kind rule with theirs, and returns the tables.
func (o *Open) AcceptRules(ctx context.Context) (data table.Snapshot, err error) {
	for data = o.checked; ; { // a change of the rules that is accepted may hold more of a later branch
		o.use(data.Edit())
		for c, err := range o.conflicts.All(nil) {
			if err == nil && c.Kind == record.Rule {
				_, err = o.Settle(ctx, o.editor, publicID(c), Answer{Take: Theirs.String()})
			}
			if err != nil {
				return data, err
			}
		}
		if len(o.waiting) == 0 {
			return data, nil
		}
		editor, err := o.Finish(ctx, o.editor)
		if err != nil {
			return data, err
		}
		if data, err = editor.Snapshot(ctx); err != nil {
			return data, err
		}
	}
}

// Reject returns the draft of a commit that turns some branches down whole. It answers with ours a conflict row of kind
// rule for each table and view that they change, and so it has shared's tables.
func Reject(ctx context.Context, g *history.Graph, shared *history.Commit, sources []Source) (d history.Draft, err error) {
	d = history.Draft{Parents: []*history.Commit{shared}, Fields: history.Fields{{Tag: history.TagTurnsDown}}}
	if d.Data, err = g.Snapshot(ctx, shared); err != nil {
		return d, err
	}
	inForce, err := rules.Of(d.Data)
	if err != nil {
		return d, err
	}
	o := &Open{graph: g, log: rowops.EmptyTree(g.Env).Edit()}
	for i, src := range sources {
		if !slices.Contains(d.Parents, src.Commit) {
			d.Parents = append(d.Parents, src.Commit)
		}
		o.Sources = append(o.Sources, storedSource{Name: src.Name, Head: src.Commit.Hash})
		branch, err := split.BranchOf(ctx, g, shared, src.Commit)
		if err != nil {
			return d, err
		}
		holds, err := branch.Everything(ctx, inForce)
		for j := 0; j < len(holds) && err == nil; j++ {
			c := ruleConflict(holds[j])
			c.Source = i
			err = o.logResolution(c, Ours.String(), c.Sides[Ours])
		}
		if err != nil {
			return d, err
		}
	}
	notes, err := o.log.Flush(ctx)
	d.Resolutions = notes.Root()
	return d, err
}

// A Rejection is a review branch of which a commit turned down some or all. The commit's message says why.
type Rejection struct {
	Branch string
	Head   *history.Commit
	// Tables names the tables and views in which work was turned down, and What says what that did. Both are empty if
	// all of the branch was.
	Tables, What []string
	// Authors made that work.
	Authors []string
}

// Rejections returns what a commit turned down, in order of branch.
func Rejections(g *history.Graph, c *history.Commit) (all []Rejection, err error) {
	if len(c.Parents) < 2 {
		return nil, nil
	}
	for r, err := range record.Resolutions(g, c) {
		if err != nil {
			return nil, err
		}
		text := func(column string) string { return rowops.TextOf(r.Get(column)) }
		if !r.IsOverRule() || text("take") == Theirs.String() {
			continue
		}
		at := slices.IndexFunc(all, func(known Rejection) bool { return known.Branch == text("source") })
		if at < 0 {
			at = len(all)
			all = append(all, Rejection{Branch: text("source")})
			if all[at].Head, err = g.Load(r.TheirCommit); err != nil {
				return nil, err
			}
		}
		all[at].Authors = withNew(all[at].Authors, strings.Split(text("their_author"), record.AuthorSeparator)...)
		if !c.TurnsDown() {
			all[at].Tables = withNew(all[at].Tables, text("table_name"))
			all[at].What = append(all[at].What, text("theirs"))
		}
	}
	slices.SortFunc(all, func(a, b Rejection) int { return strings.Compare(a.Branch, b.Branch) })
	return all, nil
}

// withNew appends those of some names that a list lacks.
func withNew(list []string, names ...string) []string {
	for _, name := range names {
		if name != "" && !slices.Contains(list, name) {
			list = append(list, name)
		}
	}
	return list
}
