package pack

import (
	"fmt"

	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// appendPlain appends a zstd frame of the chunks, each after its length. Format 1 has no other layout.
// The frame has a checksum, since a recovery reads packs that no log vouches for.
func appendPlain(dst []byte, chunks []Chunk) []byte {
	contents := make(wire.Writer, 0, sizeOf(chunks))
	for _, c := range chunks {
		contents.Count(len(c.Data))
		contents.Raw(c.Data)
	}
	return column.CompressChecked(dst, contents)
}

func readPlain(frame []byte, size int, what string) ([]Chunk, error) {
	contents, err := column.Decompress(frame, size)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", chunk.ErrCorrupt, what, err)
	}
	var chunks []Chunk
	r := wire.NewReader(contents)
	for r.More() {
		if len(chunks) == mostChunks {
			return nil, fmt.Errorf("%w: %s holds more than %d chunks", chunk.ErrCorrupt, what, mostChunks)
		}
		data := r.Raw(r.Count())
		if _, _, _, err := chunk.Split(data); err != nil {
			return nil, fmt.Errorf("%s: %w", what, err)
		}
		chunks = append(chunks, Chunk{chunk.Sum(data), data})
	}
	return chunks, r.End(what)
}

// alwaysTried is the size up to which a pack is written in both layouts.
const alwaysTried = 256 << 10

// mayBeUnder reports whether the plain layout might take fewer than least bytes for chunks of this size. It compresses a sample quickly,
// and looks at what the sample's second half adds, since by then the compressor has met what repeats.
func mayBeUnder(chunks []Chunk, size, least int) bool {
	if size <= alwaysTried {
		return true
	}
	sample := make([]byte, 0, min(size/2, 1<<20))
	for _, c := range chunks[len(chunks)/4:] {
		sample = append(sample, c.Data[:min(len(c.Data), cap(sample)-len(sample))]...)
	}
	half := len(sample) / 2
	added := column.QuickSize(sample) - column.QuickSize(sample[:half])
	return float64(added)*float64(size) < float64(least)*float64(half)
}
