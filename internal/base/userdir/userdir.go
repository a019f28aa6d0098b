// Package userdir keeps small files in the user's own settings folder, where no other user can read them. They belong
// to a person, and so stay behind when a database's folder is copied.
package userdir

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tabletrail/internal/base/disk"
)

// ErrDamaged means that a file can't be understood.
var ErrDamaged = errors.New("is damaged")

// Path returns where the file with a name is kept.
func Path(name string) (string, error) {
	dir, err := folder()
	if err != nil {
		return "", fmt.Errorf("this user has no folder for settings: %w", err)
	}
	return filepath.Join(dir, name+".json"), nil
}

// Read fills in v from a file, and reports whether there is one. Its errors quote nothing of the file.
func Read(name string, v any) (found bool, err error) {
	path, err := Path(name)
	if err != nil {
		return false, nil // nothing can have been written
	}
	data, err := disk.ReadFile(disk.OS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil && json.Unmarshal(data, v) != nil {
		err = fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return err == nil, err
}

// Write makes or replaces a file, durably and in one step.
func Write(name string, v any) error {
	path, err := Path(name)
	if err != nil {
		return err
	}
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return writeSetting(path, data)
}

func writeSetting(path string, data []byte) error {
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return WritePrivate(path, data)
}

// makeFolder durably makes a private folder. Those above it may be new too, even if another program made them.
func makeFolder(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for ; filepath.Dir(dir) != dir; dir = filepath.Dir(dir) {
		// A folder that this user can't write to has nothing new.
		if err := disk.OS.SyncDir(filepath.Dir(dir)); disk.IsFull(err) || err != nil && !disk.Lasting(err) {
			return err
		}
	}
	return nil
}

// WritePrivate makes or replaces a file anywhere, durably and in one step, so that only its owner can read it.
func WritePrivate(path string, data []byte) error {
	f, err := createPrivate(filepath.Join(filepath.Dir(path), ".tabletrail-"+rand.Text()+".tmp"))
	if err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	_, err = f.Write(data)
	err = errors.Join(err, f.Sync(), f.Close())
	if err == nil {
		err = disk.OS.Rename(f.Name(), path)
	}
	if err != nil {
		_ = os.Remove(f.Name())
		return err
	}
	return disk.SyncMove(disk.OS, f.Name(), path)
}

// Remove removes a file, if it is there.
func Remove(name string) error {
	path, err := Path(name)
	if err != nil {
		return nil // nothing can have been written
	}
	return os.RemoveAll(path)
}

// ReadOrMake fills in v from a file. If there is none it first writes v there, and of two programs that do so at once,
// both get the first one's.
func ReadOrMake(name string, v any) error {
	if found, err := Read(name, v); found || err != nil {
		return err
	}
	path, err := Path(name)
	if err != nil {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	release, err := disk.OS.Lock(context.Background(), filepath.Join(filepath.Dir(path), "making.lock"))
	if err != nil {
		return err
	}
	defer release()
	if found, err := Read(name, v); found || err != nil {
		return err
	}
	return Write(name, v)
}
