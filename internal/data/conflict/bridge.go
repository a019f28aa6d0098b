package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// Rows may have other keys in the working set than in a side, or than they had when their conflicts were made: the
// merge moves rows, and so do decisions and plain SQL. So whatever is read from a version is carried over those moves.

// A bridge leads from a version to the working set, as that was when the bridge was asked for.
type bridge struct {
	open *Open
	from *versionReader
	// moves are the working set's.
	moves  chunk.Hash
	route  *moves.Route
	trails map[*table.Layout]*moves.Trail
}

// bridgeFrom returns the bridge from a version.
func (o *Open) bridgeFrom(ctx context.Context, from *versionReader) (*bridge, error) {
	root, err := o.editor.Moves(ctx)
	if err != nil {
		return nil, err
	}
	if b := from.bridge; b != nil && b.moves == root && b.open == o {
		return b, nil
	}
	route, err := o.routeFrom(from.version, root)
	from.bridge = &bridge{open: o, from: from, moves: root, route: route, trails: map[*table.Layout]*moves.Trail{}}
	return from.bridge, err
}

// routeFrom returns the route from a version to the working set, which has these moves.
func (o *Open) routeFrom(v storedVersion, root chunk.Hash) (*moves.Route, error) {
	from, err := v.position(o.graph)
	if err != nil {
		return nil, err
	}
	now := o.Ours
	now.Moves = root
	to, err := now.position(o.graph)
	if err != nil {
		return nil, err
	}
	return moves.Between(o.graph, from, to)
}

// conflictBridge returns the bridge from the tables in whose terms the conflicts are given.
func (o *Open) conflictBridge(ctx context.Context) (*bridge, error) {
	from, err := o.reader(ctx, o.mergedVersion())
	if err != nil {
		return nil, err
	}
	return o.bridgeFrom(ctx, from)
}

// checkedBridge returns the bridge from the tables as they were at the last Refresh.
func (o *Open) checkedBridge(ctx context.Context) (*bridge, error) {
	return o.bridgeFrom(ctx, o.checkedReader())
}

func (b *bridge) trail(l *table.Layout) (t *moves.Trail, err error) {
	t, known := b.trails[l]
	if !known {
		var was *table.Layout
		if rows, _ := b.from.table(l); rows != nil {
			was = rows.Layout
		}
		t, err = b.route.Trail(l, was)
		b.trails[l] = t
	}
	return t, err
}

// rowNow returns what the working set has of the version's row with a key. It may have just a key, or nothing.
func (b *bridge) rowNow(l *table.Layout, key []byte) (rowops.Row, error) {
	t, err := b.trail(l)
	if err != nil || key == nil {
		return rowops.Row{}, err
	}
	now := key
	same, err := b.isUnlinked(l, key)
	if !same && err == nil {
		now, err = t.Went(key)
	}
	if err != nil {
		return rowops.Row{}, err
	}
	if now == nil {
		return b.sameSuccessor(l, key)
	}
	if two, err := b.areTwoRows(l, key, now); two || err != nil {
		return rowops.Row{}, err
	}
	return b.open.rowAt(l, now)
}

// successor is for a row of the version whose trail is cut. It returns the working set's row that has come in its place
// and then moved on to another key, or nothing. That may be the same row, which an answer has brought back.
func (b *bridge) successor(l *table.Layout, key []byte) (rowops.Row, error) {
	t, err := b.trail(l)
	if err != nil || b.isOpened() {
		return rowops.Row{}, err
	}
	now, err := t.Successor(key)
	if bytes.Equal(now, key) || err != nil {
		return rowops.Row{}, err
	}
	return b.open.rowAt(l, now)
}

// sameSuccessor returns the successor if it is just like the version's row, and otherwise nothing.
func (b *bridge) sameSuccessor(l *table.Layout, key []byte) (rowops.Row, error) {
	now, errNow := b.successor(l, key)
	then, errThen := b.from.row(l, key)
	if err := errors.Join(errNow, errThen); err != nil || len(now.Data) == 0 || !rowops.Same(then.Data, now.Data) {
		return rowops.Row{}, err
	}
	return now, nil
}

