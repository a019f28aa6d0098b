package history

import (
	"bytes"
	"encoding/binary"
	"iter"

	"tabletrail/internal/storage/extsort"
	"tabletrail/internal/storage/tree"
)

// Each tree of edits is in key order already, so any number are joined by merging them. Those that don't fit in memory side
// by side are first merged in groups, and each group is put on a shelf as one run.

// mergeMemory bounds the leaves that are open at once for one table. The shelf keeps as much again before it takes a file.
const mergeMemory = 3 << 20

// maxShelvedEdit is the largest edit that goes on the shelf. Larger ones would fill the disk with copies of photos.
const maxShelvedEdit = 16 << 10

// A step is one row's edit in one source.
type step struct {
	source int
	tree.Change
}

// steps yields, for each row that the sources edit and in key order, its edits that count. They are valid only
// during the yield.
func (g *Graph) steps(sources []source) iter.Seq2[[]step, error] {
	return g.stepsWithin(mergeMemory, sources)
}

func (g *Graph) stepsWithin(memory int, sources []source) iter.Seq2[[]step, error] {
	return func(yield func([]step, error) bool) {
		m := &editMerger{graph: g, sources: sources, memory: memory}
		defer m.close()
		err := m.open()
		if err == nil {
			err = m.yieldRows(yield)
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// An editMerger has the first sources in runs, and the rest open. In a run, each edit follows its source's number.
type editMerger struct {
	graph   *Graph
	sources []source
	memory  int

	shelf    *extsort.Shelf
	runs     []*extsort.RunReader
	shelved  int
	scanners []*tree.Scanner

	// held has the key of the row that is being gathered, and those of its edits that come from runs.
	held []byte
}

func (m *editMerger) close() {
	if m.shelf != nil {
		_ = m.shelf.Close() // nothing in it is wanted
	}
}

func (m *editMerger) open() error {
	taken := 0
	for _, s := range m.sources {
		if taken > m.memory {
			if err := m.shelve(); err != nil {
				return err
			}
			taken = 0
		}
		scanner := m.graph.Env.Trees.Scanner()
		_, memory, err := scanner.Open(s.root)
		if err != nil {
			return err
		}
		m.scanners = append(m.scanners, scanner)
		taken += memory
	}
	return nil
}

// shelve makes one run of the sources that are open.
func (m *editMerger) shelve() error {
	if m.shelf == nil {
		m.shelf = extsort.NewShelf(m.graph.Env.TempDir(), m.memory)
	}
	run, err := m.shelf.Put(m.numberedEdits)
	m.runs = append(m.runs, run)
	m.shelved += len(m.scanners)
	m.scanners = nil
	return err
}

func (m *editMerger) numberedEdits(yield func(tree.Edit, error) bool) {
	var value []byte
	for all := extsort.NewTournament(m.scanners); ; {
		n, key, err := all.Next()
		if n >= 0 {
			value, err = appendUnlessLarge(binary.AppendUvarint(value[:0], uint64(m.shelved+n)), m.scanners[n])
		}
		if n < 0 && err == nil || !yield(tree.Edit{Key: key, Value: value}, err) || err != nil {
			return
		}
	}
}

func appendUnlessLarge(dst []byte, from *tree.Scanner) ([]byte, error) {
	if from.Size() > maxShelvedEdit {
		return dst, nil
	}
	edit, err := from.Value()
	return append(dst, edit...), err
}

func (m *editMerger) tournament() *extsort.Tournament {
	streams := make([]extsort.Stream, 0, len(m.runs)+len(m.scanners))
	for _, run := range m.runs {
		streams = append(streams, run)
	}
	for _, scanner := range m.scanners {
		streams = append(streams, scanner)
	}
	return extsort.NewTournament(streams)
}

func (m *editMerger) yieldRows(yield func([]step, error) bool) error {
	var row []step
	for all := m.tournament(); ; {
		n, key, err := all.Next()
		if err != nil {
			return err
		}
		if len(row) > 0 && (n < 0 || !bytes.Equal(row[0].Key, key)) {
			if !yield(row, nil) {
				return nil
			}
			row = row[:0]
		}
		if n < 0 {
			return nil
		}
		if len(row) == 0 {
			m.held = append(m.held[:0], key...)
		}
		source, edit, err := m.editIn(n, key)
		if err == nil {
			row, err = appendStep(row, m.sources, source, m.held[:len(key):len(key)], edit)
		}
		if err != nil {
			return err
		}
	}
}

// editIn returns the edit that a stream of the tournament is on. It lasts until the row has been yielded.
func (m *editMerger) editIn(stream int, key []byte) (source int, edit []byte, err error) {
	if n := stream - len(m.runs); n >= 0 {
		edit, err = m.scanners[n].Value()
		return m.shelved + n, edit, err
	}
	value := m.runs[stream].Value()
	number, size := binary.Uvarint(value)
	if size == len(value) { // it was too large
		edit, _, err = m.graph.Env.Trees.Open(m.sources[number].root).Get(key)
		return int(number), edit, err
	}
	start := len(m.held)
	m.held = append(m.held, value[size:]...)
	return int(number), m.held[start:], nil
}

// appendStep adds a row's edit in source number i, in place of those that it overrides.
func appendStep(row []step, sources []source, i int, key, edit []byte) ([]step, error) {
	change, err := DecodeEdit(key, edit)
	for len(row) > 0 && row[len(row)-1].source >= i-sources[i].overrides {
		row = row[:len(row)-1]
	}
	return append(row, step{i, change}), err
}
