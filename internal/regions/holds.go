package regions

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A hold of a region's work shows in both logs, and either's curators can settle it. The hold of a full copy's work goes
// down too, so that the region's merges know those rows to be held and not rewritten. It is not marked as made at home,
// and so gets no review branch there.

// rehashedHolding returns the record of a split, with the other log's commits.
func (p *passage) rehashedHolding() (h *history.Holding, err error) {
	if h = p.commit.Holding(); h == nil {
		return nil, errors.New("the record of a split can't be read")
	}
	h.Tip, err = p.twinOf(h.Tip)
	for i := 0; i < len(h.Bases) && err == nil; i++ {
		h.Bases[i], err = p.twinOf(h.Bases[i])
	}
	h.Bases = slices.DeleteFunc(h.Bases, chunk.Hash.IsZero)
	return h, err
}

func holdingUp(ctx context.Context, p *passage, _ history.Field) (history.Fields, error) {
	h, err := p.rehashedHolding()
	if err != nil {
		return nil, err
	}
	return keep(ctx, p, h.Field())
}

// holdingDown lists, for the work of a full copy, only the region's rows and none of the reasons.
func holdingDown(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
	if p.isOwnHold {
		return holdingUp(ctx, p, f)
	}
	h, errHolding := p.rehashedHolding()
	change, err := table.Diff(ctx, p.before, p.after)
	if err := errors.Join(errHolding, err); err != nil {
		return nil, err
	}
	reason := []byte("it waits in the whole survey")
	var places []tree.Edit
	for _, t := range change.Tables {
		if !table.SameSchema(t.From, t.To) {
			places = append(places, tree.Edit{Key: record.RowPlace(t.Layout().Name, nil), Value: reason})
		}
	}
	definitions := len(places)
	err = eachChange(change, func(l *table.Layout, c tree.Change) error {
		places = append(places, tree.Edit{Key: record.RowPlace(l.Name, bytes.Clone(c.Key)), Value: reason})
		return nil
	})
	if err != nil {
		return nil, err
	}
	reasons, err := border.Apply(ctx, p.to.Env.Trees.Open(chunk.Hash{}), places)
	part := history.Holding{Waits: h.Waits, Tip: h.Tip, Bases: h.Bases, Coauthored: h.Coauthored, Rows: len(places), Definitions: definitions, Reasons: reasons.Root()}
	return history.Fields{part.Field()}, err
}
