package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

func overwrite(fsys disk.FS, path string, off int64, data []byte) {
	f := must.Get(fsys.Edit(path))
	must.Get(f.WriteAt(data, off))
	must.Do(errors.Join(f.Sync(), f.Close()))
}

// repair replaces what Verify reports, from good, then collects. It returns the first damage.
func repair(t *testing.T, s *Store, good chunk.Reader) (first []Damage) {
	t.Helper()
	for replaced := true; replaced; {
		_, damage, err := s.Verify(t.Context())
		must.Do(err)
		replaced = false
		if first == nil {
			first = damage
		}
		for _, d := range damage {
			if !d.Hash.IsZero() {
				must.Get(s.Replace(must.Get(good.Get(d.Hash))))
				replaced = true
			}
		}
	}
	must.Do(setRoot(s, s.Root()))
	must.Get(s.Collect(t.Context()))
	return first
}

// damageable returns a disk with a pack, a mask and two journal batches, and a sound copy of its store.
func damageable(t *testing.T) (*crashfs.FS, *Store) {
	spare := func(s *Store, _ *chunk.Hash) error {
		_, err := s.Put([]byte("dead"))
		return err
	}
	fsys := prepare(t, []step{spare, grow(0, 16, false), collect, grow(20, 21, true)})
	s := openTiny(t, fsys, dir)
	publishTree(s, 21, 22, s.Root())
	must.Do(setRoot(s, s.Root())) // syncs the last receipt
	return fsys, openTiny(t, fsys.PowerCut(0), dir)
}

func TestNoFlippedBitGoesUnreportedOrUnrepaired(t *testing.T) {
	long.Only(t)
	start, good := damageable(t)
	v := good.current().view
	files := append(fileNames(v.journal.packs), journalName(v.number))
	if len(files) != 3 {
		t.Fatal(files)
	}
	var unused []extent // bytes that nothing rests on
	dead, _, _ := v.packs[0].search(chunk.Sum([]byte("dead")))
	unused = append(unused, extent{size: uint32(len(packMagic))}, v.packs[0].entry(dead).extent)
	harmless := map[string][]extent{files[0]: unused, files[2]: {{off: int64(len(v.journal.data) - receiptSize), size: uint32(receiptSize)}}}

	for _, name := range files {
		path := dir + "/" + name
	flips:
		for off, b := range must.Get(disk.ReadFile(start, path)) {
			fsys := start.PowerCut(0)
			overwrite(fsys, path, int64(off), []byte{b ^ 1<<(off%8)})
			s, err := open(fsys, dir, &tiny)
			if err == nil {
				damage := repair(t, s, good)
				wantWhole(t, fsys, dir, good.Root())
				for _, at := range harmless[name] {
					if int64(off) >= at.off && int64(off) < at.off+int64(at.size) {
						continue flips
					}
				}
				if damage == nil {
					t.Fatalf("a flip in %s at %d went unreported", name, off)
				}
				err = damage[0].Err
			}
			if !errors.Is(err, chunk.ErrCorrupt) || !strings.Contains(err.Error(), name+" at offset") {
				t.Fatalf("a flip in %s at %d: %v", name, off, err)
			}
		}
	}
}

func TestLostPackCanBeRepaired(t *testing.T) {
	for name, spoil := range map[string]func(disk.FS, string) error{
		"removed":   disk.FS.RemoveAll,
		"cut short": func(fsys disk.FS, path string) error { return must.Get(fsys.Edit(path)).Truncate(100) },
	} {
		fsys, good := damageable(t)
		path := good.current().view.packs[0].path()
		must.Do(spoil(fsys, path))
		s := openTiny(t, fsys, dir)
		_, getErr := s.Get(chunk.Sum(leaf(3)))
		_, collectErr := s.Collect(t.Context())
		for _, err := range []error{getErr, collectErr, Seed(fsys, dir, "/seeded")} {
			if !errors.Is(err, chunk.ErrCorrupt) || !strings.Contains(err.Error(), path) {
				t.Errorf("%s: %v", name, err)
			}
		}
		repair(t, s, good)
		wantWhole(t, fsys, dir, good.Root())
	}
}

