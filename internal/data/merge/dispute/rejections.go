package dispute

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// Once both sides have some work, the base has it too, and a commit that takes it out looks like the only change since.
// That is right for the work's owner, who is to lose it. It is wrong if the other side has chosen to have that work, or
// if it is the survey's own branch.

// TakesOut reports whether a commit takes out work that it follows, in a way that must not reach the survey unasked.
func TakesOut(c *history.Commit) bool { return c.TurnsDown() || c.MayHoldElsewhere() }

// A reason says why one side stands by work that the other takes out.
type reason int

const (
	undisputed reason = iota
	chosen            // it has merged that work
	landed            // it is guarded, and has some of it
)

// standsBy says whether the other side stands by any work that a commit takes out, and why.
func (m Merge) standsBy(c *history.Commit, isTheirs bool) (reason, error) {
	guarded := m.Guarded && isTheirs
	if !c.TurnsDown() && (!guarded || !TakesOut(c)) {
		return undisputed, nil
	}
	work, err := m.commonWorkLeftOut(c)
	if len(work) == 0 || err != nil {
		return undisputed, err
	}
	other := m.Theirs
	if isTheirs {
		other = m.Ours
	}
	if merged, err := m.merged(other, work); merged {
		return chosen, nil
	} else if !guarded || err != nil {
		return undisputed, err
	}
	if settled, err := m.wasSettled(c, work); settled || err != nil {
		return undisputed, err
	}
	return landed, nil
}

// commonWorkLeftOut returns the commits that c takes out, wholly or in part, and that both sides have.
func (m Merge) commonWorkLeftOut(c *history.Commit) (common []*history.Commit, err error) {
	work, err := m.Graph.Rejected(c)
	if h := c.Holding(); h != nil {
		work, err = m.Graph.BacklogOf(h)
	}
	for i := 0; i < len(work) && err == nil; i++ {
		var has bool
		if has, err = m.Common.Contains(work[i]); has {
			common = append(common, work[i])
		}
	}
	return common, err
}

// merged reports whether somebody chose, in one of some commits, to merge any of some work, or held rows of the same.
func (m Merge) merged(commits, work []*history.Commit) (bool, error) {
	work, err := m.Graph.WorkIn(work)
	if err != nil {
		return false, err
	}
	wanted := map[chunk.Hash]bool{}
	for _, c := range work {
		wanted[c.Hash] = true
	}
	for _, c := range commits {
		if !c.IsChosen() || c.TurnsDown() {
			continue
		}
		brought, err := m.Graph.BroughtBy(c)
		if err == nil {
			brought, err = m.Graph.WorkIn(brought)
		}
		if err != nil || slices.ContainsFunc(brought, func(c *history.Commit) bool { return wanted[c.Hash] }) {
			return err == nil, err
		}
	}
	return false, nil
}

// wasSettled reports whether a merge of theirs has asked about a commit already, between it and a parent with all of
// some work. Whatever it still takes out of that work has been decided.
func (m Merge) wasSettled(c *history.Commit, work []*history.Commit) (bool, error) {
	for _, merge := range m.Theirs {
		if !merge.AskedAbout(c) {
			continue
		}
		for _, h := range merge.Parents {
			parent, err := m.Graph.Load(h)
			if err != nil {
				return false, err
			}
			lacked, err := m.Graph.Ancestry(parent).Missing(work...)
			if err != nil {
				return false, err
			}
			if has, err := m.Graph.IsAncestor(c, parent); len(lacked) == 0 && !has || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// markTakenOut marks the work that a commit takes out.
func (m Merge) markTakenOut(ctx context.Context, c *history.Commit, why reason) error {
	first, err := m.Graph.Load(c.Parents[0])
	if err != nil {
		return err
	}
	if c.Holding() != nil {
		return m.markWork(ctx, c, first, why)
	}
	for _, h := range c.RejectedHeads() {
		head, err := m.Graph.Load(h)
		if err != nil {
			return err
		}
		base, err := m.Graph.Ancestry(first).FirstBase(head)
		if err == nil {
			err = m.markWork(ctx, base, head, why)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markWork marks whatever differs between two commits. Of work that has landed, that is only what the base has.
func (m Merge) markWork(ctx context.Context, without, with *history.Commit, why reason) error {
	work, err := m.Graph.Delta(ctx, without, with)
	if err != nil {
		return err
	}
	moves, err := m.Moves(without, with, work)
	for i, t := range work.Tables {
		if err == nil && !table.SameSchema(t.From, t.To) {
			err = m.Marker.Mark(ctx, bases.Doubt{Name: t.Layout().Name, Table: t.Layout()})
		}
		if err == nil && t.From != nil && t.To != nil {
			err = m.markRows(ctx, t, moves[i], why)
		}
	}
	for _, name := range work.ChangedViews() {
		err = cmp.Or(err, m.Marker.Mark(ctx, bases.Doubt{Name: name}))
	}
	return err
}

func (m Merge) markRows(ctx context.Context, t table.TableDelta, moves []table.KeyChange, why reason) error {
	moved := table.KeysOf(moves)
	for change, err := range t.Rows {
		was, errWas := rowops.Decode(t.To, change.Key, change.Old)
		now, errNow := rowops.Decode(t.To, change.Key, change.New)
		if err = cmp.Or(err, errWas, errNow); err != nil {
			return err
		}
		mark := func(column int, without value.Value) error {
			d := bases.Doubt{Name: t.To.Name, Table: t.To, Keys: [][]byte{change.Key}, Cells: change.Old, Column: column}
			if now != nil {
				d.Cells = change.New
			}
			d.Existence = column < 0 && !moved[string(change.Key)] // the base may have a moved row under another key
			if why == landed {
				d.Unless = &without
			}
			return m.Marker.Mark(ctx, d)
		}
		if was == nil || now == nil {
			err = mark(-1, rowops.Shown(t.To, was))
		}
		for i := 0; i < min(len(was), len(now)) && err == nil; i++ {
			if !was[i].Equal(now[i]) {
				err = mark(i, was[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
