// Package pack turns chunks into the bytes that cross the link, and back.
//
// A pack names no chunk, since a chunk's name follows from its bytes. It needs no schema and no other pack to be read.
package pack

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

const (
	// Target is how many bytes of chunks go in one pack.
	Target = 8 << 20
	// Max allows for one more chunk of any size.
	Max = Target + chunk.MaxSize

	// mostChunks is more than fit in Target, since all but a few are named by another, in 32 bytes.
	mostChunks = Target / chunk.HashSize
	// mostInColumns is the largest pack that is written by column. A larger one is mostly one value.
	mostInColumns = 2 * Target
	// columnsMark follows the size of a pack by column. A zstd frame starts otherwise.
	columnsMark = 'M'
	// oldColumnsMark is that of formats 2 to 4, whose rows have no marks.
	oldColumnsMark = 'C'
)

// A Chunk is a chunk's bytes, and their hash.
type Chunk struct {
	Hash chunk.Hash
	Data []byte
}

// Cost is how much of a pack's size a chunk takes.
func Cost(data []byte) int { return (bits.Len(uint(len(data))|1)+6)/7 + len(data) }

// Refs returns the hashes in the header of a chunk that Decode returned.
func (c Chunk) Refs() chunk.Refs {
	_, refs, _, _ := chunk.Split(c.Data)
	return refs
}

func sizeOf(chunks []Chunk) (size int) {
	for _, c := range chunks {
		size += Cost(c.Data)
	}
	return size
}

// Encode packs chunks, each of which must come after any that it refers to. It reads the pack back before anyone can rely on it.
func Encode(chunks []Chunk) ([]byte, error) {
	for _, c := range chunks {
		if _, _, _, err := chunk.Split(c.Data); err != nil {
			return nil, fmt.Errorf("chunk %s: %w", c.Hash, err)
		}
	}
	size := sizeOf(chunks)
	header := format.PackHeader()
	header.Count(size)
	header = slices.Clip(header)
	var byColumn []byte
	if size <= mostInColumns {
		byColumn = appendColumns(append(header, columnsMark), chunks)
	}
	var plain []byte
	if byColumn == nil || mayBeUnder(chunks, size, len(byColumn)) {
		plain = appendPlain(header, chunks)
	}
	// Columns can't hold all that a chunk might, such as a varint that is longer than it need be.
	if byColumn != nil && (plain == nil || len(byColumn) < len(plain)) && prove(byColumn, chunks) == nil {
		return byColumn, nil
	}
	if plain == nil {
		plain = appendPlain(header, chunks)
	}
	return plain, prove(plain, chunks)
}

// prove returns an error unless a reader would get the chunks from data, and with the same hashes.
func prove(data []byte, chunks []Chunk) error {
	back, err := Decode(data, Max, "a new pack")
	if err == nil && !slices.EqualFunc(back, chunks, func(a, b Chunk) bool { return a.Hash == b.Hash }) {
		err = fmt.Errorf("%w: a new pack does not read back as it was written", chunk.ErrCorrupt)
	}
	return err
}

// Size returns how many bytes of chunks a pack claims to hold, which must be at most limit.
func Size(data []byte, limit int, what string) (int, error) {
	size, _, err := splitHeader(data, limit, what)
	return size, err
}

func splitHeader(data []byte, limit int, what string) (size int, rest []byte, err error) {
	body, err := format.PackBody(data, what)
	if err != nil {
		return 0, nil, err
	}
	claimed, n := binary.Uvarint(body)
	if n <= 0 || claimed > uint64(limit) {
		return 0, nil, fmt.Errorf("%w: %s claims to hold more than %d bytes", chunk.ErrCorrupt, what, limit)
	}
	return int(claimed), body[n:], nil
}

// Decode returns all the chunks of a pack that holds at most limit bytes, or none.
func Decode(data []byte, limit int, what string) (_ []Chunk, err error) {
	// Everyone reads everyone's packs, so one that found a fault here or in zstd would otherwise stop every laptop at every sync.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %s could not be unpacked: %v", chunk.ErrCorrupt, what, cause)
		}
	}()
	size, rest, err := splitHeader(data, limit, what)
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 && (rest[0] == columnsMark || rest[0] == oldColumnsMark) && size <= mostInColumns {
		return rebuild(rest[1:], size, rest[0] == columnsMark, what)
	}
	return readPlain(rest, size, what)
}