func TestReplacementOutlastsJoining(t *testing.T) {
	fsys := prepare(t, nil)
	s := openTiny(t, fsys, dir)
	h := chunk.Sum(leaf(0))
	must.Do(s.add(h, leaf(1), lasting)) // as bad memory would: the CRC is right and the hash is wrong
	publishTree(s, 0, 12)
	if _, damage, _ := s.Verify(t.Context()); len(damage) != 1 || damage[0].Hash != h {
		t.Fatal(damage)
	}
	must.Get(s.Replace(leaf(0)))
	for i := range 100 {
		wantWhole(t, fsys, dir, publishTree(s, 100+3*i, 103+3*i, s.Root()))
	}
}

func TestTornTailIsDropped(t *testing.T) {
	start := prepare(t, growths(1, 1))
	s := openTiny(t, start, dir)
	before := s.current().view.journal
	root := publishTree(s, 0, 1)
	must.Do(setRoot(s, root))
	whole := len(s.current().view.journal.data) - receiptSize
	for size := len(before.data); size < whole+receiptSize; size++ {
		fsys := start.PowerCut(0)
		must.Do(must.Get(fsys.Edit(before.file)).Truncate(int64(size)))
		if size < whole {
			wantUsable(t, fsys, before.Root)
		} else {
			wantUsable(t, fsys, root)
		}
	}
}

func TestNewerFormat(t *testing.T) {
	fsys := prepare(t, nil)
	data := header{}.encode()
	data = data[:len(data)-crcSize]
	data[len(journalMagic)+3]++
	overwrite(fsys, dir+"/"+journalName(1), 0, order.AppendUint32(data, crc32.ChecksumIEEE(data)))
	if _, err := Open(fsys, dir); !errors.Is(err, chunk.ErrNewerFormat) {
		t.Error(err)
	}
}

func TestFormatIsPinned(t *testing.T) {
	h := chunk.Sum([]byte("x"))
	j := &journal{header: header{head{fileID{1}, 2, 3, h}, []packInfo{{fileID{4}, 5, 6, 7, fileID{8}, 9, lasting}}}}
	j.data = j.encode()
	d := (&Store{limits: &tiny}).newDraft(lasting)
	must.Do(d.add(entry{h, extent{hasRefs: true}}, encodeRecord(nil, h, []byte("x"))))
	data := append(j.data, must.Get(j.encodeBatch(h, sources{d}))...)
	data = append(data, j.receipt(len(data))...)
	if got := fmt.Sprint(len(data), " ", chunk.Sum(data).Short()); got != "239 e64c95320051" {
		t.Errorf("got %s; a change of format takes a new version", got)
	}
}

// A store of version 1 has no directories, and its journal's header doesn't say so.
func TestVersion1IsReadAndBuiltOn(t *testing.T) {
	fsys := prepare(t, []step{grow(0, 300, false)})
	v := openTiny(t, fsys.PowerCut(0), dir).current().view
	body := must.Get(binary.Append(nil, order, v.journal.head))
	for _, p := range v.packs {
		info := p.packInfo
		info.Lifetime = unstated
		info.IndexCRC = crc32.ChecksumIEEE(p.index)
		must.Do(must.Get(fsys.Edit(p.path())).Truncate(info.size()))
		body = must.Get(binary.Append(body, order, info))
		body = body[:len(body)-1]
	}
	data := append(order.AppendUint32(order.AppendUint32([]byte(journalMagic), 1), uint32(len(body))), body...)
	must.Do(disk.WriteAtomic(fsys, v.journal.file, order.AppendUint32(data, crc32.ChecksumIEEE(data))))
	must.Do(fsys.RemoveAll(mirrorOf(v.journal.file)))

	s := wantWhole(t, fsys, dir, v.journal.Root)
	for _, do := range []step{grow(400, 401, true), collect, revise(0, 280, 1), collect} {
		var root chunk.Hash
		must.Do(do(s, &root))
		wantWhole(t, fsys, dir, s.Root())
	}
}

