package merge

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A restored host may hold a sync a second time before it gets the first hold back. Both sides have then taken the same rows
// out of the base, and that is one change. If it were left to the values, a side that has since accepted those rows would
// look unchanged, and the other's hold would take them away again.

// takeOutTwiceHeld puts back, in the base, the rows that a split on each side has put back alike.
func (s *step) takeOutTwiceHeld(ctx context.Context) error {
	s.trueCounts = counts.TrueCounts{}
	for _, theirs := range s.brought {
		twins, err := s.twinsOf(theirs)
		for i := 0; i < len(twins) && err == nil; i++ {
			err = s.takeOutHeldBy(ctx, twins[i], theirs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isHold(c *history.Commit) bool {
	return c.Holding() != nil && !c.WaitsForReview() && !c.TurnsDown()
}

// twinsOf returns our holds of any work that the base has and that one of their commits holds.
func (s *step) twinsOf(theirs *history.Commit) (twins []*history.Commit, err error) {
	if !isHold(theirs) {
		return nil, nil
	}
	backlog, err := s.graph.BacklogOf(theirs.Holding())
	common := map[chunk.Hash]bool{}
	for _, c := range backlog {
		common[c.Hash] = true
	}
	for _, c := range s.brought {
		delete(common, c.Hash)
	}
	if len(common) == 0 || err != nil {
		return nil, err
	}
	own, err := s.since.Between(history.Tagged(history.TagHolding), s.graph.Ancestry(s.bases...), s.known)
	for i := 0; i < len(own) && err == nil; i++ {
		if !isHold(own[i]) {
			continue
		}
		backlog, err = s.graph.BacklogOf(own[i].Holding())
		if slices.ContainsFunc(backlog, func(c *history.Commit) bool { return common[c.Hash] }) {
			twins = append(twins, own[i])
		}
	}
	return twins, err
}

func (s *step) takeOutHeldBy(ctx context.Context, ours, theirs *history.Commit) error {
	own, errOwn := s.putBackBy(ctx, ours)
	other, errOther := s.putBackBy(ctx, theirs)
	data, err := s.base.Snapshot(ctx, s.graph)
	if err := errors.Join(errOwn, errOther, err); err != nil {
		return err
	}
	base := data.Edit()
	for _, t := range other {
		at := slices.IndexFunc(own, func(twin table.TableDelta) bool { return table.SameSchema(twin.To, t.To) })
		if at < 0 || !slices.ContainsFunc(data.Catalog.Tables, func(l *table.Layout) bool { return table.SameSchema(l, t.To) }) {
			continue
		}
		rows, err := base.Table(t.To.Name)
		if err == nil {
			err = s.applyAlike(rows, own[at].Rows, t.Rows)
		}
		if err != nil {
			return err
		}
	}
	data, err = base.Snapshot(ctx)
	s.base.Data = &data
	return err
}

// putBackBy returns a hold's changes to the tables in which it changes no definition and no key.
func (s *step) putBackBy(ctx context.Context, hold *history.Commit) (tables []table.TableDelta, err error) {
	tip, err := s.graph.Load(hold.Parents[0])
	if err != nil {
		return nil, err
	}
	delta, err := s.graph.Delta(ctx, tip, hold)
	if err != nil {
		return nil, err
	}
	moves, err := s.movesBetween(ctx, tip, hold, delta)
	for i := 0; i < len(delta.Tables) && err == nil; i++ {
		if t := delta.Tables[i]; table.SameSchema(t.From, t.To) && len(moves[i]) == 0 {
			tables = append(tables, t)
		}
	}
	return tables, err
}

// applyAlike makes each change that leaves a row the same in both lists, if one of them starts from the row as it is.
func (s *step) applyAlike(rows *table.Rows, ours, theirs tree.Changes) error {
	own := map[string]tree.Change{}
	for change, err := range ours {
		if err != nil {
			return err
		}
		own[string(change.Key)] = tree.Change{Old: bytes.Clone(change.Old), New: bytes.Clone(change.New)}
	}
	for change, err := range theirs {
		if err != nil {
			return err
		}
		twin, both := own[string(change.Key)]
		if !both || !history.SameRow(twin.New, change.New) {
			continue
		}
		now, err := rows.Get(change.Key)
		if err == nil && (history.SameRow(now, twin.Old) || history.SameRow(now, change.Old)) {
			err = s.rebaseRow(rows, change.Key, twin.New)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *step) rebaseRow(rows *table.Rows, key, cells []byte) error {
	was, err := rowops.Read(rows, key)
	if err != nil {
		return err
	}
	for i, v := range was {
		s.trueCounts.Note(rows.Layout.Columns[i].ID, key, v)
	}
	return rows.Set(key, cells)
}
