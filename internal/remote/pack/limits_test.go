package pack

import (
	"bytes"
	"errors"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

func allocatedBy(do func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// mostAllocated counts what is thrown away as slices grow, too.
func mostAllocated(size int) int { return size + 4*budgetFor(size) }

func claiming(size int, rest []byte) []byte {
	w := format.PackHeader()
	w.Count(size)
	return append(w, rest...)
}

func checkRefused(t *testing.T, name string, data []byte, limit, memory int) {
	t.Helper()
	var err error
	used := allocatedBy(func() { _, err = Decode(data, limit, "the pack") })
	if !errors.Is(err, chunk.ErrCorrupt) || strings.Contains(err.Error(), "runtime error") || used > memory {
		t.Errorf("%s took %d bytes: %v", name, used, err)
	}
}

func TestOversizedPacksAreRefusedInLittleMemory(t *testing.T) {
	bomb := must.Get(Encode([]Chunk{named(make([]byte, 32<<20))}))
	_, frame, _ := splitHeader(bomb, Max, "")
	checkRefused(t, "a pack that claims a terabyte", claiming(math.MaxInt, frame), Max, 4<<20)
	checkRefused(t, "a pack that holds more than that", claiming(100, frame), Max, 4<<20)
	checkRefused(t, "a pack that is over the limit", bomb, Target, 4<<20)

	crumbs := bytes.Repeat([]byte{2, byte(chunk.KindValue), 0}, Target/3)
	checkRefused(t, "a pack of millions of chunks", claiming(len(crumbs), column.Compress(nil, crumbs)), Max, 12*Target)
}

// forged describes a pack by column, of chunks that are all alike.
type forged struct {
	chunks, sort, refs int
	// A family's leaves have this many rows, with one key and one cell over and over.
	families, rows, columns int
	key, cell               []byte
}

// many is a count that takes no room, since its numbers are all alike.
const many = math.MaxInt32 - 1

// repeat writes count numbers that are n.
func repeat(w *column.Writer, count, n int) {
	w.Count(count)
	if count > 0 {
		w.Count(2 * n) // in zigzag
		w.Count(0)
	}
}

// repeatCell writes a column of many cells, by a dictionary of one entry.
func repeatCell(w *column.Writer, cell []byte) {
	for _, n := range []int{many, 1, 0, 1 << value.FormOther, 0} {
		w.Count(n)
	}
	w.Text(cell)
	w.Count(0)
	w.Count(0)
}

func (f forged) encode(size int) []byte {
	var w column.Writer
	repeat(&w, f.chunks, f.sort)
	repeat(&w, many, f.refs)
	repeat(&w, many, refZero)
	w.Random(nil)
	w.Text(nil)
	new(commitWriter).write(&w)
	w.Count(f.families)
	for range f.families {
		repeat(&w, many, f.rows)
		w.Count(0)
		repeat(&w, many, 0)
		repeatCell(&w, value.AppendCell(nil, value.Blob(f.key)))
		w.Cells(nil)
		w.Numbers(nil)
		repeatCell(&w, value.AppendCell(nil, value.Blob(nil)))
		w.Cells(nil)
		repeat(&w, many, shapeCells+f.columns)
		for range 4 {
			w.Count(0)
		}
		w.Count(f.columns)
		for range f.columns {
			repeatCell(&w, value.AppendCell(nil, value.Blob(f.cell)))
		}
		w.Count(0)
	}
	return claiming(size, w.Finish(append([]byte{columnsMark}, make([]byte, digestSize)...)))
}

func TestForgedColumnsAreRefusedInLittleMemory(t *testing.T) {
	sound := forged{chunks: 1, sort: sortLeaf, families: 1, rows: 1, columns: 2, key: []byte("k"), cell: []byte("c")}
	leaf := treeOf(t, map[string][]byte{"k": value.AppendCells(nil, slices.Repeat([]value.Value{value.Blob([]byte("c"))}, 2))})
	data := sound.encode(sizeOf(leaf))
	_, rest, _ := splitHeader(data, Max, "")
	copy(rest[1:], digest(leaf))
	if !sameChunks(must.Get(Decode(data, Max, "the forger's own pack")), leaf) {
		t.Fatal("the forger doesn't write the format")
	}
	for name, change := range map[string]func(f *forged){
		"countless chunks":     func(f *forged) { f.chunks = many },
		"many small chunks":    func(f *forged) { f.chunks = mostChunks },
		"countless references": func(f *forged) { f.refs = many },
		"many references":      func(f *forged) { f.chunks, f.refs = 1000, 30_000 },
		"countless rows":       func(f *forged) { f.rows = many },
		"many long keys":       func(f *forged) { f.rows, f.key = 200_000, make([]byte, tree.MaxKeySize) },
		"many long rows":       func(f *forged) { f.rows, f.cell = 200_000, make([]byte, 1000) },
		"a row of long cells":  func(f *forged) { f.columns, f.cell = 100, make([]byte, tree.MaxKeySize) },
		"a huge cell":          func(f *forged) { f.cell = make([]byte, 2<<20) },
		"countless columns": func(f *forged) {
			f.chunks = 50
			f.families = 50
			f.columns = tree.MaxInline
		},
	} {
		f := sound
		change(&f)
		const size = 1 << 20
		checkRefused(t, name, f.encode(size), Max, mostAllocated(size))
	}
}
