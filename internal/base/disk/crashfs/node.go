package crashfs

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
)

const sector = 512

// node is a folder or a file, with enough history to take back what isn't synced.
type node struct {
	born int // orders the draws of a power cut, which must not depend on random file names

	names   map[string]*node // nil for a file
	durable map[string]*node
	changes []change // since the last sync

	data []byte
	undo []undo // since the last sync
	// What a failed sync gave up on can be read, but no later sync saves it. Until the next sync it is failed, and
	// a power cut may keep, tear or drop it as any other write. From then on it is lost.
	failed, lost []undo
	// spoilt are the offsets of the sectors that can't be read.
	spoilt []int
	// renamed is set from a file's rename until its next sync, and hollow if its new folder is synced in between.
	renamed, hollow bool
}

// change is one atomic step in a folder. A nil node removes the name.
type change map[string]*node

// undo holds what a write or truncation of [off, end) replaced, and the file's length before it.
type undo struct {
	off, end, size int
	old            []byte
}

func newDir() *node { return &node{names: map[string]*node{}, durable: map[string]*node{}} }

func (c change) applyTo(names map[string]*node) {
	for name, n := range c {
		if n == nil {
			delete(names, name)
		} else {
			names[name] = n
		}
	}
}

func (n *node) change(c change) {
	c.applyTo(n.names)
	n.changes = append(n.changes, c)
}

func (n *node) sync() {
	for _, c := range n.changes {
		c.applyTo(n.durable)
		for _, child := range c {
			if child != nil && child.renamed {
				child.hollow = true
			}
		}
	}
	n.renamed, n.hollow = false, false
	n.lost = append(n.lost, n.failed...)
	n.changes = nil
	n.undo = nil
	n.failed = nil
}

func (n *node) remember(off, end int) {
	size := len(n.data)
	n.undo = append(n.undo, undo{off, end, size, bytes.Clone(n.withoutLost()[min(off, size):min(end, size)])})
	n.failed, n.lost = outside(n.failed, off, end), outside(n.lost, off, end)
}

// withoutLost returns the file's bytes with the lost writes taken back. The caller must not change them.
func (n *node) withoutLost() []byte {
	if len(n.lost) == 0 {
		return n.data
	}
	data := bytes.Clone(n.data)
	for _, u := range slices.Backward(n.lost) {
		copy(data[min(u.off, len(data)):], grown(bytes.Clone(u.old), u.end-u.off))
	}
	return data
}

// outside returns the parts of the writes that lie outside [off, end).
func outside(writes []undo, off, end int) (parts []undo) {
	for _, u := range writes {
		if stop := min(u.end, off); u.off < stop {
			parts = append(parts, undo{u.off, stop, u.size, u.old[:min(len(u.old), stop-u.off)]})
		}
		if start := max(u.off, end); start < u.end {
			parts = append(parts, undo{start, u.end, u.size, u.old[min(len(u.old), start-u.off):]})
		}
	}
	return parts
}

func (n *node) write(p []byte, off int) {
	if len(p) == 0 {
		return
	}
	n.remember(off, off+len(p))
	n.data = grown(n.data, off+len(p))
	copy(n.data[off:], p)
}

func grown(data []byte, size int) []byte {
	return append(data, make([]byte, max(0, size-len(data)))...)
}

func (n *node) used() int64 {
	total := int64(len(n.data))
	for _, child := range n.names {
		total += child.used()
	}
	return total
}

// powerCut decides what survives. Without chance, nothing unsynced does.
type powerCut struct {
	chance *rand.Rand
	copies map[*node]*node // keeps hard links together
}

func (c powerCut) lucky() bool { return c.chance != nil && c.chance.IntN(2) == 0 }

func (c powerCut) survivor(n *node) *node {
	if c.copies[n] != nil {
		return c.copies[n]
	}
	if n.names == nil {
		c.copies[n] = &node{born: n.born, data: c.content(n), spoilt: slices.Clone(n.spoilt)}
		return c.copies[n]
	}
	names := maps.Clone(n.durable)
	for _, step := range n.changes {
		if c.lucky() {
			step.applyTo(names)
		}
	}
	byAge := func(a, b string) int { return cmp.Compare(names[a].born, names[b].born) }
	for _, name := range slices.SortedFunc(maps.Keys(names), byAge) {
		names[name] = c.survivor(names[name])
	}
	c.copies[n] = &node{born: n.born, names: names, durable: maps.Clone(names)}
	return c.copies[n]
}

func (c powerCut) content(n *node) []byte {
	if n.hollow {
		return nil
	}
	data := bytes.Clone(n.withoutLost())
	if len(n.undo) == 0 {
		return data
	}
	for _, u := range slices.Backward(n.undo) {
		if c.lucky() {
			continue
		}
		data = grown(data, u.end)
		old := grown(bytes.Clone(u.old), u.end-u.off)
		torn := c.lucky()
		for at := u.off; at < u.end; at += sector - at%sector {
			if !torn || c.lucky() {
				copy(data[at:min(u.end, at+sector-at%sector)], old[at-u.off:])
			}
		}
	}
	size := n.undo[0].size
	if c.lucky() {
		size = len(n.data)
	} else if c.lucky() && len(n.data) > size {
		size += c.chance.IntN(len(n.data) - size)
	}
	return grown(data, size)[:size]
}
