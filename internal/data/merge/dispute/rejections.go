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

// TakesOut reports whether a commit takes out work that it follows, to turn that down or to hold it back.
func TakesOut(c *history.Commit) bool {
	return c.TurnsDown() || c.Holding() != nil && !c.WaitsForReview()
}

// markDisputedWork makes unknown whatever one side takes out, and the other stands by.
func (m Merge) markDisputedWork(ctx context.Context, base bases.Version) (bases.Version, error) {
	for i, c := range slices.Concat(m.Ours, m.Theirs) {
		disputed, err := m.isDisputed(c, i >= len(m.Ours))
		if disputed {
			base, err = m.markTakenOut(ctx, base, c)
		}
		if err != nil {
			return base, err
		}
	}
	return base, nil
}

// isDisputed reports whether a commit takes out work that the other side stands by.
func (m Merge) isDisputed(c *history.Commit, isTheirs bool) (bool, error) {
	guarded := m.Guarded && isTheirs
	if !c.TurnsDown() && (!guarded || !TakesOut(c)) {
		return false, nil
	}
	work, err := m.commonWorkLeftOut(c)
	if len(work) == 0 || err != nil {
		return false, err
	}
	if guarded {
		asked, err := m.askedAbout(c, work)
		return !asked && err == nil, err
	}
	if isTheirs {
		return m.merged(m.Ours, work)
	}
	return m.merged(m.Theirs, work)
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

// merged reports whether somebody chose, in one of some commits, to merge any of some work.
func (m Merge) merged(commits, work []*history.Commit) (bool, error) {
	wanted := map[chunk.Hash]bool{}
	for _, c := range work {
		wanted[c.Hash] = true
	}
	for _, c := range commits {
		if len(c.Parents) < 2 || c.IsLanders() || c.SharedParent() > 0 || c.Holding() != nil || c.TurnsDown() {
			continue
		}
		brought, err := m.Graph.BroughtBy(c)
		if err != nil || slices.ContainsFunc(brought, func(c *history.Commit) bool { return wanted[c.Hash] }) {
			return err == nil, err
		}
	}
	return false, nil
}

// askedAbout reports whether a guarded merge of theirs has brought a commit into a history with all of some work.
// Whatever it takes back of that has been decided then.
func (m Merge) askedAbout(c *history.Commit, work []*history.Commit) (bool, error) {
	for _, merge := range m.Theirs {
		if !merge.IsGuarded() {
			continue
		}
		first, err := m.Graph.Load(merge.Parents[0])
		if err != nil {
			return false, err
		}
		lacked, err := m.Graph.Ancestry(first).Missing(work...)
		if err != nil {
			return false, err
		}
		brought, err := m.Graph.BroughtBy(merge)
		if err != nil || len(lacked) == 0 && slices.ContainsFunc(brought, func(b *history.Commit) bool { return b.Hash == c.Hash }) {
			return err == nil, err
		}
	}
	return false, nil
}

// markTakenOut makes unknown what the base has of the work that a commit takes out.
func (m Merge) markTakenOut(ctx context.Context, base bases.Version, c *history.Commit) (bases.Version, error) {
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
		if base, err = m.markWork(ctx, base, without, with); err != nil {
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

// markWork makes unknown whatever differs between two commits, and is no longer in the base as the first has it.
func (m Merge) markWork(ctx context.Context, base bases.Version, without, with *history.Commit) (bases.Version, error) {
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
			err = markTable(marker, work.Tables[i], moves[i])
		}
		return err
	})
	if err != nil || work.From.Hash() == work.To.Hash() {
		return base, err
	}
	return markDefinitions(base, work)
}

func markTable(marker *bases.Marker, t table.TableDelta, moves []table.KeyChange) error {
	if t.To == nil {
		return nil
	}
	vacated := map[string]bool{}
	for _, move := range moves {
		vacated[string(move.From)] = true
	}
	return marker.Each(table.Delta{Tables: []table.TableDelta{t}}, func(rows *table.Rows, key []byte, was, now *table.Row) error {
		return markChange(rows, key, was, now, vacated[string(key)])
	})
}

// markChange marks the base's row where some work changed it. vacated says that the work moved it to another key,
// under which the base has it.
func markChange(rows *table.Rows, key []byte, was, now *table.Row, vacated bool) error {
	row, err := rowops.Read(rows, key)
	switch {
	case err != nil:
		return err
	case row == nil && now == nil && !vacated, row != nil && was == nil:
		return rows.Set(key, rowops.UnknownRow(rows.Layout))
	case row == nil || now == nil:
		return nil
	}
	return rowops.MarkUnknown(rows, key, slices.DeleteFunc(rowops.CellColumns(rows.Layout), func(i int) bool {
		return !rowops.Wrote(was, now, i) || bytes.Equal(was.Raw(i), rowops.EncodeCell(row[i]))
	}))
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
