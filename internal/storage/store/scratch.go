package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"tabletrail/internal/base/disk"
)

const (
	tempFolder  = "tmp"
	lockSuffix  = ".lock"
	reserveName = "reserve"
)

// scratch is one Store's private folder, made on first use. A lock beside it shows that its owner is alive.
type scratch struct {
	fs  disk.FS
	dir string

	mu     sync.Mutex
	unlock func()
	closed bool
	// reserved is set while the folder has its reserve.
	reserved bool
}

func (t *scratch) claim() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return ErrClosed
	}
	if t.unlock != nil {
		return nil
	}
	if err := t.fs.Mkdir(filepath.Dir(t.dir)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	unlock, err := waitForLock(t.fs, t.dir+lockSuffix)
	if err != nil {
		return err
	}
	if err := t.fs.Mkdir(t.dir); err != nil {
		unlock()
		return err
	}
	t.unlock = unlock
	return nil
}

// reserve sets room aside in a claimed folder, so that small updates can follow a large write that fills the disk.
func (t *scratch) reserve(size int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reserved || size == 0 {
		return
	}
	if f, err := t.fs.Create(filepath.Join(t.dir, reserveName)); err == nil {
		t.reserved = true
		_, _ = f.WriteAt(make([]byte, size), 0) // a part of it is of use too
		_ = f.Close()
	}
}

func (t *scratch) freeReserve() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reserved = t.reserved && t.fs.RemoveAll(filepath.Join(t.dir, reserveName)) != nil
}

func (t *scratch) release() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	if t.unlock == nil {
		return nil
	}
	defer func() { t.unlock = nil }()
	return removeScratch(t.fs, t.dir, t.unlock)
}

func removeScratch(fsys disk.FS, dir string, unlock func()) error {
	err := fsys.RemoveAll(dir)
	stuck := fsys.RemoveAll(dir+lockSuffix) != nil
	unlock()
	if stuck && runtime.GOOS == "windows" {
		_ = fsys.RemoveAll(dir + lockSuffix) // on Windows a file can be removed only once nobody has it open
	}
	return err
}

// removeAbandoned removes the folders of Stores whose processes died. What it can't remove waits for the next try.
func (t *scratch) removeAbandoned() {
	parent := filepath.Dir(t.dir)
	names, _ := t.fs.ReadDir(parent)
	for i, name := range names {
		name = strings.TrimSuffix(name, lockSuffix)
		dir := filepath.Join(parent, name)
		if dir == t.dir || i > 0 && names[i-1] == name {
			continue
		}
		if unlock, err := t.fs.TryLock(dir + lockSuffix); err == nil {
			_ = removeScratch(t.fs, dir, unlock)
		}
	}
}
