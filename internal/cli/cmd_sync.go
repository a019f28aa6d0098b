package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/bucket"
	"tabletrail/internal/chunk"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// errInReview ends a sync whose work was saved, but on a branch of its own.
var errInReview = errors.New("the work is safe, and waits for a curator. To settle the clash on this laptop instead, run pull")

type syncJSON struct {
	Outcome      remote.Outcome `json:"outcome"`
	Commit       chunk.Hash     `json:"commit"`
	Head         chunk.Hash     `json:"head"`
	ReviewBranch *string        `json:"review_branch"`
	Conflicts    int            `json:"conflicts"`
	UpToDate     bool           `json:"up_to_date"`
	SavedMS      int64          `json:"saved_ms"`
	TotalMS      int64          `json:"total_ms"`
	Requests     int64          `json:"requests"`
	BytesUp      int64          `json:"bytes_up"`
	BytesDown    int64          `json:"bytes_down"`
	SwapsTried   int            `json:"swaps_tried"`
	// Decided counts the decisions about this person's work that arrived with this sync.
	Decided int `json:"decided"`
}

func (a *app) syncCommand() *cobra.Command {
	var message string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "sync [REMOTE] [-m MESSAGE] [--timeout D]",
		Short: "Save this laptop's commits on the host, merged with everyone's, and get up to date",
		Long: `Save this laptop's commits on the host, merged with everyone's, and get up to date.
It prints a line that starts with "saved" the moment that the work is safe, and may be closed from then on.

Exit codes: 3 if the work clashes and was saved for review, 5 if the host can't be reached (nothing was
saved), and 6 if it went away or time ran out before the answer came (sync again to learn the outcome).`,
		Example: "  tabletrail sync\n  tabletrail sync -m \"Three days at the weir\" --timeout 5m",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			if timeout > 0 {
				var cancel func()
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			useLittleMemory(r)
			return a.sync(ctx, r, argOr(args, 0, defaultRemote), message)
		}),
	}
	cmd.Flags().StringVarP(&message, "message", "m", "", "first commit any changes, with this message")
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "give up after this long, such as 90s or 5m")
	return cmd
}

func (a *app) sync(ctx context.Context, r *repo.Repo, name, message string) error {
	began := time.Now()
	var stats bucket.Stats
	host, err := a.connect(ctx, r, name, &stats)
	if err != nil {
		return err
	}
	before, err := r.View()
	if err != nil {
		return err
	}
	who, err := repo.Sign(before.Notes.Config)
	if err == nil && message != "" {
		err = r.Edit(ctx, func(w *repo.Work) error {
			before = w
			return w.Commit(ctx, who, message)
		})
	}
	if err != nil && !errors.Is(err, repo.ErrNothingToCommit) {
		return err
	}
	var saved time.Duration
	report, err := host.Sync(ctx, remote.SyncOptions{Who: who, Saved: func(report remote.Report) {
		saved = time.Since(began)
		a.tell("%s", savedLine(report))
	}, Leading: func() {
		a.tell("this laptop is now landing others' work, which speeds them up; it may be closed at any time")
	}})
	if errors.Is(err, repo.ErrDirty) {
		return fmt.Errorf("%w. 'sync -m MESSAGE' commits and syncs in one step", err)
	}
	if err != nil {
		return err
	}
	out := syncJSON{Outcome: report.Outcome, Commit: report.Commit, Head: report.Head, Conflicts: report.Conflicts, UpToDate: report.Behind == nil,
		SavedMS: saved.Milliseconds(), TotalMS: time.Since(began).Milliseconds(), SwapsTried: report.SwapsTried,
		Requests: stats.Requests.Load(), BytesUp: stats.BytesUp.Load(), BytesDown: stats.BytesDown.Load()}
	out.Decided = a.tellVerdicts(r, before.Head, who)
	line := "up to date"
	if report.Behind != nil {
		line = fmt.Sprint("not up to date yet: ", report.Behind)
	}
	if report.Outcome != remote.InReview {
		return a.report(out, "%s", line)
	}
	out.ReviewBranch = &report.ReviewBranch
	return errors.Join(a.report(out, ""), errInReview)
}

func savedLine(report remote.Report) string {
	switch report.Outcome {
	case remote.InReview:
		return fmt.Sprintf("saved for review on %s, since it clashes with others' work in %d places", report.ReviewBranch, report.Conflicts)
	case remote.NothingToSave:
		return "saved already: the host has all of this laptop's commits"
	default:
		return "saved: this laptop's work is safe on the host"
	}
}
