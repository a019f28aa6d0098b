package pack

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// seedPacks have, among them, every way to write a column.
func seedPacks(f *testing.F) (packs [][]Chunk) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 3))
		packs = append(packs, randomTree(f, r, 1+r.IntN(300)))
	}
	stored := must.Get(Decode(must.Get(os.ReadFile(storedPack)), Max, storedPack))
	r := rand.New(rand.NewPCG(1, 3))
	return append(packs, stored[len(stored)-20:], correctedTexts(f, r, 3, 40), linkedColumns(f, r, 70), linkedColumns(f, r, 300))
}

// linkedColumns has columns that the first settles, and codes.
func linkedColumns(t testing.TB, r *rand.Rand, rows int64) []Chunk {
	entries := map[string][]byte{}
	for i := range rows {
		n := r.Int64N(9)
		row := []value.Value{value.Int(n * n * n), value.Int(n % 4), value.Text(fmt.Sprint("kind ", n/2)), value.Text(fmt.Sprint("J-", 1000+r.IntN(9000)))}
		entries[string(value.AppendKey(nil, value.Int(i)))] = value.AppendCells(nil, row)
	}
	return treeOf(t, entries)
}

// FuzzColumns changes the head before it is compressed, or else few inputs would get past zstd.
func FuzzColumns(f *testing.F) {
	for _, chunks := range seedPacks(f) {
		parts := wire.NewReader(appendColumns(nil, chunks)[digestSize:])
		size := int(parts.Uint())
		head := must.Get(column.Decompress(parts.Raw(parts.Count()), size))
		f.Add(head, parts.Rest(), uint32(sizeOf(chunks)))
	}
	f.Fuzz(func(t *testing.T, head, body []byte, claimed uint32) {
		size := int(claimed % (1 << 20))
		frame := column.Compress(nil, head)
		data := wire.Writer(make([]byte, digestSize))
		data.Count(len(head))
		data.Count(len(frame))
		data.Raw(frame)
		data.Raw(body)
		var err error
		used := allocatedBy(func() { _, err = rebuild(data, size, true, "the pack") })
		if !errors.Is(err, chunk.ErrCorrupt) || used > mostAllocated(size) {
			t.Fatalf("it took %d bytes: %v", used, err)
		}
	})
}

// Whoever joins packs encodes chunks that others wrote.
func FuzzEncode(f *testing.F) {
	for _, chunks := range seedPacks(f) {
		f.Add(chunks[0].Data, chunks[len(chunks)-1].Data)
	}
	f.Add([]byte{byte(chunk.KindNode), 0, 0, 0, 0, 0}, append([]byte{byte(chunk.KindCommit), 0}, make([]byte, 60)...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		parent := append(chunk.AppendHeader(nil, chunk.KindNode, chunk.Sum(first)), second...)
		chunks := []Chunk{named(first), named(second), named(parent)}
		data, err := Encode(chunks)
		if err != nil {
			_, _, _, errFirst := chunk.Split(first)
			_, _, _, errSecond := chunk.Split(second)
			if errFirst == nil && errSecond == nil {
				t.Fatal(err)
			}
			return
		}
		if back := must.Get(Decode(bytes.Clone(data), Max, "the pack")); !sameChunks(back, chunks) {
			t.Fatal("the chunks have changed")
		}
	})
}
