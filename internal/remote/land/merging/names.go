package merging

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members/audit"
)

// waiveRulesFor has the lane apply no rules to an item that they have let pass before. That is only its sender's word.
// So where names are proved, it counts only on main, and only if no laptop would warn of the item's commits.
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
		l.waivesRules, err = audit.Passes(ctx, l.graph, l.head, it.Tip, commits)
	}
	return err
}

func (l *lane) doubtsNames(ctx context.Context, commits []*history.Commit) (bool, error) {
	inForce, err := l.rules(ctx)
	if err != nil {
		return false, err
	}
	return inForce.DoubtsNames(ctx, l.graph, commits)
}
