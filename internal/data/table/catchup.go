package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/extsort"
	"tabletrail/internal/storage/tree"
)

// These bound a sort's memory; the rest spills to disk. Catching up is part of a sync, which has little to spare.
const (
	sortMemory    = 144 << 20
	catchUpMemory = 12 << 20
)

// Moves go straight to the base if there is more than one for this many of its entries.
const entriesPerDirectMove = 4

// catchUp makes the index that of these rows. The lock must be held.
func (b *builtIndex) catchUp(ctx context.Context, p *Path, rows tree.Tree) error {
	switch {
	case b.stamp.Rows == rows.Root():
		return nil
	case rows.Root().IsZero():
		b.stamp = Stamp{ID: p.id}
		return nil
	case b.stamp.Rows.IsZero():
		return p.indexing(b.build(ctx, p, rows))
	}
	goal := rows
	if rows.Root() == b.alike.to {
		goal = b.env.Trees.Open(b.alike.from) // a large change of other columns need not be read
	}
	return b.follow(ctx, p, tree.Diff(b.env.Trees.Open(b.stamp.Rows), goal), rows)
}

func (p *Path) indexing(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, tree.ErrMismatch) {
		err = fmt.Errorf("%w: the index doesn't match its rows: %w", chunk.ErrCorrupt, err)
	}
	return fmt.Errorf("indexing %s by %s: %w", p.layout.Name, strings.Join(p.layout.Names(p.Columns), ", "), err)
}

func (b *builtIndex) build(ctx context.Context, p *Path, rows tree.Tree) error {
	sorter := extsort.New(b.env.TempDir(), sortMemory)
	defer sorter.Close()
	if err := sortEntries(ctx, p, rows, sorter); err != nil {
		return err
	}
	empty := b.env.Trees.Open(zeroRoot)
	index, err := empty.Patch(ctx, indexChanges(empty.Cursor(), sorter.Sorted()))
	if err == nil {
		b.set(rows, index.Layered())
	}
	return err
}

// follow takes in changes to the stamped rows, after which they have the same entries as these.
func (b *builtIndex) follow(ctx context.Context, p *Path, changes tree.Changes, rows tree.Tree) error {
	m := b.newMoves(p)
	defer m.sorter.Close()
	for change, err := range changes {
		if err == nil {
			err = m.add(change)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return p.indexing(err)
		}
	}
	return m.finish(ctx, rows)
}

// entryMoves gathers the entries that changed rows gain in one index, and those that they lose.
type entryMoves struct {
	index  *builtIndex
	path   *Path
	mover  entryMover
	sorter *extsort.Sorter
	count  int64
}

func (b *builtIndex) newMoves(p *Path) *entryMoves {
	return &entryMoves{index: b, path: p, mover: entryMover{row: p.layout.NewRow()}, sorter: extsort.New(b.env.TempDir(), catchUpMemory)}
}

func (m *entryMoves) add(change tree.Change) error {
	gone, added, err := m.mover.move(m.path, change)
	if err == nil && gone != nil {
		m.count++
		err = sortMove(m.sorter.Add, gone, entryGoes)
	}
	if err == nil && added != nil {
		m.count++
		err = sortMove(m.sorter.Add, added, entryComes)
	}
	return err
}

// finish makes the moves, which leaves the index that of these rows.
func (m *entryMoves) finish(ctx context.Context, rows tree.Tree) error {
	index := m.index.entries()
	size, err := index.Base.Count()
	if err != nil {
		return m.path.indexing(err)
	}
	changes := indexChanges(index.Cursor(), m.sorter.Sorted())
	if m.count*entriesPerDirectMove > size {
		index, err = patchBase(ctx, index, changes)
	} else if index, err = index.ReadyFor(m.count); err == nil {
		index, err = index.Patch(ctx, changes)
	}
	if err == nil {
		m.index.set(rows, index)
	}
	return m.path.indexing(err)
}

func patchBase(ctx context.Context, index tree.Layered, changes tree.Changes) (tree.Layered, error) {
	base, err := index.Fold(ctx)
	if err == nil {
		base, err = base.Patch(ctx, changes)
	}
	return base.Layered(), err
}

// cellReader returns a function for a row's cells, which leaves them out if the path has only columns of the key.
func (p *Path) cellReader() func(*tree.Cursor) []byte {
	if slices.ContainsFunc(p.Columns, func(i int) bool { return !p.layout.InKey(i) }) {
		return (*tree.Cursor).Value
	}
	return func(*tree.Cursor) []byte { return nil }
}

// sortEntries adds every row's entry, reading on all cores.
func sortEntries(ctx context.Context, p *Path, rows tree.Tree, sorter *extsort.Sorter) error {
	count, err := rows.Count()
	if err != nil {
		return err
	}
	task := progress.Start(ctx, "indexing "+p.layout.Name, progress.Rows, count)
	defer task.End()
	cuts, err := rows.Split(runtime.GOMAXPROCS(0))
	if err != nil {
		return err
	}
	cuts = append(append([][]byte{nil}, cuts...), nil)
	cellsAt := p.cellReader()
	return Each(ctx, len(cuts)-1, func(ctx context.Context, i int) error {
		var entry []byte
		out := sorter.Writer()
		row := p.layout.NewRow()
		cursor := rows.Cursor()
		end := cuts[i+1]
		n := 0
		for ok := cursor.Seek(cuts[i]); ok && (end == nil || bytes.Compare(cursor.Key(), end) < 0); ok = cursor.Next() {
			if err := row.Reset(cursor.Key(), cellsAt(cursor)); err != nil {
				return err
			}
			entry = p.AppendEntry(entry[:0], row)
			if err := sortMove(out.Add, entry, entryComes); err != nil {
				return err
			}
			n++
			if n%4096 == 0 {
				task.Add(4096)
				if ctx.Err() != nil {
					return ctx.Err()
				}
			}
		}
		return cursor.Err()
	})
}

// An entryMover works out what a row's change does to an index.
type entryMover struct {
	row     *Row
	buffers [2][]byte
}

// move returns the entry that goes and the one that comes, either of which may be nil, valid until the next call.
func (m *entryMover) move(p *Path, change tree.Change) (gone, added []byte, err error) {
	var entries [2][]byte
	for i, cells := range [2][]byte{change.Old, change.New} {
		if cells == nil {
			continue
		}
		// The stamped rows may have had more columns than this layout. Those that the index reads are where they were.
		if err := m.row.Reset(change.Key, p.layout.clip(cells)); err != nil {
			return nil, nil, err
		}
		m.buffers[i] = p.AppendEntry(m.buffers[i][:0], m.row)
		entries[i] = m.buffers[i]
	}
	if bytes.Equal(entries[0], entries[1]) {
		return nil, nil, nil
	}
	return entries[0], entries[1], nil
}
