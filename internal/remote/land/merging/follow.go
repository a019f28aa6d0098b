package merging

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A round has merged the work T into the head M, as X. By now the branch is at N. The next round merges X into N,
// which costs only what has landed in between:
//
//	B ── M ─────── N ── Y
//	 \    \            /
//	  T ── X ─────────┘
//
// The rules have judged T, and its split stands, only while nothing but others' rows has changed. In any doubt
// the work is merged afresh.

// These are the reasons for that.
var (
	errRareWork    = errors.New("the entry is no ordinary sync")
	errBelowFloor  = errors.New("cleanup may have taken what the last round uploaded")
	errBranchMoved = errors.New("a review branch or a fork that bears on the work has changed")
	errHasSome     = errors.New("the host has gained or lost some of the work")
	errOtherRules  = errors.New("the rules or the members have changed")
	errFrozen      = errors.New("rows that the work changes have been frozen")
	errClashes     = errors.New("what has landed clashes with the work")
)

// follow makes an empty batch decide the one entry of another as that did, and seals it.
func (b *Batch) follow(ctx context.Context, last *Batch, who repo.Authorship) error {
	work, err := last.ordinaryWork()
	if err != nil {
		return err
	}
	l, err := b.lane(work.Branch)
	if err != nil {
		return err
	}
	if err := b.requireSameGrounds(ctx, last, l, work.Tip); err != nil {
		return err
	}
	if err := b.takeOver(ctx, last, l.name); err != nil {
		return err
	}
	if last.refs[l.name] != last.before[l.name] {
		if err := l.requireUnfrozen(ctx, work.Tip, last.lanes[l.name].head); err != nil {
			return err
		}
		if clashes, err := l.takeAllOf(ctx, last.lanes[l.name].head); clashes > 0 || err != nil {
			return cmp.Or(err, errClashes)
		}
	}
	return b.seal(ctx, who)
}

// ordinaryWork returns that of a batch's only entry, if it is a sync of main that has landed or waits.
func (b *Batch) ordinaryWork() (remote.Work, error) {
	switch {
	case len(b.tips) != 1 || b.lastItem.Branch != repo.MainBranch || b.lastItem.isLostMain() || b.before[repo.MainBranch].IsZero():
		return remote.Work{}, errRareWork
	case !b.nameable(b.client.Current().Manifest):
		return remote.Work{}, errBelowFloor
	}
	return b.lastItem.Work, nil
}

// requireSameGrounds returns an error if the verdict on a tip might be another by now, other than by a clash.
func (b *Batch) requireSameGrounds(ctx context.Context, last *Batch, l *lane, tip *history.Commit) error {
	for _, m := range remote.MovesBetween(last.before, b.before) {
		if m.Ref != l.name && (remote.IsFork(m.Ref) || last.refs[m.Ref] != last.before[m.Ref]) {
			return errBranchMoved
		}
	}
	made := []*history.Commit{tip, last.lanes[l.name].head}
	for _, m := range last.Record.Moves {
		if !m.Head.IsZero() {
			head, err := l.graph.Load(m.Head)
			if err != nil {
				return err
			}
			made = append(made, head)
		}
	}
	// A hold puts rows back as its base has them. If the branch has gained any of the work since, it would take that away.
	branchIn := func(refs history.Refs) history.Refs { return history.Refs{l.name: refs[l.name]} }
	if err := b.requireSameLack(branchIn(last.before), branchIn(b.before), made); err != nil {
		return err
	}
	if err := b.requireSameLack(last.before, b.before, made); err != nil {
		return err
	}
	return requireSameRules(ctx, l, last)
}

// requireSameLack returns an error unless two sets of refs lack the same commits of some heads.
func (b *Batch) requireSameLack(then, now history.Refs, heads []*history.Commit) error {
	var lacked [2][]*history.Commit
	for i, refs := range []history.Refs{then, now} {
		onHost, err := b.client.OnHost(refs)
		if err == nil {
			lacked[i], err = onHost.Missing(heads...)
		}
		if err != nil {
			return err
		}
	}
	if len(lacked[0]) != len(lacked[1]) || len(history.Union(lacked[0], lacked[1])) != len(lacked[0]) {
		return errHasSome
	}
	return nil
}

// requireSameRules returns an error unless a lane has the rules that the last round found and left. Others' laptops may
// have joined, but not if the work itself brings one, since both may have used one invitation.
func requireSameRules(ctx context.Context, l *lane, last *Batch) error {
	start, err := l.graph.Load(last.before[l.name])
	if err != nil {
		return err
	}
	found, errFound := rules.Alone(ctx, l.graph, start)
	left, err := rules.Alone(ctx, l.graph, last.lanes[l.name].head)
	if err := cmp.Or(errFound, err); err != nil {
		return err
	}
	if same, err := found.AreThoseOf(ctx, l.graph, l.head); !same || !found.Members.Is(left.Members) {
		return cmp.Or(err, errOtherRules)
	}
	return nil
}

// requireUnfrozen returns an error if the last round's merge of a tip changes rows that have been frozen since.
func (l *lane) requireUnfrozen(ctx context.Context, tip, merged *history.Commit) (err error) {
	if l.splitter.Rules, err = l.rules(ctx); !l.splitter.Rules.HasFence() || err != nil {
		return err
	}
	m, err := l.mergerOf(ctx)
	if err != nil {
		return err
	}
	if crosses, err := l.splitter.WouldCross(ctx, m, tip, merged); crosses || err != nil {
		return cmp.Or(err, errFrozen)
	}
	return nil
}

// takeOver copies another batch's verdict, its packs, and its moves of all refs but one.
func (b *Batch) takeOver(ctx context.Context, last *Batch, shared string) error {
	rest, err := b.client.Send(ctx, remote.Parcel{Rest: last.Record.Inline}, b.client.Current().Epoch)
	if err != nil {
		return ownTrouble{err}
	}
	b.Record.Packs = slices.Concat(last.Record.Packs, rest.Files)
	b.unnamed = slices.Concat(last.unnamed, rest.Files)
	b.Record.Verdicts = slices.Clone(last.Record.Verdicts)
	b.Record.Tips = last.Record.Tips
	b.tips = last.tips
	b.lastItem = last.lastItem
	for _, m := range last.Record.Moves {
		switch {
		case m.Ref == shared:
		case m.Head.IsZero():
			delete(b.refs, m.Ref)
		default:
			b.refs[m.Ref] = m.Head
		}
	}
	return nil
}

// takeAllOf is take for a caller that has not listed the commits.
func (l *lane) takeAllOf(ctx context.Context, tip *history.Commit) (clashes int, err error) {
	gained, err := l.held.Missing(tip)
	if err != nil {
		return 0, err
	}
	return l.take(ctx, tip, gained)
}
