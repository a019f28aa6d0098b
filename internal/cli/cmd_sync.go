package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"tabletrail"

	"github.com/spf13/cobra"
)

// errInReview ends a sync whose work was saved, but of which some waits on a branch of its own.
var errInReview = errors.New("the work is safe, and what is held waits for a curator")

// errWaitsOnCarrier ends one whose work clashes with the crew's.
var errWaitsOnCarrier = errors.New("the work is on the carrier, and waits there until you settle the clash or somebody takes it home")

type syncJSON struct {
	Outcome     tabletrail.SyncOutcome `json:"outcome"`
	RowsOutcome tabletrail.SyncOutcome `json:"rows_outcome,omitempty"`
	Home        bool                   `json:"home"`
	// Copies counts the hosts that have the work, if the survey has a standby.
	Copies       int      `json:"copies,omitempty"`
	Commit       string   `json:"commit"`
	Head         string   `json:"head"`
	ReviewBranch *string  `json:"review_branch"`
	Conflicts    int      `json:"conflicts"`
	HeldRows     int      `json:"held_rows"`
	WaitsWhole   bool     `json:"waits_whole"`
	UpToDate     bool     `json:"up_to_date"`
	RowsSavedMS  int64    `json:"rows_saved_ms"`
	SavedMS      *int64   `json:"saved_ms"`
	FilesSent    int      `json:"files_sent"`
	UnsentFiles  int      `json:"unsent_files"`
	MergedMS     *int64   `json:"merged_ms"`
	TotalMS      int64    `json:"total_ms"`
	Requests     int64    `json:"requests"`
	BytesUp      int64    `json:"bytes_up"`
	BytesDown    int64    `json:"bytes_down"`
	SwapsTried   int      `json:"swaps_tried"`
	UnsharedTags []string `json:"unshared_tags"`
	// Decided counts the decisions about this person's work that arrived with this sync.
	Decided      int   `json:"decided"`
	RowsSent     int64 `json:"rows_sent"`
	RowsReceived int64 `json:"rows_received"`
	tabletrail.RowCounts
	Carried  []tabletrail.CarriedWork `json:"carried"`
	Warnings []tabletrail.Warning     `json:"warnings,omitempty"`
}

func (a *app) syncCommand() *cobra.Command {
	var message string
	var timeout time.Duration
	var watch, sendPlain bool
	var watching tabletrail.WatchOptions
	cmd := &cobra.Command{
		Use:   "sync [REMOTE] [-m MESSAGE] [--timeout D] [--send-plain] [--watch [--every D] [--land]]",
		Short: "Save this laptop's commits on the host, merged with everyone's, and get up to date",
		Long: `Save this laptop's commits on the host, merged with everyone's, and get up to date.
It prints a line that starts with "saved" the moment that the work is safe, and may be closed from then on:
the next sync of any laptop then merges the work. Files in FILE cells follow the rows, and "saved" follows them.

A remote that is not the survey's home is a carrier, such as a crew's stick. A sync with it shares work among
the crew. The next sync of any of them with the home takes all of that work along, each under its author's name.
A copy of the home, or a former home, takes no work.

On another branch than main nothing waits for review: sync pulls and pushes, and a clash is settled on the laptop.
So is a clash of work with plain values of a column that has become private, which a sync seals before it sends them.

With --watch it stays until it is interrupted, and syncs whenever there is a commit and the host can be reached.
It never sends uncommitted changes, and asks nothing of the host while there is nothing to send.
--every also syncs at that interval, so that others' work arrives. --land is for an office machine that is
always on: it reads the host every second, stays up to date, and merges the work of laptops that are far behind.

The edits in linked files are committed first, even without -m. If they clash, the rest is synced without them.

Exit codes: 3 if some of its rows wait for review or a linked file clashes, 5 if the host can't be reached (nothing was
saved), 6 if it went away or time ran out before the answer came (sync again to learn the outcome),
7 if the rows are saved and some of their files are not (sync again to go on), 8 if the host
has lost the work since "saved", and it could not be sent again (keep the laptop, and sync again),
and 9 if the home is down and the work is safe on the survey's standby.`,
		Example: "  tabletrail sync\n  tabletrail sync -m \"Three days at the weir\" --timeout 5m\n  tabletrail sync stick",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			o := tabletrail.SyncOptions{Remote: argOr(args, 0, ""), Message: message, SendPlain: sendPlain}
			if timeout < 0 {
				return usageError{fmt.Errorf("a timeout of %v is below zero", timeout)}
			}
			if err := checkWatchFlags(cmd, watch, watching); err != nil {
				return usageError{err}
			}
			run := func(ctx context.Context, db *tabletrail.DB, o tabletrail.SyncOptions) error {
				if timeout > 0 {
					var cancel func()
					ctx, cancel = context.WithTimeout(ctx, timeout)
					defer cancel()
				}
				useLittleMemory(db)
				return a.sync(ctx, db, o)
			}
			if watch {
				watching.Remote = o.Remote
				return a.watch(cmd.Context(), watching, run)
			}
			return a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error { return run(ctx, db, o) })(cmd, args)
		},
	}
	cmd.Flags().StringVarP(&message, "message", "m", "", "first commit any changes, with this message")
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "give up after this long, such as 90s or 5m")
	cmd.Flags().BoolVar(&sendPlain, "send-plain", false, "send the plain values that can't be sealed, of a column that has become private")
	cmd.Flags().BoolVar(&watch, "watch", false, "stay, and sync whenever there is a commit")
	cmd.Flags().DurationVar(&watching.Every, "every", 0, "with --watch, also sync this often, such as 10m")
	cmd.Flags().BoolVar(&watching.Land, "land", false, "with --watch, stay up to date and merge others' work")
	cmd.MarkFlagsMutuallyExclusive("watch", "message")
	cmd.MarkFlagsMutuallyExclusive("watch", "send-plain")
	return cmd
}

