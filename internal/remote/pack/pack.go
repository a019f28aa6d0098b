// Package pack turns chunks into the bytes that cross the link, and back.
//
// A pack names no chunk, since a chunk's name follows from its bytes. It needs no schema and no other pack to be read.
//
// docs/inside/format.md has a pack's outline and the notation. By column, its head and body are read in step, and hold the
// following. N:, B: and C: are a count and that many numbers, bytes or cells, as package column writes them.
//
//	chunks   N:each chunk's sort | N:how many references it has | N:the references | B:new hashes | B:others | commits | list of families
//	         | C:usual marks, unless all are NULL
//	others   for each chunk of sort 0: kind | length and payload; or, for kind 9, 0 | the payload in pieces: each has its length before it,
//	         and after it how many chunks back the one is whose hash follows, or 0 at the end
//	commits  for sort 1: N: four times, for the payloads' first numbers | N:times | B:snapshots' hashes and nonces | B:for each, its kind, then length and rest
//	family   N:each leaf's rows | number of key parts − 1 | N:step | for each part: C:fresh | C:steps | N:shared
//	         | unless the pack has "C": C:marks | C:changed marks
//	         | N:shape | N:new shape | N:kept | N:sizes of large values | C:opaque values | list of C:cells | list of C:changed
//
// The sequences mean this:
//
//   - sort: 2 is an inner node, which follows from its children. 3 + f is the next leaf of family f, usually one table.
//   - snapshots' hashes and nonces: as many bytes for each commit, less the zeros that all of them end in.
//   - usual marks: one for each leaf, or NULL to keep the one before. At first there is none.
//   - reference: 0 is zero, 1 the next new hash, 2n the chunk n back, and 2n + 1 the nth new hash again.
//   - step: 0 if all of a key's parts are fresh. Otherwise the parts before that one stay, it is from steps, and the rest
//     are fresh.
//   - marks: for each row in cells, its mark as a blob, or NULL for none. In a row that an edit inserts, NULL is the leaf's
//     usual mark. Changed marks has one for each other new row of an edit, where NULL keeps the old row's. A column of
//     nothing but NULLs is left empty.
//   - shape: 0 is a large value, 1 an opaque one, 2 an edit with no old row, and 3 + n a row or old row of n cells.
//   - new shape, in edits: 0 is no new row, and 1 + n one of n cells, from cells if there is no old row.
//   - kept: the old cells that stay before the next from changed, or the row's end. −1 − that changes the middle of a text,
//     and two more numbers give the old bytes that start and end it.
//
// A key's part is written as an integer, a real, a UUID, a blob of its bytes, or NULL for no bytes. In steps, an integer is
// added to the part's last, and a blob follows shared bytes of the part before.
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
