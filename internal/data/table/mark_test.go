package table

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

func TestAMarkHoldsAnyIDUnderAnyKey(t *testing.T) {
	cells := value.AppendCell(nil, value.Text("weir"))
	born := RowID{Birth: NewBirth(7, 8), First: "a"}
	for _, id := range []RowID{{First: "a"}, born, born.Join(RowID{First: "a"}), {Birth: 9, First: string(make([]byte, 300))}} {
		for _, key := range [][]byte{[]byte("a"), []byte("b")} {
			row := WithID(key, Birth(4).Mark(cells), id)
			if IDOf(key, row) != id || !bytes.Equal(Bare(row), cells) || must.Get(ParseRowID(id.String())) != id {
				t.Errorf("%v under %s is %x", id, key, row)
			}
			for size := range MarkSize(row) {
				if MarkSize(row[:size]) != 0 || value.CellSize(row[:size]) != 0 {
					t.Errorf("%x, which is cut short, can be read", row[:size])
				}
			}
		}
	}
}

func TestAJoinedRowIsEachOfItsParts(t *testing.T) {
	a := RowID{Birth: 2, First: "k"}
	b := RowID{Birth: 5, First: "k"}
	c := RowID{Birth: 8, First: "k"}
	joined := b.Join(a)
	if joined != a.Join(b) || !joined.Is(a) || !b.Is(joined) || joined.Is(c) || a.Is(b) || !joined.ByQuery() || a.Is(RowID{Birth: 2, First: "l"}) {
		t.Errorf("the joined ID is %v", joined)
	}
	for birth := range Birth(100) {
		joined = joined.Join(RowID{Birth: 10 + birth, First: "k"})
	}
	if len(joined.Births()) != mostBirths || !joined.Is(a) || !joined.Is(RowID{Birth: 109, First: "k"}) {
		t.Errorf("after many joins, the births are %v", joined.Births())
	}
}

func TestDiffByIDPairsTheEndsOfEveryMove(t *testing.T) {
	trees := tree.NewStore(&chunk.Memory{})
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var versions [2]tree.Tree
		places := map[RowID][2]string{}
		for side := range versions {
			rows := trees.Open(chunk.Hash{}).Edit()
			ids := r.Perm(12)
			for n, k := range r.Perm(6)[:r.IntN(7)] {
				key, id := []byte{byte('a' + k)}, RowID{Birth: Birth(ids[n] % 2 * 2), First: string(rune('a' + ids[n]/2))}
				cell := byte(0x80 + r.IntN(2))
				must.Do(rows.Put(key, WithID(key, []byte{cell}, id)))
				place := places[id]
				place[side] = fmt.Sprintf("%s%s", key, []byte{cell})
				places[id] = place
			}
			versions[side] = must.Get(rows.Flush(t.Context()))
		}
		maps.DeleteFunc(places, func(_ RowID, place [2]string) bool { return place[0] == place[1] })
		for c, err := range DiffByID(tree.Diff(versions[0], versions[1])) {
			must.Do(err)
			got := [2]string{string(slices.Concat(c.OldKey, Bare(c.Old))), string(slices.Concat(c.NewKey, Bare(c.New)))}
			if got != places[c.ID()] {
				t.Fatalf("seed %d: %v went %q, want %q", seed, c.ID(), got, places[c.ID()])
			}
			delete(places, c.ID())
		}
		if len(places) > 0 {
			t.Fatalf("seed %d: the diff lacks %q", seed, places)
		}
	}
}
