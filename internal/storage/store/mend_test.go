package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// A patient is a store with a pack, a mask and three batches, whose files are all durable.
type patient struct {
	start           *crashfs.FS
	journal, mirror string
	packFiles       []string
	roots           []chunk.Hash // of the batches
	starts          []int        // their offsets
}

func newPatient(t *testing.T) *patient {
	spare := func(s *Store, _ *chunk.Hash) error {
		_, err := s.Put([]byte("dead"))
		return err
	}
	p := &patient{start: prepare(t, []step{spare, grow(0, 16, false), collect})}
	s := openTiny(t, p.start, dir)
	for i := range 3 {
		p.starts = append(p.starts, len(s.current().view.journal.data))
		p.roots = append(p.roots, publishTree(s, 20+i, 21+i, s.Root()))
	}
	j := s.current().view.journal
	p.journal = filepath.ToSlash(j.file)
	p.mirror = mirrorOf(p.journal)
	for _, name := range fileNames(j.packs) {
		p.packFiles = append(p.packFiles, dir+"/"+name)
	}
	if len(p.packFiles) != 2 || len(j.index) != 9 {
		t.Fatal(p.packFiles, len(j.index))
	}
	must.Do(s.Close())
	for _, path := range []string{p.journal, p.mirror} {
		overwrite(p.start, path, 0, nil)
	}
	must.Do(p.start.SyncDir(dir))
	return p
}

func (p *patient) last() chunk.Hash { return p.roots[len(p.roots)-1] }

func (p *patient) read(path string) []byte { return must.Get(disk.ReadFile(p.start, path)) }

// wantMended checks that Mend brings the last root back whole and durably, and that the store goes on working.
func (p *patient) wantMended(t *testing.T, fsys *crashfs.FS, what string) Mended {
	t.Helper()
	m, err := mend(t.Context(), fsys, dir, &tiny)
	if err != nil || m.Lost != nil {
		t.Fatalf("%s: %v, %v", what, m.Lost, err)
	}
	after := fsys.PowerCut(0)
	s := openTiny(t, after, dir)
	if _, err := s.Collect(t.Context()); err != nil { // which drops a pack whose index is damaged
		t.Fatalf("%s: %v", what, err)
	}
	must.Do(s.Close())
	wantUsable(t, after, p.last())
	return m
}

func wantJournalDamage(t *testing.T, fsys disk.FS, what string) {
	t.Helper()
	_, err := open(fsys, dir, &tiny)
	if !errors.Is(err, ErrJournal) || !errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("%s: %v", what, err)
	}
}

func TestOneBadBitAnywhereIsMendedWithoutAHost(t *testing.T) {
	long.Only(t)
	p := newPatient(t)
	for _, path := range append(p.packFiles, p.journal, p.mirror) {
		t.Run(strings.TrimPrefix(path, dir+"/"), func(t *testing.T) {
			t.Parallel()
			for off, b := range p.read(path) {
				fsys := p.start.PowerCut(0)
				overwrite(fsys, path, int64(off), []byte{b ^ 1<<(off%8)})
				p.wantMended(t, fsys, fmt.Sprint("a flip at ", off))
			}
		})
	}
}

// The first release wrote no mirror, and a power cut may take one away.
func TestEveryBitOfAJournalIsMendedWithoutItsMirror(t *testing.T) {
	long.Only(t)
	p := newPatient(t)
	must.Do(errors.Join(p.start.RemoveAll(p.mirror), p.start.SyncDir(dir)))
	for bit := range 8 {
		t.Run(fmt.Sprint("bit ", bit), func(t *testing.T) {
			t.Parallel()
			for off, b := range p.read(p.journal) {
				if testing.Short() && off%8 != bit {
					continue
				}
				fsys := p.start.PowerCut(0)
				overwrite(fsys, p.journal, int64(off), []byte{b ^ 1<<bit})
				p.wantMended(t, fsys, fmt.Sprint("a flip at ", off))
			}
		})
	}
}

