package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tabletrail/internal/history"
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
			var signed repo.Signature
			err = a.merging(ctx, r, func(w *repo.Work, who repo.Signature) (repo.MergeOutcome, error) {
				if signed = who; w.Branch != before.Branch {
					return repo.MergeOutcome{}, errSwitched(w)
				}
				return pullInto(ctx, w, who, from, branch, branches)
			})
			if err == nil {
				a.tellVerdicts(r, before.Head, signed)
			}
			return err
		}),
	}
}

func errSwitched(w *repo.Work) error {
	return fmt.Errorf("the current branch was switched to %s during the download: run the command again", w.Branch)
}

// pullInto merges one of the branches that were fetched from a remote.
func pullInto(ctx context.Context, w *repo.Work, who repo.Signature, from, branch string, branches history.Refs) (repo.MergeOutcome, error) {
	if _, ok := branches[branch]; !ok {
		return repo.MergeOutcome{}, fmt.Errorf("%s has no branch %s", from, branch)
	}
	theirs, err := w.Repo.Graph.Load(branches[branch])
	if err != nil {
		return repo.MergeOutcome{}, err
	}
	return w.MergeIn(ctx, theirs, from+"/"+branch, who)
}