func TestPatchFormatIsPinned(t *testing.T) {
	data := editionOf(leaf(1), 2)
	e := entry{chunk.Sum(data), extent{off: 8, size: 9, isPatch: true}}
	record := tiny.encodePatch(new([]byte), e.hash, data, &base{chunk.Sum(leaf(1)), leaf(1), address{1, 2, 1000}})
	if got := fmt.Sprint(len(record), " ", chunk.Sum(e.appendTo(record)).Short()); got != "60 c3b55567b63b" {
		t.Errorf("got %s; a change of format takes a new version", got)
	}
}

func FuzzJournal(f *testing.F) {
	s := newTiny(f, crashfs.New(), dir)
	publishTree(s, 0, 20)
	publishTree(s, 20, 21)
	j := s.current().view.journal
	head := j.encode()
	f.Add(head[16:len(head)-crcSize], j.data[len(head):], false)
	f.Add(head[16:len(head)-crcSize], j.data[len(head):], true)
	f.Fuzz(func(t *testing.T, body, tail []byte, mend bool) {
		_, _ = parseJournal("raw", body)
		// Right checksums get the fuzzer past them.
		data := append(order.AppendUint32(bytes.Clone(head[:12]), uint32(len(body))), body...)
		data = order.AppendUint32(data, crc32.ChecksumIEEE(data))
		j, err := parseJournal("header", data)
		if err != nil {
			return
		}
		at := len(data)
		data = append(data, tail...)
		if mend && len(tail) > batchStart {
			if n := batchStart + int(order.Uint32(tail)%1000)*entrySize; n+crcSize <= len(tail) {
				order.PutUint32(data[at+n:], j.sum(at, tail[:n]))
			}
			data = append(data, j.receipt(len(data))...)
		}
		fsys := crashfs.New()
		must.Do(disk.WriteAtomic(fsys, journalName(1), data))
		if s, err := Open(fsys, "/"); err == nil {
			exercise(t, s)
		} else if !errors.Is(err, chunk.ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func FuzzPack(f *testing.F) {
	source := crashfs.New()
	s := newTiny(f, source, dir)
	root := publishTree(s, 0, 14)
	p := s.current().view.packs[0]
	data := must.Get(disk.ReadFile(source, p.path()))
	f.Add(data[:p.IndexAt], data[p.IndexAt:])
	f.Fuzz(func(t *testing.T, records, index []byte) {
		if index = index[:len(index)/entrySize*entrySize]; len(index) == 0 {
			return
		}
		info := packInfo{IndexAt: int64(len(records)), Count: uint32(len(index) / entrySize), IndexCRC: crc32.ChecksumIEEE(index)}
		fsys := crashfs.New()
		must.Do(disk.WriteAtomic(fsys, info.files()[0], append(bytes.Clone(records), index...)))
		must.Do(disk.WriteAtomic(fsys, journalName(1), header{head{Root: root}, []packInfo{info}}.encode()))
		exercise(t, must.Get(Open(fsys, "/")))
	})
}

// exercise reads all that a store claims to have, which may fail only as damage.
func exercise(t *testing.T, s *Store) {
	var errs []error
	for _, src := range s.current().all {
		for e := range src.entries() {
			_, err := s.Get(e.hash)
			errs = append(errs, err)
		}
	}
	_, _, verifyErr := s.Verify(t.Context())
	_, collectErr := s.Collect(t.Context())
	for _, err := range append(errs, verifyErr, collectErr) {
		if err != nil && !errors.Is(err, chunk.ErrCorrupt) && !errors.Is(err, chunk.ErrMissing) {
			t.Fatal(err)
		}
	}
}

func FuzzRecord(f *testing.F) {
	var h chunk.Hash
	record := encodeRecord(nil, h, leaf(0))
	f.Add(record[:len(record)-crcSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		if back, ok := decodeRecord(h, encodeRecord(nil, h, data), nil); !ok || !bytes.Equal(back, data) {
			t.Fatal("the record didn't survive a round trip")
		}
		decodeRecord(h, data, nil)
		if got, _ := decodeRecord(h, order.AppendUint32(bytes.Clone(data), checksum(h[:], data)), nil); len(got) > chunk.MaxSize {
			t.Fatal("decoded more than a chunk")
		}
	})
}
