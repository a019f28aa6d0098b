package store

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// A harm spoils a file at an offset, and returns which bytes are beyond repair.
type harm func(fsys *crashfs.FS, path string, off int64) (from, to int64)

var harms = map[string]harm{
	"flipped bit": func(fsys *crashfs.FS, path string, off int64) (from, to int64) {
		overwrite(fsys, path, off, []byte{must.Get(disk.ReadFile(fsys, path))[off] ^ 0x80})
		return 0, 0
	},
	"bad sector": func(fsys *crashfs.FS, path string, off int64) (from, to int64) {
		must.Do(fsys.Spoil(path, int(off)))
		from = off - off%sectorSize
		return from, from + sectorSize
	},
	"cut": func(fsys *crashfs.FS, path string, off int64) (from, to int64) {
		must.Do(must.Get(fsys.Edit(path)).Truncate(off))
		return off, 1 << 30
	},
}

// placesIn returns offsets all over one of a pack's files, and those of its entries' flags.
func placesIn(p *pack, file int) (places []int64) {
	if file > 0 {
		return []int64{0, int64(p.maskSize() - 1)}
	}
	for off := p.size() - 1; off >= 0; off -= 199 {
		places = append(places, off)
	}
	for i, e := range p.numbered {
		if e.hasRefs {
			places = append(places, p.IndexAt+int64(i+1)*entrySize-4)
		}
	}
	return places
}

func TestDamageToAPackCostsOnlyTheRecordsThatItHits(t *testing.T) {
	spare := func(s *Store, _ *chunk.Hash) error {
		_, err := s.Put([]byte("dead"))
		return err
	}
	start := prepare(t, []step{settle, grow(0, 40, false), revise(0, 40, 1), spare, grow(60, 80, true), collect, grow(50, 51, true)})
	good := openTiny(t, start.PowerCut(0), dir)
	if v := good.current().view; patchesIn(v.sources()) == nil || len(fileNames(v.journal.packs)) == len(v.packs) {
		t.Fatal("the store lacks a patch or a mask")
	}
	for name, spoil := range harms {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			for _, p := range good.current().view.packs {
				for i, file := range p.files() {
					for _, off := range placesIn(p, i) {
						fsys := start.PowerCut(0)
						from, to := spoil(fsys, dir+"/"+file, off)
						var hit []chunk.Hash
						for e := range p.entries() {
							if i == 0 && e.off < to && e.end() > from {
								hit = append(hit, e.hash)
							}
						}
						wantWholeWith(t, fsys, good, hit, fmt.Sprint(file, " at ", off))
					}
				}
			}
		})
	}
}

// wantWholeWith checks that a store which is mended and cleaned, and given some chunks again, has lost nothing.
func wantWholeWith(t *testing.T, fsys *crashfs.FS, good *Store, again []chunk.Hash, what string) {
	t.Helper()
	must.Get(mend(t.Context(), fsys, dir, &tiny))
	s := openTiny(t, fsys, dir)
	if _, err := s.Collect(t.Context()); err != nil && (again == nil || !chunk.IsDamage(err)) {
		t.Fatalf("%s: %v", what, err)
	}
	for _, h := range again {
		must.Get(s.Replace(must.Get(good.Get(h))))
	}
	must.Do(setRoot(s, s.Root()))
	for range 2 {
		if _, err := s.Collect(t.Context()); err != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
	must.Do(errors.Join(s.Close(), wantWhole(t, fsys.PowerCut(0), dir, good.Root()).Close()))
}

// Release 0.5.0 could copy a wrong flag into a sound index.
func TestAnEntryThatHidesReferencesIsFoundAndMended(t *testing.T) {
	fsys := prepare(t, growths(1, 20))
	s := openTiny(t, fsys, dir)
	node := chunk.AppendHeader(nil, chunk.KindNode, s.Root())
	h := chunk.Sum(node)
	must.Do(s.addRecord(entry{hash: h}, encodeRecord(nil, h, node), lasting))
	root := publishTree(s, 0, 20, h)
	if m := must.Get(mend(t.Context(), fsys, dir, &tiny)); len(m.Repaired) != 1 {
		t.Fatal(m.Repaired)
	}
	must.Get(s.Collect(t.Context()))
	wantWhole(t, fsys, dir, root)
}

// A mapping past the end of its file faults, just as one of a bad sector does.
func TestAFaultInAMappedIndexIsDamage(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("a mapped file can't be cut")
	}
	s := newTiny(t, disk.OS, t.TempDir())
	publishTree(s, 0, 30)
	packs := s.current().view.packs
	if slices.ContainsFunc(packs, isUnsound) {
		t.Fatal("damaged from the start")
	}
	must.Do(os.Truncate(packs[0].path(), 0))
	if _, err := s.Get(chunk.Sum(leaf(1))); !errors.Is(err, chunk.ErrCorrupt) {
		t.Error(err)
	}
}
