package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/storage/chunk"
)

const journalPrefix = "journal-"

// ErrJournal marks damage that stops a store from opening, and that Mend may be able to repair.
var ErrJournal = errors.New("the journal is damaged")

// A journalError is its cause, and also ErrJournal.
type journalError struct{ error }

func (e journalError) Unwrap() []error { return []error{e.error, ErrJournal} }

// A view is what was published at one moment: a journal and its packs, open. It never changes.
type view struct {
	number  uint64
	journal *journal
	packs   []*pack
}

func (v *view) sources() sources { return append(sources{v.journal}, asSources(v.packs)...) }

func (v *view) size() int64 { return totalSize(v.journal.packs) + int64(len(v.journal.data)) }

func totalSize(packs []packInfo) (total int64) {
	for _, p := range packs {
		total += p.size()
	}
	return total
}

func journalName(number uint64) string { return journalPrefix + strconv.FormatUint(number, 10) }

// newestJournal returns the number of the current journal, even if only its mirror is left, or 0 if the folder has none.
func newestJournal(fsys disk.FS, dir string) (newest uint64, err error) {
	names, err := fsys.ReadDir(dir)
	for _, name := range names {
		_, digits, _ := strings.Cut(name, "-")
		if digits == "" {
			continue
		}
		n, err := strconv.ParseUint(digits, 10, 63)
		if err == nil && (name == journalName(n) || name == mirrorOf(journalName(n))) {
			newest = max(newest, n)
		}
	}
	return newest, err
}

// readView returns the current view, reusing what it can of the last, which may be nil. It takes no lock, so a writer may
// remove files as it goes: it believes a failure only if the same journal is still the newest afterwards.
func (s *Store) readView(last *view) (*view, error) {
	const tries = 4 // a listing that overlaps a change of journal can miss both
	var tried uint64
	for same := 0; ; {
		number, err := newestJournal(s.fs, s.dir)
		if err != nil {
			return nil, err
		}
		same++
		if number != tried {
			tried, same = number, 1
		}
		v, err := s.load(number, last)
		switch {
		case err == nil && (same == tries || !slices.ContainsFunc(v.packs, newlyBroken(last))):
			return v, nil
		case err == nil:
			closePacks(v.packs, last)
		case same == tries:
			return nil, err
		}
	}
}

func newlyBroken(last *view) func(*pack) bool {
	return func(p *pack) bool { return p.broken != nil && last.pack(p.packInfo) != p }
}

// pack returns the view's open pack that matches info, or nil.
func (v *view) pack(info packInfo) *pack {
	if v != nil {
		if i := slices.Index(v.journal.packs, info); i >= 0 {
			return v.packs[i]
		}
	}
	return nil
}

// closePacks closes those packs that a view doesn't use.
func closePacks(packs []*pack, keep *view) {
	for _, p := range packs {
		if keep.pack(p.packInfo) != p {
			p.close()
		}
	}
}

func (s *Store) load(number uint64, last *view) (*view, error) {
	if number == 0 {
		return nil, fmt.Errorf("%s holds no chunk store: its journal: %w", s.dir, fs.ErrNotExist)
	}
	var known *journal
	if last != nil && last.number == number {
		known = last.journal
	}
	path := filepath.Join(s.dir, journalName(number))
	j, err := readWholeJournal(s.fs, path, known)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %s is gone", chunk.ErrCorrupt, path)
	}
	if errors.Is(err, chunk.ErrCorrupt) {
		err = journalError{err}
	}
	if err != nil {
		return nil, err
	}
	if j == known {
		return last, nil
	}
	v := &view{number: number, journal: j}
	var chunks int64
	for _, info := range j.packs {
		chunks += int64(info.Count)
	}
	for _, info := range j.packs {
		p := last.pack(info)
		if p == nil {
			if p, err = openPack(s.fs, s.dir, info); err != nil {
				closePacks(v.packs, last)
				return nil, err
			}
			p.frugal.Store(chunks > s.limits.mapped && !s.lavish.Load())
		}
		v.packs = append(v.packs, p)
	}
	return v, nil
}

// readJournal reads a journal file, or only what has been added since it was known.
func readJournal(fsys disk.FS, path string, known *journal) (*journal, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	if size > maxJournalSize {
		return nil, fmt.Errorf("%w: %s has %d bytes, more than any journal", chunk.ErrCorrupt, path, size)
	}
	var data []byte
	if known != nil && size >= int64(len(known.data)) && known.isIn(f) {
		if size == int64(len(known.data)) && !known.torn {
			return known, nil
		}
		data = known.data // views share the array, and each reads only its own part
	}
	have := len(data)
	data = slices.Grow(data, int(size)-have)[:size]
	n, err := readAt(f, path, data[have:], int64(have))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if have > 0 {
		return known.extend(data[:have+n])
	}
	return parseJournal(path, data[:n])
}

// covers reports whether v is sure to have every chunk of an earlier view. It looks, since v may be of another folder.
func (v *view) covers(earlier *view) bool {
	if v.number == earlier.number {
		return bytes.HasPrefix(v.journal.data, earlier.journal.data)
	}
	if v.journal.Epoch != earlier.journal.Epoch {
		return false
	}
	now := v.sources()
	for _, src := range earlier.sources() {
		if !slices.Contains(now, src) && !now.hasAllOf(src) {
			return false
		}
	}
	return true
}

func (list sources) hasAllOf(src source) bool {
	if p, ok := src.(*pack); ok && p.check() != nil {
		return false
	}
	for e := range src.entries() {
		if !list.has(e.hash) {
			return false
		}
	}
	return true
}
