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
	work, err := m.workLeftOut(c)
	if err != nil {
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
	unshared, err := m.Common.Missing(work...)
	work = slices.DeleteFunc(work, func(c *history.Commit) bool { return isAmong(unshared, c) })
	if len(work) == 0 || err != nil {
		return undisputed, err
	}
	if settled, err := m.wasSettled(c, work); settled || err != nil {
		return undisputed, err
	}
	return landed, nil
}

func isAmong(commits []*history.Commit, c *history.Commit) bool {
	return slices.ContainsFunc(commits, func(other *history.Commit) bool { return other.Hash == c.Hash })
}

// workLeftOut returns the commits that c takes out, wholly or in part.
func (m Merge) workLeftOut(c *history.Commit) ([]*history.Commit, error) {
	if h := c.Holding(); h != nil {
		return m.Graph.BacklogOf(h)
	}
	return m.Graph.Rejected(c)
}

// merged reports whether somebody chose, in one of some commits, to merge any of some work, or held rows of the same.
func (m Merge) merged(commits, work []*history.Commit) (bool, error) {
	behind, err := m.Graph.WorkIn(work)
	for i := 0; i < len(commits) && err == nil; i++ {
		if !commits[i].IsChosen() || commits[i].TurnsDown() {
			continue
		}
		brought, err := m.Graph.BroughtBy(commits[i])
		if err != nil || slices.ContainsFunc(work, func(c *history.Commit) bool { return isAmong(brought, c) }) {
			return err == nil, err
		}
		held, err := m.Graph.WorkIn(slices.DeleteFunc(brought, func(c *history.Commit) bool { return !c.WaitsForReview() }))
		if err != nil || slices.ContainsFunc(behind, func(c *history.Commit) bool { return isAmong(held, c) }) {
			return err == nil, err
		}
	}
	return false, err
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

// markTakenOut marks the work that a commit takes out: what it puts back, or what each commit that it rejects wrote.
func (m Merge) markTakenOut(ctx context.Context, c *history.Commit, why reason) error {
	if c.Holding() != nil {
		tip, err := m.Graph.Load(c.Parents[0])
		if err != nil {
			return err
		}
		return m.markWork(ctx, c, tip, why)
	}
	rejected, err := m.Graph.Rejected(c)
	for i := 0; i < len(rejected) && err == nil; i++ {
		own := rejected[i]
		if len(own.Parents) == 0 || len(own.Parents) > 1 && own.Resolutions.IsZero() && own.Holding() == nil { // a clean merge writes nothing
			continue
		}
		var parent *history.Commit
		if parent, err = m.Graph.Load(own.Parents[0]); err == nil {
			err = m.markWork(ctx, parent, own, why)
		}
	}
	return err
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

// markRows marks the rows that came or went in a table, and the cells that changed.
func (m Merge) markRows(ctx context.Context, t table.TableDelta, moves []table.KeyChange, why reason) error {
	moved := table.KeysOf(moves)
	for change, err := range t.Rows {
		was, errWas := rowops.Decode(t.To, change.Key, change.Old)
		now, errNow := rowops.Decode(t.To, change.Key, change.New)
		err = cmp.Or(err, errWas, errNow)
		d := bases.Doubt{Name: t.To.Name, Table: t.To, Keys: [][]byte{change.Key}, Cells: change.New, Column: -1}
		if now == nil {
			d.Cells = change.Old
		}
		if err == nil && (was == nil || now == nil) {
			d.Existence = !moved[string(change.Key)] // the base may have a moved row under another key
			err = m.markUnless(ctx, d, rowops.Shown(t.To, was), why)
		}
		for d.Column = 0; d.Column < min(len(was), len(now)) && err == nil; d.Column++ {
			if !was[d.Column].Equal(now[d.Column]) {
				err = m.markUnless(ctx, d, was[d.Column], why)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markUnless marks a place, unless that is for work that has landed, and the base is as it would be without the work.
func (m Merge) markUnless(ctx context.Context, d bases.Doubt, without value.Value, why reason) error {
	if why == landed {
		d.Unless = &without
	}
	return m.Marker.Mark(ctx, d)
}
