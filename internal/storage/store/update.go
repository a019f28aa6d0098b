package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/storage/chunk"
)

// ErrUnconfirmed means that others may see an update although it failed, and that a power cut may yet undo it.
var ErrUnconfirmed = errors.New("the disk failed while it saved the change, which may have been made all the same")

// ErrReplaced means that a change was made for a folder whose place another has taken since.
var ErrReplaced = errors.New("the database's folder was replaced while the change was being made, so nothing was saved")

// Update waits for other writers, refreshes, and calls fn once with the current root. It then makes the root that fn
// returns, and every chunk put so far, durable and visible to others in one step.
//
// fn may read and put, but not call Update, Collect or Close. If it fails, nothing is published. If the disk fails, the
// store has the old root, or with ErrUnconfirmed perhaps the new. Either way the chunks stay readable here, and a later
// Update tries them again, unless the disk failed to sync a pack of them: then only a newly opened Store can write.
// A full disk may get only the chunks that the root leads to. The others stay readable here, and follow once a root needs them.
func (s *Store) Update(fn func(current chunk.Hash) (chunk.Hash, error)) error {
	before := s.Size()
	rotated, err := s.update(fn)
	if err == nil && rotated {
		many := manyPacks
		if s.Size()-before < s.limits.join {
			many = tooManyPacks
		}
		_ = s.join(many) // the update is saved, and the next one to make a pack tries again
	}
	return err
}

// TryUpdate is Update for a reader that saves a cache. If another writer is at work, it returns disk.ErrLocked.
func (s *Store) TryUpdate(fn func(current chunk.Hash) (chunk.Hash, error)) error {
	if !s.updating.TryLock() {
		return disk.ErrLocked
	}
	defer s.updating.Unlock()
	unlock, err := s.fs.TryLock(filepath.Join(s.dir, writeLock))
	if err != nil {
		return err
	}
	defer unlock()
	v, err := s.beginWrite()
	if err != nil {
		return err
	}
	root, err := fn(v.journal.Root)
	if err == nil {
		_, err = s.publish(v, root)
	}
	return err
}

func (s *Store) update(fn func(chunk.Hash) (chunk.Hash, error)) (rotated bool, err error) {
	s.updating.Lock()
	defer s.updating.Unlock()
	st := s.current()
	if st.view == nil {
		return false, ErrClosed
	}
	if st.drafts[0].becomesPack() { // the slow part, before the lock
		if _, err := sealAll(s.cut()); err != nil && !disk.IsFull(err) { // publish may need less of them
			return false, err
		}
	}
	err = s.locked(func(v *view) error {
		root, err := fn(v.journal.Root)
		if err != nil {
			return err
		}
		rotated, err = s.publish(v, root)
		return err
	})
	return rotated, err
}

// locked calls fn with the write lock held, and the view, which stays current while the lock is held.
func (s *Store) locked(fn func(*view) error) error {
	unlock, err := waitForLock(s.fs, filepath.Join(s.dir, writeLock))
	if err != nil {
		return err
	}
	defer unlock()
	v, err := s.beginWrite()
	if err != nil {
		return err
	}
	return fn(v)
}

// beginWrite returns the current view. The write lock must be held.
func (s *Store) beginWrite() (*view, error) {
	if err := s.Refresh(); err != nil {
		return nil, err
	}
	v := s.current().view
	if !s.swept {
		s.swept = true
		s.sweep(v.number, v.journal.packs)
	}
	return v, nil
}

// publish is publishAll. But on a full disk a small update must not share the fate of a large write that came before it,
// so it then tries again with only what the root leads to.
func (s *Store) publish(v *view, root chunk.Hash) (rotated bool, err error) {
	rotated, err = s.publishAll(v, root)
	if !disk.IsFull(err) || errors.Is(err, ErrUnconfirmed) {
		return rotated, err
	}
	drafts := s.cut()
	if len(drafts) == 0 {
		return false, err
	}
	s.change(func(st *state) { st.retire(drafts) })
	s.scratch.freeReserve()
	return s.publishAll(v, root)
}

