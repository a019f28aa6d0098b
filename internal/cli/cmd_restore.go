package cli

import (
	"cmp"
	"context"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) restoreCommand() *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use:   "restore [TABLE...] [--from REV]",
		Short: "Put tables back as a commit has them",
		Long: "Put the named tables, or all of them, back as a commit has them. Their uncommitted changes are lost for good.\n" +
			"It commits nothing. To undo one old commit and keep the later ones, use revert.",
		Example: "  tabletrail restore\n  tabletrail restore samples counts --from HEAD~2",
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if err := db.Restore(ctx, from, args...); err != nil {
				return err
			}
			return a.report(map[string]any{"from": from, "tables": append([]string{}, args...)},
				"restored %s from %s", cmp.Or(strings.Join(args, ", "), "all tables"), from)
		}),
	}
	cmd.Flags().StringVar(&from, "from", "HEAD", "take them from this `revision`")
	return cmd
}
