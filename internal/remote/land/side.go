package land

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// A side branch has no queue, and nothing waits for it. Its work is merged on the laptop, and pushed.

// ErrClashes is for work that doesn't merge cleanly with a side branch. A pull brings the clash to the laptop.
var ErrClashes = errors.New("the work clashes with the host's branch")

// pushSide merges a commit with the host's side branch, and pushes that. It reports whether the host has changed. The
// error may wrap ErrClashes or remote.ErrUnproved.
func (s *syncer) pushSide(ctx context.Context, branch string, tip *history.Commit) (moved bool, err error) {
	for losses := 0; ; losses++ {
		host, err := s.client.CatchUpUntil(ctx, s.client.Current(), nil)
		if err != nil {
			return false, err
		}
		merged, err := s.mergeSide(ctx, host.Refs, branch, tip)
		if err != nil {
			return false, err
		}
		moved, err = s.client.PushProved(ctx, branch, merged)
		s.pushedFirst = s.pushedFirst || moved
		if !errors.Is(err, remote.ErrNotFastForward) {
			return moved, err
		}
		if err := async.Sleep(ctx, s.client.Backoff(losses, format.LeastPoll, format.LanderLife)); err != nil {
			return false, s.client.Finish(nil, err)
		}
	}
}

// mergeSide returns tip if the branch needs no merge with it, and otherwise their merge.
func (s *syncer) mergeSide(ctx context.Context, refs history.Refs, branch string, tip *history.Commit) (*history.Commit, error) {
	g := s.client.Repo.Graph
	if refs[branch].IsZero() {
		return tip, nil
	}
	head, err := g.Load(refs[branch])
	if err != nil {
		return nil, err
	}
	if base, err := g.Ancestry(head).FirstBase(tip); err != nil || base != nil && (base.Hash == head.Hash || base.Hash == tip.Hash) {
		return tip, err
	}
	m, err := merge.Start(ctx, g, head)
	if err != nil {
		return nil, err
	}
	if clashes, err := m.TryAdd(ctx, tip); err != nil {
		return nil, err
	} else if clashes > 0 {
		return nil, ErrClashes
	}
	who := s.sign()
	return m.Commit(ctx, history.Draft{Fields: history.Fields{history.LandedField(true)}, Author: who.Author, Time: who.Time, Message: history.MergeOfOneSync + branch})
}

// pushOwn saves the laptop's own side branch.
func (s *syncer) pushOwn(ctx context.Context) error {
	moved, err := s.pushSide(ctx, s.branch, s.tip)
	if moved {
		s.report.Outcome = Landed
	}
	if errors.Is(err, remote.ErrUnproved) {
		return fmt.Errorf("%w. A curator who has looked at that work can push it", err)
	}
	return err
}

// placeSide is pushSide for work that nobody is there to answer for. If its branch can't take it, it is rescued.
// It returns the branch that has gained it, if any has.
func (s *syncer) placeSide(ctx context.Context, branch string, tip *history.Commit) (string, error) {
	moved, err := s.pushSide(ctx, branch, tip)
	if errors.Is(err, ErrClashes) || errors.Is(err, remote.ErrUnproved) {
		if rescued, err := s.client.HasRescued(tip); rescued || err != nil {
			return "", err
		}
		branch = remote.RescuedBranch(tip)
		moved, err = s.client.Push(ctx, branch, tip)
		s.pushedFirst = s.pushedFirst || moved
	}
	if !moved {
		return "", err
	}
	return branch, err
}
