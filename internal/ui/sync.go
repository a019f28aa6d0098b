package ui

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"tabletrail"
	"tabletrail/internal/repo"
)

type syncStage string

// The stages of a sync. The work is safe from the second on.
const (
	saving      syncStage = "saving"
	downloading syncStage = "downloading"
	helping     syncStage = "helping"
)

// syncMemory is what the page's own syncs have shown that the database doesn't record.
type syncMemory struct {
	// stage is empty unless one is running.
	stage syncStage
	// saved is the last that reached the host. The link may have died before this laptop's picture of the host caught up.
	saved tabletrail.SyncReport
	// unanswered means that one has since ended without an answer, and lost that the host no longer has what it had.
	unanswered, lost bool
}

// syncs runs one sync at a time.
type syncs struct {
	mu     sync.Mutex
	known  syncMemory
	cancel func()
}

func (s *syncs) memory() syncMemory {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known
}

func (s *syncs) note(change func(*syncMemory)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.known)
}

type syncResult struct {
	Outcome   tabletrail.SyncOutcome `json:"outcome"`
	Conflicts int                    `json:"conflicts"`
	Decided   int                    `json:"decided"`
	// Behind says why the laptop is not up to date, if it isn't.
	Behind string `json:"behind"`
}

// runner returns the call that syncs. It works under lifetime, so that closing the tab doesn't stop it.
func (s *syncs) runner(lifetime context.Context) func(context.Context, *tabletrail.DB, nothing) (syncResult, error) {
	return func(_ context.Context, db *tabletrail.DB, _ nothing) (syncResult, error) {
		ctx, cancel := context.WithCancel(lifetime)
		defer cancel()
		if !s.begin(cancel) {
			return syncResult{}, errors.New("a sync is under way already")
		}
		report, err := db.Sync(ctx, tabletrail.SyncOptions{
			Saved: func(r tabletrail.SyncReport) {
				s.note(func(m *syncMemory) { *m = syncMemory{stage: downloading, saved: r} })
			},
			Leading: func() { s.note(func(m *syncMemory) { m.stage = helping }) },
		})
		s.note(func(m *syncMemory) {
			kind := errorKind(err)
			m.stage, m.unanswered = "", m.unanswered || kind == "unknown"
			m.lost = m.lost || kind == "lost" || errorKind(report.Behind) == "lost"
		})
		result := syncResult{Outcome: report.Outcome, Conflicts: report.Conflicts, Decided: report.Decided}
		if report.Behind != nil {
			result.Behind = report.Behind.Error()
		}
		return result, err
	}
}

func (s *syncs) begin(cancel func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known.stage != "" {
		return false
	}
	s.known.stage, s.cancel = saving, cancel
	return true
}

func (s *syncs) stop(context.Context, nothing) (nothing, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cancel != nil {
		s.cancel()
	}
	return nothing{}, nil
}

// A safety answers "is my work safe?".
type safety string

const (
	merging     safety = "merging"
	uncommitted safety = "uncommitted"
	laptopOnly  safety = "laptop-only"
	unknown     safety = "unknown"
	inReview    safety = "in-review"
	saved       safety = "saved"
)

// safetyOf gives the worst that is true of any of the current branch's work.
func safetyOf(status *tabletrail.Status, m syncMemory) safety {
	acknowledged := m.saved.Commit == status.Head.String()
	switch {
	case len(status.Merging) > 0:
		return merging
	case !status.Clean:
		return uncommitted
	case !status.Shared:
		return laptopOnly
	case m.lost, m.unanswered && status.Unsaved > 0 && !acknowledged:
		return unknown
	case status.Unsaved > 0 && !acknowledged:
		return laptopOnly
	case status.Unsaved > 0 && m.saved.Outcome == tabletrail.InReview, status.Unsaved == 0 && status.Ahead > 0 && len(status.Reviews) > 0:
		return inReview
	default:
		return saved
	}
}

func commit(ctx context.Context, db *tabletrail.DB, in struct{ Message string }) (tabletrail.CommitResult, error) {
	return db.Commit(ctx, in.Message)
}

// discard drops the uncommitted changes of one table, or of all, unless there are others than the person saw.
func discard(ctx context.Context, db *tabletrail.DB, in struct{ Table, Seen string }) (nothing, error) {
	return nothing{}, db.Internal().Edit(ctx, func(w *repo.Work) error {
		if versionOf(w) != in.Seen {
			return fmt.Errorf("the tables have changed since you looked, so %w", errStale)
		}
		committed, err := w.DataAt(ctx, "HEAD")
		if err != nil {
			return err
		}
		if in.Table == "" {
			return w.Restore(ctx, committed)
		}
		return w.Restore(ctx, committed, in.Table)
	})
}
