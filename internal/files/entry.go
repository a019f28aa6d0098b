package files

import "encoding/binary"

// An entry is a row of the file as the sorter holds it, under its key: a uvarint of the line and three flags; then, if it
// has any of them, its marks, from and written, each after its length; and then the cells.
type entry struct {
	line               int64
	madeUp, isLabelled bool
	marks              marks
	// from is the key that a labelled row had, if the file has changed that. written is its key as a program respelled it.
	from, written []byte
	cells         []byte
}

const (
	madeUpFlag = 1 << iota
	labelledFlag
	longFlag
	flagBits = iota
)

// appendHead appends all of an entry but its cells.
func (e entry) appendHead(dst []byte) []byte {
	head := uint64(e.line) << flagBits
	if e.madeUp {
		head |= madeUpFlag
	}
	if e.isLabelled {
		head |= labelledFlag
	}
	if e.marks == nil && e.from == nil && e.written == nil {
		return binary.AppendUvarint(dst, head)
	}
	dst = binary.AppendUvarint(dst, head|longFlag)
	for _, part := range [...][]byte{e.marks, e.from, e.written} {
		dst = append(binary.AppendUvarint(dst, uint64(len(part))), part...)
	}
	return dst
}

func decodeEntry(data []byte) entry {
	head, n := binary.Uvarint(data)
	e := entry{line: int64(head >> flagBits), madeUp: head&madeUpFlag != 0, isLabelled: head&labelledFlag != 0, cells: data[n:]}
	if head&longFlag != 0 {
		e.marks, e.cells = cutPart(e.cells)
		e.from, e.cells = cutPart(e.cells)
		e.written, e.cells = cutPart(e.cells)
	}
	return e
}

// cutPart returns the bytes that follow a length, or nil for none, and the rest.
func cutPart(data []byte) (part, rest []byte) {
	size, n := binary.Uvarint(data)
	if size == 0 {
		return nil, data[n:]
	}
	return data[n : n+int(size)], data[n+int(size):]
}
