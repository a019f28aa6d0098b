package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tabletrail"

	"github.com/spf13/cobra"

	"tabletrail/internal/cli/render"
)

// listFormat is the one that fits a terminal.
const listFormat = "list"

func (a *app) conflictsCommand() *cobra.Command {
	var filter tabletrail.ConflictFilter
	var formatName string
	var verbatim bool
	cmd := &cobra.Command{
		Use:   "conflicts [--table T] [--where SQL]",
		Short: "List the conflict rows of the open merge",
		Long:  "List the conflict rows of the open merge. They are also the table trail_conflicts in SQL.",
		Example: `  tabletrail conflicts
  tabletrail conflicts --table species_counts --where "abs(ours - theirs) > 10"
  tabletrail conflicts --format csv > clashes.csv`,
		Args: cobra.NoArgs,
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
			return a.conflicts(ctx, db, filter, formatName, verbatim)
		}),
	}
	addFilterFlags(cmd, &filter)
	cmd.Flags().StringVar(&formatName, "format", listFormat, "print rows as list, table, csv or json")
	cmd.Flags().BoolVar(&verbatim, "verbatim", false, verbatimUsage)
	return cmd
}

func (a *app) conflicts(ctx context.Context, db *tabletrail.DB, filter tabletrail.ConflictFilter, formatName string, verbatim bool) error {
	format, err := render.ParseFormat(formatName)
	if err != nil && formatName != listFormat {
		return usageError{fmt.Errorf("unknown format %q: use list, table, csv or json", formatName)}
	}
	state, err := db.State()
	if err != nil {
		return err
	}
	script, err := state.ConflictQuery(filter)
	if err != nil {
		return err
	}
	session := db.Session(tabletrail.SessionOptions{ReadOnly: true})
	defer session.Close()
	switch {
	case a.json:
		if _, err := a.printScript(ctx, session, script, render.New(&prefixed{a.stdout, `{"conflicts":`}, render.JSON, false), verbatim); err != nil {
			return err
		}
		_, err = fmt.Fprintln(a.stdout, "}")
	case !state.Merging() && (formatName == listFormat || format == render.Table):
		err = a.report(nil, "%v", tabletrail.ErrNoMerge)
	case formatName == listFormat:
		var list *conflictList
		if list, err = a.newConflictList(ctx, state); err != nil {
			return err
		}
		if _, err = session.Run(ctx, script, list.print); err == nil && list.reaching+list.guarded > 0 {
			a.tellOfReach(ctx, db, filter, list)
		}
		if list.cut {
			a.tell("Long values were cut short: --format json has them whole.")
		}
	default:
		_, err = a.printScript(ctx, session, script, render.New(a.stdout, format, isTerminal(a.stdout)), verbatim)
	}
	return err
}

func (a *app) newConflictList(ctx context.Context, state *tabletrail.State) (list *conflictList, err error) {
	list = &conflictList{page: a.page(), width: a.width(), wholeRows: map[[2]string]bool{}}
	list.rowless = sync.OnceValues(func() (map[string]bool, error) { return namesOfConflicts(ctx, state, isRowless) })
	region, err := state.Working().Region()
	if region != "" {
		list.left, err = namesOfConflicts(ctx, state, func(c *tabletrail.Conflict) bool { return c.Left })
	}
	if err == nil {
		list.locks, err = state.Locks(ctx)
	}
	return list, err
}

// isRowless reports whether a conflict is over a cell whose row has gone since. SQL shows its ours as NULL.
func isRowless(c *tabletrail.Conflict) bool { return c.Kind == "cell" && c.Absent[tabletrail.Ours] }

// namesOfConflicts returns those of the conflicts that are wanted.
func namesOfConflicts(ctx context.Context, state *tabletrail.State, wanted func(*tabletrail.Conflict) bool) (map[string]bool, error) {
	names := map[string]bool{}
	for c, err := range state.Conflicts(ctx) {
		if err != nil {
			return nil, err
		}
		if wanted(c) {
			place := slices.DeleteFunc([]string{c.Table, c.RowKey, c.Column}, func(part string) bool { return part == "" })
			names[conflictName(place, c.Kind, c.Source)] = true
		}
	}
	return names, nil
}

// mostTried is the most rows for which a list tries both sides. A trial takes as long as the answer, and far longer than the list.
const mostTried = 100

// tellOfReach names what each side would do beyond the listed rows, such as bringing back a kept parent's children.
func (a *app) tellOfReach(ctx context.Context, db *tabletrail.DB, filter tabletrail.ConflictFilter, list *conflictList) {
	if list.reaching > mostTried {
		a.tell("An answer may also bring back rows that are not listed here: resolve --dry-run names them.")
	}
	if list.reaching > mostTried || list.reaching == 0 && list.guarded > mostTried {
		if list.guarded > 0 {
			a.tell("Some of these rows may be frozen or locked: resolve --dry-run names them.")
		}
		return
	}
	isListed := func(row tabletrail.RowName) bool { return list.wholeRows[[2]string{row.Table, string(row.Key)}] }
	for _, side := range []string{"ours", "theirs"} {
		trial, err := db.Resolve(ctx, tabletrail.ResolveOptions{Take: side, Filter: filter, DryRun: true})
		if err != nil { // a side that is refused says why when it is taken
			continue
		}
		would := "resolve --" + side + " would "
		a.tellAll(rowLines(would+"bring back", slices.DeleteFunc(trial.Revived, isListed), "--dry-run --json"))
		a.tellAll(rowLines(would+"delete", slices.DeleteFunc(trial.Deleted, isListed), "--dry-run --json"))
		a.tellAll(overruledLines(would+"overrule", trial.Overruled, "--dry-run --json"))
		for _, constraint := range trial.DroppedConstraints {
			a.tellAll([]string{oneLine(would + "drop from " + constraint)})
		}
	}
}
