package tree

import (
	"bytes"
	"slices"
	"sync"
)

// A Sorter puts entries in key order. This first version holds them all in memory.
type Sorter struct {
	mu    sync.Mutex
	edits []Edit
}

// NewSorter returns a sorter that uses about memory bytes, and spills to a file in tempDir beyond that.
func NewSorter(tempDir string, memory int) *Sorter { return &Sorter{} }

// Add copies an entry in. It is for one goroutine at a time; see Writer.
func (s *Sorter) Add(key, value []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := newPendingEdit(key, value, false)
	s.edits = append(s.edits, Edit{Key: p.key(), Value: p.value()})
	return nil
}

// A SortWriter adds entries to a Sorter from one goroutine. It needs no closing.
type SortWriter struct{ s *Sorter }

// Writer returns a new writer. Different writers may add at the same time; all must stop before Sorted.
func (s *Sorter) Writer() *SortWriter { return &SortWriter{s} }

// Add copies an entry in.
func (w *SortWriter) Add(key, value []byte) error { return w.s.Add(key, value) }

// Sorted returns the entries by key, equal keys in the order added. It may be read more than once.
func (s *Sorter) Sorted() Edits {
	return func(yield func(Edit, error) bool) {
		slices.SortStableFunc(s.edits, func(a, b Edit) int { return bytes.Compare(a.Key, b.Key) })
		for _, e := range s.edits {
			if !yield(e, nil) {
				return
			}
		}
	}
}

// Close frees the sorter's memory and file.
func (s *Sorter) Close() error { s.edits = nil; return nil }
