package cli

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

type logFlags struct {
	tabletrail.HistoryOptions
	most         uint
	key          []string
	since, until string
}

func (a *app) logCommand() *cobra.Command {
	var f logFlags
	cmd := &cobra.Command{
		Use:   "log [REV] [-n N] [--stat] [--author A] [--table T [--key VALUE...]]",
		Short: "List commits, or one row's past, newest first",
		Long: "List commits, newest first. With --table, list those that changed it. With --key too, list what they did to\n" +
			"one row, or to the rows whose keys start with those values. Times are each author's own.\n" +
			"A commit is marked if any of its rows wait for review, or were turned down.",
		Example: `  tabletrail log -n 10 --stat --no-merges
  tabletrail log --table counts --author ana --since 2026-05-01
  tabletrail log --table counts --key S17 --key mayfly`,
		Args: cobra.MaximumNArgs(1),
		RunE: a.viewing(func(ctx context.Context, state *tabletrail.State, args []string) error {
			if err := f.complete(args); err != nil {
				return usageError{err}
			}
			l := &logPrinter{page: a.page(), asJSON: a.json, most: f.most}
			if len(f.key) == 0 {
				return l.commits(state.History(ctx, f.HistoryOptions))
			}
			events, err := state.RowLog(ctx, f.Revision, f.Table, f.key...)
			if err != nil {
				return err
			}
			return l.events(slices.DeleteFunc(events, func(e tabletrail.RowEvent) bool { return !f.Admits(e.Commit) }))
		}),
	}
	cmd.Flags().UintVarP(&f.most, "max-count", "n", 0, "list at most this `many` commits")
	cmd.Flags().BoolVar(&f.Stat, "stat", false, "count the rows that each changed")
	cmd.Flags().BoolVar(&f.WithoutSyncs, "no-merges", false, "leave out the merges that syncs and pulls make by themselves")
	cmd.Flags().StringVar(&f.Author, "author", "", "only commits whose author's name or mail has this `text`")
	cmd.Flags().StringVar(&f.since, "since", "", "only commits made on or after this `date`")
	cmd.Flags().StringVar(&f.until, "until", "", "only commits made on or before this `date`")
	cmd.Flags().StringVar(&f.Table, "table", "", "only commits that changed this `table`")
	cmd.Flags().StringArrayVar(&f.key, "key", nil, "the `value` of the row's next key column")
	cmd.MarkFlagsMutuallyExclusive("key", "stat")
	cmd.MarkFlagsMutuallyExclusive("key", "no-merges")
	return cmd
}

func (f *logFlags) complete(args []string) error {
	var sinceErr, untilErr error
	f.Revision = argOr(args, 0, "HEAD")
	if f.since != "" {
		f.Since, _, sinceErr = tabletrail.ParsePeriod(f.since)
	}
	if f.until != "" {
		_, f.Until, untilErr = tabletrail.ParsePeriod(f.until)
	}
	if len(f.key) > 0 && f.Table == "" {
		return errors.New("--key needs the row's --table")
	}
	return errors.Join(sinceErr, untilErr)
}

type logPrinter struct {
	page
	asJSON        bool
	printed, most uint
}

// next starts another commit, and reports whether one more is wanted.
func (l *logPrinter) next() bool {
	if l.most > 0 && l.printed == l.most || l.err() != nil {
		return false
	}
	l.printed++
	if l.asJSON && l.printed == 1 {
		l.raw(`{"commits":[`)
	} else if l.asJSON {
		l.raw(",\n")
	}
	return true
}

func (l *logPrinter) end() error {
	if l.asJSON && l.printed == 0 {
		l.raw(`{"commits":[`)
	}
	if l.asJSON {
		l.raw("]}\n")
	}
	return l.Flush()
}

func (l *logPrinter) commits(log iter.Seq2[tabletrail.HistoryEntry, error]) error {
	for c, err := range log {
		if err != nil {
			return err
		}
		if !l.next() {
			break
		}
		if l.asJSON {
			l.json(c)
		} else {
			l.line("%s%s", strings.Join(headline(c.Commit), "  "), standingMarks[c.Standing])
			l.summaries("  ", c.Tables, c.Views)
		}
		if l.printed == l.most { // the next may be far off
			break
		}
	}
	return l.end()
}

func (l *logPrinter) events(events []tabletrail.RowEvent) error {
	for _, event := range events {
		if !l.next() {
			break
		}
		l.event(event)
	}
	return l.end()
}

func (l *logPrinter) event(event tabletrail.RowEvent) {
	if !l.asJSON {
		l.line("%s%s", strings.Join(headline(event.Commit), "  "), standingMarks[event.Standing])
		for _, row := range event.Rows {
			l.row(row)
		}
		return
	}
	l.open(event.Commit, "rows")
	l.raw("[")
	for i, row := range event.Rows {
		l.comma(i)
		l.rowJSON(row)
	}
	l.raw("]")
	if event.Standing != "" {
		l.raw(`,"standing":"` + string(event.Standing) + `"`)
	}
	l.raw("}")
}

// standingMarks follow a commit's headline.
var standingMarks = map[tabletrail.Standing]string{
	tabletrail.StandingWaits:      "  [waits: rows of it are held for review]",
	tabletrail.StandingTurnedDown: "  [rejected: a curator turned down rows of it]",
}

// headline is a commit in brief: its hash, its author's own time, its author and the first line of its message.
func headline(c tabletrail.Commit) []string {
	subject, _, _ := strings.Cut(c.Message, "\n")
	if c.Unproved {
		c.Author += " (unproved)"
	}
	return []string{c.Hash.Short(), c.Time.Format("2006-01-02 15:04"), c.Author, subject}
}
