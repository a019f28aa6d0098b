package repo

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"tabletrail/internal/base/disk"
)

// A file is attached first and written in a cell later, perhaps much later, as in a form of the page. Until then only
// the program that attached it knows that it is needed. So that program holds a lock until it closes the database, and
// cleanup lets go of no file meanwhile. The locks are numbered from 0 without gaps, and their files are never removed.

// attaching is this Repo's lock.
type attaching struct {
	mu     sync.Mutex
	unlock func()
}

func (r *Repo) attachLock(number int) string { return r.Path(fmt.Sprintf("attach-%d.lock", number)) }

// BeginAttaching keeps the files that are added from now on until Close, even if no cell has them.
func (r *Repo) BeginAttaching() error {
	if err := r.Writable(); err != nil {
		return err
	}
	r.attaching.mu.Lock()
	defer r.attaching.mu.Unlock()
	for number := 0; r.attaching.unlock == nil; number++ {
		unlock, err := r.FS.TryLock(r.attachLock(number))
		if err == nil {
			r.attaching.unlock = unlock
		} else if !errors.Is(err, disk.ErrLocked) {
			return err
		}
	}
	return nil
}

func (a *attaching) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unlock != nil {
		a.unlock()
		a.unlock = nil
	}
}

// anyoneAttaches reports whether a program that has attached a file still has the database open.
func (r *Repo) anyoneAttaches() (bool, error) {
	for number := 0; ; number++ {
		if _, _, err := r.FS.Stat(r.attachLock(number)); err != nil {
			return false, ignoring(err, fs.ErrNotExist)
		}
		unlock, err := r.FS.TryLock(r.attachLock(number))
		if err != nil {
			return true, ignoring(err, disk.ErrLocked)
		}
		unlock()
	}
}
