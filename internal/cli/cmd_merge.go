package cli

import (
	"cmp"
	"context"
	"errors"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) mergeCommand() *cobra.Command {
	var abort bool
	var message string
	cmd := &cobra.Command{
		Use:   "merge REV... | merge --abort",
		Short: "Merge other work into this branch, cell by cell",
		Long: "Merge other work into this branch, cell by cell, and commit if nothing clashes.\n" +
			"Otherwise it exits 3 and leaves conflict rows: settle them, then commit, or drop the merge with --abort.",
		Example: `  tabletrail merge lab-results
  tabletrail merge origin/main
  tabletrail merge --abort`,
		Args: func(_ *cobra.Command, args []string) error {
			if abort == (len(args) > 0) {
				return errors.New("give either a revision to merge, or --abort")
			}
			return nil
		},
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if !abort {
				result, err := db.Merge(ctx, message, args...)
				return a.reportMerge(db, result, err)
			}
			if err := db.AbortMerge(ctx); err != nil {
				return err
			}
			return a.report(map[string]any{"outcome": "aborted"}, "dropped the merge")
		}),
	}
	cmd.Flags().BoolVar(&abort, "abort", false, "drop the open merge, and put the tables back as they were")
	cmd.Flags().StringVarP(&message, "message", "m", "", "the message of a clean merge's commit")
	return cmd
}

// reportMerge tells how a command that merges ended.
func (a *app) reportMerge(db *tabletrail.DB, result tabletrail.MergeResult, err error) error {
	if err != nil {
		return err
	}
	a.tellNews(db, result.News, result.Notes)
	line := map[tabletrail.MergeOutcome]string{
		tabletrail.UpToDate:    "nothing to change; still at %s",
		tabletrail.FastForward: "fast-forwarded to %s",
		tabletrail.Merged:      "committed %s",
	}[result.Outcome]
	return cmp.Or(a.report(result, line, tabletrail.Hash(result.Head).Short()), result.Err())
}