func TestAJournalCutAnywhereIsNoticedAndMended(t *testing.T) {
	long.Only(t)
	p := newPatient(t)
	for size := range len(p.read(p.journal)) - receiptSize {
		fsys := p.start.PowerCut(0)
		must.Do(must.Get(fsys.Edit(p.journal)).Truncate(int64(size)))
		what := fmt.Sprint("a cut at ", size)
		wantJournalDamage(t, fsys, what)
		if m := p.wantMended(t, fsys, what); len(m.Repaired) != 1 {
			t.Fatalf("%s: %v", what, m.Repaired)
		}
	}
}

func TestAWipedStretchOfAJournalIsMended(t *testing.T) {
	p := newPatient(t)
	for off := 0; off < len(p.read(p.journal)); off += 7 {
		fsys := p.start.PowerCut(0)
		overwrite(fsys, p.journal, int64(off), make([]byte, 512))
		p.wantMended(t, fsys, fmt.Sprint("zeros at ", off))
	}
}

func TestAMissingOrOlderJournalIsNoticedAndMended(t *testing.T) {
	p := newPatient(t)
	for _, older := range []bool{false, true} {
		fsys := p.start.PowerCut(0)
		must.Do(fsys.RemoveAll(p.journal))
		if older {
			must.Do(disk.WriteAtomic(fsys, dir+"/"+journalName(1), newJournal(header{}).data))
		}
		wantJournalDamage(t, fsys, "no journal")
		if err := Create(fsys, dir); !errors.Is(err, fs.ErrExist) {
			t.Fatalf("a new store was made over the packs: %v", err)
		}
		p.wantMended(t, fsys, "no journal")
	}
}

func TestAStoreThatIsOpenNoticesAShortenedJournal(t *testing.T) {
	p := newPatient(t)
	s := openTiny(t, p.start, dir)
	must.Do(must.Get(p.start.Edit(p.journal)).Truncate(int64(p.starts[1])))
	if err := setRoot(s, p.roots[0]); !errors.Is(err, ErrJournal) {
		t.Fatal(err)
	}
	p.wantMended(t, p.start, "a cut")
	must.Do(s.Refresh())
	if s.Root() != p.last() {
		t.Error("it didn't catch up with the repair")
	}
}

func TestADamagedRecordIsMendedBeforeItsMirrorGoes(t *testing.T) {
	p := newPatient(t)
	s := openTiny(t, p.start.PowerCut(0), dir)
	at, _ := s.current().view.journal.find(chunk.Sum(leaf(21)))
	overwrite(p.start, p.journal, at.off, make([]byte, 20))
	must.Do(openTiny(t, p.start, dir).Settle())
	wantWhole(t, p.start, dir, p.last())
}

func TestWhatBothCopiesLackIsReportedAsLost(t *testing.T) {
	p := newPatient(t)
	must.Do(must.Get(p.start.Edit(p.journal)).Truncate(int64(p.starts[2] + 10)))
	overwrite(p.start, p.mirror, int64(p.starts[2]), make([]byte, 60))
	mirror := p.read(p.mirror)
	wantJournalDamage(t, p.start, "a cut")

	m := must.Get(mend(t.Context(), p.start, dir, &tiny))
	if m.Lost == nil || !strings.Contains(m.Lost.Error(), fmt.Sprint("offset ", p.starts[2])) || m.Repaired != nil {
		t.Errorf("%+v", m)
	}
	wantWhole(t, p.start.PowerCut(0), dir, p.roots[1])
	if !bytes.Equal(p.read(dir+"/"+asideFolder+p.mirror[len(dir):]), mirror) {
		t.Error("the damaged bytes were not kept")
	}
}

func TestAJournalAndItsMirrorCutAnywhereAreReportedAsLost(t *testing.T) {
	p := newPatient(t)
	for size := p.starts[0]; size < len(p.read(p.journal))-receiptSize; size++ {
		fsys := p.start.PowerCut(0)
		for _, path := range []string{p.journal, p.mirror} {
			must.Do(must.Get(fsys.Edit(path)).Truncate(int64(size)))
		}
		what := fmt.Sprint("a cut at ", size)
		wantJournalDamage(t, fsys, what)
		m := must.Get(mend(t.Context(), fsys, dir, &tiny))
		s := openTiny(t, fsys, dir)
		_, damage, err := s.Verify(t.Context())
		if err != nil || m.Lost == nil && len(damage) == 0 && s.Root() != p.last() {
			t.Fatalf("%s: the loss went unreported: %v", what, err)
		}
		for i, root := range p.roots[:len(p.roots)-1] {
			if size >= p.starts[i+1] && !s.Has(root) {
				t.Fatalf("%s: update %d was whole, and is gone", what, i)
			}
		}
		must.Do(s.Close())
	}
}

