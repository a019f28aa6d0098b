// Package disk is the narrow way to local files, so that tests can swap in a disk that fails or loses power.
//
// Nothing is durable until it is synced: a file's bytes by File.Sync, a new file's name by FS.SyncDir, and a rename by SyncMove.
package disk

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"time"
)

// ErrLocked is what TryLock returns when someone else holds the lock.
var ErrLocked = errors.New("locked by another user of the folder")

// FS is a file system. It is safe for concurrent use. Errors wrap fs.ErrNotExist and fs.ErrExist as the os package's do.
// An open file stays readable after it is renamed or removed, though Windows may refuse the removal.
type FS interface {
	// Open opens a file for reading.
	Open(path string) (File, error)
	// Edit opens a file that exists for reading and writing.
	Edit(path string) (File, error)
	// Create makes a file, which must not exist, and opens it for reading and writing.
	Create(path string) (File, error)
	// Rename moves a file, and replaces any file at the new path in the same step. Move does that durably.
	Rename(from, to string) error
	// Link gives a file a second name. Many file systems can't.
	Link(from, to string) error
	// RemoveAll removes a file, or a folder and its contents. A path that isn't there is no error.
	RemoveAll(path string) error
	// Mkdir makes a folder, which must not exist, in one that does.
	Mkdir(path string) error
	// ReadDir returns the names in a folder, sorted.
	ReadDir(path string) ([]string, error)
	// SyncDir makes the names in a folder durable. A file that was renamed into it needs SyncRenamed first.
	SyncDir(path string) error
	// SyncRenamed saves the part of a rename that belongs to the file. On FAT32, Linux renames by making an empty entry,
	// which it fills in only when it writes the file itself. A sync of the folder alone would save an empty file.
	SyncRenamed(path string) error
	// Lock waits for an exclusive lock on the file at path, which it makes if need be. The lock holds against other
	// goroutines, other processes and a file server's clients, and ends with the process. Only its holder may remove the file.
	Lock(ctx context.Context, path string) (unlock func(), err error)
	// TryLock is Lock, but returns ErrLocked instead of waiting.
	TryLock(path string) (unlock func(), err error)
	// Identity returns text that stays the same while a file is left alone, and that differs for any copy of it.
	Identity(path string) (string, error)
	// Stat returns a file's size, and when it was last written or touched.
	Stat(path string) (size int64, modified time.Time, err error)
	// Touch sets that time to now.
	Touch(path string) error
	// CheckUnsynced returns a *SyncedError if a file-syncing service is known to keep dir, which need not exist yet.
	CheckUnsynced(dir string) error
	// CheckShareable returns a *MountError unless a lock in dir, which need not exist yet, is known to hold for every machine that reaches dir.
	CheckShareable(dir string) error
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the file's present length.
	Size() (int64, error)
	// Truncate shortens the file.
	Truncate(size int64) error
	// Sync makes the file's bytes durable.
	Sync() error
	// Map returns n > 0 bytes at off without reading them. They must never change, and are valid until unmap.
	Map(off int64, n int) (data []byte, unmap func(), err error)
}

// ReadFile returns a file's bytes.
func ReadFile(fsys FS, path string) ([]byte, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if n, err := f.ReadAt(data, 0); n < len(data) {
		return nil, &fs.PathError{Op: "read", Path: path, Err: err}
	}
	return data, nil
}

// WriteNew makes a file, lets fill write it, and syncs its bytes but not its name. On failure it removes the file.
func WriteNew(fsys FS, path string, fill func(io.Writer) error) error {
	f, err := fsys.Create(path)
	if err != nil {
		return err
	}
	if err = fill(io.NewOffsetWriter(f, 0)); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		_ = fsys.RemoveAll(path)
	}
	return err
}

// Bytes returns a fill function for WriteNew that writes data.
func Bytes(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// WriteAtomic durably replaces or makes the file at path. A reader or a crash sees the old bytes or the new.
// A crash may leave a file beside it whose name ends in ".tmp".
func WriteAtomic(fsys FS, path string, data []byte) error {
	temp := path + "." + rand.Text() + ".tmp"
	if err := WriteNew(fsys, temp, Bytes(data)); err != nil {
		return err
	}
	if err := fsys.Rename(temp, path); err != nil {
		_ = fsys.RemoveAll(temp)
		return err
	}
	return SyncMove(fsys, temp, path)
}

// PutInPlace durably gives a file that something else has written a new name, and replaces any file there.
func PutInPlace(fsys FS, from, to string) error {
	f, err := fsys.Edit(from)
	if err != nil {
		return err
	}
	if err := cmp.Or(f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := fsys.Rename(from, to); err != nil {
		return err
	}
	if err := SyncMove(fsys, from, to); !errors.Is(err, fs.ErrPermission) { // a drop box can't be opened
		return err
	}
	return nil
}

// MkdirAll durably makes a folder and any that are missing above it.
func MkdirAll(fsys FS, path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	err := fsys.Mkdir(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = MkdirAll(fsys, parent); err == nil {
			err = fsys.Mkdir(path)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		// The process that made it may have died before syncing the parent, so try that. We may lack permission to open it.
		if err = fsys.SyncDir(parent); errors.Is(err, fs.ErrPermission) {
			return nil
		}
		return err
	}
	if err != nil {
		return err
	}
	return fsys.SyncDir(parent)
}
