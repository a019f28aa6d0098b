package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/s2"

	"tabletrail/internal/storage/chunk"
)

// A record is a chunk as it is stored, and an entry says where:
//
//	record: codec (1) | bytes | CRC-32 of the hash, the codec and the bytes (4)
//	entry:  hash (32) | offset (8) | length (4), whose top bit is set if the chunk refers to others, and the next
//	        if the record is a patch
const (
	codecPlain = 0
	codecS2    = 1
	codecPatch = 2

	crcSize       = 4
	maxRecordSize = 1 + chunk.MaxSize + crcSize
	entrySize     = chunk.HashSize + 8 + 4
	refsBit       = 1 << 31
	patchBit      = 1 << 30
)

var order = binary.BigEndian

// An extent is where a record lies in its file.
type extent struct {
	off     int64
	size    uint32
	hasRefs bool
	isPatch bool
}

func (s extent) end() int64 { return s.off + int64(s.size) }

type entry struct {
	hash chunk.Hash
	extent
}

func (e entry) appendTo(dst []byte) []byte {
	if e.hasRefs {
		e.size |= refsBit
	}
	if e.isPatch {
		e.size |= patchBit
	}
	return order.AppendUint32(order.AppendUint64(append(dst, e.hash[:]...), uint64(e.off)), e.size)
}

func parseEntry(b []byte) entry {
	size := order.Uint32(b[chunk.HashSize+8:])
	return entry{chunk.Hash(b), extent{int64(order.Uint64(b[chunk.HashSize:])), size &^ (refsBit | patchBit), size&refsBit != 0, size&patchBit != 0}}
}

// within reports whether the extent could be a record between two offsets.
func (s extent) within(start, end int64) bool {
	return s.size <= maxRecordSize && s.off >= start && s.off <= end-int64(s.size)
}

func checksum(first, rest []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(first), crc32.IEEETable, rest)
}

// encodeRecord builds data's record in buf, which it grows if need be.
func encodeRecord(buf []byte, h chunk.Hash, data []byte) []byte {
	if need := 1 + s2.MaxEncodedLen(len(data)) + crcSize; cap(buf) < need {
		buf = make([]byte, need)
	}
	if n := len(s2.Encode(buf[1:cap(buf)], data)); n < len(data) { //nolint:staticcheck // S2 has a successor, but is part of the format
		buf = buf[:1+n]
		buf[0] = codecS2
	} else {
		buf = append(append(buf[:0], codecPlain), data...)
	}
	return order.AppendUint32(buf, checksum(h[:], buf))
}

func intact(h chunk.Hash, record []byte) bool {
	n := len(record) - crcSize
	return n > 0 && checksum(h[:], record[:n]) == order.Uint32(record[n:])
}

// decodeRecord returns the chunk of a whole record, unless that is damaged. It is in room if it fits, and else in fresh memory.
func decodeRecord(h chunk.Hash, record, room []byte) (data []byte, ok bool) {
	if !intact(h, record) {
		return nil, false
	}
	return decodeUnchecked(record, room)
}

func decodeUnchecked(record, room []byte) (data []byte, ok bool) {
	if len(record) <= crcSize {
		return nil, false
	}
	body := record[1 : len(record)-crcSize]
	switch record[0] {
	case codecPlain:
		if room == nil {
			room = []byte{}
		}
		return append(room[:0], body...), true
	case codecS2:
		if n, err := s2.DecodedLen(body); err != nil || n > chunk.MaxSize {
			return nil, false
		}
		data, err := s2.Decode(room, body)
		return data, err == nil
	}
	return nil, false
}

func hasRefs(data []byte) bool {
	_, refs, _, _ := chunk.Split(data)
	return refs.Len() > 0
}

// refsOf returns the hashes in a chunk's header. Bytes without a header refer to nothing.
func refsOf(data []byte) []chunk.Hash {
	_, refs, _, _ := chunk.Split(data)
	hashes := make([]chunk.Hash, 0, refs.Len())
	for i := range refs.Len() {
		if h := refs.At(i); !h.IsZero() {
			hashes = append(hashes, h)
		}
	}
	return hashes
}

func badChecksum(src source, e entry) error {
	return damaged(src.path(), e.off, "chunk "+e.hash.String()+" fails its checksum")
}

func damaged(path string, off int64, what string) error {
	return fmt.Errorf("%w: %s at offset %d: %s", chunk.ErrCorrupt, path, off, what)
}
