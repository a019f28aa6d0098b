package filestore

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/value"
)

const (
	partSuffix = ".part"
	// leastWeight is what a small file counts for, which bounds the cache's number of files too.
	leastWeight = 32 << 10
	// The cache is listed again once a process has added this share of the limit, since others may be adding too.
	// A full one is brought down by as much.
	slack = 16
)

// cache is what one process knows of the folder.
type cache struct {
	limit   func() int64
	folders sync.Map

	mu sync.Mutex
	// room is how much may be added before the next listing.
	room int64
}

// Weight returns how much of the cache a file takes.
func Weight(f value.File) int64 { return max(f.Size, leastWeight) }

// Limit returns the most that the cache holds.
func (s *Store) Limit() int64 { return s.cache.limit() }

type entry struct {
	file  value.File
	path  string
	whole bool
	used  time.Time
}

func (s *Store) list(dir string) ([]string, error) {
	names, err := s.fs.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, ".") }), err
}

// entries lists a folder, and passes over what is not the store's.
func (s *Store) entries(dir string) (entries []entry, err error) {
	names, err := s.list(dir)
	for _, name := range names {
		e := entry{path: filepath.Join(dir, name), whole: !strings.HasSuffix(name, partSuffix)}
		sum, _ := hex.DecodeString(strings.TrimSuffix(name, partSuffix))
		if len(sum) != len(e.file.Sum) {
			continue
		}
		copy(e.file.Sum[:], sum)
		if e.file.Size, e.used, err = s.fs.Stat(e.path); err == nil {
			entries = append(entries, e)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		err = nil
	}
	return entries, err
}

// makeRoom keeps the cache within its limit after a file was added. That one stays, even if it is larger.
func (s *Store) makeRoom(added value.File) error {
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	if s.cache.room -= Weight(added); s.cache.room >= 0 {
		return nil
	}
	return s.trim(added)
}

// Trim brings the cache within its limit.
func (s *Store) Trim() error {
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	return s.trim(value.File{})
}

func (s *Store) trim(spared value.File) error {
	entries, err := s.entries(s.folder(Cached))
	if err != nil {
		return err
	}
	limit := s.Limit()
	var weight int64
	for _, e := range entries {
		weight += Weight(e.file)
	}
	target := weight
	if weight > limit && (s.MayEvict == nil || s.MayEvict()) {
		target = limit - limit/slack
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return a.used.Compare(b.used) })
	for _, e := range entries {
		if weight > target && e.file.Sum != spared.Sum && s.drop(e) == nil { // Windows keeps one that is open
			weight -= Weight(e.file)
		}
	}
	s.cache.room = min(limit-weight, limit/slack)
	return nil
}

// Room returns how much may be fetched at once without any of it being dropped for the rest.
func (s *Store) Room() int64 { return s.Limit() - s.Limit()/slack }

// LimitFor returns the least limit that leaves so much Room.
func LimitFor(room int64) int64 { return room + room/(slack-1) }

// Refresh makes a cached file the last to be dropped.
func (s *Store) Refresh(f value.File) { _ = s.fs.Touch(s.path(Cached, f)) }

// DropParts removes the downloads that were cut short.
func (s *Store) DropParts() error {
	entries, err := s.entries(s.folder(Cached))
	for _, e := range entries {
		if e.whole {
			continue
		}
		if failure := s.drop(e); !errors.Is(failure, disk.ErrLocked) {
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// drop removes an entry of the cache, unless it may be a download that is going on.
func (s *Store) drop(e entry) error {
	if !e.whole {
		unlock, err := s.fs.TryLock(s.downloadLock(e.file))
		if err != nil {
			return err
		}
		defer unlock()
	}
	return s.fs.RemoveAll(e.path)
}

func (s *Store) downloadLock(f value.File) string {
	return filepath.Join(s.dir, fmt.Sprintf("download-%02x.lock", f.Sum[0]))
}

// A Download writes a file's bytes from an offset to its end, in order.
type Download func(w io.Writer, from int64) error

// Receive puts a file in a place, unless the store has it whole by then. It goes on from where an earlier download
// was cut. The error wraps ErrDamaged if the download gave other bytes.
func (s *Store) Receive(ctx context.Context, p Place, f value.File, download Download) error {
	if _, isDestroyed := s.Ban(f); isDestroyed {
		return fmt.Errorf("%s %w", f, ErrErased)
	}
	if err := s.makeFolder(s.folder(Cached)); err != nil {
		return err
	}
	unlock, err := s.fs.Lock(ctx, s.downloadLock(f))
	if err != nil {
		return err
	}
	defer unlock()
	if s.Check(ctx, Held, f) == nil || p == Cached && s.Check(ctx, Cached, f) == nil {
		return nil
	}
	part := s.path(Cached, f) + partSuffix
	resumed, err := s.complete(ctx, part, f, download)
	if errors.Is(err, ErrDamaged) && resumed { // a power cut may have spoilt the start
		_, err = s.complete(ctx, part, f, download)
	}
	if err != nil {
		return err
	}
	return s.move(part, p, f)
}

// complete downloads the rest of a part, and removes it if it is then not the file.
func (s *Store) complete(ctx context.Context, part string, f value.File, download Download) (resumed bool, err error) {
	file, err := s.fs.Edit(part)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.fs.Create(part)
	}
	if err != nil {
		return false, err
	}
	size, err := file.Size()
	if err == nil {
		err = fill(ctx, file, min(size, f.Size), f, download)
	}
	if err = errors.Join(err, file.Close()); errors.Is(err, ErrDamaged) {
		err = errors.Join(err, s.fs.RemoveAll(part))
	}
	return size > 0, err
}

func fill(ctx context.Context, file disk.File, from int64, f value.File, download Download) error {
	if err := download(io.NewOffsetWriter(file, from), from); err != nil {
		return err
	}
	// An earlier try's sync may have failed, and no later one saves those bytes unless they are written again.
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), interruptible{ctx, io.NewSectionReader(file, 0, from)}); err != nil {
		return err
	}
	if err := Match(f, interruptible{ctx, io.NewSectionReader(file, 0, f.Size+1)}); err != nil {
		return err
	}
	return file.Sync()
}
