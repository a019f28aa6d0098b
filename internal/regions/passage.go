package regions

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A passage is one commit on its way from one log to the other.
type passage struct {
	commit   *history.Commit
	from, to *history.Graph
	// twinOf returns what stands for one of the commit's ancestors there, or zero.
	twinOf func(chunk.Hash) (chunk.Hash, error)
	descent
}

// A descent is what is known of an image while it is written. On the way up it is the zero value.
type descent struct {
	region string
	// before are the tables of its first parent, and after its own.
	before, after table.Snapshot
	isMerge       bool
	// isHold says that it is of a split, and isOwnHold that it holds back or joins the region's work.
	isHold, isOwnHold bool
}

// twinOfAncestor is twinOf for any hash. It is zero unless that names an ancestor, which alone every copy is sure to have.
func (p *passage) twinOfAncestor(h chunk.Hash) (chunk.Hash, error) {
	ancestor, err := p.from.Ancestry(p.commit).Find(h)
	if ancestor == nil || ancestor.Hash == p.commit.Hash {
		return chunk.Hash{}, err
	}
	return p.twinOf(h)
}

func drop(context.Context, *passage, history.Field) (history.Fields, error) { return nil, nil }

func keep(_ context.Context, p *passage, f history.Field) (history.Fields, error) {
	for _, root := range f.Trees {
		if err := border.CopyChunks(p.from.Env, p.to.Env, root); err != nil {
			return nil, err
		}
	}
	return history.Fields{f}, nil
}

// onlyIf returns a way that drops the field unless a descent meets a condition.
func onlyIf(holds func(descent) bool, then way) way {
	return func(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
		if !holds(p.descent) {
			return nil, nil
		}
		return then(ctx, p, f)
	}
}

var (
	keepInMerge       = onlyIf(func(d descent) bool { return d.isMerge }, keep)
	rehashInMerge     = onlyIf(func(d descent) bool { return d.isMerge }, rehash)
	keepInOwnHold     = onlyIf(func(d descent) bool { return d.isOwnHold }, keep)
	keepInMergeOrHold = onlyIf(func(d descent) bool { return d.isMerge || d.isHold }, keep)
)

// rehash is for a field that starts with the hash of a commit. It drops one about a commit that has no twin.
func rehash(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
	if len(f.Bytes) < chunk.HashSize {
		return nil, nil
	}
	h, err := p.twinOfAncestor(chunk.Hash(f.Bytes))
	if h.IsZero() {
		return nil, err
	}
	f.Bytes = slices.Concat(h[:], f.Bytes[chunk.HashSize:])
	return keep(ctx, p, f)
}

// rehashIfCommit is for a field whose bytes are either a commit's hash or something else.
func rehashIfCommit(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
	if len(f.Bytes) == chunk.HashSize {
		if fields, err := rehash(ctx, p, f); len(fields) > 0 || err != nil {
			return fields, err
		}
	}
	return keep(ctx, p, f)
}

// landedUp marks the merge of a region's lander as one that no rule of the whole has passed, and that brings nothing.
func landedUp(context.Context, *passage, history.Field) (history.Fields, error) {
	return joinFields(), nil
}

func joinFields() history.Fields {
	return history.Fields{history.LandedField(true), {Tag: history.TagOnlyJoins}}
}

// revertUp keeps the reverted commit's name unless that is only the region's part of one. It is then a restore.
func revertUp(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
	reverted, err := p.from.Ancestry(p.commit).Find(p.commit.Reverted())
	if reverted == nil || !reverted.LoweredFrom().IsZero() {
		return history.Fields{{Tag: f.Tag, Table: f.Table}}, err
	}
	return rehash(ctx, p, f)
}

// revertDown keeps the reverted commit's name if that has an image of its own.
func revertDown(_ context.Context, p *passage, f history.Field) (history.Fields, error) {
	f.Bytes = nil
	h, err := p.twinOfAncestor(p.commit.Reverted())
	if h.IsZero() {
		return history.Fields{f}, err
	}
	reverted, errReverted := p.from.Load(p.commit.Reverted())
	image, err := p.to.Load(h)
	if err := errors.Join(errReverted, err); err != nil {
		return nil, err
	}
	if image.LoweredFrom() == reverted.Hash || reverted.Lifting().Original == h {
		f.Bytes = h[:]
	}
	return history.Fields{f}, nil
}

// siftAmounts keeps the additions to rows that the region has both before and after.
func siftAmounts(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
	l := history.TableRef{ID: f.Table}.In(p.after.Catalog)
	if l == nil || len(f.Trees) == 0 {
		return history.Fields{{Tag: f.Tag, Table: f.Table, Bytes: f.Bytes}}, nil
	}
	before, after := p.before.Edit(), p.after.Edit()
	var kept []tree.Edit
	amounts := p.from.Env.Trees.Open(f.Trees[0]).Cursor()
	for amounts.Next() {
		was, errWas := cellsIn(before, l.Name, amounts.Key())
		now, err := cellsIn(after, l.Name, amounts.Key())
		if err := errors.Join(errWas, err); err != nil {
			return nil, err
		}
		if table.SameID(was, now) {
			kept = append(kept, tree.Edit{Key: bytes.Clone(amounts.Key()), Value: bytes.Clone(amounts.Value())})
		}
	}
	if len(kept) == 0 || amounts.Err() != nil {
		return nil, amounts.Err()
	}
	sifted, err := border.Apply(ctx, p.to.Env.Trees.Open(chunk.Hash{}), kept)
	f.Trees = []chunk.Hash{sifted.Root()}
	return history.Fields{f}, err
}

// siftCascade lists only those of a cascade's children that were the region's.
func siftCascade(ctx context.Context, p *passage, f history.Field) (fields history.Fields, err error) {
	for _, cascade := range (history.Fields{f}).Cascades() {
		link, taken := cascade.In(p.after.Catalog), cascade.Taken()
		if len(taken) == 0 {
			return history.Fields{f}, nil
		}
		if link == nil {
			return nil, nil
		}
		err = p.eachFormerRow(ctx, f.Table, func(id table.RowID) {
			if slices.Contains(taken, history.KeyDigest([]byte(id.First))) {
				fields = fields.WithCascade(link, id)
			}
		})
	}
	return fields, err
}

// siftByHand does the same for the children that were deleted by hand.
func siftByHand(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
	if !p.commit.TellsCascade(f.Table) {
		return nil, nil
	}
	fields := history.Fields{{Tag: f.Tag, Table: f.Table}}
	err := p.eachFormerRow(ctx, f.Table, func(id table.RowID) {
		if p.commit.DeletedByHand(f.Table, id) {
			fields = fields.WithDeletionByHand(f.Table, id)
		}
	})
	return fields, err
}

// eachFormerRow calls visit with each of the region's rows in a table that the image changes or deletes.
func (p *passage) eachFormerRow(ctx context.Context, id table.ID, visit func(table.RowID)) error {
	change, err := table.Diff(ctx, p.before, p.after)
	if err != nil {
		return err
	}
	change.Tables = slices.DeleteFunc(change.Tables, func(t table.TableDelta) bool { return t.Layout().ID != id })
	return eachChange(change, func(_ *table.Layout, c tree.Change) error {
		if c.Old != nil {
			visit(table.IDOf(c.Key, c.Old))
		}
		return nil
	})
}