func TestARootThatIsBeyondRepairGivesWayToTheOneBefore(t *testing.T) {
	p := newPatient(t)
	at, _ := openTiny(t, p.start.PowerCut(0), dir).current().view.journal.find(p.last())
	for _, path := range []string{p.journal, p.mirror} {
		overwrite(p.start, path, at.off, bytes.Repeat([]byte("x"), 20))
	}
	if m := must.Get(mend(t.Context(), p.start, dir, &tiny)); m.Lost == nil {
		t.Errorf("%+v", m)
	}
	wantWhole(t, p.start, dir, p.roots[1])
}

func TestUpdatesAfterOneThatIsBeyondRepairAreKept(t *testing.T) {
	p := newPatient(t)
	good := openTiny(t, p.start.PowerCut(0), dir)
	must.Do(p.start.RemoveAll(p.mirror))
	overwrite(p.start, p.journal, int64(p.starts[1]), make([]byte, 60))
	if m := must.Get(mend(t.Context(), p.start, dir, &tiny)); m.Lost != nil {
		t.Error(m.Lost)
	}
	if damage := repair(t, openTiny(t, p.start, dir), good); len(damage) != 1 || damage[0].Hash != p.roots[1] {
		t.Errorf("%v", damage)
	}
	wantWhole(t, p.start, dir, p.last())
}

func TestAJournalFromAnotherCopyIsNoticed(t *testing.T) {
	p := newPatient(t)
	must.Do(disk.WriteAtomic(p.start, p.journal, newJournal(header{}).data))
	wantJournalDamage(t, p.start, "another journal")
	if m := must.Get(mend(t.Context(), p.start, dir, &tiny)); m.Lost == nil || !strings.Contains(m.Lost.Error(), "another copy") {
		t.Error(m.Lost)
	}
	wantWhole(t, p.start, dir, p.last())
}

func TestMendMayBeCutOffAnywhere(t *testing.T) {
	p := newPatient(t)
	must.Do(must.Get(p.start.Edit(p.journal)).Truncate(int64(p.starts[1])))
	overwrite(p.start, p.journal, 0, nil)
	for n, crashed := 1, true; crashed; n++ {
		fsys := p.start.PowerCut(0)
		fsys.CrashAt(n)
		_, _ = mend(t.Context(), fsys, dir, &tiny)
		crashed = fsys.Crashed()
		for seed := range 6 {
			p.wantMended(t, fsys.PowerCut(uint64(seed*n)), fmt.Sprint("a crash at ", n))
		}
	}
}

func TestAMirrorThatIsBehindCatchesUp(t *testing.T) {
	p := newPatient(t)
	must.Do(must.Get(p.start.Edit(p.mirror)).Truncate(100))
	publishTree(wantWhole(t, p.start, dir, p.last()), 0, 0, p.last())
	mirror, journal := p.read(p.mirror), p.read(p.journal)
	if !bytes.Equal(mirror[len(journalMagic):], journal[len(journalMagic):]) || startProof(mirror).at != len(journal)-receiptSize {
		t.Error("the mirror is not a copy")
	}
}

func FuzzSalvage(f *testing.F) {
	s := newTiny(f, crashfs.New(), dir)
	publishTree(s, 0, 1)
	publishTree(s, 1, 2)
	data := s.current().view.journal.data
	f.Add(data, data[:len(data)/2])
	f.Fuzz(func(t *testing.T, journal, mirror []byte) {
		fsys := crashfs.New()
		must.Do(disk.WriteAtomic(fsys, journalName(1), journal))
		must.Do(disk.WriteAtomic(fsys, mirrorOf(journalName(1)), mirror))
		if _, err := Mend(t.Context(), fsys, "/"); err == nil {
			exercise(t, must.Get(Open(fsys, "/")))
		} else if !errors.Is(err, chunk.ErrCorrupt) && !errors.Is(err, chunk.ErrNewerFormat) {
			t.Fatal(err)
		}
	})
}
