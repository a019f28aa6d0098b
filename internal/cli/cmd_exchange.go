package cli

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"strings"
	"syscall"

	"tabletrail"

	"github.com/spf13/cobra"
)

// errHeldInWhole ends an exchange that has held rows.
var errHeldInWhole = errors.New("the regions' work is in the whole survey, and what is held waits for a curator")

func (a *app) exchangeCommand() *cobra.Command {
	var watch bool
	cmd := &cobra.Command{
		Use:   "exchange [--watch]",
		Short: "Carry work between the whole survey and its regions",
		Long: `Carry work both ways between the whole survey and its regions until nothing is left, and make any region that is
missing. It runs on a curator's full copy, which it also syncs. It may be interrupted, and several may run at once.
A region that can't be reached holds up no other.

With --watch it stays until it is interrupted, and also merges the work of full copies, as 'sync --watch --land' does.

It exits 3 if the whole survey has held any rows for review.`,
		Example: "  tabletrail exchange\n  tabletrail exchange --watch",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			suitAnExchange()
			if watch {
				return a.watchExchange(cmd.Context())
			}
			return a.inDB(a.exchange)(cmd, args)
		},
	}
	cmd.Flags().BoolVar(&watch, "watch", false, "stay, and exchange whenever there is work")
	return cmd
}

func (a *app) exchange(ctx context.Context, db *tabletrail.DB, _ []string) error {
	report, err := db.Exchange(ctx)
	a.tellAll(report.Notes)
	switch {
	case err != nil && report.IsIdle():
		return err
	case err != nil: // its own exit code might say that nothing was saved
		err = lateError{errors.New(explain(err))}
	case report.HeldRows > 0:
		err = errHeldInWhole
	}
	return errors.Join(a.report(report, "%s", exchangeLines(report)), err)
}

func exchangeLines(report tabletrail.ExchangeReport) string {
	var lines []string
	if len(report.Made) > 0 {
		lines = append(lines, "made the regions: "+someOf(report.Made))
	}
	if report.Syncs > 0 {
		lines = append(lines, fmt.Sprintf("took up %s, and held %s", plural(report.Syncs, "sync"), plural(report.HeldRows, "row")))
	}
	if report.Files > 0 {
		lines = append(lines, "copied "+plural(report.Files, "file"))
	}
	if len(report.Sent) > 0 {
		lines = append(lines, "brought up to date: "+someOf(report.Sent))
	}
	if len(lines) == 0 {
		return "nothing to exchange"
	}
	return strings.Join(lines, "\n")
}

// watchExchange tells of a failure once, however often the next tries meet it too.
func (a *app) watchExchange(ctx context.Context) error {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	a.tell("watching: work is carried between the survey and its regions as it comes. Ctrl-C ends this")
	told := ""
	return tabletrail.WatchExchange(ctx, a.dir, tabletrail.ExchangeWatch{
		Done: func(report tabletrail.ExchangeReport) { _ = a.report(report, "%s", exchangeLines(report)) }, // nobody need be reading
		Failed: func(err error) {
			if err.Error() != told {
				a.tell("not exchanged yet, and this goes on trying: %s", explain(err))
			}
			told = err.Error()
		},
	})
}
