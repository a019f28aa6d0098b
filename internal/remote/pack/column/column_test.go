package column

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
)

func reread(w *Writer) *Reader { return NewReader(w.Finish(nil), 64<<20) }

var lengths = []int{0, 1, 2, 7, batch, batch + 1, 500, leastInterleaved + 3}

func TestNumbersReadBack(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		width := r.IntN(65)
		base := int64(r.Uint64()) >> r.IntN(64)
		unit := []int64{1, 1, 900, 1 << 29}[r.IntN(4)]
		draw := []func(last int64) int64{
			func(int64) int64 { return base + unit*int64(r.Uint64()>>width) },
			func(int64) int64 { return base + int64(r.Uint64()>>width>>r.IntN(64)) },
			func(last int64) int64 { return last + unit*int64(r.Uint64()>>width) },
			func(last int64) int64 { return (last + int64(r.IntN(9))) % 1000 },
			func(last int64) int64 { return last + int64(r.Uint64())>>width },
			func(int64) int64 { return []int64{math.MinInt64, math.MaxInt64, 0, -1}[r.IntN(4)] },
		}[r.IntN(6)]
		numbers := make([]int64, lengths[r.IntN(len(lengths))])
		last := base
		for i := range numbers {
			last = draw(last)
			numbers[i] = last
		}
		var w Writer
		w.Numbers(slices.Clone(numbers))
		reader := reread(&w)
		back := reader.Numbers()
		for i, want := range numbers {
			if got := back.Next(); got != want {
				t.Fatalf("seed %d: number %d is %d, not %d", seed, i, got, want)
			}
		}
		must.Do(reader.End("the numbers"))
		back.Next()
		if reader.OK() {
			t.Fatalf("seed %d: a number was read past the end", seed)
		}
	}
}

func uuid(r *rand.Rand, start uint64) value.Value {
	return value.Text(fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", start>>32, start>>16&0xffff, r.IntN(1<<12), 1<<15|r.IntN(1<<14), r.Int64N(1<<48)))
}

// Each kind of column is held to the bits that a cell of it is worth, and a little more.
func TestColumnsTakeLittleMoreThanTheyHold(t *testing.T) {
	const cells = 150_000 // over one block of Huffman codes
	r := rand.New(rand.NewPCG(1, 0))
	words := []string{"larva", "adult", "nymph", "juvenile"}
	for _, c := range []struct {
		name string
		bits float64
		draw func(i int) value.Value
	}{
		{"a constant", 0.01, func(int) value.Value { return value.Text("the same") }},
		{"serial numbers", 0.01, func(i int) value.Value { return value.Int(1e14 + int64(i)) }},
		{"a cycle", 0.05, func(i int) value.Value { return value.Int(int64(i % 49 * 37 % 49)) }},
		{"integers under 1,000", 10.1, func(int) value.Value { return value.Int(r.Int64N(1000)) }},
		{"amounts in cents", 20.2, func(int) value.Value { return value.Real(float64(r.IntN(1e6)) / 100) }},
		{"a wandering reading", 3.1, wandering(r)},
		{"floats under 1", 54.7, func(int) value.Value { return value.Real(r.Float64()) }},
		{"floats of single precision", 28.8, func(int) value.Value { return value.Real(float64(float32(r.NormFloat64()))) }},
		{"four words", 2.05, func(int) value.Value { return value.Text(words[r.IntN(4)]) }},
		{"one in ten is another", 0.49, func(int) value.Value { return value.Int(r.Int64N(10) / 9) }},
		{"codes of six digits", 20.6, func(int) value.Value { return value.Text(fmt.Sprintf("J-%06d", r.IntN(1e6))) }},
		{"days of a year", 8.7, func(int) value.Value { return value.Text(fmt.Sprintf("2024-%02d-%02d", 1+r.IntN(12), 1+r.IntN(28))) }},
		{"UUIDs", 122.1, func(int) value.Value { return uuid(r, r.Uint64()) }},
		{"sorted UUIDs", 106.5, func(i int) value.Value {
			return uuid(r, uint64(i)*(math.MaxUint64/cells)+r.Uint64N(math.MaxUint64/cells))
		}},
	} {
		var column Column
		for i := range cells {
			column = value.AppendCell(column, c.draw(i))
		}
		if bits := 8 * float64(checkColumns(t, column)) / cells; bits > c.bits {
			t.Errorf("%s: %.2f bits a cell, over %.2f", c.name, bits, c.bits)
		}
	}
}

func wandering(r *rand.Rand) func(int) value.Value {
	level := 0
	return func(int) value.Value {
		level += r.IntN(7) - 3
		return value.Real(float64(level) / 10)
	}
}

// checkColumns reads back what it writes, and returns its size.
func checkColumns(t *testing.T, columns ...Column) int {
	t.Helper()
	var w Writer
	for _, c := range columns {
		w.Cells(c)
	}
	r := reread(&w)
	var back []*Cells
	for range columns {
		back = append(back, r.Cells())
	}
	for i, c := range slices.Backward(columns) { // none may need an earlier one to have been read
		for want := range c.all() {
			if got := back[i].Next(); !bytes.Equal(got, want) {
				t.Fatalf("column %d has %x, not %x", i, got, want)
			}
		}
	}
	must.Do(r.End("the columns"))
	return len(w.Finish(nil))
}

func TestWhatAnEarlierColumnSettlesIsNotWrittenAgain(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	var species, families, samples, again Column
	for range 5000 {
		n := r.IntN(200)
		species = value.AppendCell(species, value.Text(fmt.Sprint("species ", n)))
		families = value.AppendCell(families, value.Text(fmt.Sprint("family ", n*n%23)))
		id := uuid(r, r.Uint64())
		samples = value.AppendCell(samples, id)
		again = value.AppendCell(again, id)
	}
	if more := checkColumns(t, species, samples, families, again) - checkColumns(t, species, samples); more > 600 {
		t.Errorf("they add %d bytes", more)
	}
}

func TestMixedColumnsReadBack(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		var pool []value.Value
		kinds := []func() value.Value{
			func() value.Value { return value.Value{} },
			func() value.Value { return value.Int(int64(r.Uint64()) >> r.IntN(64)) },
			func() value.Value { return value.Real(float64(r.Int64N(2e15)>>r.IntN(50)-9) / math.Pow10(r.IntN(16))) },
			func() value.Value { return value.Real(math.Ldexp(r.NormFloat64(), r.IntN(2200)-1100)) },
			func() value.Value { return uuid(r, r.Uint64()) },
			func() value.Value {
				return value.Text(fmt.Sprintf("%04d-%02d-%02d", r.IntN(1e4), r.IntN(17), r.IntN(33)))
			},
			func() value.Value { return value.Text(fmt.Sprintf("%0*d", r.IntN(3)*r.IntN(60), r.IntN(1000))) },
			func() value.Value { return value.Blob(bytes.Repeat([]byte{byte(r.IntN(256))}, r.IntN(40))) },
		}
		columns := make([]Column, 1+r.IntN(4))
		cells := lengths[r.IntN(len(lengths))]
		for i := range columns {
			r.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
			mix := 1 + r.IntN(3)
			rarity := 1 + r.IntN(2)*r.IntN(50)
			from := r.IntN(2) * len(pool)
			for range cells {
				if len(pool) == from || r.IntN(rarity) == 0 {
					pool = append(pool, kinds[r.IntN(mix)]())
				}
				columns[i] = value.AppendCell(columns[i], pool[len(pool)-1-r.IntN(min(rarity, len(pool)-from))])
			}
		}
		checkColumns(t, columns...)
	}
}
