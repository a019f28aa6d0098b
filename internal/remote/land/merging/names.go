package merging

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/storage/chunk"
)

// waiveRulesFor has the lane apply no rules to an item that they have let pass before. That is only its sender's word.
// So where names are proved, it counts only on main, and only if no laptop would warn of the item's commits.
// On another branch of a copy of the home, their names must pass.
// Nor does it count if the item and what has landed since would together lock the survey out.
func (l *lane) waiveRulesFor(ctx context.Context, it item, commits []*history.Commit) error {
	l.waivesRules = false
	if !it.Judged {
		return nil
	}
	inForce, err := l.rules(ctx)
	switch {
	case err != nil:
	case !inForce.NamesProved:
		l.waivesRules = true
	case l.main == nil:
		var lockOuts []rules.Breach
		lockOuts, err = inForce.LocksOut(ctx, l.graph, commits, func() (table.Delta, error) { return l.graph.DeltaSince(ctx, l.head, it.Tip) })
		if len(lockOuts) == 0 && err == nil {
			l.waivesRules, err = audit.Passes(ctx, l.graph, l.head, it.Tip, commits)
		}
	case l.onCopy:
		var doubted bool
		doubted, err = inForce.DoubtsNames(ctx, l.graph, commits)
		l.waivesRules = !doubted
	}
	return err
}

// doubtsFounding reports whether the rule of names holds the first work of a branch that the host lacks. Such a branch
// has no rules of its own yet, but the members of main decide there too.
func (l *lane) doubtsFounding(ctx context.Context, commits []*history.Commit) (bool, error) {
	if l.head != nil || l.main == nil || l.onCarrier || l.waivesRules {
		return false, nil
	}
	return remote.DoubtsFounding(ctx, l.graph, l.refs, commits[len(commits)-1])
}

// stillHeld returns those of some heads of review branches that could not land by themselves, and have not landed at home.
func (l *lane) stillHeld(ctx context.Context, heads []chunk.Hash) (held []chunk.Hash, err error) {
	for _, hash := range heads {
		head, err := l.graph.Load(hash)
		if err != nil {
			return nil, err
		}
		if landed, err := l.splitter.HasLanded(head); err != nil {
			return nil, err
		} else if landed {
			continue
		}
		m, err := l.mergerOf(ctx)
		if err != nil {
			return nil, err
		}
		out := split.Outcome{Waits: head}
		if !slices.Contains(l.untried, hash) {
			out, err = l.splitter.Split(ctx, m, head)
		}
		if err != nil {
			return nil, err
		}
		if out.Waits != nil {
			held = append(held, hash)
		}
	}
	return held, nil
}
