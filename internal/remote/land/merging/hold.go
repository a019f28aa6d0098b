package merging

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// admit adds to the branch as much of a backlog as can land, and says what must wait. Its commits are those that the
// branch lacks, oldest first. If they have been judged already, only a clash holds any of it.
func (l *lane) admit(ctx context.Context, commits []*history.Commit, judged bool) (out split.Outcome, err error) {
	tip := commits[len(commits)-1]
	if l.goesOnUntried(commits) {
		return split.Outcome{Waits: tip, Untried: true}, nil
	}
	if l.splitter.Rules, err = l.rules(ctx); err != nil {
		return out, err
	}
	held := false
	if !judged && l.head != nil {
		held, err = l.splitter.MayHold(ctx, l.mergerOf, commits)
	}
	if !held && err == nil {
		var clashes int
		clashes, err = l.take(ctx, tip, commits)
		held = clashes > 0
	}
	if !held || err != nil {
		return split.Outcome{Lands: tip}, err
	}
	m, err := l.mergerOf(ctx)
	if err == nil {
		out, err = l.splitter.Split(ctx, m, tip)
	}
	if err != nil || out.Lands == nil {
		return out, err
	}
	gained, err := l.held.Missing(out.Lands)
	if err != nil {
		return out, err
	}
	if clashes, err := l.take(ctx, out.Lands, gained); clashes > 0 || err != nil { // waiting whole is always right
		return split.Outcome{Waits: tip, Clashes: max(clashes, out.Clashes)}, err
	}
	return out, nil
}

// goesOnUntried reports whether a backlog has work whose merge killed a process, and nobody has merged that since.
func (l *lane) goesOnUntried(commits []*history.Commit) bool {
	at := slices.IndexFunc(commits, func(c *history.Commit) bool { return slices.Contains(l.untried, c.Hash) })
	return at >= 0 && !slices.ContainsFunc(commits[at+1:], func(c *history.Commit) bool { return len(c.Parents) > 1 })
}

// rules returns the survey's rules, as the work that has been added so far leaves them.
func (l *lane) rules(ctx context.Context) (rules.Rules, error) {
	if l.head == nil || l.onCarrier || l.waivesRules {
		return rules.Defaults(), nil
	}
	own, err := l.ownRules(ctx)
	if l.main == nil || err != nil {
		return own, err
	}
	return own.WithNamesAt(ctx, l.graph, l.main)
}

func (l *lane) ownRules(ctx context.Context) (rules.Rules, error) {
	if l.merger != nil {
		tables, _ := l.merger.State()
		return rules.In(ctx, tables)
	}
	catalog, err := l.graph.Catalog(l.head)
	if err != nil || catalog.Table(table.RulesTable) == nil {
		return rules.Defaults(), err
	}
	data, err := l.graph.Snapshot(ctx, l.head)
	if err != nil {
		return rules.Rules{}, err
	}
	return rules.Of(data)
}

// reviewHeads returns the heads of the branches that wait to be merged into a shared one.
func reviewHeads(g *history.Graph, refs history.Refs, shared string) (heads []*history.Commit, err error) {
	for _, name := range remote.Reviews(refs, shared) {
		head, err := g.Load(refs[name])
		if err != nil {
			return nil, err
		}
		heads = append(heads, head)
	}
	return heads, nil
}

// decide lands what it can of an item, whose commits the branch lacks, and saves the rest for review.
func (b *Batch) decide(ctx context.Context, l *lane, it item, commits []*history.Commit) (format.Verdict, error) {
	verdict := format.Verdict{Request: it.request, Outcome: format.Landed}
	gainedBefore := len(l.gained)
	outcomes, err := l.admitItem(ctx, it, commits)
	if err != nil {
		return verdict, err
	}
	for _, out := range outcomes {
		b.fresh = append(b.fresh, out.Made...)
		if out.Waits == nil {
			continue
		}
		waiting, err := l.held.Missing(out.Waits)
		if err == nil {
			verdict.Branch, err = b.review(it.Branch, slices.Concat(l.gained[gainedBefore:], waiting), out)
		}
		if err != nil {
			return verdict, err
		}
		if err := l.splitter.Await(out.Waits); err != nil {
			return verdict, err
		}
		verdict.Outcome = format.InReview
		verdict.Clashes += out.Clashes
		verdict.Held += out.Rows
	}
	return verdict, nil
}

// admitItem is admit for an item. One that was merged apart may be split twice: then, and against what has landed since.
func (l *lane) admitItem(ctx context.Context, it item, commits []*history.Commit) ([]split.Outcome, error) {
	if err := l.waiveRulesFor(ctx, it, commits); err != nil {
		return nil, err
	}
	if it.apart == nil {
		out, err := l.admit(ctx, commits, false)
		return []split.Outcome{out}, err
	}
	if it.apart.Lands == nil {
		return []split.Outcome{*it.apart}, nil
	}
	if doubted, err := l.doubtsNames(ctx, commits); doubted || err != nil { // somebody was revoked meanwhile
		return []split.Outcome{{Waits: it.Tip}}, err
	}
	rest, err := l.held.Missing(it.apart.Lands)
	if err != nil {
		return nil, err
	}
	out, err := l.admit(ctx, rest, true)
	if out.Lands == nil {
		return []split.Outcome{{Waits: it.Tip, Clashes: out.Clashes, Rows: out.Rows}}, err
	}
	return []split.Outcome{*it.apart, out}, err
}

// review saves commits, given oldest first, on a review branch, and returns its name. That sorts after the name of any
// review that the work follows.
func (b *Batch) review(shared string, commits []*history.Commit, out split.Outcome) (string, error) {
	wanted := remote.ReviewBranch(b.refs, shared, commits)
	if out.Follows != nil {
		wanted = remote.ReviewBranch(b.refs, shared, []*history.Commit{out.Follows})
	}
	if out.Untried && !remote.IsUntried(wanted) {
		wanted += remote.UntriedMark
	}
	tip := commits[len(commits)-1].Hash
	for name, n := wanted, 2; ; name, n = fmt.Sprint(wanted, "-", n), n+1 {
		head, taken := b.refs[name]
		if !taken || remote.Among(commits, head) {
			b.refs[name] = tip
			return name, nil
		}
		held, err := b.client.Reaches(history.Refs{name: head}, tip)
		if held || err != nil {
			return name, err
		}
	}
}
