package attached

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// Functions carry out attach and writefile for one session.
type Functions struct {
	laptop  *laptop.Laptop
	fetcher *ship.Fetcher
}

// NewFunctions returns those of a new session.
func NewFunctions(l *laptop.Laptop) *Functions { return &Functions{laptop: l} }

// Reset has a host that failed the last script asked again.
func (s *Functions) Reset() { s.fetcher = nil }

// Attach copies a file into the database, and returns its cell.
func (s *Functions) Attach(ctx context.Context, path string) (value.Value, error) {
	if err := s.laptop.Repo.BeginAttaching(); err != nil {
		return value.Value{}, err
	}
	f, err := s.laptop.Repo.Files.AddPath(ctx, path)
	return f.Value(), err
}

// Write puts the bytes of a FILE or a BLOB in a file, and returns how many they are.
func (s *Functions) Write(ctx context.Context, path string, cell value.Value) (int64, error) {
	if cell.Class() == value.ClassBlob {
		return int64(len(cell.Bytes())), writeOut(path, bytes.NewReader(cell.Bytes()))
	}
	f, ok := value.FileOf(cell)
	if !ok {
		return 0, errors.New("it writes a FILE or a BLOB, and this value is neither")
	}
	if s.fetcher == nil {
		s.fetcher = s.laptop.Fetcher()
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
	if slices.ContainsFunc(strings.Split(filepath.ToSlash(path), "/"), func(part string) bool { return strings.EqualFold(part, repo.Folder) }) {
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
	return disk.PutInPlace(disk.OS, draft, path)
}
