package scan

import (
	"slices"
	"sync"
	"sync/atomic"

	"tabletrail/internal/data/value"
)

// A Top says that a query wants only the first Count rows in the order of a column without a COLLATE, with any that tie.
type Top struct {
	Column, Count int
	Descending    bool
}

// A bar tells which rows may still be among a Top. Any goroutine may ask it.
type bar struct {
	Top
	// last is the value in the place of Count, among some of the rows that have passed.
	last atomic.Pointer[value.Value]

	mu   sync.Mutex
	best []value.Value
}

// newBar returns nil unless the query has a Top, and the scan applies all of its conditions.
func (c *cursor) newBar() *bar {
	s := c.table.summary
	if s == nil || s.Top.Count == 0 {
		return nil
	}
	for column, wanted := range s.Filtered {
		if c.applied(column) != wanted {
			return nil
		}
	}
	c.table.registry.Stats.Barred++
	return &bar{Top: s.Top}
}

func (b *bar) order(v, w value.Value) int {
	if b.Descending {
		return compare(w, v)
	}
	return compare(v, w)
}

// passes is true of every row if b is nil.
func (b *bar) passes(row *reader) bool {
	if b == nil {
		return true
	}
	v := row.Column(b.Column)
	if last := b.last.Load(); last != nil {
		if order := b.order(v, *last); order >= 0 {
			return order == 0
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.best = append(b.best, v.Clone()); len(b.best) == 2*b.Count {
		slices.SortFunc(b.best, b.order)
		b.best = b.best[:b.Count]
		b.last.Store(new(b.best[b.Count-1]))
	}
	return true
}
