package store

import (
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/storage/chunk"
)

func TestASketchFindsOnlyTheChunksThatHaveOneCopy(t *testing.T) {
	fsys := prepare(t, append(slices.Clip(unevenPacks), trim))
	s := openTiny(t, fsys, dir)
	unseen := must.Get(putTree(s, 300, 340))
	publishTree(openTiny(t, fsys.Process(), dir), 320, 360)
	must.Do(s.TryUpdate(func(chunk.Hash) (chunk.Hash, error) { return unseen, nil })) // which joins nothing
	packs := s.current().view.packs
	sketch := newSketch(packs)
	var met [3]bool
	for n := range 400 {
		h := chunk.Sum(leaf(n))
		copies := len(asSources(packs).copies(h))
		met[copies] = true
		slot := sketch.find(&h)
		if (slot.serial != 0) != (copies == 1) {
			t.Fatalf("leaf %d has %d copies, and the slot %v", n, copies, slot)
		}
		if at := sketch.spotOf(slot); copies == 1 && packs[at.pack].entry(int(at.number)).hash != h {
			t.Fatalf("leaf %d is not at %v", n, at)
		}
	}
	if met != [3]bool{true, true, true} {
		t.Errorf("of no copy, one and two, it met %v", met)
	}
}
