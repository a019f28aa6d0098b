package store

import (
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/base/disk"
)

const tempSuffix = ".tmp"

// rotate replaces v's journal with a new one that has the header next. The chunks of the old journal and of fresh go
// into packs in front of next's. Files in the scratch folder that next names are listed in bring.
// If shown is set, others can see the new journal, even if it failed to become durable. The write lock must be held.
func (s *Store) rotate(v *view, next header, fresh []*draft, bring []string) (shown bool, err error) {
	small := &copier{store: s}
	defer small.close()
	var large []*draft
	all := append(asSources(fresh), v.journal.withSoundRecords(s.fs)) // its mirror is about to go
	for i, src := range all {
		if d, ok := src.(*draft); ok && d.becomesPack() {
			large = append(large, d)
			continue
		}
		for _, e := range inFileOrder(src) {
			if all[:i].hasWhole(e.hash) {
				continue
			}
			if err := small.copy(src, e); err != nil {
				return false, err
			}
		}
	}
	added, err := sealAll(slices.Concat(small.drafts, large))
	if err != nil {
		return false, err
	}
	next.packs = slices.Concat(added, next.packs)
	if v.journal.torn {
		next.Epoch++ // someone may have read the tail before a failed sync took it back
	}
	return s.switchTo(v.number+1, newJournal(next), slices.Concat(fileNames(added), bring))
}

func sealAll(drafts []*draft) (packs []packInfo, err error) {
	packs = make([]packInfo, len(drafts))
	for i, d := range drafts {
		if packs[i], err = d.seal(); err != nil {
			return nil, err
		}
	}
	return packs, nil
}

func fileNames(packs []packInfo) (names []string) {
	for _, p := range packs {
		names = append(names, p.files()...)
	}
	return names
}

// switchTo moves durable files in from the scratch folder, and starts a journal that names them.
func (s *Store) switchTo(number uint64, next *journal, bring []string) (shown bool, err error) {
	temp := filepath.Join(s.dir, journalPrefix+next.Salt.String()+tempSuffix)
	path := filepath.Join(s.dir, journalName(number))
	var moved []string
	defer func() {
		if !shown { // so that the drafts can be published later
			for _, name := range moved {
				_ = s.fs.Rename(filepath.Join(s.dir, name), filepath.Join(s.scratch.dir, name))
			}
			_ = s.fs.RemoveAll(temp)
		}
	}()
	if err := disk.WriteNew(s.fs, temp, disk.Bytes(next.data)); err != nil {
		return false, err
	}
	for _, name := range bring {
		if err := s.fs.Rename(filepath.Join(s.scratch.dir, name), filepath.Join(s.dir, name)); err != nil {
			return false, err
		}
		moved = append(moved, name)
	}
	if err := s.syncBrought(bring); err != nil {
		return false, err
	}
	if err := s.fs.Rename(temp, path); err != nil {
		// A network file system may report failure for a rename that it made.
		newest, listErr := newestJournal(s.fs, s.dir)
		return listErr != nil || newest == number, err
	}
	if err := disk.SyncMove(s.fs, temp, path); err != nil {
		return true, err
	}
	prove(s.fs, path, next)
	s.remove(s.unusedFiles(number, next.packs))
	return true, nil
}

// syncBrought is disk.SyncMove for all the files that have come from the scratch folder. The store's folder is synced in any case.
func (s *Store) syncBrought(names []string) error {
	for _, name := range names {
		if err := s.fs.SyncRenamed(filepath.Join(s.dir, name)); err != nil {
			return err
		}
	}
	if err := s.fs.SyncDir(s.dir); err != nil || len(names) == 0 {
		return err
	}
	return s.fs.SyncDir(s.scratch.dir)
}

// prove adds a receipt and a mirror to a new journal whose name is durable. If that fails, the first append makes up for it.
func prove(fsys disk.FS, path string, j *journal) {
	j.file = path
	receipt := j.receipt(len(j.data))
	if f, err := fsys.Edit(path); err == nil {
		_, _ = f.WriteAt(receipt, int64(len(j.data)))
		_ = f.Close()
	}
	extendMirror(fsys, j, receipt)
}

// sweep removes what dead processes left behind. The write lock must be held.
func (s *Store) sweep(number uint64, packs []packInfo) {
	s.scratch.removeAbandoned()
	// The current journal's name may not be durable yet, and then a power cut would bring back the one before.
	if names := s.unusedFiles(number, packs); len(names) > 0 && disk.SyncName(s.fs, filepath.Join(s.dir, journalName(number))) == nil {
		s.remove(names)
	}
}

// unusedFiles lists the store's own kinds of file, but for the given journal and packs.
func (s *Store) unusedFiles(number uint64, packs []packInfo) []string {
	names, _ := s.fs.ReadDir(s.dir)
	keep := append(fileNames(packs), journalName(number), mirrorOf(journalName(number)))
	return slices.DeleteFunc(names, func(name string) bool {
		ours := strings.HasPrefix(name, journalPrefix) || strings.HasPrefix(name, mirrorPrefix) ||
			strings.HasSuffix(name, packSuffix) || strings.HasSuffix(name, maskSuffix)
		return !ours || slices.Contains(keep, name)
	})
}

// remove removes what it can. Windows keeps files that others have open, and a later writer tries again.
func (s *Store) remove(names []string) {
	for _, name := range names {
		_ = s.fs.RemoveAll(filepath.Join(s.dir, name))
	}
}
