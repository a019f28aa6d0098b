package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Where several bases clash, each side is taken to have settled that, and so the base equals nothing. But a side may
// only have held one base's rows back (see package split). It has then decided nothing, and the other side's decision
// stands: the base has those cells as the remaining bases do.

// forgetHeldClashes gives a virtual base its values again in the cells whose clash a side merely holds back.
func (m *Merger) forgetHeldClashes(ctx context.Context, src *source) error {
	if !needsVirtualBase(src.bases) || !src.base.HasUnknownCells {
		return nil
	}
	own, err := m.commitsSince(src.bases)
	if err != nil {
		return err
	}
	// The first commit of a split has the same base as its backlog.
	brought := src.brought
	if h := src.theirs.Commit.Holding(); h != nil && !h.Waits {
		brought = brought[:max(0, len(brought)-1)]
	}
	// If both sides hold rows back, each may have held the other's, and neither has decided.
	side := own
	if len(history.OpenSplits(brought)) > 0 {
		if len(history.OpenSplits(own)) > 0 {
			return nil
		}
		side = brought
	}
	splits, err := m.heldBases(src.bases, side)
	for i := 0; i < len(splits) && err == nil; i++ {
		err = m.forgetHeldBy(ctx, src, splits[i])
	}
	return err
}

// A heldBase is a split whose backlog has some of a merge's bases, and the bases that remain.
type heldBase struct {
	*history.Holding
	remaining []*history.Commit
}

// heldBases returns those among a side's commits. It leaves out a split that holds a decision of that side.
func (m *Merger) heldBases(bases, side []*history.Commit) (splits []heldBase, err error) {
	for _, first := range history.OpenSplits(side) {
		backlog, err := m.graph.BacklogOf(first.Holding())
		if err != nil {
			return nil, err
		}
		isHeld := func(c *history.Commit) bool {
			return slices.ContainsFunc(backlog, func(held *history.Commit) bool { return held.Hash == c.Hash })
		}
		remaining := slices.DeleteFunc(slices.Clone(bases), isHeld)
		holdsDecision := slices.ContainsFunc(side, func(c *history.Commit) bool { return hasDecisions(c) && isHeld(c) })
		if 0 < len(remaining) && len(remaining) < len(bases) && !holdsDecision {
			splits = append(splits, heldBase{first.Holding(), remaining})
		}
	}
	return splits, nil
}

func (m *Merger) forgetHeldBy(ctx context.Context, src *source, h heldBase) error {
	without, err := m.baseOf(ctx, h.remaining)
	if err != nil {
		return err
	}
	changes, err := without.ChangesTo(ctx, m.graph, src.base)
	if err != nil {
		return err
	}
	places := m.graph.Env.Trees.Open(h.Reasons)
	src.base, err = bases.MarkUnknown(ctx, m.graph, src.base, func(u *bases.Marker) error {
		return u.Each(changes, func(rows *table.Rows, key []byte, was, now *table.Row) error {
			if was == nil || now == nil {
				return nil
			}
			if held, err := record.IsHeld(places, rows.Name, key); !held {
				return err
			}
			return rows.Set(key, rows.AppendCells(nil, knownFrom(rows.Layout, was, now)))
		})
	})
	return err
}

// knownFrom returns a row with its unknown cells taken from another. A count stays unknown, since the rows that are
// held will add to it.
func knownFrom(l *table.Layout, other, row *table.Row) []value.Value {
	values := row.AppendValues(nil)
	for i, v := range values {
		if rowops.IsUnknown(v) && l.Columns[i].Type.Kind != value.KindCounter {
			values[i] = other.Column(i)
		}
	}
	return values
}
