package regions

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// startingRows are those of a lifted commit's parent.
type startingRows struct {
	sides
	basis             *basis
	inRegion, inWhole *commitRows
	free              map[*table.Layout]keyTest
}

func (o overlay) startingRows(ctx context.Context) (s startingRows, err error) {
	start := o.parents[o.start]
	s = startingRows{sides: o.sides, basis: start.basis, inRegion: rowsOf(o.local, start.inRegion), inWhole: rowsOf(o.whole, start.inWhole)}
	s.free = map[*table.Layout]keyTest{}
	if start.basis.noted[start.inRegion.Hash] {
		return s, nil
	}
	since, err := o.local.Delta(ctx, start.basis.inRegion, start.inRegion)
	if err == nil {
		err = eachChange(since, func(_ *table.Layout, c tree.Change) error {
			start.basis.note(c)
			return nil
		})
	}
	start.basis.noted[start.inRegion.Hash] = err == nil
	return s, err
}

// note takes in a change of some work on the basis.
func (b *basis) note(c tree.Change) {
	if c.Old == nil {
		b.added[history.KeyDigest(c.Key)] = true
	}
}

// get asks the whole's log only about a key that a row outside the region has had.
func (s startingRows) get(ctx context.Context, l *table.Layout, key []byte) ([]byte, error) {
	own, errOwn := s.inRegion.get(ctx, l.Name, key)
	outside, err := s.outside(ctx, l, key, own)
	if err := errors.Join(errOwn, err); outside == nil || err != nil {
		return own, err
	}
	return s.inWhole.get(ctx, l.Name, key)
}

// outside is basis.outside, given the cells that the region is said to have under the key. The basis may be days old, so it
// first tries what newer tables can tell.
func (s startingRows) outside(ctx context.Context, l *table.Layout, key, own []byte) (_ []byte, err error) {
	var none bool
	if own != nil {
		none, err = s.hasHadSinceBasis(ctx, l, key, own)
	}
	if !none && err == nil {
		none, err = s.wasFree(ctx, l, key)
	}
	if none || err != nil {
		return nil, err
	}
	return s.basis.outside(ctx, l.Name, key)
}

// hasHadSinceBasis is true only of a row that the receipt has too, since an edit may lie about what it has found.
func (s startingRows) hasHadSinceBasis(ctx context.Context, l *table.Layout, key, own []byte) (bool, error) {
	if s.basis.added[history.KeyDigest(key)] && s.basis.inRegion.Hash != s.receipt.commit.Hash {
		return false, nil
	}
	now, err := s.receipt.get(ctx, l.Name, key)
	return table.SameID(now, own), err
}

func (s startingRows) wasFree(ctx context.Context, l *table.Layout, key []byte) (_ bool, err error) {
	if s.free[l] == nil {
		isFree, err := s.now.freeAt(s.whole, s.basis.inWhole, l)
		if err != nil {
			return false, err
		}
		s.free[l] = isFree
	}
	return s.free[l](ctx, key)
}
