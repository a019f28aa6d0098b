package regions

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// startingRows are those of a lifted commit's parent.
type startingRows struct {
	sides
	basis             *basis
	inRegion, inWhole *commitRows
	// since leads from the basis to that parent, in the region.
	since *history.Interval
	free  map[*table.Layout]keyTest
}

func (o overlay) startingRows() (s startingRows, err error) {
	start := o.parents[o.start]
	s = startingRows{sides: o.sides, basis: start.basis, inRegion: rowsOf(o.local, start.inRegion), inWhole: rowsOf(o.whole, start.inWhole)}
	s.free = map[*table.Layout]keyTest{}
	s.since, err = o.local.Interval(start.basis.inRegion, start.inRegion)
	return s, err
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
	now, err := s.receipt.get(ctx, l.Name, key)
	if !table.SameID(now, own) || !s.since.Tells(l.Name) || err != nil {
		return false, err
	}
	if s.basis.inRegion.Hash == s.receipt.commit.Hash {
		return true, nil
	}
	edit, edited, err := s.since.Edit(l.Name, key)
	return (!edited || edit.Old != nil) && err == nil, err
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
