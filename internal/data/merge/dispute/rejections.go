package dispute

import (
	"cmp"
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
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

// standsBy says whether the other side stands by any work that a commit of one side takes out, and why.
func (m Merge) standsBy(c *history.Commit, side record.Side) (reason, error) {
	guarded := m.Guarded && side == record.Theirs
	if !c.TurnsDown() && (!guarded || !TakesOut(c)) {
		return undisputed, nil
	}
	work, err := m.Graph.Rejected(c)
	if h := c.Holding(); h != nil {
		work, err = m.Graph.BacklogOf(h)
	}
	stands := false
	if c.TurnsDown() && err == nil {
		stands, err = m.chose(side.Other(), work)
	}
	if stands {
		return chosen, nil
	}
	if guarded && err == nil {
		stands, err = m.takesBackUnasked(c, work)
	}
	if stands {
		return landed, nil
	}
	return undisputed, err
}

// chose reports whether somebody on one side asked for a merge or settled one, and ended with some of this work.
func (m Merge) chose(side record.Side, work []*history.Commit) (bool, error) {
	for _, c := range m.Commits[side] {
		if len(c.Parents) > 1 && (c.IsChosen() || !c.Resolutions.IsZero()) && !c.TurnsDown() {
			if shows, err := showsAny(m.Graph, m.Graph.Ancestry(c), work); shows || err != nil {
				return shows, err
			}
		}
	}
	return false, nil
}

// takesBackUnasked reports whether both sides have any of the work that a commit takes out, and nobody has decided that.
func (m Merge) takesBackUnasked(c *history.Commit, work []*history.Commit) (bool, error) {
	var common []*history.Commit
	for _, own := range work {
		if has, err := m.Common.Contains(own); err != nil {
			return false, err
		} else if has {
			common = append(common, own)
		}
	}
	if len(common) == 0 {
		return false, nil
	}
	settled, err := m.wasSettled(c, common)
	return !settled && err == nil, err
}

// wasSettled reports whether a merge of theirs has asked about a commit already, between it and a parent with all of
// some work. Whatever it still takes out of that work has been decided.
func (m Merge) wasSettled(c *history.Commit, work []*history.Commit) (bool, error) {
	for _, merge := range m.Commits[record.Theirs] {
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
		err = m.markOwnWork(ctx, rejected[i], why)
	}
	return err
}

// markOwnWork marks what a commit wrote. A clean merge writes nothing.
func (m Merge) markOwnWork(ctx context.Context, c *history.Commit, why reason) error {
	if len(c.Parents) == 0 || len(c.Parents) > 1 && c.Resolutions.IsZero() && c.Holding() == nil {
		return nil
	}
	parent, err := m.Graph.Load(c.Parents[0])
	if err != nil {
		return err
	}
	return m.markWork(ctx, parent, c, why)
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
