package sqlitefile

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
)

// A Leaf is one of the pages that hold a table's rows. It has all those whose rowids are from First to Last.
type Leaf struct {
	First, Last int64
	// Bytes are valid until the next leaf is read.
	Bytes []byte
}

// These places and numbers are from SQLite's file format.
const (
	pageSizeAt    = 16
	interiorPage  = 5
	leafPage      = 13
	cellCountAt   = 3
	lastChildAt   = 8
	leafHead      = 8
	interiorHead  = 12
	childSize     = 4
	longestVarint = 9
	// leafSlack is how far below the size of its page a row must stay, to fit in it.
	leafSlack = 35
)

var errBadPage = errors.New("a page of the table is damaged")

// Bytes returns the file's, or nil if a log beside it may have newer pages.
func (r *Reader) Bytes() io.ReaderAt {
	if usesLog(r.in) && !r.MayLackLog() {
		return nil
	}
	return r.in.Data
}

// EachLeaf passes to visit, in order, the leaves of the table that has a root page.
func EachLeaf(file io.ReaderAt, root int64, visit func(Leaf)) error {
	var size [2]byte
	if _, err := file.ReadAt(size[:], pageSizeAt); err != nil {
		return err
	}
	w := walk{file: file, visit: visit, pageSize: int64(binary.BigEndian.Uint16(size[:])), seen: map[uint32]bool{}}
	return w.descend(uint32(root), 0, math.MinInt64, math.MaxInt64)
}

type walk struct {
	file     io.ReaderAt
	visit    func(Leaf)
	pageSize int64
	seen     map[uint32]bool
	// pages has the one that is being read at each depth. SQLite goes no deeper.
	pages [20][]byte
}

func (w *walk) read(number uint32, depth int) ([]byte, error) {
	if number == 0 || w.seen[number] || depth == len(w.pages) || w.pageSize < interiorHead {
		return nil, errBadPage
	}
	w.seen[number] = true
	if w.pages[depth] == nil {
		w.pages[depth] = make([]byte, w.pageSize)
	}
	_, err := w.file.ReadAt(w.pages[depth], int64(number-1)*w.pageSize)
	return w.pages[depth], err
}

func (w *walk) descend(number uint32, depth int, first, last int64) error {
	page, err := w.read(number, depth)
	switch {
	case err != nil:
		return err
	case page[0] == leafPage:
		w.visit(Leaf{first, last, page})
		return nil
	case page[0] != interiorPage:
		return errBadPage
	}
	for i := range cellCount(page) {
		cell := cellOf(page, interiorHead, i)
		if len(cell) <= childSize {
			return errBadPage
		}
		highest := varint(cell[childSize:])
		if highest < first || highest >= last {
			return errBadPage
		}
		if err := w.descend(binary.BigEndian.Uint32(cell), depth+1, first, highest); err != nil {
			return err
		}
		first = highest + 1
	}
	return w.descend(binary.BigEndian.Uint32(page[lastChildAt:]), depth+1, first, last)
}

// Rows counts the leaf's.
func (l Leaf) Rows() int { return cellCount(l.Bytes) }

// IsWhole reports whether none of its rows goes on in another page. It is for a file that this program has written.
func (l Leaf) IsWhole() bool {
	for i := range l.Rows() {
		if varint(cellOf(l.Bytes, leafHead, i)) > int64(len(l.Bytes)-leafSlack) {
			return false
		}
	}
	return true
}

func cellCount(page []byte) int { return int(binary.BigEndian.Uint16(page[cellCountAt:])) }

// cellOf returns a page from the start of one of its cells, or nothing if that is outside it.
func cellOf(page []byte, head, i int) []byte {
	at := head + 2*i
	if at+2 > len(page) {
		return nil
	}
	return page[min(int(binary.BigEndian.Uint16(page[at:])), len(page)):]
}

// varint reads one of SQLite's, which have their high bits first.
func varint(bytes []byte) (n int64) {
	for i, b := range bytes {
		if i == longestVarint-1 {
			return n<<8 | int64(b)
		}
		n = n<<7 | int64(b&0x7f)
		if b < 0x80 {
			break
		}
	}
	return n
}
