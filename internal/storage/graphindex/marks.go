package graphindex

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"tabletrail/internal/storage/tree"
)

// A Mark is a number of at most 48 bits that says something of a node.
type Mark uint64

// A Range is the marks from First to Last.
type Range struct{ First, Last Mark }

// Join returns the same marks as ranges that rise and don't overlap, which is what Find takes.
func Join(ranges []Range) (joined []Range) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.First, b.First) }) {
		if n := len(joined); n > 0 && r.First <= joined[n-1].Last {
			joined[n-1].Last = max(joined[n-1].Last, r.Last)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// Has reports whether a mark is in any of some joined ranges.
func Has(ranges []Range, m Mark) bool {
	i, _ := slices.BinarySearchFunc(ranges, m, func(r Range, m Mark) int { return cmp.Compare(r.Last, m) })
	return i < len(ranges) && ranges[i].First <= m
}

// Stretches double in length up to shortStretch, so that a short history is read in the same way as a long one. Once the
// short ones fill a long one they are joined, so that a question about years takes a few dozen look-ups.
const (
	firstStretch = 4
	shortStretch = 1 << 10
	offsetBits   = 16
	longStretch  = 1 << offsetBits
)

// A Stretch is the positions from From up to, and without, To.
type Stretch struct{ From, To int }

// StretchOf returns the stretch that has a position.
func (x *Index) StretchOf(position int) Stretch {
	length := firstStretch
	if position < x.Marked/longStretch*longStretch {
		length = longStretch
	} else if position >= firstStretch {
		length = min(shortStretch, 1<<(bits.Len(uint(position))-1))
	}
	from := position / length * length
	return Stretch{from, from + length}
}

// Unmarked returns the stretches that are full and have no marks yet.
func (x *Index) Unmarked() (stretches []Stretch) {
	for s := x.StretchOf(x.Marked); s.To <= x.Len; s = x.StretchOf(s.To) {
		stretches = append(stretches, s)
	}
	return stretches
}

// Postings are the marks of one stretch. Each is a mark, followed by its node's offset in the stretch.
type Postings struct {
	Stretch
	all   []uint64
	names []string
}

// NewPostings returns none, with room for a few marks for each node.
func NewPostings(s Stretch) Postings {
	const usual = 9
	return Postings{Stretch: s, all: make([]uint64, 0, usual*(s.To-s.From))}
}

// Add gives a mark to the node at a position. Positions must not fall from one call to the next.
func (p *Postings) Add(position int, m Mark) {
	p.all = append(p.all, uint64(m)<<offsetBits|uint64(position-p.From))
}

// postingsInBlock keeps a block small enough to sit in a leaf.
const postingsInBlock = 128

// A block's key is its stretch and its last posting, so a seek for any posting finds the block that would have it.
func blockKey(dst []byte, s Stretch, posting uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(dst[:0], uint32(s.From)), posting)
}

// WithMarks returns the index with the marks of the first of the Unmarked stretches, in order.
func (x *Index) WithMarks(ctx context.Context, stretches []Postings) (_ *Index, err error) {
	next := *x
	next.names, err = withNames(ctx, x.names, stretches)
	for len(stretches) > 0 && err == nil {
		end := (next.Marked/longStretch + 1) * longStretch
		n, _ := slices.BinarySearchFunc(stretches, end, func(p Postings, end int) int { return cmp.Compare(p.From, end) })
		next.Marked = stretches[n-1].To
		next.marks, err = next.marks.Apply(ctx, blocksOf(stretches[:n]...))
		if next.Marked == end && err == nil {
			next.marks, err = joinLast(ctx, next.marks, Stretch{end - longStretch, end})
		}
		stretches = stretches[n:]
	}
	if err != nil {
		return nil, err
	}
	return next.saved()
}

// blocksOf returns the entries for the marks of some stretches. A block is each posting's rise from the one before.
func blocksOf(stretches ...Postings) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		var key, value []byte
		for _, p := range stretches {
			for block := range slices.Chunk(slices.Compact(sortPostings(p.all)), postingsInBlock) {
				value = value[:0]
				last := uint64(0)
				for _, posting := range block {
					value = binary.AppendUvarint(value, posting-last)
					last = posting
				}
				key = blockKey(key, p.Stretch, last)
				if !yield(tree.Edit{Key: key, Value: value}, nil) {
					return
				}
			}
		}
	}
}

func postingsIn(block []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for posting := uint64(0); len(block) > 0; {
			rise, n := binary.Uvarint(block)
			block = block[max(n, 1):]
			posting += rise
			if !yield(posting) {
				return
			}
		}
	}
}

// joinLast returns a tree of marks in which the last short stretches are one long one.
func joinLast(ctx context.Context, marks tree.Tree, long Stretch) (tree.Tree, error) {
	joined := NewPostings(long)
	cursor := marks.Cursor()
	for ok := cursor.Seek(positionKey(long.From)); ok; ok = cursor.Next() {
		shift := uint64(binary.BigEndian.Uint32(cursor.Key())) - uint64(long.From)
		for posting := range postingsIn(cursor.Value()) {
			joined.all = append(joined.all, posting+shift)
		}
	}
	older, err := cutFrom(ctx, marks, positionKey(long.From))
	if err = cmp.Or(cursor.Err(), err); err != nil {
		return marks, err
	}
	return older.Apply(ctx, blocksOf(joined))
}

// Find returns, in rising order, the positions in a marked stretch whose nodes have a mark in any of some joined ranges.
func (x *Index) Find(s Stretch, ranges []Range) (positions []int, err error) {
	cursor := x.marks.Cursor()
	var key []byte
	for unread := uint64(0); len(ranges) > 0; {
		key = blockKey(key, s, max(unread, uint64(ranges[0].First)<<offsetBits))
		if !cursor.Seek(key) || !bytes.HasPrefix(cursor.Key(), key[:4]) {
			break
		}
		for posting := range postingsIn(cursor.Value()) {
			m := Mark(posting >> offsetBits)
			for len(ranges) > 0 && ranges[0].Last < m {
				ranges = ranges[1:]
			}
			if len(ranges) == 0 {
				break
			}
			if ranges[0].First <= m {
				positions = append(positions, s.From+int(posting%longStretch))
			}
			unread = posting + 1
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions), cursor.Err()
}
