package store

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/storage/chunk"
)

// box returns one whose contents don't compress, so that a search of the files finds them.
func box(n int) []byte {
	noise := make([]byte, 80)
	must.Get(rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(noise))
	return chunk.NewBox(noise)
}

func isOnDisk(fsys disk.FS, n int) bool {
	contents, _ := chunk.BoxContents(box(n))
	return slices.ContainsFunc(must.Get(fsys.ReadDir(dir)), func(name string) bool {
		data, _ := disk.ReadFile(fsys, filepath.Join(dir, name)) // it may be a folder
		return bytes.Contains(data, contents[20:60])
	})
}

func wantBoxes(t *testing.T, s *Store, from, to int) {
	t.Helper()
	for n := from; n < to; n++ {
		if data, err := s.Get(chunk.Sum(box(n))); !bytes.Equal(data, box(n)) {
			t.Fatalf("box %d is lost: %v", n, err)
		}
	}
}

// withBoxes returns a store that has 40 in several files. The root leads to the first 20.
func withBoxes(t *testing.T) (*crashfs.FS, *Store) {
	fsys := crashfs.New()
	s := newTiny(t, fsys, dir)
	var named []chunk.Hash
	for n := range 40 {
		h := must.Get(s.Put(box(n)))
		if n < 20 {
			named = append(named, h)
		}
		publishTree(s, n, n+3, named...)
	}
	return fsys, s
}

func TestABlankStandsOnlyForItsBox(t *testing.T) {
	h := chunk.Sum(box(1))
	if chunk.Sum(chunk.Blank(h)) != h || !h.IsBox() || h == chunk.Sum(box(2)) {
		t.Error("a box and its blank must share a hash of their own")
	}
	if other := chunk.Sum(leaf(1)); other.IsBox() || chunk.Sum(chunk.Blank(other)) == other {
		t.Error("a blank passes for a leaf")
	}
}

func TestOnlyDestroyDropsABox(t *testing.T) {
	fsys, s := withBoxes(t)
	publishTree(s, 50, 51)
	must.Get(s.Collect(t.Context()))
	must.Do(s.Settle())
	must.Do(Reclaim(t.Context(), fsys, dir))
	wantBoxes(t, openTiny(t, fsys, dir), 0, 40)
}

func TestABoxOutlivesTheIndexOfItsPack(t *testing.T) {
	fsys, s := withBoxes(t)
	must.Get(s.Collect(t.Context()))
	for _, p := range s.current().view.packs {
		overwrite(fsys, p.path(), p.IndexAt, []byte(strings.Repeat("x", entrySize)))
	}
	must.Get(mend(t.Context(), fsys, dir, s.limits))
	wantBoxes(t, openTiny(t, fsys, dir), 0, 40)
}

func TestAFullDiskTakesNoRootWithoutTheBoxesPutBeforeIt(t *testing.T) {
	start, _ := withBoxes(t)
	saved := 0
	for room := int64(0); room < 8000; room += 200 {
		fsys := start.PowerCut(0)
		s := openTiny(t, fsys, dir)
		must.Get(s.Put(box(40)))
		must.Get(putTree(s, 100, 400)) // which no root will need
		fsys.SetCapacity(fsys.Used() + room)
		if root, err := putTree(s, 60, 61); err == nil && setRoot(s, root) == nil {
			saved++
			wantBoxes(t, openTiny(t, fsys, dir), 40, 41)
		}
	}
	if saved == 0 {
		t.Error("nothing was ever saved")
	}
}

func TestDestroyLeavesNoByteAndLosesNoOtherBox(t *testing.T) {
	start, _ := withBoxes(t)
	doomed := []int{0, 1, 39, 40} // two that the root leads to, a stray, and one that has yet to come
	var hashes []chunk.Hash
	for _, n := range doomed {
		hashes = append(hashes, chunk.Sum(box(n)))
	}
	for point, crashed := 1, true; crashed; point++ {
		fsys := start.PowerCut(0)
		fsys.CrashAt(point)
		crashed = openTiny(t, fsys, dir).Destroy(t.Context(), hashes, false) != nil || fsys.Crashed()
		fsys = fsys.PowerCut(uint64(point))
		s := openTiny(t, fsys, dir)
		wantBoxes(t, s, 2, 39)
		must.Do(s.Destroy(t.Context(), hashes, false))
		for _, n := range doomed {
			must.Get(s.Put(box(n)))
		}
		must.Do(setRoot(s, s.Root()))
		if !isOnDisk(fsys, 2) || slices.ContainsFunc(doomed, func(n int) bool { return isOnDisk(fsys, n) }) {
			t.Fatalf("after a crash at write %d, the wrong boxes are on the disk", point)
		}
		wantBoxes(t, wantWhole(t, fsys, dir, s.Root()), 2, 39)
	}
}

func TestDestroyCanTakeTheStraysToo(t *testing.T) {
	fsys, s := withBoxes(t)
	must.Do(s.Destroy(t.Context(), []chunk.Hash{chunk.Sum(box(39))}, true))
	s = wantWhole(t, fsys, dir, s.Root())
	wantBoxes(t, s, 0, 20)
	for n := 20; n < 40; n++ {
		if isOnDisk(fsys, n) {
			t.Errorf("stray %d is left", n)
		}
	}
	if !s.HasBlank(chunk.Sum(box(39))) {
		t.Error("nothing keeps the destroyed box from coming back")
	}
}