func checkWatchFlags(cmd *cobra.Command, watch bool, o tabletrail.WatchOptions) error {
	hasEvery := cmd.Flags().Changed("every")
	switch {
	case !watch && (hasEvery || o.Land):
		return errors.New("--every and --land need --watch")
	case hasEvery && o.Every <= 0:
		return fmt.Errorf("--every takes a time above zero, such as 10m, and not %v", o.Every)
	}
	return nil
}

// watch syncs whenever there is a commit. It tells of a failure once, however often the next tries meet it too.
func (a *app) watch(ctx context.Context, o tabletrail.WatchOptions, run func(context.Context, *tabletrail.DB, tabletrail.SyncOptions) error) error {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	a.tell("watching: each commit is synced with %s as soon as that can be reached. Ctrl-C ends this", cmp.Or(o.Remote, "the host"))
	told := ""
	return tabletrail.Watch(ctx, a.dir, tabletrail.WatchOptions{
		Remote:  o.Remote,
		Every:   o.Every,
		Land:    o.Land,
		AtStart: true,
		Sync: func(ctx context.Context, db *tabletrail.DB, o tabletrail.SyncOptions) error {
			db.Linked = a.tellLink
			err := run(ctx, db, o)
			if err == nil || errors.Is(err, errInReview) || errors.Is(err, errWaitsOnCarrier) { // it is saved
				told = ""
				return nil
			}
			return err
		},
		Failed: func(err error, _ time.Duration) {
			kind := err.Error()
			if errors.Is(err, tabletrail.ErrUnreachable) {
				kind = "unreachable"
			}
			if kind != told && !errors.Is(err, tabletrail.ErrOnStandby) {
				a.tell("not saved yet, and this goes on trying: %s", explain(err))
			}
			told = kind
		},
	})
}

