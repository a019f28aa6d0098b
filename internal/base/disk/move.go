package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// Move durably renames a file whose bytes are synced. After an error it may have either name.
func Move(fsys FS, from, to string) error {
	if err := fsys.Rename(from, to); err != nil {
		return err
	}
	return SyncMove(fsys, from, to)
}

// SyncMove makes a rename durable. That includes the end of the old name: on FAT32, to remove one that a power cut has
// brought back would free the bytes of both.
func SyncMove(fsys FS, from, to string) error {
	if err := SyncName(fsys, to); err != nil || filepath.Dir(from) == filepath.Dir(to) {
		return err
	}
	return unlessGone(fsys.SyncDir(filepath.Dir(from)))
}

// SyncName makes a file's name durable, whoever has created or renamed it.
func SyncName(fsys FS, path string) error {
	if err := unlessGone(fsys.SyncRenamed(path)); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// unlessGone drops the error for what another process has since moved or removed.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
