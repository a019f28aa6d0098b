package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tabletrail/internal/repo"
)

func (a *app) switchCommand() *cobra.Command {
	var create bool
	cmd := &cobra.Command{
		Use:     "switch [-c] NAME",
		Short:   "Go to another branch",
		Example: "  tabletrail switch -c recode\n  tabletrail switch main",
		Args:    cobra.ExactArgs(1),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			return r.Edit(ctx, func(w *repo.Work) error {
				if create {
					if err := w.AddBranch(args[0], w.Head); err != nil {
						return err
					}
				}
				return w.Switch(ctx, args[0])
			})
		}),
	}
	cmd.Flags().BoolVarP(&create, "create", "c", false, "make the branch first, at HEAD")
	return cmd
}
