package gate

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/laptop"
	"tabletrail/internal/repo"
)

// RequireMayBranch refuses a member a new main that has a curator's commits which the survey's lacks. No rule would hold
// those. They must come by a merge, which records who chose them.
func RequireMayBranch(ctx context.Context, l *laptop.Laptop, w *repo.Work, name string, start *history.Commit) error {
	if name != repo.MainBranch {
		return nil
	}
	shared, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if shared == nil {
		return err
	}
	inForce, err := w.RulesAt(ctx, shared)
	if !inForce.Guarded() || err != nil {
		return err
	}
	if who, err := l.Sign(w); inForce.Trusts(who.Author) || err != nil {
		return err
	}
	ahead, err := w.Repo.Graph.Ancestry(shared).Missing(start)
	if slices.ContainsFunc(ahead, func(c *history.Commit) bool { return inForce.Trusts(c.Author) }) {
		return errors.New("that commit has a curator's work which the survey's main lacks: switch to main, and merge it")
	}
	return err
}
