package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

func FuzzDecodeCommit(f *testing.F) {
	f.Add((&Commit{Height: 2, Parents: []chunk.Hash{{1}}, Borrowed: []Run{{chunk.Hash{2}, 3}}, tables: []TableChange{{4, true, chunk.Hash{5}}}}).encode())
	f.Add((&Commit{Height: 1, Fields: Fields{{Tag: 9, Table: "t", Bytes: []byte("x"), Trees: []chunk.Hash{{7}}}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := decodeCommit(chunk.Hash{}, data); err == nil && len(c.Parents) > 0 && !slices.Contains(c.Parents, c.Against()) {
			t.Error("the edits start from no parent")
		}
	})
}

func TestStepsAreTheEditsOfEachRowInAnyMemory(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	dir := t.TempDir()
	g := New(table.NewEnv(&chunk.Memory{}, func() string { return dir }, nil))
	// Keys of 0xff alone have the same start as the end of a stream.
	keyOf := func(n int) []byte { return append(bytes.Repeat([]byte{0xff}, n/3), make([]byte, n%3)...) }
	const keys = 36
	for range 100 {
		sources := make([]source, r.IntN(20))
		for i := range sources {
			edits := g.Env.Trees.Open(chunk.Hash{}).Edit()
			for range r.IntN(keys) {
				size := []int{0, 1, 1, 600, 600, 600, 3000, maxShelvedEdit}[r.IntN(8)]
				must.Do(edits.Put(keyOf(r.IntN(keys)), appendEdit(nil, tree.Change{New: bytes.Repeat([]byte{byte(r.IntN(256))}, size)})))
			}
			sources[i] = source{must.Get(edits.Flush(t.Context())).Root(), r.IntN(i+1) * r.IntN(2)}
		}
		var want []string
		for n := range keys {
			if row := lookUpSteps(g, sources, keyOf(n)); len(row) > 0 {
				want = append(want, describeSteps(row))
			}
		}
		for _, memory := range []int{0, 10 << 10, mergeMemory} {
			var got []string
			for row, err := range g.stepsWithin(memory, sources) {
				got = append(got, describeSteps(must.Get(row, err)))
			}
			if !slices.Equal(got, want) {
				t.Fatalf("in %d bytes, got %v, want %v", memory, got, want)
			}
		}
	}
}

func lookUpSteps(g *Graph, sources []source, key []byte) (row []step) {
	for i, s := range sources {
		if edit, found, _ := g.Env.Trees.Open(s.root).Get(key); found {
			row = must.Get(appendStep(row, sources, i, key, edit))
		}
	}
	return row
}

func describeSteps(row []step) (text string) {
	for _, s := range row {
		text += fmt.Sprintf("%d %x %s; ", s.source, s.Key, chunk.Sum(s.New).Short())
	}
	return text
}
