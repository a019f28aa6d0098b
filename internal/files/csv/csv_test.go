package csv

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// readAll returns each row with its line, and then any error.
func readAll(t *testing.T, text string, d dialect, blockSize int) (rows []grid.Row, err error) {
	var mu sync.Mutex
	r := &reader{dialect: d, data: io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))), line: 1, width: 2, named: 1, blockSize: blockSize}
	err = r.scan(t.Context(), func() grid.Visitor {
		return func(line int64, cells []grid.Cell) error {
			mu.Lock()
			defer mu.Unlock()
			rows = append(rows, grid.Clone(line, cells))
			return nil
		}
	})
	slices.SortFunc(rows, func(a, b grid.Row) int { return cmp.Compare(a.Line, b.Line) })
	return rows, err
}

func TestBlocksOfAnySizeReadAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pieces := []string{"a", "é", `"`, `""`, ",", `,"x"`, ", ", "\n", "\n", "\r", "\r\n", "\"a\n,\"\n"}
	valid := 0
	for i := range 20_000 {
		var text string
		for range random.IntN(14) {
			text += pieces[random.IntN(len(pieces))]
		}
		d := dialect{separator: ',', padded: i%2 == 0}
		want, wantErr := readAll(t, text, d, 1<<10)
		got, err := readAll(t, text, d, 1+random.IntN(8))
		if fmt.Sprint(err) != fmt.Sprint(wantErr) || err == nil && fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%q gave %v, %v in blocks, and %v, %v whole", text, got, err, want, wantErr)
		}
		if err == nil && len(got) > 1 {
			valid++
		}
	}
	if valid < 1000 {
		t.Fatalf("only %d texts had rows to compare", valid)
	}
}

func TestOneVisitorGetsAllTheLongRows(t *testing.T) {
	text := strings.Repeat("a,b\nc,"+strings.Repeat("d", 100)+"\n", 500)
	r := &reader{dialect: dialect{separator: ','}, data: io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))), line: 1, width: 2, blockSize: 16}
	var counts []*int
	err := r.scan(t.Context(), func() grid.Visitor {
		long := new(0)
		counts = append(counts, long)
		return func(_ int64, cells []grid.Cell) error {
			*long += len(cells[1].Bytes()) / 100
			return nil
		}
	})
	if err != nil || !slices.ContainsFunc(counts, func(long *int) bool { return *long == 500 }) {
		t.Fatalf("the long rows were spread over the visitors, or lost: %v", err)
	}
}

func TestAppendRow(t *testing.T) {
	row := []value.Value{{}, value.Text(""), value.Text("a b"), value.Text(`a"b`), value.Text("a\nb"), value.Real(1), value.Blob([]byte{0xab}), value.Blob(nil)}
	if out, _ := AppendRow(nil, ',', row, false); string(out) != ",\"\",a b,\"a\"\"b\",\"a\nb\",1.0,ab,\"\"\n" {
		t.Fatalf("got %q", out)
	}
}