func (s *Store) publishAll(v *view, root chunk.Hash) (rotated bool, err error) {
	drafts := s.cut()
	rescued := &copier{store: s}
	defer rescued.close()
	present := slices.Concat(asSources(drafts), v.sources())
	if retired := s.current().retired; len(retired) > 0 {
		if err := rescued.rescue(root, asSources(drafts), present, retired); err != nil {
			return false, err
		}
	}
	if !root.IsZero() && !present.has(root) && !asSources(rescued.drafts).has(root) {
		return false, fmt.Errorf("the new root: %w", notFound(root, v.packs))
	}

	rotated, shown, err := s.write(v, root, slices.Concat(drafts, rescued.drafts))
	if err != nil && !shown {
		return false, err
	}
	err = errors.Join(err, s.Refresh())
	s.change(func(st *state) {
		if err != nil {
			st.retire(drafts)
		} else {
			st.remove(drafts)
		}
	})
	if err != nil {
		return rotated, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return rotated, nil
}

// write puts a root and some drafts in the journal, or starts a new one. shown is that of rotate.
func (s *Store) write(v *view, root chunk.Hash, fresh []*draft) (rotated, shown bool, err error) {
	j := v.journal
	size := int64(len(j.data) + batchStart + crcSize + receiptSize)
	for _, d := range fresh {
		size += d.weight()
	}
	isSmall := !slices.ContainsFunc(fresh, (*draft).becomesPack)
	mayAppend := isSmall && !j.torn && size <= maxJournalSize
	if mayAppend && size <= s.limits.journal {
		return false, false, s.appendBatch(j, root, asSources(fresh))
	}
	next := j.header
	next.Root = root
	shown, err = s.rotate(v, next, fresh, nil)
	if shown || !disk.IsFull(err) {
		return true, shown, err
	}
	s.scratch.freeReserve()
	switch {
	case mayAppend: // there is no room for a copy of the journal, so it grows past its limit
		return false, false, s.appendBatch(j, root, asSources(fresh))
	case isSmall && j.damagedRecords() == nil: // the mirror gives its room to that copy
		s.remove([]string{filepath.Base(mirrorOf(j.file))})
		shown, err = s.rotate(v, next, fresh, nil)
	}
	return true, shown, err
}

// appendBatch publishes a small update, with one sync.
func (s *Store) appendBatch(j *journal, root chunk.Hash, from sources) error {
	if j.proven == 0 { // whoever named this journal may have died before syncing the folder
		if err := disk.SyncName(s.fs, j.file); err != nil {
			return err
		}
	}
	f, err := s.fs.Edit(j.file)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	if !j.isIn(f) {
		return ErrReplaced
	}
	// After a failed sync the bytes stay readable, and no later sync saves them unless they are written again.
	unproven := j.data[j.proven:]
	if root == j.Root && len(from) == 0 {
		if len(unproven) > receiptSize {
			_, err = f.WriteAt(unproven, int64(j.proven))
		}
		return errors.Join(err, f.Sync())
	}
	batch, err := j.encodeBatch(root, from)
	if err != nil {
		return err
	}
	end := len(j.data)
	if written, err := f.WriteAt(slices.Concat(unproven, batch), int64(j.proven)); err != nil {
		if written < len(unproven)+len(batch) && disk.IsFull(err) {
			// Nobody can have read half a batch. Left as a torn tail, it would make the next update need room for a whole pack.
			_ = f.Truncate(int64(end))
		}
		return err
	}
	if err := syncBatch(f); err != nil {
		// Take the batch back. Someone may have read it, so leave a torn tail, which ends this journal.
		if stays := f.Truncate(int64(end + 1)); stays != nil {
			return fmt.Errorf("%w: %w", ErrUnconfirmed, errors.Join(err, stays))
		}
		return err
	}
	end += len(batch)
	receipt := j.receipt(end)
	_, _ = f.WriteAt(receipt, int64(end)) // the update is saved without it
	extendMirror(s.fs, j, append(batch, receipt...))
	return nil
}

// syncBatch makes a batch that was written to the journal durable. Nobody may be told of it before then.
func syncBatch(journal disk.File) error { return journal.Sync() }
