package dispute

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Once both sides have some work, the base has it too, and a commit that takes it out looks like the only change since.
// That is right for the work's owner, who is to lose it. It is wrong if the other side has chosen to have that work, or
// if it is the survey's own branch.

// TakesOut reports whether a commit takes out work that it follows, in a way that must not reach the survey unasked.
func TakesOut(c *history.Commit) bool { return c.TurnsDown() || c.MayHoldElsewhere() }

// markDisputedWork makes unknown whatever one side takes out, and the other stands by. It returns the commits that do so.
func (m Merge) markDisputedWork(ctx context.Context, base bases.Version) (_ bases.Version, asked []*history.Commit, err error) {
	for i, c := range slices.Concat(m.Ours, m.Theirs) {
		why, err := m.standsBy(c, i >= len(m.Ours))
		if why != undisputed {
			asked = append(asked, c)
			base, err = m.markTakenOut(ctx, base, c, why)
		}
		if err != nil {
			return base, nil, err
		}
	}
	return base, asked, nil
}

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
	own, other := m.Ours, m.Theirs
	if isTheirs {
		own, other = other, own
	}
	if merged, err := m.merged(other, work); merged {
		return chosen, nil
	} else if !guarded || err != nil {
		return undisputed, err
	}
	if settled, err := m.wasSettled(c, work, own); settled || err != nil {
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

// wasSettled reports whether one of some merges has asked about a commit already, between it and a parent with all of
// some work. Whatever it still takes out of that work has been decided.
func (m Merge) wasSettled(c *history.Commit, work, merges []*history.Commit) (bool, error) {
	for _, merge := range merges {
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

// markTakenOut makes unknown what the base has of the work that a commit takes out.
func (m Merge) markTakenOut(ctx context.Context, base bases.Version, c *history.Commit, why reason) (bases.Version, error) {
	heads := c.RejectedHeads()
	if h := c.Holding(); h != nil {
		heads = []chunk.Hash{h.Tip}
	}
	for _, h := range heads {
		with, err := m.Graph.Load(h)
		if err != nil {
			return base, err
		}
		without, err := m.without(c, with)
		if err != nil {
			return base, err
		}
		if base, err = m.markWork(ctx, base, without, with, why); err != nil {
			return base, err
		}
	}
	return base, nil
}

// without returns a commit that differs from a head just in what c takes out of that.
func (m Merge) without(c, head *history.Commit) (*history.Commit, error) {
	if c.Holding() != nil {
		return c, nil
	}
	shared, err := m.Graph.Load(c.Parents[0])
	if err != nil {
		return nil, err
	}
	return m.Graph.Ancestry(shared).FirstBase(head)
}

// markWork makes unknown whatever differs between two commits. Of work that has landed, that is only what the base has.
func (m Merge) markWork(ctx context.Context, base bases.Version, without, with *history.Commit, why reason) (bases.Version, error) {
	work, err := m.Graph.Delta(ctx, without, with)
	if err != nil {
		return base, err
	}
	moves, err := m.Moves(without, with, work)
	if err != nil {
		return base, err
	}
	base, err = bases.MarkUnknown(ctx, m.Graph, base, func(marker *bases.Marker) (err error) {
		for i := 0; i < len(work.Tables) && err == nil; i++ {
			err = markTable(marker, work.Tables[i], moves[i], why)
		}
		return err
	})
	if err != nil || work.From.Hash() == work.To.Hash() {
		return base, err
	}
	return markDefinitions(base, work)
}

func markTable(marker *bases.Marker, t table.TableDelta, moves []table.KeyChange, why reason) error {
	if t.To == nil {
		return nil
	}
	moved := map[string]bool{}
	for _, move := range moves {
		moved[string(move.From)] = true
		moved[string(move.To)] = true
	}
	return marker.Each(table.Delta{Tables: []table.TableDelta{t}}, func(rows *table.Rows, key []byte, was, now *table.Row) error {
		row, err := rowops.Read(rows, key)
		switch {
		case err != nil || row == nil && (moved[string(key)] || was != nil && now != nil):
			return err // the base may have the row under another key, and must not get it twice
		case was != nil && now != nil:
			return rowops.MarkUnknown(rows, key, slices.DeleteFunc(rowops.CellColumns(rows.Layout), func(i int) bool {
				return !rowops.Wrote(was, now, i) || why == landed && bytes.Equal(was.Raw(i), rowops.EncodeCell(row[i]))
			}))
		case why == landed && (row == nil) == (was == nil):
			return nil
		default:
			return rows.Set(key, rowops.UnknownRow(rows.Layout))
		}
	})
}

// markDefinitions makes unknown the tables and views that some work made, dropped or altered.
func markDefinitions(base bases.Version, work table.Delta) (_ bases.Version, err error) {
	for _, t := range work.Tables {
		if err == nil && !table.SameSchema(t.From, t.To) {
			base, err = withUnknownDefinition(base, t.Layout().Name, t.Layout())
		}
	}
	for _, v := range slices.Concat(work.From.Views, work.To.Views) {
		if err == nil && slices.Contains(work.From.Views, v) != slices.Contains(work.To.Views, v) {
			base, err = withUnknownDefinition(base, v.Name, nil)
		}
	}
	return base, err
}
