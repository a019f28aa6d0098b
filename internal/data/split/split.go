// Package split divides a backlog that can't land whole, so that only the rows at fault wait for a curator.
//
//	B ── M ───────── M'      B is the merge base, M the shared head, and T the backlog's tip
//	 \              /        H is T with the held rows put back as B has them
//	  T ── H ──────┘         M' merges H into M, cleanly
//	        \
//	         R               R writes the held rows again, so its tables are T's
//
// H and R are ordinary commits, and a merge of R has H as its base. It therefore shows the conflict rows that a merge
// of T would, and no merge with conflict rows is ever committed. Both follow from B, M and T alone, down to their hashes.
//
// [Splitter.Split] merges T on trial, and picks the rows that the conflicts name (conflicts.go) and those that can't
// stand without them (ties.go). It writes H and R (write.go, putback.go), checks them (check.go), and picks more until that passes. Where
// rows can't be told apart it picks tables (selection.go), and in the end the whole backlog.
//
// A laptop may go on from T before it hears of H: see unheard.go. listing.go says what waits.
//
// Its tests are with those of package merge, every story of which is also merged split.
package split

import (
	"cmp"
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// A Splitter splits the backlogs for one shared branch. It is not safe for concurrent use.
type Splitter struct {
	Graph *history.Graph
	Rules rules.Rules
	// Reviews are the heads of the branches that wait to be merged into it. More may be appended at any time.
	Reviews []*history.Commit
	// Elsewhere is set for every branch but main on the survey's home, where work lands or waits whole. H means "not on
	// this branch yet" only where it was made. On any other branch that it is merged into, it takes the rows back.
	Elsewhere bool

	behind reviewIndex
}

// An Outcome says what becomes of a backlog.
type Outcome struct {
	// Lands merges cleanly. It is nil if the whole backlog waits.
	Lands *history.Commit
	// Waits is the head of the review branch, or nil if nothing waits.
	Waits *history.Commit
	// Follows, if it is set, is the head of a review branch with work that this must be reviewed after.
	Follows *history.Commit
	// Made are the commits that were written for it, each after its parents.
	Made []*history.Commit
	// Clashes counts the conflict rows that a merge of the whole backlog has.
	Clashes int
	// Rows counts the rows and definitions that wait.
	Rows int
}

// MayHold reports whether part of a backlog may have to wait even if it merges cleanly. Its commits are those that the
// merger lacks, oldest first.
func (s *Splitter) MayHold(ctx context.Context, merger func(context.Context) (*merge.Merger, error), commits []*history.Commit) (bool, error) {
	if near, err := s.mayBeUnheard(commits[len(commits)-1]); near || err != nil {
		return near, err
	}
	breaches, err := s.Rules.Judge(ctx, s.Graph, commits, func() (table.Delta, error) {
		m, err := merger(ctx)
		if err != nil {
			return table.Delta{}, err
		}
		input, err := m.InputFor(ctx, commits[len(commits)-1])
		if err != nil {
			return table.Delta{}, err
		}
		return input.Changes(ctx, s.Graph)
	})
	return len(breaches) > 0, err
}

// Split says which part of a backlog can be added to a merger, and which must wait. It leaves the merger as it is.
func (s *Splitter) Split(ctx context.Context, m *merge.Merger, tip *history.Commit) (Outcome, error) {
	b, err := s.open(ctx, m, tip)
	if err == nil {
		b, err = s.rejoinOvertaken(ctx, b)
	}
	if err == nil {
		err = s.holdBreaches(ctx, b)
	}
	if err != nil {
		return Outcome{}, err
	}
	out := Outcome{Lands: b.tip(), Made: b.made, Follows: b.follows, Clashes: b.clashes.count}
	if out.Clashes == 0 && b.held.size == 0 {
		return out, nil
	}
	first, second, err := s.divide(ctx, b)
	if errors.Is(err, errInseparable) {
		out.Lands = nil
		out.Waits = b.tip()
		out.Rows, err = countChanges(ctx, b.change)
		return out, err
	}
	if err != nil {
		return Outcome{}, err
	}
	out.Lands = first
	out.Waits = second
	out.Made = append(out.Made, first, second)
	out.Rows = second.Holding().Rows
	return out, nil
}

// divide returns the two commits of a split, or errInseparable if the backlog must wait whole.
func (s *Splitter) divide(ctx context.Context, b *backlog) (first, second *history.Commit, err error) {
	if s.Rules.HoldBacklog || s.Elsewhere {
		return nil, nil, errInseparable
	}
	return b.divide(ctx)
}

// A backlog is work that is being split.
type backlog struct {
	graph *history.Graph
	// shared holds what the work is to be merged with.
	shared *merge.Merger
	input  merge.Input
	change table.Delta
	// clashes are those of the whole backlog.
	clashes *trial
	held    *selection
	rules   []string

	// made and follows are as in Outcome.
	made    []*history.Commit
	follows *history.Commit
}

func (b *backlog) tip() *history.Commit { return b.input.Theirs.Commit }

// open merges a whole backlog on trial. Nothing of it is picked yet.
func (s *Splitter) open(ctx context.Context, m *merge.Merger, tip *history.Commit) (b *backlog, err error) {
	b = &backlog{graph: s.Graph, shared: m}
	if b.input, err = m.InputFor(ctx, tip); err != nil {
		return nil, err
	}
	if b.change, err = b.input.Changes(ctx, s.Graph); err != nil {
		return nil, err
	}
	moves, err := b.input.Moves(b.graph, b.change)
	if err != nil {
		return nil, err
	}
	b.held = newSelection(b.change, moves)
	b.clashes, err = tryMerge(ctx, m.Fork(), tip)
	return b, err
}

// holdBreaches picks what the rules hold.
func (s *Splitter) holdBreaches(ctx context.Context, b *backlog) error {
	breaches, err := s.Rules.Judge(ctx, s.Graph, b.input.Brought, func() (table.Delta, error) { return b.change, nil })
	for _, breach := range breaches {
		reason := "rule " + breach.Rule + ": the sync " + breach.Reason
		if breach.From == nil && breach.To == nil {
			b.held.holdView(breach.Name, reason)
		}
		b.held.holdTables(b.held.partsOf(cmp.Or(breach.To, breach.From)), reason)
		b.rules = append(b.rules, breach.Reason)
	}
	return err
}

// errInseparable means that no part of a backlog can land without the rest.
var errInseparable = errors.New("the backlog can't be split")

// patience is how many rounds may go by in which only a little more is picked.
const patience = 6

// divide returns the two commits of the split.
func (b *backlog) divide(ctx context.Context) (first, second *history.Commit, err error) {
	if err := b.held.holdConflicts(ctx, b.clashes); err != nil {
		return nil, nil, err
	}
	for round, picked := 0, 0; ; round++ {
		if (b.held.size == picked || round >= patience) && !b.held.widen() {
			return nil, nil, errInseparable
		}
		if err := b.held.addTiedRows(ctx); err != nil {
			return nil, nil, err
		}
		picked = b.held.size
		first, second, err = b.attempt(ctx)
		if second != nil || err != nil {
			return first, second, err
		}
	}
}

// attempt writes the commits for what has been picked so far. If they fail a check it picks what that points to, and
// returns none.
func (b *backlog) attempt(ctx context.Context) (first, second *history.Commit, err error) {
	if first, second, err = b.write(ctx); second == nil {
		return nil, nil, err
	}
	if right, err := b.movesClashesToReview(ctx, first, second); !right {
		return nil, nil, err
	}
	return first, second, nil
}
