package cli

import (
	"context"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) revertCommand() *cobra.Command {
	var mainline int
	var tables []string
	cmd := &cobra.Command{
		Use:   "revert REV",
		Short: "Undo one commit with a new one",
		Long: "Undo one commit with a new one, keeping all later work. A COUNTER loses just what that commit added.\n" +
			"If later work changed the same cells, it exits 3 and leaves conflict rows, in which theirs is the undoing.",
		Example: `  tabletrail revert HEAD
  tabletrail revert --mainline 1 3fa9c2
  tabletrail revert 3fa9c2 --table sites --table samples
  tabletrail revert 3fa9c2 --table sites.depth`,
		Args: cobra.ExactArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			result, err := db.Revert(ctx, args[0], mainline, tables...)
			return a.reportMerge(db, result, err)
		}),
	}
	cmd.Flags().IntVarP(&mainline, "mainline", "m", 0, "for a merge, the `number` of the parent to go back to, from 1")
	cmd.Flags().StringArrayVar(&tables, "table", nil, "undo only what the commit did to this `table`; repeat it for more. TABLE.COLUMN undoes only that column's drop")
	return cmd
}
