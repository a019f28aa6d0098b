package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) checkCommand() *cobra.Command {
	var why string
	var unset, rows bool
	cmd := &cobra.Command{
		Use:   `check [NAME ["TABLE WHERE CONDITION" -m WHY]] [--rows] [--unset]`,
		Short: "Show or set the checks that hold doubtful rows",
		Long: `Show or set the checks. A check warns whoever writes a row that meets its condition. Once a curator is named,
others' sync holds just those rows. A row that has landed waits again only if a cell of it that the check reads changes.

The condition may read the row, and its parents by their foreign keys, as in visit.plot.open. It may also
read any one row by its key, as in (SELECT most FROM limits WHERE code = species). It may not read the clock.`,
		Example: `  tabletrail rule check heavy "captures WHERE wgt > species.maxwgt" -m "Weigh it again"
  tabletrail rule check heavy --rows
  tabletrail rule check heavy --unset
  tabletrail rule check`,
		Args: cobra.MaximumNArgs(2),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			name := strings.ToLower(argOr(args, 0, ""))
			switch {
			case (unset || rows) && (len(args) != 1 || unset == rows):
				return usageError{errors.New("give --rows or --unset with just the name of one check")}
			case why != "" && len(args) != 2:
				return usageError{errors.New(`-m goes with a name and the rows, as in: rule check heavy "captures WHERE wgt > 90" -m "Weigh it again"`)}
			case len(args) == 2:
				return a.setCheck(ctx, db, tabletrail.Check{Name: name, Rows: args[1], Why: why})
			case rows:
				return a.showMatches(ctx, db, name)
			}
			shown, err := checksNamed(ctx, db, name)
			if err == nil && unset {
				err = db.SetRule(ctx, tabletrail.CheckPrefix+name, "")
				shown = nil
			}
			if err != nil {
				return err
			}
			return a.reportChecks(shown, map[bool]string{true: "that check is unset; commit and sync to share that", false: "there are no checks"}[unset], "")
		}),
	}
	cmd.Flags().StringVarP(&why, "message", "m", "", "why such a row is doubtful, or what to do about it")
	cmd.Flags().BoolVar(&rows, "rows", false, "list all rows that meet the condition, old and accepted ones too")
	cmd.Flags().BoolVar(&unset, "unset", false, "remove the check")
	return cmd
}

// checksNamed returns the one with a name, or all if that is empty.
func checksNamed(ctx context.Context, db *tabletrail.DB, name string) ([]tabletrail.Check, error) {
	state, err := db.State()
	if err != nil {
		return nil, err
	}
	all, err := state.Checks(ctx)
	all = slices.DeleteFunc(all, func(c tabletrail.Check) bool { return name != "" && c.Name != name })
	if name != "" && len(all) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("there is no check %s", name))
	}
	return all, err
}

func (a *app) setCheck(ctx context.Context, db *tabletrail.DB, c tabletrail.Check) error {
	if err := db.SetCheck(ctx, c); err != nil {
		return err
	}
	set, errChecks := checksNamed(ctx, db, c.Name)
	state, err := db.State()
	if err := cmp.Or(errChecks, err); err != nil {
		return err
	}
	if all, err := state.Working().Rules(); err == nil {
		a.warnOfRules(state, all, tabletrail.CheckPrefix+c.Name)
	}
	return a.reportChecks(set, "", "\nthat check is set; commit and sync to share it")
}

func (a *app) reportChecks(all []tabletrail.Check, ifNone, after string) error {
	var lines []string
	for _, c := range all {
		line := c.Name + ": " + c.Rows
		if c.Why != "" {
			line += " -- " + c.Why
		}
		if c.Problem != "" {
			line += " (it must be set again: " + c.Problem + ")"
		}
		lines = append(lines, oneLine(line))
	}
	return a.report(map[string]any{"checks": append([]tabletrail.Check{}, all...)}, "%s%s", cmp.Or(strings.Join(lines, "\n"), ifNone), after)
}

func (a *app) showMatches(ctx context.Context, db *tabletrail.DB, name string) error {
	state, err := db.State()
	if err != nil {
		return err
	}
	found, err := state.Matches(ctx, name)
	if err != nil {
		return err
	}
	keys := slices.AppendSeq([]string{}, found.Keys())
	lines := []string{fmt.Sprintf("%s of %s", plural(found.Rows, "row"), oneLine(found.Table))}
	for _, key := range keys {
		lines = append(lines, "  "+oneLine(key))
	}
	return a.report(map[string]any{"table": found.Table, "keys": keys}, "%s", strings.Join(lines, "\n"))
}

// watchForDoubts returns a function that warns of the doubtful rows which have been written since this call, or since its own last.
func (a *app) watchForDoubts(ctx context.Context, db *tabletrail.DB) (warn func()) {
	before, _ := db.State() // it only warns, which must not cost the work
	return func() {
		now, err := db.State()
		if before != nil && err == nil && now.Version() != before.Version() {
			doubts, _ := now.Doubts(ctx, before.Working())
			a.tellAll(doubtLines(doubts))
		}
		before = now
	}
}

func doubtLines(doubts []tabletrail.Doubt) (lines []string) {
	for _, d := range doubts {
		keys := strings.Join(d.First, "; ")
		if d.Rows > len(d.First) {
			keys += "; ..."
		}
		line := fmt.Sprintf("warning: the check %s doubts %s of %s (%s)", d.Check.Name, plural(d.Rows, "row"), d.Table, keys)
		if d.Check.Problem != "" {
			line += ", since it must be set again: " + d.Check.Problem
		} else if d.Check.Why != "" {
			line += ": " + d.Check.Why
		}
		lines = append(lines, oneLine(line))
	}
	return lines
}
