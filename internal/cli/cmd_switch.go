package cli

import (
	"context"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) switchCommand() *cobra.Command {
	var create bool
	cmd := &cobra.Command{
		Use:        "switch [-c] NAME",
		SuggestFor: []string{"checkout"},
		Short:      "Go to another branch",
		Example:    "  tabletrail switch -c recode\n  tabletrail switch main\n  tabletrail branch old HEAD~3 && tabletrail switch old",
		Args:       cobra.ExactArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if err := db.Switch(ctx, args[0], create); err != nil {
				return err
			}
			return a.report(map[string]any{"branch": args[0]}, "on branch %s", args[0])
		}),
	}
	cmd.Flags().BoolVarP(&create, "create", "c", false, "make the branch first, at HEAD")
	return cmd
}