// requireNoSuccessor refuses to bring back a row of the version that may be there already, with another key and other cells.
func (b *bridge) requireNoSuccessor(l *table.Layout, c rowops.Change) error {
	if c.Now.Data == nil || c.Was.Key != nil {
		return nil
	}
	key := c.Now.Key
	now, err := b.successor(l, key)
	if now.Data != nil {
		return fmt.Errorf("in %s, the row that had %s may be the one with %s by now: %w", l.Name, l.DescribeKey(key), l.DescribeKey(now.Key), errInTheWay)
	}
	return err
}

// isUnlinked reports whether the working set's row with a key is the version's, though no moves lead from one to the
// other. A merge can't record any for a new row under a key that the other side's rows have passed.
func (b *bridge) isUnlinked(l *table.Layout, key []byte) (bool, error) {
	t, err := b.trail(l)
	if err != nil {
		return false, err
	}
	if origin, err := t.Came(key); origin != nil || err != nil {
		return false, err
	}
	if b.isOpened() {
		went, err := t.Went(key)
		return went == nil, err
	}
	then, errThen := b.from.row(l, key)
	now, errNow := b.open.rowAt(l, key)
	return now.Data != nil && then.Equal(now), errors.Join(errThen, errNow)
}

// rowThen returns the version's row for the working set's row with a key, or nothing.
func (b *bridge) rowThen(l *table.Layout, key []byte) (rowops.Row, error) {
	t, err := b.trail(l)
	if err != nil {
		return rowops.Row{}, err
	}
	then := key
	same, err := b.isUnlinked(l, key)
	if !same && err == nil {
		then, err = t.Came(key)
	}
	if then == nil || err != nil {
		return rowops.Row{}, err
	}
	if !bytes.Equal(then, key) { // the version's row may be there by itself, as when both were kept
		if there, err := b.isUnlinked(l, then); there || err != nil {
			return rowops.Row{}, err
		}
	}
	if two, err := b.areTwoRows(l, then, key); two || err != nil {
		return rowops.Row{}, err
	}
	if row, err := b.from.row(l, then); row.Data != nil || err != nil {
		return row, err
	}
	own, err := b.open.rowAt(l, key)
	if err != nil {
		return rowops.Row{}, err
	}
	return b.from.rowByOldKey(l, rowops.Row{Key: then, Data: own.Data})
}

// counterpart is rowThen, but goes by the key alone for a row that the working set lacks.
func (b *bridge) counterpart(l *table.Layout, key []byte) (rowops.Row, error) {
	if own, err := b.open.rowAt(l, key); err != nil {
		return rowops.Row{}, err
	} else if own.Data == nil {
		return b.from.row(l, key)
	}
	return b.rowThen(l, key)
}

// bothVersions returns the change from the working set's row with a key to the version's. If there is set, the key is
// the version's. Without a row under the key it returns nothing.
func (b *bridge) bothVersions(l *table.Layout, key []byte, there bool) (c rowops.Change, err error) {
	if there {
		if c.Now, err = b.from.row(l, key); c.Now.Data == nil {
			return rowops.Change{}, err
		}
		c.Was, err = b.rowNow(l, key)
		return c, err
	}
	if c.Was, err = b.open.rowAt(l, bytes.Clone(key)); c.Was.Data == nil {
		return rowops.Change{}, err
	}
	c.Now, err = b.rowThen(l, key)
	return c, err
}

// restate returns one of the version's rows, with each reference as the working set has that parent. It leaves the
// references alone for which given is true.
func (b *bridge) restate(ctx context.Context, l *table.Layout, row rowops.Row, given func(reference) bool) (rowops.Row, error) {
	return b.open.redirected(l, row, func(r reference) ([]value.Value, error) {
		if given(r) {
			return nil, nil
		}
		return b.parentNow(ctx, r)
	})
}

