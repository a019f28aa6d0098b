package tabletrail

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/ship"
)

// A File is what a FILE cell holds. Its bytes lie outside the tables, and travel only to those who ask for them.
type File struct {
	// Name is text from whoever attached it. Only SafeName may become part of a path.
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// MaxFileSize is the most bytes of one file.
const MaxFileSize = value.MaxFileSize

func fileOf(f value.File) File {
	return File{Name: f.Name, Size: f.Size, SHA256: hex.EncodeToString(f.Sum[:])}
}

func (f File) stored() (value.File, error) {
	sum, err := hex.DecodeString(f.SHA256)
	stored := value.File{Name: f.Name, Size: f.Size}
	if err != nil || len(sum) != len(stored.Sum) || f.Size < 0 || f.Size > MaxFileSize {
		return stored, fmt.Errorf("no file has %d bytes and the SHA-256 %.80q", f.Size, f.SHA256)
	}
	copy(stored.Sum[:], sum)
	return stored, nil
}

// File reads a FILE cell, and reports whether the value is one.
func (v Value) File() (File, bool) {
	f, ok := value.FileOf(value.Value(v))
	return fileOf(f), ok
}

// Cell returns the text to write in a FILE column.
func (f File) Cell() string {
	stored, _ := f.stored() // a wrong hash becomes one that no file has
	return string(stored.Value().Bytes())
}

// SafeName returns a name for the file that is one ordinary entry of a folder on every system.
func (f File) SafeName() string { return value.File{Name: f.Name}.SafeName() }

// Attach copies some bytes into the database, durably. Write the result's Cell in a FILE column: the commit that has it
// makes the next Sync send the bytes. Until Close, no cleanup drops them, even if no cell has them.
func (db *DB) Attach(ctx context.Context, name string, r io.Reader) (File, error) {
	if err := db.repo.BeginAttaching(); err != nil {
		return File{}, err
	}
	f, err := db.repo.Files.Add(ctx, name, r)
	return fileOf(f), err
}

// OpenFile opens a file's bytes, which have been checked against their hash. If this copy lacks them, it first fetches
// them into its cache. The error may wrap ErrFileNotSent, ErrFileLost, ErrUnreachable or ErrHostDamaged.
func (db *DB) OpenFile(ctx context.Context, f File) (io.ReadSeekCloser, error) {
	stored, err := f.stored()
	if err != nil {
		return nil, err
	}
	r, err := db.fetcher().Open(ctx, stored)
	if err != nil {
		return nil, err
	}
	return r, nil
}

// HasFile reports whether this copy has a file, so that OpenFile needs no host.
func (db *DB) HasFile(f File) (bool, error) {
	stored, err := f.stored()
	if err != nil {
		return false, err
	}
	place, err := db.repo.Files.Find(stored)
	return place != filestore.Absent, err
}

func (db *DB) fetcher() *ship.Fetcher {
	return &ship.Fetcher{Repo: db.repo, Dial: func(ctx context.Context, name string) (*remote.Client, error) {
		return dial.Host(ctx, db.repo, name, nil)
	}}
}

// sqlFiles carries out attach and writefile for one session.
type sqlFiles struct {
	db      *DB
	fetcher *ship.Fetcher
}

func (s *sqlFiles) Attach(ctx context.Context, path string) (value.Value, error) {
	if err := s.db.repo.BeginAttaching(); err != nil {
		return value.Value{}, err
	}
	f, err := s.db.repo.Files.AddPath(ctx, path)
	return f.Value(), err
}

func (s *sqlFiles) Write(ctx context.Context, path string, cell value.Value) (int64, error) {
	if cell.Class() == value.ClassBlob {
		return int64(len(cell.Bytes())), writeOut(path, bytes.NewReader(cell.Bytes()))
	}
	f, ok := value.FileOf(cell)
	if !ok {
		return 0, errors.New("it writes a FILE or a BLOB, and this value is neither")
	}
	if s.fetcher == nil {
		s.fetcher = s.db.fetcher()
	}
	r, err := s.fetcher.Open(ctx, f)
	if err != nil {
		return 0, err
	}
	defer r.Close()
	return f.Size, writeOut(path, r)
}

// writeOut writes a file whole or not at all, and makes its folder if need be.
func writeOut(path string, r io.Reader) error {
	if slices.ContainsFunc(strings.Split(filepath.ToSlash(path), "/"), func(part string) bool { return strings.EqualFold(part, Folder) }) {
		return fmt.Errorf("%s is among a database's own files", path)
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not an ordinary file: give the name of the file to write", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	draft := filepath.Join(filepath.Dir(path), ".tabletrail-"+rand.Text()+".tmp")
	defer os.Remove(draft)
	err := disk.WriteNew(disk.OS, draft, func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	})
	if err != nil {
		return err
	}
	return os.Rename(draft, path)
}
