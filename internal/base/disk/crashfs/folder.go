package crashfs

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tabletrail/internal/base/disk"
)

var _ disk.FS = (*FS)(nil)

// place is where a path leads. Its node is nil if the folder has no such name.
type place struct {
	dir  *node
	name string
	node *node
}

func (f *FS) find(name string) (place, error) {
	p := place{node: f.root}
	for part := range strings.FieldsFuncSeq(path.Clean("/"+filepath.ToSlash(name)), func(r rune) bool { return r == '/' }) {
		if p.node == nil {
			return p, fs.ErrNotExist
		}
		if p.node.names == nil {
			return p, syscall.ENOTDIR
		}
		p = place{p.node, part, p.node.names[part]}
	}
	return p, nil
}

// do runs one call of a live process.
func (f *FS) do(op, name string, call func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := ErrCrashed
	if !f.dead {
		err = call()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

// existing runs a call on a path that must be there.
func (f *FS) existing(op, name string, call func(place) error) error {
	return f.do(op, name, func() error {
		p, err := f.find(name)
		if err != nil {
			return err
		}
		if p.node == nil {
			return fs.ErrNotExist
		}
		return call(p)
	})
}

// add gives n a name that must be free.
func (f *FS) add(name string, n *node) error {
	p, err := f.find(name)
	if err != nil {
		return err
	}
	if p.node != nil {
		return fs.ErrExist
	}
	if err := f.point(); err != nil {
		return err
	}
	if n.born == 0 {
		f.births++
		n.born = f.births
	}
	p.dir.change(change{p.name: n})
	return nil
}

// Open implements disk.FS.
func (f *FS) Open(name string) (disk.File, error) { return f.open(name, false) }

// Edit implements disk.FS.
func (f *FS) Edit(name string) (disk.File, error) { return f.open(name, true) }

func (f *FS) open(name string, writable bool) (opened disk.File, err error) {
	err = f.existing("open", name, func(p place) error {
		if p.node.names != nil {
			return syscall.EISDIR
		}
		opened = &file{fs: f, node: p.node, name: name, writable: writable}
		return nil
	})
	return opened, err
}

// Create implements disk.FS.
func (f *FS) Create(name string) (disk.File, error) {
	n := &node{}
	if err := f.do("create", name, func() error { return f.add(name, n) }); err != nil {
		return nil, err
	}
	return &file{fs: f, node: n, name: name, writable: true}, nil
}

// Mkdir implements disk.FS.
func (f *FS) Mkdir(name string) error {
	return f.do("mkdir", name, func() error { return f.add(name, newDir()) })
}

// Link implements disk.FS.
func (f *FS) Link(from, to string) error {
	return f.existing("link", from, func(p place) error { return f.add(to, p.node) })
}

// Rename implements disk.FS. Between two folders, a power cut may keep either half. As on FAT32, it leaves the file empty
// if the folder has been synced since and the file has not.
func (f *FS) Rename(from, to string) error {
	return f.existing("rename", from, func(source place) error {
		target, err := f.find(to)
		if err != nil {
			return err
		}
		if target.node != nil && target.node.names != nil {
			return fs.ErrExist
		}
		if err := f.point(); err != nil || source == target {
			return err
		}
		source.node.renamed = source.node.names == nil
		if source.dir == target.dir {
			source.dir.change(change{source.name: nil, target.name: source.node})
			return nil
		}
		source.dir.change(change{source.name: nil})
		target.dir.change(change{target.name: source.node})
		return nil
	})
}

// RemoveAll implements disk.FS.
func (f *FS) RemoveAll(name string) error {
	err := f.existing("remove", name, func(p place) error {
		if p.dir == nil {
			return fs.ErrInvalid
		}
		if err := f.point(); err != nil {
			return err
		}
		p.dir.change(change{p.name: nil})
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ReadDir implements disk.FS.
func (f *FS) ReadDir(name string) (names []string, err error) {
	err = f.existing("list", name, func(p place) error {
		if p.node.names == nil {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(p.node.names))
		return nil
	})
	return names, err
}

// SyncDir implements disk.FS.
func (f *FS) SyncDir(name string) error {
	return f.existing("sync", name, func(p place) error { return f.sync(p.node) })
}

// SyncRenamed implements disk.FS.
func (f *FS) SyncRenamed(name string) error {
	return f.existing("sync", name, func(p place) error { return f.sync(p.node) })
}

func (f *FS) sync(n *node) error {
	if err := f.point(); err != nil {
		if errors.Is(err, ErrFailed) {
			n.failed = slices.Clone(n.undo)
		}
		return err
	}
	f.syncs++
	n.sync()
	return nil
}

// Identity implements disk.FS.
func (f *FS) Identity(name string) (identity string, err error) {
	err = f.existing("stat", name, func(p place) error {
		identity = strconv.Itoa(p.node.born)
		return nil
	})
	return identity, err
}

// Stat implements disk.FS. This disk has no clock, so every file has the zero time.
func (f *FS) Stat(name string) (size int64, modified time.Time, err error) {
	file, err := f.Open(name)
	if err != nil {
		return 0, modified, err
	}
	size, err = file.Size()
	return size, modified, errors.Join(err, file.Close())
}

// Touch implements disk.FS.
func (f *FS) Touch(name string) error {
	return f.existing("touch", name, func(place) error { return nil })
}

// CheckUnsynced implements disk.FS.
func (f *FS) CheckUnsynced(string) error { return nil }

// CheckShareable implements disk.FS.
func (f *FS) CheckShareable(string) error { return nil }

type lock struct {
	owner *FS
	freed chan struct{}
}

// Lock implements disk.FS.
func (f *FS) Lock(ctx context.Context, name string) (func(), error) {
	for ctx.Err() == nil {
		unlock, freed, err := f.tryLock(name)
		if freed == nil {
			return unlock, err
		}
		select {
		case <-freed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// TryLock implements disk.FS.
func (f *FS) TryLock(name string) (func(), error) {
	unlock, _, err := f.tryLock(name)
	return unlock, err
}

func (f *FS) tryLock(name string) (unlock func(), freed chan struct{}, err error) {
	err = f.do("lock", name, func() error {
		p, err := f.find(name)
		if err == nil && p.node == nil {
			p.node = &node{}
			err = f.add(name, p.node)
		}
		if err != nil {
			return err
		}
		if held := f.locks[p.node]; held != nil {
			freed = held.freed
			return disk.ErrLocked
		}
		l := &lock{f, make(chan struct{})}
		f.locks[p.node] = l
		unlock = func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.release(p.node, l)
		}
		return nil
	})
	return unlock, freed, err
}

func (v *volume) release(n *node, l *lock) {
	if v.locks[n] == l {
		delete(v.locks, n)
		close(l.freed)
	}
}
