// Package folder is a host's data folder: one process at a time, files that
// appear whole and durable, and no way to name a path outside it.
//
// A published file is never written again, so a stopped host's folder can be
// copied with hard links.
package folder

import (
	"crypto/md5"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"tabletrail/internal/base/disk"
)

const (
	formatFile = "FORMAT"
	draftDir   = "tmp"
)

// A Folder is an open data folder. Names are relative to it, with slashes.
type Folder struct {
	*os.Root
	lock io.Closer
	// isOnFAT spares every other disk two syncs for each file, which a storm would feel.
	isOnFAT bool
}

// Open locks dir, making it if need be. format is a line that names the kind
// and version of the data: a folder that holds anything else is refused.
func Open(dir, format string) (*Folder, error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{Root: root, isOnFAT: disk.IsOnFAT(dir)}
	if f.lock, err = lock(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", dir, err), root.Close())
	}
	if err = Check(dir, format); err == nil {
		err = f.prepare(format)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Check returns an error unless dir is missing, empty, or has the given format.
func Check(dir, format string) error {
	found, err := os.ReadFile(filepath.Join(dir, formatFile))
	if err == nil && string(found) != format+"\n" {
		return fmt.Errorf("%s holds %.60q, and this command needs %q", dir, strings.TrimSpace(string(found)), format)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Allow only what a crash in the first Open leaves, and a file system's own folder.
	entries, _ := os.ReadDir(dir)
	drafts, _ := os.ReadDir(filepath.Join(dir, draftDir))
	for _, entry := range append(entries, drafts...) {
		if name := entry.Name(); name != draftDir && name != "LOCK" && name != "lost+found" && path.Ext(name) != ".draft" {
			return fmt.Errorf("%s holds %s, and is not a bucket's folder: name an empty one", dir, name)
		}
	}
	return nil
}

func (f *Folder) prepare(format string) error {
	if err := f.RemoveAll(draftDir); err != nil {
		return err
	}
	if err := f.Mkdir(draftDir, 0o777); err != nil {
		return err
	}
	if _, err := f.Stat(formatFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.Replace(formatFile, []byte(format+"\n")); err != nil {
		return err
	}
	return syncDir(os.Open(filepath.Join(f.Name(), "..")))
}

// Close unlocks the folder.
func (f *Folder) Close() error { return errors.Join(f.lock.Close(), f.Root.Close()) }

// SyncDir makes the renames and removals in dir durable.
func (f *Folder) SyncDir(dir string) error { return syncDir(f.Open(dir)) }

// MakeDirs durably makes dir and the given folders inside it, if they are missing.
func (f *Folder) MakeDirs(dir string, inside []string) error {
	for _, name := range inside {
		if err := f.MkdirAll(path.Join(dir, name), 0o777); err != nil {
			return err
		}
	}
	return errors.Join(f.SyncDir(dir), f.SyncDir("."))
}

// Replace durably and atomically gives name the contents data.
func (f *Folder) Replace(name string, data []byte) error {
	d, err := f.NewDraft()
	if err != nil {
		return err
	}
	defer d.Discard()
	if _, err := d.Write(data); err != nil {
		return err
	}
	return d.Publish(name)
}

// A Draft is a file that has no name yet. A crash removes it.
type Draft struct {
	*os.File
	folder *Folder
	name   string
	sealed bool
}

// NewDraft starts a file. The caller must call Discard, even after Publish.
func (f *Folder) NewDraft() (*Draft, error) {
	name := path.Join(draftDir, rand.Text()+".draft")
	file, err := f.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	return &Draft{File: file, folder: f, name: name}, nil
}

// Fill writes all of body, and returns its size and its MD5 in hex.
func (d *Draft) Fill(body io.Reader) (size int64, etag string, err error) {
	sum := md5.New()
	size, err = io.Copy(io.MultiWriter(d, sum), body)
	return size, hex.EncodeToString(sum.Sum(nil)), err
}

// Seal makes what was written durable. Calling it first makes Publish quicker.
func (d *Draft) Seal() (err error) {
	if !d.sealed {
		err = d.Sync()
		d.sealed = err == nil
	}
	return err
}

// Publish durably gives the draft a name, in place of any file that had it.
// After an error the draft may or may not have the name.
func (d *Draft) Publish(name string) error {
	if err := d.Seal(); err != nil {
		return err
	}
	if err := d.folder.Rename(d.name, name); err != nil {
		return err
	}
	from := d.name
	d.name = ""
	if d.folder.isOnFAT {
		dir := d.folder.Name()
		return disk.SyncMove(disk.OS, filepath.Join(dir, from), filepath.Join(dir, name))
	}
	return d.folder.SyncDir(path.Dir(name))
}

// Discard closes the draft, and removes it unless it was published.
func (d *Draft) Discard() {
	_ = d.Close()
	if d.name != "" {
		_ = d.folder.Remove(d.name) // or the next Open does
	}
}

// Named reports whether Publish got as far as renaming the draft.
func (d *Draft) Named() bool { return d.name == "" }

// Shards returns the names of the folders over which a store spreads its
// files: the first digit of a name in hex.
func Shards() []string { return strings.Split("0123456789abcdef", "") }
