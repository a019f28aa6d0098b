package split

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A split goes through a table's changes some thirty times, which is too often for a large backlog. So its held rows are
// looked up by key. An edit is plain if it keeps the row's mark, references and unique values, and then ties no other row.
// The changes that are not plain are found once, if they are needed at all.

const (
	// leastOutlined is the weight from which a backlog is outlined.
	leastOutlined = 5000
	// mostTyingBytes bounds the changes that one outline holds.
	mostTyingBytes = 16 << 20
)

// An outline has a table before and after a large backlog.
type outline struct {
	was, now tree.Tree
	// tying has at least the changes that are not plain.
	tying tree.Changes
	// inPlace says that the backlog's commits have ended and moved none of its rows.
	inPlace bool
}

// findOutlines returns an outline or nil for each table of the change. Commits without marks may move rows by plain edits.
func (b *backlog) findOutlines(ctx context.Context) ([]*outline, error) {
	outlines := make([]*outline, len(b.change.Tables))
	isUnmarked := func(c *history.Commit) bool { return !c.KeepsIDs() }
	if history.Weigh(b.input.Brought) < leastOutlined || b.input.Base.Data != nil || slices.ContainsFunc(b.input.Brought, isUnmarked) {
		return outlines, nil
	}
	base, errBase := b.input.BaseTables(ctx, b.graph)
	tip, err := b.input.Theirs.Snapshot(ctx, b.graph)
	if err := errors.Join(errBase, err); err != nil {
		return nil, err
	}
	for i, t := range b.change.Tables {
		if !table.SameSchema(t.From, t.To) {
			continue
		}
		mayShift := func(c *history.Commit) bool {
			keys, listed := c.Shifted(t.To.ID)
			return len(keys) > 0 || !listed || c.Catalog != base.Catalog.Hash()
		}
		outlines[i] = &outline{
			was:     base.At(base.Catalog.Position(t.From.Name)).Rows,
			now:     tip.At(tip.Catalog.Position(t.To.Name)).Rows,
			tying:   rowops.Lazily(sync.OnceValues(func() (tree.Changes, error) { return findTying(b.change, t) })),
			inPlace: !slices.ContainsFunc(b.input.Brought, mayShift),
		}
	}
	return outlines, nil
}

// findTying returns the changes to one table that are not plain or, if those are too many to hold, all.
func findTying(change table.Delta, t table.TableDelta) (tree.Changes, error) {
	columns := tyingColumns(change, t.To)
	reader := rowops.NewChangeReader(t.To)
	var tying []tree.Change
	size := 0
	for c, err := range t.Rows {
		plain := err == nil && c.Old != nil && c.New != nil && rowops.SameMark(c.Old, c.New)
		if plain && len(columns) > 0 {
			var was, now *table.Row
			was, now, err = reader.Read(c, nil)
			plain = err == nil && !slices.ContainsFunc(columns, func(i int) bool { return rowops.Wrote(was, now, i) })
		}
		if err != nil {
			return nil, err
		}
		if plain {
			continue
		}
		if size += len(c.Key) + len(c.Old) + len(c.New); size > mostTyingBytes {
			return t.Rows, nil
		}
		tying = append(tying, tree.Change{Key: bytes.Clone(c.Key), Old: bytes.Clone(c.Old), New: bytes.Clone(c.New)})
	}
	return rowops.ListChanges(tying...), nil
}

// shifting returns the backlog's change, without some of the rows that can't be part of a move.
func (b *backlog) shifting() table.Delta {
	change := b.change
	change.Tables = slices.Clone(change.Tables)
	for i, o := range b.outlines {
		if o != nil && o.inPlace {
			change.Tables[i].Rows = rowops.ListChanges()
		} else if o != nil {
			change.Tables[i].Rows = o.tying
		}
	}
	return change
}

// tyingColumns returns a table's columns, outside its key, that are in a unique index or at either end of a foreign key.
func tyingColumns(change table.Delta, l *table.Layout) []int {
	var tying []int
	for _, path := range l.Paths {
		if path.Unique {
			tying = append(tying, path.Columns...)
		}
	}
	for _, link := range slices.Concat(change.From.Links(), change.To.Links()) {
		if link.Child.ID == l.ID {
			tying = append(tying, link.ChildColumns...)
		}
		if link.Target != nil && link.Target.ID == l.ID {
			tying = append(tying, link.TargetColumns...)
		}
	}
	return slices.DeleteFunc(rowops.CellColumns(l), func(i int) bool { return !slices.Contains(tying, i) })
}

// tyingChanges yields at least the part's changes that are not plain.
func (p *part) tyingChanges() tree.Changes {
	if p.outline == nil {
		return p.Rows
	}
	return p.outline.tying
}

// changesAt yields, in order, at least the part's changes under some keys.
func (p *part) changesAt(keys iter.Seq[string]) tree.Changes {
	if p.outline == nil {
		return p.Rows
	}
	return func(yield func(tree.Change, error) bool) {
		was, now := p.outline.was.Edit().Finder(), p.outline.now.Edit().Finder()
		for _, key := range slices.Sorted(keys) {
			c := tree.Change{Key: []byte(key)}
			var errOld, errNew error
			c.Old, _, errOld = was.Get(c.Key)
			c.New, _, errNew = now.Get(c.Key)
			err := errors.Join(errOld, errNew)
			if (err != nil || !tree.SameValue(c.Old, c.New)) && !yield(c, err) || err != nil {
				return
			}
		}
	}
}
