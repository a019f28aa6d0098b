package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tabletrail/internal/repo"
)

func (a *app) pullCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pull [REMOTE [BRANCH]]",
		Short: "Fetch, and merge the host's branch into this one",
		Long: `Fetch, and merge the host's branch into this one.
Exits 3 if that leaves conflict rows, and 5 if the host can't be reached.`,
		Example: "  tabletrail pull\n  tabletrail pull origin recode",
		Args:    cobra.MaximumNArgs(2),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			before, err := r.View()
			if err == nil {
				err = before.RequireClean()
			}
			if err != nil {
				return err
			}
			from, branch := argOr(args, 0, defaultRemote), argOr(args, 1, before.Branch)
			branches, err := a.fetch(ctx, r, from)
			if err != nil {
				return err
			}
			if _, ok := branches[branch]; !ok {
				return fmt.Errorf("%s has no branch %s", from, branch)
			}
			theirs, err := r.Graph.Load(branches[branch])
			if err != nil {
				return err
			}
			var outcome repo.MergeOutcome
			err = r.Edit(ctx, func(w *repo.Work) error {
				if w.Branch != before.Branch {
					return fmt.Errorf("the current branch was switched to %s during the download: run pull again", w.Branch)
				}
				who, err := repo.Sign(w.Notes.Config)
				if err == nil {
					outcome, err = w.MergeIn(ctx, theirs, from+"/"+branch, who)
				}
				return err
			})
			if err == nil && outcome.Conflicts > 0 {
				err = fmt.Errorf("%d %w", outcome.Conflicts, repo.ErrConflicts)
			}
			if err != nil {
				return err
			}
			return a.report(map[string]any{"head": theirs.Hash}, "merged %s/%s", from, branch)
		}),
	}
}
