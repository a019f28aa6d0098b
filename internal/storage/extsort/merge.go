package extsort

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync"

	"tabletrail/internal/storage/tree"
)

// A merger reads runs as one sorted stream. A heap of runs would use one core, so it cuts the keys into
// ranges that fit a batch, and has several goroutines each gather a range from all the runs and sort it.
type merger struct {
	spill   *spill
	sorters int
	limit   int // the footprint of a range
}

// fanIn is the most runs to merge at once. Each range reads up to one block of each run that it shares with
// the range before, and those must not swamp it.
func (m merger) fanIn() int { return max(m.limit/blockSize, 8) }

// A blockStart is the start of a block. Entries are ordered by key, run and block, so a range can end among equal keys.
type blockStart struct {
	key        string
	run, block int32
}

func (a blockStart) compare(b blockStart) int {
	if order := strings.Compare(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.block, b.block))
}

// reachedBy reports whether an entry with the given key, in the block that starts at in, is at or after a.
func (a *blockStart) reachedBy(key []byte, in blockStart) bool {
	if string(key) != a.key {
		return string(key) > a.key
	}
	in.key = a.key
	return in.compare(*a) >= 0
}

// A keyRange is the entries from the start of one block up to that of another. Nil leaves that end open.
type keyRange struct {
	from, to *blockStart
	blocks   []blockRange
	// shares is how many ranges of the usual size it counts for. It is more than one if it has a large entry.
	shares int
}

// A blockRange is the blocks of one run that may have entries in a range. Only its first and last can have others.
type blockRange struct{ run, from, to int32 }

func (m merger) ranges(runs []*run) iter.Seq[keyRange] {
	return func(yield func(keyRange) bool) {
		firsts := sortedStarts(runs)
		starts := make([]int32, len(runs))
		ends := make([]int32, len(runs))
		for next := 0; next < len(firsts); {
			r := keyRange{from: &firsts[next]}
			size := 0
			for ; next < len(firsts) && size < m.limit; next++ {
				size += int(runs[firsts[next].run].blocks[firsts[next].block].footprint)
				ends[firsts[next].run]++
			}
			r.shares = max(1, (size+m.limit/2)/m.limit)
			if next < len(firsts) {
				r.to = &firsts[next]
			}
			r.blocks = blocksFrom(r.from.key, runs, starts, ends)
			copy(starts, ends)
			if !yield(r) {
				return
			}
		}
	}
}

func sortedStarts(runs []*run) (firsts []blockStart) {
	for i, r := range runs {
		for j := range r.blocks {
			firsts = append(firsts, blockStart{r.blocks[j].first, int32(i), int32(j)})
		}
	}
	slices.SortFunc(firsts, blockStart.compare)
	return firsts
}

// blocksFrom returns the blocks to read for a range that begins at key. In each run they are those that start in
// the range, and the one before if it may reach into it.
func blocksFrom(key string, runs []*run, starts, ends []int32) (found []blockRange) {
	for i, run := range runs {
		s := blockRange{int32(i), starts[i], ends[i]}
		if s.from > 0 && !run.blocks[s.from-1].single && string(run.last) >= key {
			s.from--
		}
		if s.from < s.to {
			found = append(found, s)
		}
	}
	return found
}

// A gatherer collects and sorts one range at a time.
type gatherer struct {
	*batch
	buffer, key []byte
	shares      int
	err         error
	done        sync.WaitGroup
}

func (g *gatherer) gather(from *spill, runs []*run, r keyRange) error {
	g.reset()
	for _, s := range r.blocks {
		for i := s.from; i < s.to; i++ {
			data, err := from.get(&runs[s.run].blocks[i], &g.buffer)
			if err != nil {
				return err
			}
			var bounds keyRange
			if i == s.from {
				bounds.from = r.from
			}
			if i == s.to-1 {
				bounds.to = r.to
			}
			g.unpack(data, blockStart{run: s.run, block: i}, bounds)
		}
	}
	g.sort()
	return nil
}

// unpack adds the entries of a block that are within bounds.
func (g *gatherer) unpack(data []byte, block blockStart, bounds keyRange) {
	for at := 0; at < len(data); {
		shared := int(data[at])
		length := int(data[at+1])
		size := int(data[at+2])
		from := at + 3
		if shared|length|size >= 0x80 {
			shared, length, size, from = tree.EntryHead(data, at)
		}
		g.key = append(g.key[:shared], data[from:from+length]...)
		at = from + length + size
		if bounds.from != nil && !bounds.from.reachedBy(g.key, block) {
			continue
		}
		bounds.from = nil
		if bounds.to != nil && bounds.to.reachedBy(g.key, block) {
			return
		}
		g.add(g.key, data[at-size:at])
	}
}

// A gathering is the ranges that are under way, oldest first.
type gathering struct {
	queue  []*gatherer
	shares int
	yield  func(tree.Edit, error) bool
}

// deliver yields the oldest range, and returns its gatherer unless the stream is over.
func (q *gathering) deliver() *gatherer {
	g := q.queue[0]
	q.queue = slices.Delete(q.queue, 0, 1)
	q.shares -= g.shares
	g.done.Wait()
	if g.err != nil {
		q.yield(tree.Edit{}, g.err)
	} else if g.yieldAll(q.yield) {
		return g
	}
	return nil
}

// admit queues a gatherer once its shares fit among the most, and returns it unless the stream is over.
func (q *gathering) admit(shares, most int) *gatherer {
	var g *gatherer
	for len(q.queue) > 0 && q.shares+shares > most {
		delivered := q.deliver()
		if delivered == nil {
			return nil
		}
		if delivered.shares <= shares { // or its buffers would outgrow its shares
			g = delivered
		}
	}
	if g == nil {
		g = &gatherer{batch: takeBatch()}
	}
	g.shares = shares
	q.shares += shares
	q.queue = append(q.queue, g)
	return g
}

func (m merger) merge(runs []*run) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		q := gathering{yield: yield}
		for r := range m.ranges(runs) {
			g := q.admit(r.shares, m.sorters+1)
			if g == nil {
				return
			}
			g.done.Add(1)
			running.Go(func() {
				defer g.done.Done()
				g.err = g.gather(m.spill, runs, r)
			})
		}
		for len(q.queue) > 0 {
			g := q.deliver()
			if g == nil {
				return
			}
			g.release()
		}
	}
}
