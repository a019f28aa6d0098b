package store

import (
	"fmt"
	"sync"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/delta"
)

// A patch is a record that describes its chunk by another, its base, which must be stored whole:
//
//	codecPatch | the base's hash (32) | its address (12) | the chunk's length (2) | delta | CRC-32
//
// Neither chunk has references, so a dead one may stay for the sake of a patch. Only large writes make patches, so a
// journal has none. journal/cheap-cleanup.md has what they save and cost.
const (
	addressAt  = 1 + chunk.HashSize
	lengthAt   = addressAt + 12
	patchStart = lengthAt + 2
)

// A base is a chunk that is stored whole.
type base struct {
	hash chunk.Hash
	data []byte
	at   address
}

// An address says where a base lay when its patch was made. It saves a search until cleanup moves the base.
// The record's CRC covers its hash, and so shows a wrong address.
type address struct {
	pack      uint32 // the start of its id
	off, size uint32
}

func addressOf(src source, at extent) address {
	var id fileID
	switch src := src.(type) {
	case *pack:
		id = src.ID
	case *draft:
		id = src.id
	}
	return address{order.Uint32(id[:]), uint32(at.off), at.size}
}

func (a address) appendTo(dst []byte) []byte {
	return order.AppendUint32(order.AppendUint32(order.AppendUint32(dst, a.pack), a.off), a.size)
}

func parseAddress(b []byte) address {
	return address{order.Uint32(b), order.Uint32(b[4:]), order.Uint32(b[8:])}
}

// encodePatch builds a patch in buf, or returns nil if data is better stored whole. Each patch of a leaf repeats the
// earlier changes since its base, so past some size a new base is cheaper.
func (l *limits) encodePatch(buf *[]byte, h chunk.Hash, data []byte, b *base) []byte {
	if len(b.data) == 0 || len(data) >= delta.MaxSize || hasRefs(data) || hasRefs(b.data) {
		return nil
	}
	whole := int(b.at.size) * len(data) / len(b.data)
	start := b.at.appendTo(append(append((*buf)[:0], codecPatch), b.hash[:]...))
	record, ok := delta.Append(order.AppendUint16(start, uint16(len(data))), b.data, data, whole*l.patch/100-patchStart)
	if !ok {
		return nil
	}
	*buf = order.AppendUint32(record, checksum(h[:], record))
	return *buf
}

// baseNamedBy returns the base of a patch, unless the record is damaged.
func baseNamedBy(h chunk.Hash, record []byte) (base chunk.Hash, ok bool) {
	if len(record) < patchStart+crcSize || record[0] != codecPatch || !intact(h, record) {
		return chunk.Hash{}, false
	}
	return chunk.Hash(record[1:]), true
}

// applyPatch returns the chunk that a sound patch describes, in room if it fits.
func applyPatch(record, base, room []byte) (data []byte, ok bool) {
	size := int(order.Uint16(record[lengthAt:]))
	if cap(room) < size {
		room = make([]byte, size)
	}
	data, ok = delta.Apply(room[:0], base, record[patchStart:len(record)-crcSize])
	return data, ok && len(data) == size
}

// readPatch returns the chunk of the patch at an entry, and leaves its base in b.
func (list sources) readPatch(src source, e entry, record, room []byte, b *base) ([]byte, error) {
	h, ok := baseNamedBy(e.hash, record)
	if !ok {
		return nil, badChecksum(src, e)
	}
	if b == nil {
		b = spareBases.Get().(*base)
		defer spareBases.Put(b)
	}
	if err := list.readBase(h, parseAddress(record[addressAt:]), b); err != nil {
		return nil, baseError{e.hash, h, err}
	}
	data, ok := applyPatch(record, b.data, room)
	if !ok {
		return nil, damaged(src.path(), e.off, "chunk "+e.hash.String()+" doesn't fit its base")
	}
	return data, nil
}

var spareBases = sync.Pool{New: func() any { return new(base) }}

// baseRoom is enough for nearly every leaf.
const baseRoom = 8 << 10

// readBase reads a sound whole copy of a chunk into b.
func (list sources) readBase(h chunk.Hash, likely address, b *base) (err error) {
	if b.data == nil {
		b.data = make([]byte, 0, baseRoom)
	}
	readFrom := func(src source, at extent) error {
		data, err := list.read(src, entry{h, at}, b.data, nil)
		if err == nil {
			*b = base{h, data, addressOf(src, at)}
		}
		return err
	}
	for _, src := range list {
		p, ok := src.(*pack)
		if ok && p.broken == nil && order.Uint32(p.ID[:]) == likely.pack && readFrom(p, extent{off: int64(likely.off), size: likely.size}) == nil {
			return nil
		}
	}
	for _, src := range list {
		if at, ok := src.find(h); ok && !at.isPatch {
			if err = readFrom(src, at); err == nil {
				return nil
			}
		}
	}
	if err == nil {
		err = fmt.Errorf("%w %s", chunk.ErrMissing, h)
	}
	return err
}

// A baseError is a failure to read the base of a patch.
type baseError struct {
	patch, base chunk.Hash
	cause       error
}

func (e baseError) Error() string {
	return fmt.Sprintf("chunk %s is stored as a patch of another: %v", e.patch, e.cause)
}

func (e baseError) Unwrap() error { return e.cause }

// hasWhole reports whether some copy of a chunk could be a base.
func (list sources) hasWhole(h chunk.Hash) bool {
	for _, src := range list {
		if at, ok := src.find(h); ok && !at.isPatch {
			return true
		}
	}
	return false
}
