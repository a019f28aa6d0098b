package history

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// bytesPerCommit bounds a search. Reading a commit takes about as long as uploading this much in the field.
const bytesPerCommit = 4

// search finds sources for the sought cells in the commit's ancestors, newest first. That a chunk is on this laptop
// counts for nothing: only what an ancestor refers to is sure to be wherever the commit goes.
func (s *splicer) search(ctx context.Context) error {
	parents, err := s.graph.LoadAll(s.commit.Parents)
	if err != nil {
		return err
	}
	var read int64
	for c, err := range s.graph.Log(parents...) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		read++
		if read*bytesPerCommit > s.soughtBytes {
			break
		}
		if err := s.searchCommit(c); err != nil {
			return err
		}
	}
	return nil
}

// searchCommit looks at what a commit holds for the same rows, and for strays at all of its pieces.
func (s *splicer) searchCommit(c *Commit) error {
	if len(c.tables) == 0 {
		return nil
	}
	catalog, err := s.graph.Catalog(c)
	if err != nil {
		return err
	}
	for _, t := range c.tables {
		if t.position < len(catalog.Tables) && RefTo(catalog.Tables[t.position]).Is(RefTo(s.layout)) {
			err = s.searchRows(t.Root)
		}
		if err == nil && len(s.strays) > 0 && !t.Whole && !c.format1 {
			err = s.searchPieces(t.Root)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *splicer) searchPieces(edits chunk.Hash) error {
	for h, err := range tree.NewChunks(s.graph.Env.Trees.Open(edits)) {
		if err != nil {
			return err
		}
		if s.sought[h] > 0 {
			s.found(h, tree.Source{Chunk: h, Lent: true})
		}
	}
	return nil
}

// searchRows looks for the large cells of each edited row in what a tree has under that row's key, be that an edit or a row.
func (s *splicer) searchRows(root chunk.Hash) error {
	return s.graph.Env.Trees.Open(root).Holders(s.rows, func(key []byte, holders []chunk.Hash) error {
		names := s.cells[string(key)]
		for _, h := range holders {
			if slices.Contains(names, h) {
				s.found(h, tree.Source{Chunk: h, Lent: true})
			}
		}
		for _, h := range holders {
			if slices.ContainsFunc(names, s.lacks) && !slices.Contains(names, h) {
				if err := s.searchChunk(key, tree.Source{Chunk: h, Lent: true}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// searchChunk looks for one row's large cells among the bytes of a value chunk.
func (s *splicer) searchChunk(key []byte, in tree.Source) error {
	_, data, err := chunk.Load(s.graph.Env.Trees.Chunks(), in.Chunk, chunk.KindValue)
	if err != nil {
		return err
	}
	names := s.cells[string(key)]
	for _, rows := range [2]tree.Tree{s.from, s.to} {
		cells, _, err := rows.Get(key)
		if err != nil {
			return err
		}
		for _, cell := range largeCells(cells) {
			if s.lacks(names[0]) {
				in.Offset = bytes.Index(data, cell)
				s.found(names[0], in)
			}
			names = names[1:]
		}
	}
	return nil
}

func (s *splicer) lacks(name chunk.Hash) bool {
	_, found := s.sources[name]
	return !found
}

// found takes a source for a cell, unless its offset is negative or the cell has one.
func (s *splicer) found(name chunk.Hash, source tree.Source) {
	if source.Offset < 0 || !s.lacks(name) {
		return
	}
	s.sources[name] = source
	s.soughtBytes -= int64(s.sought[name])
	delete(s.sought, name)
	delete(s.strays, name)
}
