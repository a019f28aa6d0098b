package pack

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/history/historytest"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

func named(data []byte) Chunk { return Chunk{chunk.Sum(data), data} }

func sameChunks(a, b []Chunk) bool {
	return slices.EqualFunc(a, b, func(a, b Chunk) bool { return a.Hash == b.Hash && bytes.Equal(a.Data, b.Data) })
}

// reachable lists the chunks under some roots, each after those that it refers to.
func reachable(store chunk.Reader, roots ...chunk.Hash) (chunks []Chunk) {
	listed := map[chunk.Hash]bool{{}: true}
	var list func(h chunk.Hash)
	list = func(h chunk.Hash) {
		if listed[h] {
			return
		}
		listed[h] = true
		c := Chunk{h, must.Get(store.Get(h))}
		for i := range c.Refs().Len() {
			list(c.Refs().At(i))
		}
		chunks = append(chunks, c)
	}
	for _, h := range roots {
		list(h)
	}
	return chunks
}

func treeOf(t testing.TB, entries map[string][]byte) []Chunk {
	var store chunk.Memory
	built := must.Get(tree.NewStore(&store).Open(chunk.Hash{}).Apply(t.Context(), func(yield func(tree.Edit, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(entries)) {
			if !yield(tree.Edit{Key: []byte(key), Value: append([]byte{}, entries[key]...)}, nil) {
				return
			}
		}
	}))
	return reachable(&store, built.Root())
}

func randomBytes(r *rand.Rand, n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	return data
}

// randomColumn returns a source of values of one class.
func randomColumn(r *rand.Rand) func() value.Value {
	span := 1 << r.IntN(20)
	stem := strings.Repeat("folder/", r.IntN(3)*r.IntN(40))
	return []func() value.Value{
		func() value.Value { return value.Int(int64(r.IntN(span))) },
		func() value.Value { return value.Int(int64(r.Uint64()) >> r.IntN(64)) },
		func() value.Value { return value.Real(float64(r.IntN(span)-span/3) / 100) },
		func() value.Value { return value.Real(math.Ldexp(r.NormFloat64(), r.IntN(40))) },
		func() value.Value { return value.Text(fmt.Sprint(stem, r.IntN(span))) },
		func() value.Value { return value.Text(fmt.Sprintf("%x", r.IntN(span)*7919)) },
		func() value.Value { return value.Text(fmt.Sprintf("2024-%02d-%02d", r.IntN(13), r.IntN(32))) },
		func() value.Value {
			return value.Text(fmt.Sprintf("%08x-0000-4000-8000-%012x", uint32(r.IntN(span))*2654435761, r.IntN(2)))
		},
		func() value.Value { return value.Blob(randomBytes(r, r.IntN(20))) },
	}[r.IntN(9)]
}

func randomColumns(r *rand.Rand, n int) (columns []func() value.Value) {
	for range n {
		columns = append(columns, randomColumn(r))
	}
	return columns
}

// randomRow is like an earlier one, and may be shorter or longer.
func randomRow(r *rand.Rand, columns []func() value.Value, like []value.Value) (values []value.Value) {
	for i, draw := range columns[:len(columns)-r.IntN(2)*r.IntN(len(columns)+1)] {
		switch {
		case i < len(like) && r.IntN(4) > 0:
			values = append(values, like[i])
		case r.IntN(8) == 0:
			values = append(values, value.Value{})
		default:
			values = append(values, draw())
		}
	}
	return values
}

// randomMarks returns a source of rows' marks, in which they may all be empty.
func randomMarks(r *rand.Rand) func() []byte {
	births := 1 + r.IntN(2)*r.IntN(50)
	return func() []byte {
		id := table.RowID{Birth: table.Birth(r.IntN(births)) * 0x123456789abcdef}
		if births%4 == 0 && r.IntN(4) == 0 {
			id.First = string(randomBytes(r, r.IntN(20)))
		}
		return table.WithID(nil, []byte{}, id)
	}
}

// randomTree holds rows or edits, with now and then a value that is large, or is neither.
func randomTree(t testing.TB, r *rand.Rand, rows int) []Chunk {
	parts := randomColumns(r, 1+r.IntN(3)*r.IntN(6))
	columns := randomColumns(r, r.IntN(3)*r.IntN(12))
	edits := r.IntN(2) == 0
	marks := randomMarks(r)
	entries := map[string][]byte{}
	for range rows {
		var key, entry []byte
		for _, draw := range parts {
			key = value.AppendKey(key, draw())
		}
		old := randomRow(r, columns, nil)
		switch odd := r.IntN(100); {
		case odd == 0:
			entry = randomBytes(r, r.IntN(2*tree.MaxInline))
		case odd == 1:
			entry = [][]byte{{2, 5, 0}, {1, 5}, {0x11, 20}, {0x10, 0x80, 0}}[r.IntN(4)] // numbers as no row spells them
		case edits:
			for _, values := range [][]value.Value{old, randomRow(r, columns, old)} {
				row := value.AppendCells(marks(), values)
				if r.IntN(3) == 0 {
					row = nil
				}
				entry = append(appendSideLength(entry, row), row...)
			}
		default:
			entry = value.AppendCells(marks(), old)
		}
		entries[string(key)] = entry
	}
	return treeOf(t, entries)
}

