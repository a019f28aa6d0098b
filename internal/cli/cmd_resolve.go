package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tabletrail"
)

// fatesShown is the most deleted rows, and the most revived ones, that are named without --json.
const fatesShown = 20

func (a *app) resolveCommand() *cobra.Command {
	var o tabletrail.ResolveOptions
	cmd := &cobra.Command{
		Use:   "resolve --ours|--theirs|--base|--both|--add [--table T] [--where SQL] [--dry-run]",
		Short: "Settle conflict rows in bulk by taking a side",
		Long: "Settle conflict rows in bulk, by putting what each involves as one side has it. Commit afterwards.\n" +
			"It names the rows that it deletes or brings back, and passes over those that refuse the answer.\n" +
			"--add adds up both sides' changes to a COUNTER. It leaves open the rows where that could count something twice.\n" +
			"To give a cell a value of your own, run UPDATE trail_conflicts SET value = ... with the sql command.",
		Example: `  tabletrail resolve --theirs --table samples --where "their_author LIKE '%lab%'"
  tabletrail resolve --ours --dry-run`,
		Args: cobra.NoArgs,
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
			result, err := db.Resolve(ctx, o)
			if err != nil {
				return err
			}
			if o.DryRun {
				a.tell("This is a dry run: nothing was saved.")
			} else if result.Remaining == 0 {
				a.tell("Commit to finish the merge.")
			}
			counts := fmt.Sprintf("conflict rows settled: %d; remaining: %d", result.Settled, result.Remaining)
			lines := append(fateLines(result.Deleted, result.Revived, result.UndoneEdits, result.DroppedConstraints), notAddedLines(result.NotAdded)...)
			lines = append(lines, overruledLines("overruled", result.Overruled, "--json")...)
			lines = append(lines, refusalLines("left open", result.Refused, "--json")...)
			for _, name := range result.Unnamed {
				lines = append(lines, oneLine(fmt.Sprintf("left open: the rows of %[1]s, which only resolve --table %[1]s settles", name)))
			}
			return a.report(result, "%s", strings.Join(append(lines, counts), "\n"))
		}),
	}
	takes := map[string]*bool{
		"ours":   cmd.Flags().Bool("ours", false, "take this branch's side"),
		"theirs": cmd.Flags().Bool("theirs", false, "take the side that is being merged in"),
		"base":   cmd.Flags().Bool("base", false, "go back to what both sides started from"),
		"both":   cmd.Flags().Bool("both", false, "keep both rows, where two rows were only taken for one"),
		"add":    cmd.Flags().Bool("add", false, "add up both sides' changes to a count"),
	}
	cmd.Flags().BoolVar(&o.DryRun, "dry-run", false, "only say what it would do")
	addFilterFlags(cmd, &o.Filter)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		given := 0
		for name, set := range takes {
			if *set {
				o.Take = name
				given++
			}
		}
		return usageIf(given != 1, "say which side to take: one of --ours, --theirs, --base, --both and --add")
	}
	return cmd
}

func addFilterFlags(cmd *cobra.Command, filter *tabletrail.ConflictFilter) {
	cmd.Flags().StringVar(&filter.Table, "table", "", "only the conflict rows of this `table`")
	cmd.Flags().StringVar(&filter.Where, "where", "", "only those for which this `SQL` holds; with --table it may use the key's columns")
}

// fateLines names the rows that settling conflicts deleted and brought back.
func fateLines(deleted, revived, undone []tabletrail.RowName, constraints []string) []string {
	lines := append(rowLines("deleted", deleted, "--json"), rowLines("brought back", revived, "--json")...)
	lines = append(lines, rowLines("undid your edit of", undone, "--json")...)
	for _, constraint := range constraints {
		lines = append(lines, oneLine("dropped from "+constraint))
	}
	return lines
}

// rowLines names the first few rows. flags are those with which a command names all.
func rowLines(verb string, rows []tabletrail.RowName, flags string) (lines []string) {
	for _, row := range rows[:min(len(rows), fatesShown)] {
		lines = append(lines, oneLine(strings.TrimSuffix(fmt.Sprintf("%s: %s %.200s", verb, row.Table, row.Key), " null")))
	}
	if len(rows) > fatesShown {
		lines = append(lines, fmt.Sprintf("%s: %d more rows, which %s names", verb, len(rows)-fatesShown, flags))
	}
	return lines
}

// overruledLines is rowLines for overruled work.
func overruledLines(verb string, rows []tabletrail.Overruled, flags string) (lines []string) {
	for _, row := range rows[:min(len(rows), fatesShown)] {
		lines = append(lines, oneLine(fmt.Sprintf("%s: %s %.200s %.400s", verb, row.Table, row.Key, row.How)))
	}
	if len(rows) > fatesShown {
		lines = append(lines, fmt.Sprintf("%s: %d more rows, which %s names", verb, len(rows)-fatesShown, flags))
	}
	return lines
}

// refusalLines is rowLines for the conflict rows that were passed over.
func refusalLines(verb string, refused []*tabletrail.Refusal, flags string) (lines []string) {
	for _, r := range refused[:min(len(refused), fatesShown)] {
		lines = append(lines, oneLine(strings.TrimSuffix(fmt.Sprintf("%s: %s %.200s", verb, r.Table, r.Key), " null")+": "+r.Message))
	}
	if len(refused) > fatesShown {
		lines = append(lines, fmt.Sprintf("%s: %d more rows, which %s names", verb, len(refused)-fatesShown, flags))
	}
	return lines
}

// notAddedLines says why the answer add left conflict rows open.
func notAddedLines(left []tabletrail.NotAdded) (lines []string) {
	for _, n := range left {
		lines = append(lines, fmt.Sprintf("conflict rows not added up: %d, because %s", n.Rows, n.Reason))
	}
	return lines
}
