package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tabletrail/internal/repo"
)

func (a *app) revertCommand() *cobra.Command {
	var mainline int
	cmd := &cobra.Command{
		Use:   "revert REV",
		Short: "Undo one commit with a new one",
		Long: "Undo one commit with a new one, keeping all later work. A COUNTER loses just what that commit added.\n" +
			"If later work changed the same cells, it exits 3 and leaves conflict rows, in which theirs is the undoing.",
		Example: `  tabletrail revert HEAD
  tabletrail revert --mainline 1 3fa9c2`,
		Args: cobra.ExactArgs(1),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			return a.merging(ctx, r, func(w *repo.Work, who repo.Signature) (repo.MergeOutcome, error) {
				c, err := w.Resolve(args[0])
				if err != nil {
					return repo.MergeOutcome{}, err
				}
				return w.Revert(ctx, c, mainline, who)
			})
		}),
	}
	cmd.Flags().IntVarP(&mainline, "mainline", "m", 0, "for a merge, the `number` of the parent to go back to, from 1")
	return cmd
}