// redirected returns a row with each of its references changed to the values that to returns, unless those are nil.
func (o *Open) redirected(l *table.Layout, row rowops.Row, to func(reference) ([]value.Value, error)) (rowops.Row, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	for _, link := range o.editor.Catalog().Links() {
		if link.Child != l || link.Broken != nil || values == nil || err != nil || rowops.HasNull(rowops.Pick(values, link.ChildColumns)) {
			continue
		}
		var now []value.Value
		if now, err = to(reference{link, rowops.Pick(values, link.ChildColumns)}); now != nil {
			row, err = rowops.WithReference(link, row, now)
		}
	}
	return row, err
}

// parentNow returns the values that the working set has for the parent of a reference, or nil if they need no change.
func (b *bridge) parentNow(ctx context.Context, r reference) ([]value.Value, error) {
	key, err := b.from.parentOf(ctx, r)
	if key == nil {
		return nil, err
	}
	parent, err := b.rowNow(r.link.Target, key)
	if err != nil {
		return nil, err
	}
	_, now, err := rowops.TargetsOf(r.link, rowops.Change{Now: parent})
	switch {
	case err != nil:
		return nil, err
	case now == nil:
		return nil, b.open.requireNoParent(ctx, r)
	case r.link.AsParent(now) == r.link.AsParent(r.values):
		return nil, nil
	}
	return now, nil
}

// areTwoRows reports whether the moves lead from the version's row to another in the working set, past a key that was used again.
func (b *bridge) areTwoRows(l *table.Layout, from, to []byte) (bool, error) {
	if b.isOpened() {
		return false, nil
	}
	then, errThen := b.from.row(l, from)
	now, errNow := b.open.rowAt(l, to)
	if err := errors.Join(errThen, errNow); err != nil || then.Data == nil || now.Data == nil || rowops.Same(then.Data, now.Data) {
		return false, err
	}
	reuses, err := b.reuses(l)
	return reuses.Cuts(from, to), err
}

// reuses returns those in a table by the commits that the version lacks.
func (b *bridge) reuses(l *table.Layout) (_ moves.Reuses, err error) {
	start := cmp.Or(b.from.version.Commit, b.from.version.Start)
	if reused, known := b.from.reused[l]; known || start.IsZero() || b.open.Ours.Commit.IsZero() || b.isOpened() {
		return reused, nil
	}
	since, errSince := b.open.graph.Load(start)
	ours, errOurs := b.open.graph.Load(b.open.Ours.Commit)
	parents, err := b.open.graph.LoadAll(b.open.Parents)
	if err := errors.Join(errSince, errOurs, err); err != nil {
		return moves.Reuses{}, err
	}
	b.from.reused[l], err = moves.ReusesSince(context.Background(), b.open.graph, since, append(parents, ours), l)
	return b.from.reused[l], err
}

// isOpened reports whether the version is the merged tables themselves.
func (b *bridge) isOpened() bool {
	data := b.from.version.Data
	return !data.IsZero() && (data == b.open.Opened || data == b.open.Played)
}

// parentOf returns the key of the version's parent for a reference, or nil.
func (r *versionReader) parentOf(ctx context.Context, to reference) ([]byte, error) {
	parents, back := r.table(to.link.Target)
	if parents == nil {
		return nil, nil
	}
	columns := rowops.Pick(back.Sources, to.link.TargetColumns)
	if slices.Contains(columns, -1) || parents.PathOn(columns) == nil {
		return nil, nil
	}
	for key, err := range parents.Find(ctx, columns, to.values) {
		var parent rowops.Row
		if err == nil {
			parent, err = rowops.ConvertRow(back, rowops.Row{Key: bytes.Clone(key), Data: []byte{}})
		}
		if errors.Is(err, table.ErrRekey) {
			return nil, nil
		}
		return parent.Key, err
	}
	return nil, nil
}
