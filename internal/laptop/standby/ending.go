package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/remote/land"
	"tabletrail/internal/storage/chunk"
)

// bringHome ends a sync that is up to date. It takes home what is stranded on the standby or a former home, and moves the
// laptop's branch on to that. In a storm that is left to the landers.
func (s *Sync) bringHome(ctx context.Context, o land.Options, report land.Report, sendPlain bool) land.Report {
	trouble := s.learn(ctx) // the laptop may only now know the curator
	if s.look == nil && s.former == nil && !wasPromoted(s.Home.Current().Manifest) {
		return report
	}
	wasServed := report.Outcome != land.NothingToSave && s.Home.Swaps == 0
	if !s.hasLed && (wasServed || s.Home.Current().HasLander()) && (s.former == nil || s.former.Running()) {
		return report
	}
	s.tender = &tender{laptop: s.laptop, home: s.Home, Duty: Duty{IsOffice: o.Lands, WithFiles: o.Lands}, sendsPlain: sendPlain}
	if s.look != nil {
		s.own.Join()
		if h, err := s.answered(); err == nil {
			s.tender.standby = h
		}
	}
	trouble = errors.Join(trouble, s.closeFormer(ctx))
	isDue, err := s.tender.gather(ctx)
	trouble = errors.Join(trouble, err)
	if isDue {
		report, err = s.carry(ctx, o, report)
		trouble = errors.Join(trouble, err)
	}
	if trouble != nil {
		s.tender.notes = append(s.tender.notes, fmt.Sprint("work that lies on another host may not be home yet, and the next sync tries again: ", trouble))
	}
	return report
}

// Tends reports whether it has fallen to this sync to look after a standby that answers.
func (s *Sync) Tends() bool { return s.tender != nil && s.tender.standby != nil }

func (s *Sync) carry(ctx context.Context, o land.Options, report land.Report) (land.Report, error) {
	carried, err := land.Carry(ctx, s.Home, o)
	report.Carried = append(report.Carried, carried...)
	refs := s.Home.Mirror.Refs
	if report.WaitsWhole || refs[s.branch] == report.Head || refs[s.branch].IsZero() {
		return report, err
	}
	head, failure := s.laptop.Repo.Graph.Load(refs[s.branch])
	if failure == nil {
		failure = land.MoveBranch(ctx, s.Home, o, s.branch, refs, head)
	}
	if failure == nil {
		report.Head = head.Hash
	}
	return report, cmp.Or(err, failure)
}

// Finish is the end of a sync that has saved a commit. It lets the uploads end, brings the copy up to date if that is this
// sync's task, and returns notes for the user. The error is ErrFollowed, or nil.
func (s *Sync) Finish(ctx context.Context, commit chunk.Hash) (notes []string, _ error) {
	var h *host
	var trouble error
	if s.look != nil && !s.look.Running() {
		s.own.Join()
		s.sendingFiles.Join()
		if h, trouble = s.answered(); errors.Is(trouble, errIsHome) {
			if trouble = follow(ctx, h); trouble == nil {
				return nil, ErrFollowed
			}
		}
	}
	if t := s.tender; t != nil {
		t.home = s.Home
		trouble = cmp.Or(trouble, s.finishTending(ctx, commit))
		notes = t.notes
	}
	if s.look == nil {
		return notes, nil
	}
	if errors.Is(trouble, errBehind) { // status counts the commits
		trouble = nil
	}
	_, why := s.Copies(commit)
	_ = noteVisit(s.laptop.Repo, h, cmp.Or(why, trouble)) // only status reads it
	return notes, nil
}

func (s *Sync) finishTending(ctx context.Context, commit chunk.Hash) error {
	t := s.tender
	if err := s.endFormer(ctx); err != nil {
		t.notes = append(t.notes, fmt.Sprint("the former home may have more, and the next sync looks again: ", err))
	}
	if err := t.finish(ctx); t.standby == nil || err != nil {
		return err
	}
	if has, _ := t.standby.Reaches(t.standby.Mirror.Refs, commit); has { // or else the deposit counts
		s.isCopied = t.standby.requireFiles(t.standby.ctx) == nil
	}
	return nil
}
