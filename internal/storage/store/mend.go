package store

import (
	"context"
	"errors"
	"fmt"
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
// mirror, every whole record is taken from a damaged pack, and any header or chunk that has one wrong bit is corrected.
// Verify finds what is left.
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
		data, _, err := readCopy(s.fs, file)
		if data != nil && err == nil {
			err = disk.WriteAtomic(s.fs, filepath.Join(aside, filepath.Base(file)), data)
		}
		if err != nil {
			return nil, err
		}
	}
	return fmt.Errorf("%w; the file is kept in %s", lost, aside), nil
}

// mendChunks salvages the chunks that are damaged, and drops the damaged packs if nothing needs them any more.
func (m *Mended) mendChunks(ctx context.Context, s *Store) error {
	_, before, err := s.Verify(ctx)
	if len(before) == 0 || err != nil {
		return err
	}
	if err := s.tidy(func(t *Store) error { return t.salvage(ctx) }); err != nil {
		return err
	}
	if slices.ContainsFunc(s.current().view.packs, isUnsound) {
		if _, err := s.Collect(ctx); err != nil && !chunk.IsDamage(err) {
			return err
		}
	}
	_, after, err := s.Verify(ctx)
	left := map[chunk.Hash]bool{}
	for _, d := range after {
		left[d.Hash] = true
	}
	for _, d := range before {
		if !left[d.Hash] && err == nil {
			m.Repaired = append(m.Repaired, d.Err)
		}
	}
	return err
}

// Salvage takes from any pack whose index is damaged the chunks that the root now leads to. It drops nothing.
func (s *Store) Salvage(ctx context.Context) error {
	return s.tidy(func(t *Store) error {
		if !slices.ContainsFunc(t.current().view.packs, isUnsound) {
			return nil
		}
		return t.salvage(ctx)
	})
}

// salvage stores a good copy of each box, and each chunk that the root leads to, if neither the journal nor a sound pack has one and it
// can be had from the store's own files. It runs on the private Store that tidy made.
func (s *Store) salvage(ctx context.Context) error {
	v := s.current().view
	sound := append(sources{v.journal}, asSources(soundPacks(v.packs))...)
	found, err := openRemains(ctx, s.fs, v)
	defer found.close()
	if err != nil {
		return err
	}
	save := func(h chunk.Hash) ([]byte, error) {
		data, isThere, err := sound.get(h, nil, nil)
		if err != nil && !chunk.IsDamage(err) || isThere && err == nil && chunk.Sum(data) == h {
			return data, err
		}
		if data = found.chunk(h); data == nil {
			return nil, nil
		}
		return data, s.add(h, data, lasting)
	}
	for _, box := range boxesIn[source](sources(found)) {
		if _, err := save(box); err != nil {
			return err
		}
	}
	if err := walkOnce(ctx, v.journal.Root, save); err != nil {
		return err
	}
	_, err = s.update(func(root chunk.Hash) (chunk.Hash, error) { return root, nil })
	return err
}
