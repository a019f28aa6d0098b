package remote

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/merge"
	"tabletrail/internal/repo"
)

// Outcome is what became of a laptop's commits.
type Outcome string

// The outcomes of a sync.
const (
	Landed        Outcome = "landed"
	NothingToSave Outcome = "nothing-to-save"
	InReview      Outcome = "in-review"
)

// A Report is the result of a sync.
type Report struct {
	Outcome Outcome
	// Commit is the laptop's last commit before the call, and Head the shared branch's head as last seen.
	Commit, Head chunk.Hash
	// ReviewBranch and Conflicts are set for InReview.
	ReviewBranch string
	Conflicts    int
	// Behind says why the laptop is not up to date. It is nil if it is.
	Behind     error
	SwapsTried int
}

// SyncOptions say who syncs, and who listens.
type SyncOptions struct {
	// Who signs the merges that this laptop makes.
	Who repo.Signature
	// Saved is called once, the moment that the work is safe.
	Saved func(Report)
}

// Sync saves the current branch's commits on the host, merged with everyone's, and brings the laptop up to date.
// It pulls, merges and pushes, with backoff.
func (h *Host) Sync(ctx context.Context, o SyncOptions) (report Report, err error) {
	w, err := h.repo.View()
	if err == nil {
		err = w.RequireClean()
	}
	if err != nil {
		return report, err
	}
	report = Report{Outcome: NothingToSave, Commit: w.Head.Hash}
	for losses := 0; ; losses++ {
		tip, err := h.syncOnce(ctx, w, o.Who, &report)
		if errors.Is(err, ErrNotFastForward) {
			if err = sleep(ctx, h.backoff(losses, 2*time.Second, 2*time.Minute)); err == nil {
				continue
			}
		}
		if err != nil {
			return report, (*request)(nil).giveUp(err)
		}
		report.Head, report.SwapsTried = h.mirror.refs[w.Branch], h.swaps
		if o.Saved(report); report.Outcome == InReview {
			return report, nil
		}
		report.Behind = h.repo.Edit(ctx, func(now *repo.Work) error {
			if now.Head.Hash != w.Head.Hash || now.Branch != w.Branch || now.RequireClean() != nil {
				return errors.New("the database was changed during the sync")
			}
			return now.MoveTo(ctx, tip)
		})
		return report, nil
	}
}

func (h *Host) syncOnce(ctx context.Context, w *repo.Work, who repo.Signature, report *Report) (*history.Commit, error) {
	if err := h.Fetch(ctx); err != nil {
		return nil, err
	}
	g, tip, branch := h.repo.Graph, w.Head, w.Branch
	if hash, ok := h.mirror.refs[branch]; ok {
		head, err := g.Load(hash)
		if err != nil {
			return nil, err
		}
		mine, err := g.Ancestry(head).Missing(tip)
		if len(mine) == 0 {
			return head, err
		}
		merged, clashes, err := h.mergeInto(ctx, head, tip, who)
		if err != nil {
			return nil, err
		}
		if clashes > 0 {
			report.Outcome, report.Conflicts, report.ReviewBranch = InReview, clashes, reviewBranch(h.mirror.refs, branch, mine)
			_, err := h.Push(ctx, report.ReviewBranch, tip)
			return nil, err
		}
		tip = merged
	}
	report.Outcome = Landed
	_, err := h.Push(ctx, branch, tip)
	return tip, err
}

func (h *Host) mergeInto(ctx context.Context, head, tip *history.Commit, who repo.Signature) (*history.Commit, int, error) {
	g := h.repo.Graph
	if forward, err := g.IsAncestor(head, tip); forward || err != nil {
		return tip, 0, err
	}
	m, err := merge.Start(ctx, g, head)
	if err != nil {
		return nil, 0, err
	}
	if clashes, err := m.TryAdd(ctx, tip); clashes > 0 || err != nil {
		return nil, clashes, err
	}
	result, err := m.Result(ctx)
	if err != nil {
		return nil, 0, err
	}
	c, err := g.Write(ctx, history.Draft{Parents: result.Parents, Data: result.Data, Author: who.Author, Time: who.Time, Message: fmt.Sprint("Merge ", tip.Hash.Short())})
	return c, 0, err
}
