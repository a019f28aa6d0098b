package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"tabletrail/internal/merge"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
)

func (a *app) resolveCommand() *cobra.Command {
	var take [3]bool
	var filter query.ConflictFilter
	cmd := &cobra.Command{
		Use:   "resolve --ours|--theirs|--base [--table T] [--where SQL]",
		Short: "Settle conflict rows in bulk by taking a side",
		Long: "Settle conflict rows in bulk, by putting what each involves as one side has it. Commit afterwards.\n" +
			"To give a cell a value of your own, run UPDATE trail_conflicts SET value = ... with the sql command.",
		Example: `  tabletrail resolve --theirs --table samples --where "their_author LIKE '%lab%'"
  tabletrail resolve --ours`,
		Args: cobra.NoArgs,
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, _ []string) error {
			session := query.NewSession(r, query.Options{})
			defer session.Close()
			settled, remaining, err := session.Resolve(ctx, merge.Side(slices.Index(take[:], true)), filter)
			if err != nil {
				return err
			}
			if remaining == 0 {
				a.tell("Commit to finish the merge.")
			}
			return a.report(map[string]any{"resolved": settled, "conflicts": remaining}, "conflict rows settled: %d; remaining: %d", settled, remaining)
		}),
	}
	cmd.Flags().BoolVar(&take[merge.Ours], "ours", false, "take this branch's side")
	cmd.Flags().BoolVar(&take[merge.Theirs], "theirs", false, "take the side that is being merged in")
	cmd.Flags().BoolVar(&take[merge.Base], "base", false, "go back to what both sides started from")
	addFilterFlags(cmd, &filter)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		first := slices.Index(take[:], true)
		return usageIf(first < 0 || slices.Contains(take[first+1:], true), "say which side to take: one of --ours, --theirs and --base")
	}
	return cmd
}

func addFilterFlags(cmd *cobra.Command, filter *query.ConflictFilter) {
	cmd.Flags().StringVar(&filter.Table, "table", "", "only the conflict rows of this `table`")
	cmd.Flags().StringVar(&filter.Where, "where", "", "only those for which this `SQL` holds; with --table it may use the key's columns")
}
