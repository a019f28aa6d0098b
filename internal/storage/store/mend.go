package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/storage/chunk"
)

// asideFolder is where Mend keeps a journal that it could not read whole.
const asideFolder = "damaged"

// Mended is what Mend did.
type Mended struct {
	// Repaired is the damage that it found and put right.
	Repaired []error
	// Lost, if it is not nil, says that the root is not the last one that was saved, and why.
	Lost error
}

// Mend repairs the store in dir from its own files, even if it doesn't open. The journal is put together with its
// mirror, and any header, index or chunk that has one wrong bit is corrected. Verify finds what is left.
func Mend(ctx context.Context, fsys disk.FS, dir string) (Mended, error) {
	return mend(ctx, fsys, dir, &defaultLimits)
}

func mend(ctx context.Context, fsys disk.FS, dir string, limits *limits) (m Mended, err error) {
	if err := m.mendJournal(ctx, newStore(fsys, dir, limits)); err != nil {
		return m, err
	}
	s, err := open(fsys, dir, limits)
	if err != nil {
		return m, err
	}
	err = m.mendChunks(ctx, s)
	return m, errors.Join(err, s.Close())
}

// mendJournal starts a new journal with all that can be read of a damaged one. s has no view.
func (m *Mended) mendJournal(ctx context.Context, s *Store) error {
	defer func() { _ = s.Close() }()
	unlock, err := s.fs.Lock(ctx, filepath.Join(s.dir, writeLock))
	if err != nil {
		return err
	}
	defer unlock()
	damage := s.checkJournal()
	if !errors.Is(damage, ErrJournal) {
		return damage
	}
	number, err := newestJournal(s.fs, s.dir)
	if err != nil {
		return err
	}
	found, err := salvageJournal(s.fs, filepath.Join(s.dir, journalName(number)))
	if err != nil {
		return err
	}
	if m.Lost, err = s.setAside(found); err != nil {
		return err
	}
	found.journal.torn = true
	if _, err := s.rotate(&view{number: number, journal: found.journal}, found.journal.header, nil, nil); err != nil {
		return err
	}
	if m.Lost == nil {
		m.Repaired = append(m.Repaired, damage)
	}
	return nil
}

// checkJournal returns why the store can't be opened, or why its root is damaged so that it must go back to an
// earlier one.
func (s *Store) checkJournal() error {
	v, err := s.readView(nil)
	if err != nil {
		return err
	}
	closePacks(v.packs, nil)
	if j := v.journal.withSoundRecords(s.fs); j.hasDamagedRoot() {
		return journalError{damaged(j.file, j.index[j.Root].off, "the root fails its checksum")}
	}
	return nil
}

// setAside keeps the files of a journal whose salvage leaves out saved updates, and returns an account of those.
func (s *Store) setAside(found *salvage) (lost, err error) {
	path := found.journal.file
	switch {
	case found.foreign:
		lost = fmt.Errorf("%s came from another copy of the database, and what that copy saved is left out", path)
	case found.lostFrom > 0:
		lost = fmt.Errorf("the updates from offset %d of %s on are beyond repair", found.lostFrom, path)
	default:
		return nil, nil
	}
	aside := filepath.Join(s.dir, asideFolder)
	if err := disk.MkdirAll(s.fs, aside); err != nil {
		return nil, err
	}
	for _, file := range []string{path, mirrorOf(path)} {
		data, err := readStart(s.fs, file, maxJournalSize)
		if err == nil {
			err = disk.WriteAtomic(s.fs, filepath.Join(aside, filepath.Base(file)), data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return fmt.Errorf("%w; the file is kept in %s", lost, aside), nil
}

// mendChunks stores a good copy of each damaged chunk that can be had from the store's own files.
func (m *Mended) mendChunks(ctx context.Context, s *Store) error {
	var mended sources
	done := map[chunk.Hash]bool{}
	for progress := true; progress; { // Verify can't see past a damaged chunk
		progress = false
		_, damage, err := s.Verify(ctx)
		if err != nil {
			return err
		}
		if mended == nil && len(damage) > 0 {
			mended = s.current().view.mendedSources(s.fs)
		}
		for _, d := range damage {
			data := mended.mendChunk(d.Hash)
			if data == nil || done[d.Hash] {
				continue
			}
			if _, err := s.Replace(data); err != nil {
				return err
			}
			m.Repaired = append(m.Repaired, d.Err)
			done[d.Hash] = true
			progress = true
		}
	}
	if len(done) == 0 {
		return nil
	}
	return s.Update(func(root chunk.Hash) (chunk.Hash, error) { return root, nil })
}

// mendedSources returns the view's sources, with their indexes mended and their masks off. They share its files.
func (v *view) mendedSources(fsys disk.FS) sources {
	all := sources{v.journal.withSoundRecords(fsys)}
	for _, p := range v.packs {
		index := p.index
		if p.check() != nil {
			frame := order.AppendUint32(slices.Concat(index, p.storedDirectory), p.IndexCRC)
			mendBit(frame, crc32.ChecksumIEEE)
			index = slices.Clip(frame[:len(index)])
		}
		all = append(all, &pack{packInfo: p.packInfo, dir: p.dir, opened: p.opened, scattered: p.scattered, index: index, check: p.check})
	}
	return all
}

// mendChunk returns a chunk of which some source has a record with at most one wrong bit, or else nil.
// The base of a patch may have one too.
func (list sources) mendChunk(h chunk.Hash) []byte {
	if data := list.mendWhole(h); data != nil {
		return data
	}
	for _, record := range list.mendedRecords(h) {
		if base, ok := baseNamedBy(h, record); ok {
			if data, ok := applyPatch(record, list.mendWhole(base), nil); ok && chunk.Sum(data) == h {
				return data
			}
		}
	}
	return nil
}

func (list sources) mendWhole(h chunk.Hash) []byte {
	for _, record := range list.mendedRecords(h) {
		if data, ok := decodeRecord(h, record, nil); ok && chunk.Sum(data) == h {
			return data
		}
	}
	return nil
}

// mendedRecords returns a chunk's records, with nil for those that are beyond repair.
func (list sources) mendedRecords(h chunk.Hash) (records [][]byte) {
	for _, c := range list.copies(h) {
		e := entry{h, c.at}
		if record, err := c.in.record(e, new([]byte)); err == nil {
			records = append(records, mendRecord(e, record))
		}
	}
	return records
}
