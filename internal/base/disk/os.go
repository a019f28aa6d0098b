package disk

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/edsrzf/mmap-go"
)

// OS is the machine's own file system.
var OS FS = osFS{}

// Lasting reports whether an error of OS will stay until a person acts, as when a disk is full or can't be written.
func Lasting(err error) bool {
	is := func(target error) bool { return errors.Is(err, target) }
	return is(fs.ErrPermission) || is(errors.ErrUnsupported) || slices.ContainsFunc(lastingErrors, is) || IsFull(err)
}

// IsFull reports whether an error says that a disk, or the user's share of it, is full.
func IsFull(err error) bool {
	return slices.ContainsFunc(fullErrors, func(target error) bool { return errors.Is(err, target) })
}

// IsUnreadable reports whether the error of a read says that the disk can't give those bytes, as with a bad sector.
func IsUnreadable(err error) bool {
	return err != nil && slices.ContainsFunc(unreadableErrors, func(target error) bool { return errors.Is(err, target) })
}

type osFS struct{}

type osFile struct{ *os.File }

func wrap(f *os.File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (osFS) Open(path string) (File, error) { return wrap(openFile(path, os.O_RDONLY)) }
func (osFS) Edit(path string) (File, error) { return wrap(openFile(path, os.O_RDWR)) }
func (osFS) Create(path string) (File, error) {
	return wrap(openFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL))
}
func (osFS) Rename(from, to string) error { return rename(from, to) }
func (osFS) Link(from, to string) error   { return os.Link(from, to) }
func (osFS) RemoveAll(path string) error  { return os.RemoveAll(path) }
func (osFS) Mkdir(path string) error      { return os.Mkdir(path, 0o777) }
func (osFS) SyncDir(path string) error    { return syncDir(path) }

func (osFS) SyncRenamed(path string) error        { return syncRenamed(path) }
func (osFS) Identity(path string) (string, error) { return identity(path) }

func (osFS) Stat(path string) (int64, time.Time, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, time.Time{}, err
	}
	return info.Size(), info.ModTime(), nil
}

func (osFS) Touch(path string) error { return os.Chtimes(path, time.Time{}, time.Now()) }

func (osFS) CheckUnsynced(dir string) error  { return checkUnsynced(dir) }
func (osFS) CheckShareable(dir string) error { return checkShareable(dir) }

func (osFS) ReadDir(path string) ([]string, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	names, err := f.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (osFS) TryLock(path string) (func(), error) { return lock(path, false) }

func (osFS) Lock(ctx context.Context, path string) (func(), error) {
	if ctx.Done() == nil {
		return lock(path, true)
	}
	// A wait in the kernel can't be called off, so poll.
	for pause := 200 * time.Microsecond; ; pause = min(2*pause, 10*time.Millisecond) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if unlock, err := lock(path, false); !errors.Is(err, ErrLocked) {
			return unlock, err
		}
		time.Sleep(pause)
	}
}

func lock(path string, wait bool) (func(), error) {
	for {
		f, err := openLock(path)
		if err != nil {
			return nil, err
		}
		if err := lockFile(f, wait); err != nil {
			_ = f.Close()
			return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
		}
		unlock := sync.OnceFunc(func() {
			unlockFile(f)
			_ = f.Close()
		})
		// The last holder may have removed the file, and a lock on a nameless file keeps nobody out.
		held, heldErr := f.Stat()
		named, err := os.Stat(path)
		if heldErr == nil && err == nil && os.SameFile(held, named) {
			return unlock, nil
		}
		unlock()
		if err = errors.Join(heldErr, err); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
}

func (f osFile) Sync() error { return syncFile(f.File) }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Map(off int64, n int) ([]byte, func(), error) {
	const granularity = 64 << 10 // Windows's, and a multiple of every page size
	skip := int(off % granularity)
	m, err := mmap.MapRegion(f.File, skip+n, mmap.RDONLY, 0, off-int64(skip))
	if err != nil {
		return nil, nil, &fs.PathError{Op: "map", Path: f.Name(), Err: err}
	}
	return m[skip:], func() { _ = m.Unmap() }, nil
}
