package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tabletrail/internal/repo"
)

func (a *app) commitCommand() *cobra.Command {
	var message string
	cmd := &cobra.Command{
		Use:     "commit -m MESSAGE",
		Short:   "Commit every change",
		Long:    "Commit every change. The commit is on disk when it is reported. Exits 3 while conflict rows remain.",
		Example: `  tabletrail commit -m "Counts from the weir"`,
		Args:    cobra.NoArgs,
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, _ []string) error {
			var done *repo.Work
			err := r.Edit(ctx, func(w *repo.Work) error {
				who, err := repo.Sign(w.Notes.Config)
				if done = w; err != nil {
					return err
				}
				return w.Commit(ctx, who, message)
			})
			if err != nil {
				return err
			}
			return a.report(map[string]any{"commit": done.Head.Hash, "branch": done.Branch}, "committed %s on %s", done.Head.Hash.Short(), done.Branch)
		}),
	}
	cmd.Flags().StringVarP(&message, "message", "m", "", "what changed, and why")
	cobra.CheckErr(cmd.MarkFlagRequired("message"))
	return cmd
}
