package pack

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A family is leaves whose rows share columns. It is meant to be one table's, but any leaves will do.
type family []tree.Node

// A layout is a guess at what a family's entries are.
type layout struct {
	classes []value.Class
	edits   bool
}

func (l layout) equal(other layout) bool {
	return l.edits == other.edits && slices.Equal(l.classes, other.classes)
}

// guess looks at a few entries of a few leaves.
func (f family) guess() layout {
	const leaves, entries = 16, 16
	var keys [][]byte
	edits, others := 0, 0
	for i := 0; i < len(f); i += len(f)/leaves + 1 {
		enough := len(keys) + entries
		for e := range f[i].Entries() {
			if _, ok := splitEdit(e.Value); ok {
				edits++
			} else if e.Size <= tree.MaxInline {
				others++
			}
			keys = append(keys, bytes.Clone(e.Key))
			if len(keys) == enough {
				break
			}
		}
	}
	return layout{guessClasses(keys), edits > others}
}

func (f family) write(w *column.Writer, l layout) {
	var rows []int64
	total := 0
	for _, leaf := range f {
		rows = append(rows, leaf.Rows())
		total += int(leaf.Rows())
	}
	keys := newKeyWriter(l.classes, total)
	values := &valueWriter{edits: l.edits, shapes: make([]int64, 0, total)}
	for _, leaf := range f {
		if l.edits {
			values.marks.usual, _ = usualMark(leaf)
		}
		for e := range leaf.Entries() {
			keys.add(e.Key)
			values.add(e)
		}
	}
	w.Numbers(rows)
	keys.write(w)
	values.write(w)
}

type familyReader struct {
	r      *column.Reader
	rows   *column.Numbers
	keys   *keyReader
	values *valueReader
}

func newFamilyReader(r *column.Reader, hasMarks bool) *familyReader {
	return &familyReader{r, r.Numbers(), newKeyReader(r), newValueReader(r, hasMarks)}
}

// mostKeyWork bounds the bytes of a leaf's whole keys, for each of its own. The rule for where leaves end keeps them under that.
const mostKeyWork = 160

// appendLeaf appends the next leaf's payload, and stops at a fault if dst gets longer than limit.
func (f *familyReader) appendLeaf(dst, usualMark []byte, limit int) ([]byte, outline) {
	f.values.marks.usual = usualMark
	f.r.Require(len(usualMark) <= tree.MaxInline)
	start, work := len(dst), 0
	dst = append(dst, 0)
	rows := f.rows.Below(limit + 1)
	for i := range rows {
		f.keys.next()
		key, before := f.keys.key, f.keys.before
		if i == 0 {
			before = nil
		}
		inline, size := f.values.next()
		dst = append(tree.AppendEntry(dst, before, key, int64(size)), inline...)
		work += len(key)
		if !f.r.Require(len(dst) <= limit && len(inline) <= tree.MaxInline && len(key) <= tree.MaxKeySize && work <= mostKeyWork*(len(dst)-start)) {
			break
		}
	}
	if !f.r.Require(rows > 0) {
		return dst, outline{}
	}
	return dst, outline{rows: int64(rows), last: bytes.Clone(f.keys.key)}
}

// A kin is what makes leaves a family: the place in a commit of their tree, or else a run of rising keys.
type kin struct{ place, run int }

// sortIntoFamilies sets the family of each piece that is a leaf, and returns the families.
func sortIntoFamilies(pieces []piece) (families []family) {
	places, tops := placeTrees(pieces)
	numbers := map[kin]int{}
	run, previous := 0, -1
	for i := range pieces {
		p := &pieces[i]
		if p.sort != sortLeaf {
			continue
		}
		k := kin{place: places[tops[i]]}
		if k.place == 0 {
			if previous < 0 || tops[previous] != tops[i] && !follows(pieces[previous].node, p.node) {
				run++
			}
			k.run, previous = run, i
		}
		if _, ok := numbers[k]; !ok {
			numbers[k] = len(families)
			families = append(families, nil)
		}
		p.sort += numbers[k]
		families[numbers[k]] = append(families[numbers[k]], p.node)
	}
	return families
}

// follows reports whether two leaves might be of one tree.
func follows(first, second tree.Node) bool {
	return bytes.Compare(first.Last(), second.Last()) < 0 && family{first}.guess().equal(family{second}.guess())
}

// placeTrees returns for each piece a number for the table whose tree a commit says it is, or 0, and the highest node above it.
func placeTrees(pieces []piece) (places, tops []int) {
	places = make([]int, len(pieces))
	tops = make([]int, len(pieces))
	for i := range tops {
		tops[i] = i
	}
	for i, p := range slices.Backward(pieces) {
		tables := tablesOf(p)
		for j, child := range p.children {
			switch {
			case child < 0:
			case p.kind == chunk.KindNode:
				tops[child] = tops[i]
			case p.kind.IsCommit():
				places[child] = tables[p.refs.At(j)] - 1
			}
		}
	}
	return places, tops
}

// tablesOf numbers the trees of a commit's tables from 2.
func tablesOf(p piece) map[chunk.Hash]int {
	if !p.kind.IsCommit() {
		return nil
	}
	c, err := history.DecodeCommit(p.Hash, p.Data)
	if err != nil {
		return nil
	}
	tables := map[chunk.Hash]int{}
	for place, root := range c.TableTrees() {
		tables[root] = max(tables[root], place+2)
	}
	return tables
}
