package laptop

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/repo"
)

// Drafts keep what a person has typed and the tables have not taken, so that it outlasts the program.
type Drafts struct{ dir string }

func isDraftName(name string) bool {
	return name != "" && len(name) <= 80 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

// Drafts returns those of this copy.
func (l *Laptop) Drafts() Drafts { return Drafts{l.Repo.Path(repo.DraftsFolder)} }

// Names returns them in order.
func (d Drafts) Names() ([]string, error) {
	names, err := disk.OS.ReadDir(d.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !isDraftName(name) }), err
}

// Read returns one draft.
func (d Drafts) Read(name string) ([]byte, error) {
	path, err := d.path(name)
	if err != nil {
		return nil, err
	}
	return disk.ReadFile(disk.OS, path)
}

// Keep durably makes or replaces one.
func (d Drafts) Keep(name string, content []byte) error {
	path, err := d.path(name)
	if err != nil {
		return err
	}
	if err := disk.MkdirAll(disk.OS, d.dir); err != nil {
		return err
	}
	return disk.WriteAtomic(disk.OS, path, content)
}

// Forget durably removes one, if it is there.
func (d Drafts) Forget(name string) error {
	path, err := d.path(name)
	if err != nil {
		return err
	}
	if err := disk.OS.RemoveAll(path); err != nil {
		return err
	}
	if err := disk.OS.SyncDir(d.dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d Drafts) path(name string) (string, error) {
	if !isDraftName(name) {
		return "", fmt.Errorf("%q can't be the name of a draft", name)
	}
	return filepath.Join(d.dir, name), nil
}