func randomHistory(t *testing.T, r *rand.Rand) []Chunk {
	store := &chunk.Memory{}
	var roots []chunk.Hash
	for _, v := range historytest.Random(t, r, history.New(table.NewEnv(store, t.TempDir, nil))) {
		roots = append(roots, v.Commit.Hash)
	}
	return reachable(store, roots...)
}

// Encode would hide a fault of the columns by writing the plain layout, so this does without it.
func TestColumnsRebuildAnyRunOfChunks(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		var chunks []Chunk
		for range 1 + r.IntN(3) {
			chunks = append(chunks, randomTree(t, r, 1+r.IntN(1<<r.IntN(12)))...)
		}
		if seed%10 == 0 {
			chunks = append(chunks, randomHistory(t, r)...)
		}
		if r.IntN(2) == 0 { // a pack may start and end anywhere
			chunks = chunks[r.IntN(len(chunks)):]
			chunks = chunks[:1+r.IntN(len(chunks))]
		}
		back, err := rebuild(appendColumns(nil, chunks), sizeOf(chunks), true, "the pack")
		if err != nil || !sameChunks(back, chunks) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestNoHashIsWrittenThatTheReaderCanWorkOut(t *testing.T) {
	entries := map[string][]byte{}
	for i := range int64(100_000) {
		entries[string(value.AppendKey(nil, value.Int(i)))] = value.AppendCell(nil, value.Int(i))
	}
	chunks := treeOf(t, entries)
	if size := len(must.Get(Encode(chunks))); size > 4*len(chunks) {
		t.Errorf("%d chunks take %d bytes", len(chunks), size)
	}
}

func correctedTexts(t testing.TB, r *rand.Rand, rows, length int) []Chunk {
	entries := map[string][]byte{}
	for i := range int64(rows) {
		text := randomBytes(r, length)
		old := value.AppendCell(nil, value.TextBytes(text))
		at := r.IntN(length)
		row := value.AppendCell(nil, value.TextBytes(slices.Replace(text, at, at+r.IntN(2), []byte("corrected")[r.IntN(9):]...)))
		entries[string(value.AppendKey(nil, value.Int(i)))] = slices.Concat(appendSideLength(nil, old), old, appendSideLength(nil, row), row)
	}
	return treeOf(t, entries)
}

func TestARecordNamesCommitsOfItsPackInAFewBytes(t *testing.T) {
	chunks := randomHistory(t, rand.New(rand.NewPCG(1, 3)))
	record := chunk.AppendHeader(nil, chunk.KindRecord, chunk.Hash{})
	commits := 0
	for _, c := range chunks {
		if chunk.Kind(c.Data[0]).IsCommit() {
			record = append(append(record, "main"[:commits%3]...), c.Hash[:]...)
			commits++
		}
	}
	without := must.Get(Encode(chunks))
	chunks = append(chunks, named(record))
	data := must.Get(Encode(chunks))
	if !sameChunks(must.Get(Decode(data, Max, "the pack")), chunks) {
		t.Error("the record came back changed")
	}
	if added := len(data) - len(without); added > commits*chunk.HashSize/2 {
		t.Errorf("naming %d commits took %d bytes", commits, added)
	}
}

func TestATextThatIsCorrectedIsWrittenOnce(t *testing.T) {
	const rows, length = 100, 500
	chunks := correctedTexts(t, rand.New(rand.NewPCG(1, 0)), rows, length)
	data := appendColumns(nil, chunks)
	if !sameChunks(must.Get(rebuild(data, sizeOf(chunks), true, "the pack")), chunks) || len(data) > rows*(length+20) {
		t.Errorf("they take %d bytes", len(data))
	}
}

func TestABirthIsWrittenOnceForAllTables(t *testing.T) {
	const commits, tables = 100, 3
	const rows = 20
	sizeWith := func(birthOf func(commit int) table.Birth) int {
		var chunks []Chunk
		for n := range commits * tables {
			row := birthOf(n / tables).Mark(bytes.Repeat(value.AppendCell(nil, value.Int(1)), 1+n%tables))
			entries := map[string][]byte{}
			for i := range rows {
				entries[string(value.AppendIntKey(nil, int64(n*rows+i)))] = append(appendSideLength([]byte{0}, row), row...)
			}
			chunks = append(chunks, treeOf(t, entries)...)
		}
		data := appendColumns(nil, chunks)
		if !sameChunks(must.Get(rebuild(data, sizeOf(chunks), true, "the pack")), chunks) {
			t.Error("the rows have changed")
		}
		return len(data)
	}
	marked := sizeWith(func(commit int) table.Birth { return table.DerivedBirth([]byte{byte(commit)}) })
	if more := marked - sizeWith(func(int) table.Birth { return 0 }); more > commits*10 {
		t.Errorf("%d births take %d bytes", commits, more)
	}
}

func TestNoPackIsLargerThanPlain(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	// Rows that repeat whole, in which no column settles another, are what columns suit least.
	var kinds [][]byte
	for range 2000 {
		var row []byte
		for range 40 {
			row = value.AppendCell(row, value.Int(r.Int64N(100)))
		}
		kinds = append(kinds, row)
	}
	repeating := map[string][]byte{}
	for i := range int64(40_000) {
		repeating[string(value.AppendKey(nil, value.Int(i)))] = kinds[r.IntN(len(kinds))]
	}
	for name, chunks := range map[string][]Chunk{
		"nothing":          nil,
		"one row":          randomTree(t, r, 1),
		"rows that repeat": treeOf(t, repeating),
		"a photo":          treeOf(t, map[string][]byte{"key": randomBytes(r, 1<<20)}),
		"a film":           {named(append(chunk.AppendHeader(nil, chunk.KindValue), make([]byte, mostInColumns)...))},
	} {
		data := must.Get(Encode(chunks))
		_, rest, _ := splitHeader(data, Max, name)
		if plain := appendPlain(nil, chunks); len(rest) > len(plain)+len(plain)/1000 {
			t.Errorf("%s: %d bytes, where the plain layout takes %d", name, len(rest), len(plain))
		}
	}
}

func TestAChunkThatColumnsWouldRespellIsKept(t *testing.T) {
	odd := append(chunk.AppendHeader(nil, chunk.KindCommit), 0x80, 0) // no parents, in two bytes
	chunks := append(sampleChunks(t), named(append(odd, make([]byte, 60)...)))
	if !sameChunks(must.Get(Decode(must.Get(Encode(chunks)), Max, "the pack")), chunks) {
		t.Error("the chunks have changed")
	}
}

func TestAChunkWithTheWrongHashIsNotSent(t *testing.T) {
	chunks := randomTree(t, rand.New(rand.NewPCG(1, 0)), 500)
	chunks[0].Hash[0]++
	if _, err := Encode(chunks); !errors.Is(err, chunk.ErrCorrupt) {
		t.Error(err)
	}
}

func sampleChunks(t testing.TB) (chunks []Chunk) {
	for seed := range uint64(8) {
		chunks = append(chunks, randomTree(t, rand.New(rand.NewPCG(seed, 2)), 80)...)
	}
	return chunks
}

func TestASpoiltPackIsRefusedOrUnharmed(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	chunks := sampleChunks(t)
	data := must.Get(Encode(chunks))
	for range 1500 {
		spoilt := bytes.Clone(data)
		at := r.IntN(len(data))
		spoilt[at] ^= 1 << r.IntN(8)
		if r.IntN(10) == 0 {
			spoilt = spoilt[:at]
		}
		back, err := Decode(spoilt, Max, "the pack")
		refused := errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrNewerFormat)
		if strings.Contains(fmt.Sprint(err), "runtime error") || refused && back != nil || !refused && !sameChunks(back, chunks) {
			t.Fatalf("with byte %d spoilt there are %d chunks: %v", at, len(back), err)
		}
	}
	_, rest, _ := splitHeader(data, Max, "")
	rest[1]++ // in the digest
	if _, err := Decode(data, Max, "the pack"); err == nil || !strings.Contains(err.Error(), "the pack does not rebuild") {
		t.Error(err)
	}
}

const storedPack = "testdata/columns.pack"

var rewrite = flag.Bool("rewrite", false, "write testdata/columns.pack anew, which only an unreleased format may")

// The file holds its own digest, so to read it at all is to read it right.
func TestAStoredPackStillReads(t *testing.T) {
	if *rewrite {
		r := rand.New(rand.NewPCG(1, 0))
		chunks := slices.Concat(linkedColumns(t, r, 300), correctedTexts(t, r, 5, 60), sampleChunks(t), randomHistory(t, r))
		must.Do(os.WriteFile(storedPack, must.Get(Encode(chunks)), 0o666))
	}
	data := must.Get(os.ReadFile(storedPack))
	_, rest, _ := splitHeader(data, Max, storedPack)
	if chunks, err := Decode(data, Max, storedPack); err != nil || len(chunks) == 0 || rest[0] != oldColumnsMark {
		t.Errorf("%d chunks: %v", len(chunks), err)
	}
}
