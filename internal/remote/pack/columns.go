package pack

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// A chunk's sort says how its payload is written.
const (
	// sortOther is written as it is.
	sortOther = iota
	// sortCommit has its random bytes apart from the rest.
	sortCommit
	// sortInner is not written, since it follows from its children.
	sortInner
	// sortLeaf and up are the leaves of family 0 and up.
	sortLeaf
)

// A piece is a chunk that is being written.
type piece struct {
	Chunk
	kind    chunk.Kind
	refs    chunk.Refs
	payload []byte
	// children has the place in the pack of each that it refers to, or −1.
	children []int
	sort     int
	node     tree.Node
}

// An outline is what a parent holds of a node. It has no rows if it is unknown, or if a parent has taken it.
type outline struct {
	level int
	rows  int64
	last  []byte
}

// appendInner appends the payload of the node that has these children, and returns its outline. That has no rows if one of theirs has
// none. Each outline serves once, which bounds the work.
func appendInner(dst []byte, children []int, outlines []outline) ([]byte, outline) {
	var o outline
	for i, child := range children {
		if child < 0 || outlines[child].rows == 0 {
			return dst, outline{}
		}
		c := &outlines[child]
		if i == 0 {
			o.level = c.level + 1
			dst = append(dst, byte(o.level))
		}
		dst = tree.AppendEntry(dst, o.last, c.last, c.rows)
		o.last = c.last
		o.rows += c.rows
		c.rows = 0
	}
	return dst, o
}

// takeApart finds each chunk's children and sort. All leaves are of family 0.
func takeApart(chunks []Chunk) []piece {
	pieces := make([]piece, len(chunks))
	outlines := make([]outline, len(chunks))
	places := make(map[chunk.Hash]int, len(chunks))
	for i, c := range chunks {
		p := &pieces[i]
		p.Chunk = c
		p.kind, p.refs, p.payload, _ = chunk.Split(c.Data) // Encode has checked
		for j := range p.refs.Len() {
			p.children = append(p.children, places[p.refs.At(j)]-1)
		}
		places[c.Hash] = i + 1
		if p.kind == chunk.KindNode {
			outlines[i] = p.sortNode(outlines)
		} else if _, ok := splitCommit(p.payload); ok && p.kind.IsCommit() {
			p.sort = sortCommit
		}
	}
	return pieces
}

func (p *piece) sortNode(outlines []outline) outline {
	var err error
	p.node, err = tree.ReadNode(p.Hash, p.refs, p.payload)
	if err != nil {
		return outline{}
	}
	if p.node.Level() == 0 {
		p.sort = sortLeaf
		return outline{rows: p.node.Rows(), last: p.node.Last()}
	}
	payload, o := appendInner(nil, p.children, outlines)
	if o.rows == 0 || !bytes.Equal(payload, p.payload) {
		return outline{}
	}
	p.sort = sortInner
	return o
}

const digestSize = 16

// digest stands for the hashes that a pack leaves out.
func digest(chunks []Chunk) []byte {
	sum := sha256.New()
	for i := range chunks {
		sum.Write(chunks[i].Hash[:])
	}
	return sum.Sum(nil)[:digestSize]
}

// appendColumns appends the chunks, with their rows by column.
func appendColumns(dst wire.Writer, chunks []Chunk) []byte {
	pieces := takeApart(chunks)
	families := sortIntoFamilies(pieces)
	var sorts []int64
	var others wire.Writer
	var refs refWriter
	var commits commitWriter
	places := map[chunk.Hash]int{} // of the commits
	for i, p := range pieces {
		sorts = append(sorts, int64(p.sort))
		refs.add(i, &p)
		switch p.sort {
		case sortOther:
			appendOther(&others, pieces[:i+1], places)
		case sortCommit:
			commits.add(p.kind, p.payload)
			places[p.Hash] = i
		}
	}
	var w column.Writer
	w.Numbers(sorts)
	refs.write(&w)
	w.Text(others)
	commits.write(&w)
	w.Count(len(families))
	layouts := make([]layout, len(families))
	for i, f := range families {
		layouts[i] = f.guess()
		f.write(&w, layouts[i])
	}
	writeUsualMarks(&w, pieces, layouts)
	dst.Raw(digest(chunks))
	return w.Finish(dst)
}

// A rebuilder makes the chunks that appendColumns wrote.
type rebuilder struct {
	r        *column.Reader
	sorts    *column.Numbers
	refs     *refReader
	others   *wire.Reader
	commits  *commitReader
	families []*familyReader
	marks    usualMarks

	// contents are the chunks so far, and left is what remains of the pack's size.
	contents []byte
	left     int
	chunks   []Chunk
	outlines []outline
}

// chunkCost is about how much memory a rebuilder takes for a chunk, beside its bytes.
const chunkCost = 96

// budgetFor returns how much memory the columns of a pack may take, beside its chunks.
func budgetFor(size int) int { return 3*size + 4<<20 }

func rebuild(data []byte, size int, hasMarks bool, what string) ([]Chunk, error) {
	want := data[:min(digestSize, len(data))]
	r := column.NewReader(data[len(want):], budgetFor(size))
	b := &rebuilder{r: r, sorts: r.Numbers(), refs: newRefReader(r), others: wire.NewReader(r.Bytes()), commits: newCommitReader(r), left: size}
	count := b.sorts.Len()
	for n := r.Below(min(count, mostChunks) + 1); n > 0 && r.OK(); n-- {
		b.families = append(b.families, newFamilyReader(r, hasMarks))
	}
	b.marks = newUsualMarks(r)
	r.Require(count <= mostChunks && r.Spend(count*chunkCost))
	if err := r.End(what); err != nil {
		return nil, err
	}
	b.contents = make([]byte, 0, size)
	b.chunks = make([]Chunk, 0, count)
	b.outlines = make([]outline, 0, count)
	for len(b.chunks) < count && r.OK() {
		b.next()
	}
	if !r.OK() || b.left != 0 || !bytes.Equal(digest(b.chunks), want) {
		return nil, fmt.Errorf("%w: %s does not rebuild to the chunks that it was made from", chunk.ErrCorrupt, what)
	}
	return b.chunks, nil
}

func (b *rebuilder) next() {
	start := len(b.contents)
	sort := b.sorts.Below(sortLeaf + len(b.families))
	data := append(b.contents[start:], byte(chunk.KindNode))
	data, children := b.refs.appendRefs(data, b.chunks, b.left)
	var o outline
	switch sort {
	case sortOther:
		data = b.appendOther(data)
	case sortCommit:
		data = b.commits.appendPayload(data)
	case sortInner:
		data, o = appendInner(data, children, b.outlines)
		b.r.Require(o.rows > 0)
	default:
		data, o = b.families[sort-sortLeaf].appendLeaf(data, b.marks.next(), b.left)
	}
	b.left -= Cost(data)
	if !b.r.Require(b.left >= 0) {
		return
	}
	b.contents = b.contents[:start+len(data)]
	b.chunks = append(b.chunks, Chunk{chunk.Sum(data), data[:len(data):len(data)]})
	b.outlines = append(b.outlines, o)
}