func (a *app) sync(ctx context.Context, db *tabletrail.DB, o tabletrail.SyncOptions) error {
	remote := cmp.Or(o.Remote, db.UsualRemote())
	var leading, upToDate, awaitsFiles bool
	tellCopies := a.listenForSaved(&o, remote)
	o.Committed = func(done tabletrail.CommitResult) { a.tellWarnings(done, "") }
	o.Merged = func(report tabletrail.SyncReport) { a.tellMerged(report, remote) }
	tellUnlessFiles := func(line string) {
		if !awaitsFiles {
			a.tell("%s", line)
		}
	}
	free := "you can work now"
	o.Joining = sync.OnceFunc(func() { tellUnlessFiles(free + ". This goes on only for the others") })
	o.FarBehind = useMoreMemory
	o.Leading = func() {
		leading = true
		useMoreMemory()
		tellUnlessFiles("this laptop is now landing others' work, which speeds them up; it may be closed at any time")
		if upToDate {
			o.Joining()
		}
	}
	o.UpToDate = func(report tabletrail.SyncReport) {
		upToDate = true
		if isUpToDate(report) {
			free = "up to date: " + free
		}
		if leading {
			o.Joining()
		}
	}
	o.RowsSaved = func(report tabletrail.SyncReport) {
		awaitsFiles = report.AwaitsFiles
		a.tellRowsSaved(report, remote)
	}
	o.SendingFiles = a.tellSendingFiles
	report, err := db.Sync(ctx, o)
	if errors.Is(err, tabletrail.ErrUncommitted) {
		return fmt.Errorf("%w. 'sync -m MESSAGE' commits and syncs in one step", err)
	}
	isSent := comesWithReport(err)
	if !isSent && errors.Is(err, tabletrail.ErrConflicts) { // its exit code would say that the work is saved
		err = errors.New("nothing was sent: " + explain(err))
		if db.Changed() { // it has opened the merge
			return late(err)
		}
	}
	if !isSent {
		return err
	}
	tellCopies(report)
	a.tellEnded(db, &report, remote)
	if a.json && report.Behind != nil { // the object doesn't say why
		a.tell("%s", lastLine(report, remote))
	}
	return errors.Join(a.reportSync(report, remote), err)
}

func comesWithReport(err error) bool {
	return err == nil || errors.Is(err, tabletrail.ErrFilesUnsent) || errors.Is(err, tabletrail.ErrOnStandby) ||
		errors.Is(err, tabletrail.ErrLinkClash) || errors.Is(err, tabletrail.ErrRegionsUntold)
}

func isUpToDate(report tabletrail.SyncReport) bool {
	return report.Behind == nil && (!report.WaitsWhole || report.WentOn)
}

func (a *app) reportSync(report tabletrail.SyncReport, remote string) error {
	out := syncJSON{
		Outcome: report.Outcome, Commit: report.Commit, Head: report.Head, Conflicts: report.Conflicts,
		UpToDate: isUpToDate(report), Copies: report.Copies,
		Home: report.Home, Carried: append([]tabletrail.CarriedWork{}, report.Carried...),
		RowsSent: report.RowsSent, RowsReceived: report.RowsReceived, RowCounts: report.RowCounts,
		FilesSent: report.FilesSent.Files, UnsentFiles: report.UnsentFiles.Files,
		RowsSavedMS: report.RowsSavedAfter.Milliseconds(), TotalMS: report.Total.Milliseconds(), SwapsTried: report.SwapsTried,
		Requests: report.Requests, BytesUp: report.BytesUp, BytesDown: report.BytesDown, Decided: report.Decided,
		HeldRows: report.HeldRows, WaitsWhole: report.WaitsWhole, UnsharedTags: report.UnsharedTags, Warnings: report.Warnings,
	}
	if report.AwaitsFiles {
		out.RowsOutcome = report.RowsOutcome
	} else if report.Outcome != tabletrail.OnStandby {
		out.SavedMS = new(report.SavedAfter.Milliseconds())
	}
	if report.RowsOutcome != tabletrail.Queued && report.Outcome != tabletrail.OnStandby {
		out.MergedMS = new(report.MergedAfter.Milliseconds())
	}
	if report.RowsOutcome == tabletrail.InReview {
		out.ReviewBranch = &report.ReviewBranch
	}
	if report.Outcome != tabletrail.InReview {
		return a.report(out, "%s", lastLine(report, remote))
	}
	waits := errInReview
	if !report.Home {
		waits = errWaitsOnCarrier
	}
	return errors.Join(a.report(out, "%s", lastLine(report, remote)), waits)
}
