package cli

import (
	"context"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) pullCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pull [REMOTE [BRANCH]]",
		Short: "Fetch, and merge the host's branch into this one",
		Long: `Fetch, and merge the host's branch into this one.
Exits 3 if that leaves conflict rows, and 5 if the host can't be reached.`,
		Example: "  tabletrail pull\n  tabletrail pull origin recode",
		Args:    cobra.MaximumNArgs(2),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			result, err := db.Pull(ctx, argOr(args, 0, ""), argOr(args, 1, ""))
			return a.reportMerge(db, result, err)
		}),
	}
}
