package tree

import "tabletrail/internal/storage/chunk"

// A builder turns entries and whole subtrees, given in key order, into nodes. Every node is made here.
type builder struct {
	out    *writer
	leaves level
	inner  []*level // inner[i] is level i+1

	segment *segment // if set, there are no inner levels, and this takes what they would
}

// A level holds the one node of its height that has not ended yet.
type level struct {
	rule
	open   *draft // nil at a cut
	last   []byte // the open node's last key
	weight int
	rows   int64
}

func (b *builder) level(i int) *level {
	if i == 0 {
		return &b.leaves
	}
	for len(b.inner) < i {
		b.inner = append(b.inner, &level{rule: ruleFor(len(b.inner) + 1)})
	}
	return b.inner[i-1]
}

// start encodes an entry up to its value, and returns the node that it went into.
func (l *level) start(key []byte, size int64) *draft {
	if l.open == nil {
		l.open = newDraft(l.level)
	}
	l.open.payload = AppendEntry(l.open.payload, l.last, key, size)
	l.last = append(l.last[:0], key...)
	return l.open
}

// grow accounts for the entry that was just encoded, and reports whether the node ends with it.
func (l *level) grow(size int, rows int64) bool {
	before := l.weight
	l.weight += l.weigh(len(l.last) + size)
	l.rows += rows
	return l.cuts(l.last, before, l.weight)
}

// add appends a row.
func (b *builder) add(key, value []byte) error {
	if len(value) <= maxInline {
		b.addStored(key, len(value), value, chunk.Hash{})
		return nil
	}
	h, err := b.out.store.putValue(value)
	if err == nil {
		b.addStored(key, len(value), nil, h)
	}
	return err
}

// addStored appends a row whose value of size bytes is either inline or in the chunk ref.
func (b *builder) addStored(key []byte, size int, inline []byte, ref chunk.Hash) {
	d := b.leaves.start(key, int64(size))
	d.payload = append(d.payload, inline...)
	if size > maxInline {
		d.refs = append(d.refs, ref)
	}
	if b.leaves.grow(size, 1) {
		b.cut(&b.leaves)
	}
}

// addSubtree appends a stored subtree that ends at a cut, whole if it also starts at one. The leaves must be at a cut.
func (b *builder) addSubtree(top link) error {
	if b.atCut(top.level) {
		b.addStoredLink(top)
		return nil
	}
	n, err := b.out.store.child(top, passing)
	for i := 0; err == nil && i < len(n.slots); i++ {
		err = b.addSubtree(n.link(i))
	}
	return err
}

// addStoredLink appends a stored subtree, whose levels must all be at a cut.
func (b *builder) addStoredLink(to link) {
	if b.segment != nil {
		b.segment.record(to, nil)
		return
	}
	b.addLink(to, nil)
}

// addDraft appends a node that has just ended.
func (b *builder) addDraft(to link, d *draft) {
	if b.segment != nil {
		b.segment.record(to, d)
		return
	}
	b.addLink(to, d)
	b.out.close(d)
}

func (b *builder) addLink(to link, child *draft) {
	l := b.level(to.level + 1)
	d := l.start(to.last, to.rows)
	d.refs = append(d.refs, to.hash)
	if child != nil {
		d.adopt(child)
	}
	if l.grow(chunk.HashSize, to.rows) {
		b.cut(l)
	}
}

// atCut reports whether no node is open at or below a level.
func (b *builder) atCut(level int) bool {
	for _, l := range b.inner[:min(level, len(b.inner))] {
		if l.open != nil {
			return false
		}
	}
	return b.leaves.open == nil
}

func (b *builder) cut(l *level) {
	b.addDraft(link{level: int(l.level), last: l.last, rows: l.rows}, l.open)
	l.open = nil
	l.last = l.last[:0]
	l.weight = 0
	l.rows = 0
}

// lastCut returns the last key before the open leaf, if there is one.
func (b *builder) lastCut() (key []byte, ok bool) {
	for _, l := range b.inner {
		if l.open != nil {
			return l.last, true
		}
	}
	return nil, false
}

// An oldLeaf is a leaf whose entries are being carried over into a new tree.
type oldLeaf struct {
	leafReader
	weight int // of the entries that have been read
	// room holds one leaf after another.
	room []byte
}

// leafRoom is enough for nearly every leaf.
const leafRoom = 2 << leafBits

// pass reads an entry, and returns its weight.
func (o *oldLeaf) pass() int {
	o.read()
	w := min(len(o.key)+o.size, maxLeafWeight)
	o.weight += w
	return w
}

// carry appends the entries of o up to the offset end. The first of each node's share is encoded afresh.
// The rest follow the same keys as before, so their bytes are copied.
func (b *builder) carry(o *oldLeaf, end int) {
	l := &b.leaves
	for o.next.at < end {
		o.pass()
		var ref chunk.Hash
		if o.large() {
			ref = o.valueRef()
		}
		b.addStored(o.key, o.size, o.inline, ref)
		if l.open == nil {
			continue
		}
		// Only the old leaf's last entry ended it. So none of the others can end the new leaf, unless that is heavier.
		from := o.next
		heavier := l.weight > o.weight
		cut := false
		for o.next.at < end && !cut {
			before := l.weight
			l.weight += o.pass()
			l.rows++
			cut = (heavier || !o.more()) && l.cuts(o.key, before, l.weight)
		}
		l.last = append(l.last[:0], o.key...)
		l.open.payload = append(l.open.payload, o.data[from.at:o.next.at]...)
		l.open.carried(o.leaf.hash, o.next.at-from.at)
		for i := from.ref; i < o.next.ref; i++ {
			l.open.refs = append(l.open.refs, o.leaf.refs.At(i))
		}
		if cut {
			b.cut(l)
		}
	}
}

// finish ends the open nodes, waits until all are stored, and returns the root: the lowest level's only node.
func (b *builder) finish() (chunk.Hash, error) {
	var top *draft
	for i := 0; i <= len(b.inner); i++ {
		l := b.level(i)
		if l.open == nil {
			continue
		}
		if i > 0 && i == len(b.inner) && len(l.open.refs) == 1 {
			top = l.open
			break
		}
		b.cut(l)
	}
	if err := b.out.finish(); err != nil || top == nil {
		return chunk.Hash{}, err
	}
	if len(top.children) > 0 {
		return top.children[0].hash, nil
	}
	// All that is left is one old subtree. If it was the last of its level, its top may have a single child.
	n, err := b.out.store.root(top.refs[0])
	for err == nil && len(n.slots) == 1 {
		n, err = b.out.store.child(n.link(0), lookup)
	}
	if err != nil {
		return chunk.Hash{}, err
	}
	return n.hash, nil
}
