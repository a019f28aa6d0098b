package history

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// An edit holds a row twice. So that a photo is not stored and sent again whenever the cell beside it changes, an edit
// with large cells is spliced: it refers to each, in a chunk that an ancestor has or else in a new one. Readers of edits
// see no difference, and the tables' own trees are never spliced.

var errLargeCell = errors.New("a row has a large cell")

// largeCells yields the offset and the bytes of each text or blob in a row that is large enough to be a piece.
func largeCells(cells []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for at := table.MarkSize(cells); len(cells)-at >= tree.MinPiece; {
			size := value.CellSize(cells[at:])
			if size == 0 {
				return
			}
			at += size
			if size < tree.MinPiece {
				continue
			}
			body := value.DecodeCell(cells[at-size:at], nil).Bytes()
			if len(body) >= tree.MinPiece && !yield(at-len(body), body) {
				return
			}
		}
	}
}

func hasLargeCell(c tree.Change) bool {
	for _, cells := range [2][]byte{c.Old, c.New} {
		if len(cells) < tree.MinPiece {
			continue
		}
		for range largeCells(cells) {
			return true
		}
	}
	return false
}

// A splicer writes one table's edits in a commit, where some have large cells.
type splicer struct {
	graph  *Graph
	commit *Commit
	layout *table.Layout
	// from and to are the rows before and after.
	from, to tree.Tree

	// sources has the cells that are in a chunk which the commit may refer to, by their tree.PieceName.
	sources map[chunk.Hash]tree.Source
	// sought has the sizes of the other cells that some ancestor probably has, and soughtBytes their sum.
	sought      map[chunk.Hash]int
	soughtBytes int64
	// strays are the sought cells that no edited row had before.
	strays map[chunk.Hash]bool
	// rows are the keys of the edited rows with large cells, in order, and cells has the names of each one's.
	rows  [][]byte
	cells map[string][]chunk.Hash
}

// spliceEdits is recordEdits for changes that have large cells. It reads them twice.
func (g *Graph) spliceEdits(ctx context.Context, s *splicer, changes tree.Changes, most int64) (_ tree.Tree, weight int64, err error) {
	s.graph = g
	s.sources = map[chunk.Hash]tree.Source{}
	s.sought = map[chunk.Hash]int{}
	s.strays = map[chunk.Hash]bool{}
	s.cells = map[string][]chunk.Hash{}
	var size int64
	for c, err := range changes {
		if err != nil {
			return tree.Tree{}, 0, err
		}
		weight++
		size += int64(len(c.Key) + len(table.Bare(c.Old)) + len(table.Bare(c.New)))
		s.survey(c)
	}
	// A whole table repeats its large cells once, where edits hold the others twice.
	if weight > most && s.soughtBytes < size/4 {
		return tree.Tree{}, 0, errMostRows
	}
	if err := s.search(ctx); err != nil {
		return tree.Tree{}, 0, err
	}
	edits, err := g.Env.Trees.Splice(ctx, func(yield func(tree.Spliced, error) bool) {
		var e tree.Spliced
		for c, err := range changes {
			if err == nil {
				err = s.splice(&e, c)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	})
	return edits, weight, err
}

// survey notes which large cells of a change are worth looking for. A cell that is new to the laptop is not.
func (s *splicer) survey(c tree.Change) {
	var names []chunk.Hash
	for _, cell := range largeCells(c.Old) {
		name := tree.PieceName(cell)
		names = append(names, name)
		s.seek(name, len(cell))
		delete(s.strays, name)
	}
	for _, cell := range largeCells(c.New) {
		name := tree.PieceName(cell)
		names = append(names, name)
		if s.sought[name] == 0 && (len(s.commit.Parents) > 1 || s.graph.Env.Trees.Chunks().Has(name)) {
			s.seek(name, len(cell))
			s.strays[name] = true
		}
	}
	if len(names) > 0 {
		s.rows = append(s.rows, bytes.Clone(c.Key))
		s.cells[string(c.Key)] = names
	}
}

func (s *splicer) seek(name chunk.Hash, size int) {
	s.soughtBytes += int64(size - s.sought[name])
	s.sought[name] = size
}

// splice makes e the entry of a change, and stores each large cell that has no source yet.
func (s *splicer) splice(e *tree.Spliced, c tree.Change) error {
	*e = tree.Spliced{Key: c.Key, Value: e.Value[:0], Pieces: e.Pieces[:0]}
	names := s.cells[string(c.Key)]
	for _, cells := range [2][]byte{c.Old, c.New} {
		e.Value = appendSide(e.Value, cells)
		for at, cell := range largeCells(cells) {
			source, found := s.sources[names[0]]
			if !found {
				var err error
				if source, err = s.graph.Env.Trees.PutPiece(cell); err != nil {
					return err
				}
				s.sources[names[0]] = source
			}
			names = names[1:]
			e.Pieces = append(e.Pieces, tree.Piece{At: len(e.Value) - len(cells) + at, Size: len(cell), Source: source})
		}
	}
	return nil
}
