// Package filestore keeps the bytes of FILE cells on a laptop, each under its SHA-256.
//
//	held/XX/HASH   what the survey's home may lack. Nothing here is ever dropped
//	crc/HASH       the CRC-32 of a held file, by which a bad bit is found
//	cache/HASH     what can be fetched again. The least recently used goes when there is too much
//	cache/HASH.part  the start of a download
//	damaged/HASH   what a repair has given up, for people to look at
//
// A file is whole and synced before it gets its name, and is checked against its hash whenever it is opened. Any number
// of processes may use one folder.
package filestore

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/value"
)

var (
	// ErrAbsent means that the store doesn't have a file.
	ErrAbsent = errors.New("not on this laptop")
	// ErrDamaged means that bytes don't have the size and the hash that their cell gives.
	ErrDamaged = errors.New("its bytes don't match its hash")
)

// A Store is safe for concurrent use. It makes its folder only when it is first written to.
type Store struct {
	// MayEvict, if it is set before first use, says whether the cache may drop files now to keep within its limit.
	MayEvict func() bool
	// Ban may be replaced before first use.
	Ban Ban

	fs      disk.FS
	dir     string
	tempDir func() string
	cache   cache
}

// New returns the store in dir. tempDir gives a folder on the same disk, and limit the most bytes of the cache.
func New(fsys disk.FS, dir string, tempDir func() string, limit func() int64) *Store {
	none := func(value.File) (bool, bool) { return false, false }
	return &Store{Ban: none, fs: fsys, dir: dir, tempDir: tempDir, cache: cache{limit: limit}}
}

// A Place is where in the store a file is.
type Place int

// The places.
const (
	Absent Place = iota
	Cached
	Held
)

func (s *Store) folder(p Place) string {
	if p == Held {
		return filepath.Join(s.dir, "held")
	}
	return filepath.Join(s.dir, "cache")
}

func (s *Store) path(p Place, f value.File) string {
	name := hex.EncodeToString(f.Sum[:])
	if p == Held {
		return filepath.Join(s.folder(p), name[:2], name)
	}
	return filepath.Join(s.folder(p), name)
}

// searchOrder finds a file even if another process moves it meanwhile.
var searchOrder = [...]Place{Held, Cached, Held}

// Find returns where a file is, without reading it.
func (s *Store) Find(f value.File) (Place, error) {
	for _, p := range searchOrder {
		if _, _, err := s.fs.Stat(s.path(p, f)); !errors.Is(err, fs.ErrNotExist) {
			return p, err
		}
	}
	return Absent, nil
}

// HeldAs returns the held file that has a hash, without its name, and reports whether there is one.
func (s *Store) HeldAs(sum [sha256.Size]byte) (f value.File, held bool, err error) {
	f.Sum = sum
	if f.Size, _, err = s.fs.Stat(s.path(Held, f)); errors.Is(err, fs.ErrNotExist) {
		return f, false, nil
	}
	return f, err == nil, err
}

// HoldsAny reports whether any file is held.
func (s *Store) HoldsAny() (bool, error) {
	for _, err := range s.All(Held) {
		return err == nil, err
	}
	return false, nil
}

// IsUnused reports whether the store has never been written to.
func (s *Store) IsUnused() bool {
	_, err := s.fs.ReadDir(s.dir)
	return errors.Is(err, fs.ErrNotExist)
}

// Add holds the bytes of r durably, and returns the file that they are. It refuses an invitation, and this user's keys.
func (s *Store) Add(ctx context.Context, name string, r io.Reader) (value.File, error) {
	f := value.File{Name: value.CleanFileName(name)}
	peeking := bufio.NewReaderSize(r, MarkedWithin)
	start, err := peeking.Peek(MarkedWithin)
	if IsInvitation(start) {
		err = fmt.Errorf("%s: %w", name, errInvitation)
	} else if refusal := checkNoCopyOfKeys(start); refusal != nil {
		err = fmt.Errorf("%s: %w", name, refusal)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return f, err
	}
	hash := sha256.New()
	temp := filepath.Join(s.tempDir(), "attach-"+rand.Text())
	err = disk.WriteNew(s.fs, temp, func(w io.Writer) (err error) {
		f.Size, err = io.Copy(io.MultiWriter(w, hash), interruptible{ctx, io.LimitReader(peeking, value.MaxFileSize+1)})
		if err == nil {
			err = checkSize(name, f.Size)
		}
		return err
	})
	if err != nil {
		return f, err
	}
	hash.Sum(f.Sum[:0])
	if err := s.RequireShown(f); err != nil {
		return f, errors.Join(fmt.Errorf("%w, and the same bytes can't be attached again", err), s.fs.RemoveAll(temp))
	}
	if err := s.move(temp, Held, f); err != nil {
		return f, errors.Join(err, s.fs.RemoveAll(temp))
	}
	return f, s.fs.RemoveAll(s.path(Cached, f))
}

// AddPath is Add for one of the machine's own files.
func (s *Store) AddPath(ctx context.Context, path string) (value.File, error) {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not an ordinary file", path)
	}
	if err == nil {
		err = cmp.Or(checkSize(path, info.Size()), CheckNotSetting(path))
	}
	if err != nil {
		return value.File{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return value.File{}, err
	}
	defer file.Close()
	return s.Add(ctx, filepath.Base(path), file)
}

func checkSize(name string, size int64) error {
	if size > value.MaxFileSize {
		return fmt.Errorf("%s has more than %d GiB, which is the most for a FILE", name, value.MaxFileSize>>30)
	}
	return nil
}

// move gives a synced file its name in a place. Only a held file's name is made durable.
func (s *Store) move(from string, p Place, f value.File) error {
	to := s.path(p, f)
	if err := s.makeFolder(filepath.Dir(to)); err != nil {
		return err
	}
	if err := s.fs.Rename(from, to); err != nil {
		return err
	}
	if p == Held {
		_ = s.keepCRC(f) // only a repair would miss it
		return disk.SyncMove(s.fs, from, to)
	}
	_ = s.fs.Touch(to) // it only goes sooner
	return s.makeRoom(f)
}

// makeFolder makes a folder durably, once in each process.
func (s *Store) makeFolder(dir string) error {
	if _, done := s.cache.folders.Load(dir); done || dir == filepath.Dir(s.dir) {
		return nil
	}
	if err := s.makeFolder(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := disk.MkdirAll(s.fs, dir); err != nil {
		return err
	}
	s.cache.folders.Store(dir, true)
	return nil
}

// Hold keeps a file from being dropped, and reports whether the store has it.
func (s *Store) Hold(f value.File) (bool, error) {
	p, err := s.Find(f)
	if p != Cached || err != nil {
		return p == Held, err
	}
	if err = s.move(s.path(Cached, f), Held, f); errors.Is(err, fs.ErrNotExist) {
		p, err = s.Find(f)
		return p == Held, err
	}
	return err == nil, err
}

// Release moves a held file to the cache.
func (s *Store) Release(f value.File) error {
	s.dropCRC(f)
	if err := s.move(s.path(Held, f), Cached, f); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Remove removes a file from one place.
func (s *Store) Remove(p Place, f value.File) error {
	if p == Held {
		s.dropCRC(f)
	}
	return s.fs.RemoveAll(s.path(p, f))
}

// SetAside moves a damaged file out of its place, and returns where it is kept.
func (s *Store) SetAside(p Place, f value.File) (string, error) {
	to := filepath.Join(s.dir, "damaged", hex.EncodeToString(f.Sum[:]))
	if err := disk.MkdirAll(s.fs, filepath.Dir(to)); err != nil {
		return "", err
	}
	if err := s.fs.Rename(s.path(p, f), to); err != nil {
		return "", err
	}
	s.dropCRC(f)
	return to, disk.SyncMove(s.fs, s.path(p, f), to)
}

// A Reader reads a file that has been checked.
type Reader struct {
	*io.SectionReader
	io.Closer
}

// Open checks a file and opens it. The error may wrap ErrAbsent or ErrDamaged.
func (s *Store) Open(ctx context.Context, f value.File) (*Reader, error) {
	failure := fmt.Errorf("%s is %w", f, ErrAbsent)
	for _, p := range searchOrder {
		r, err := s.open(ctx, s.path(p, f), f)
		switch {
		case err == nil && p == Cached:
			_ = s.fs.Touch(s.path(p, f)) // it only goes sooner
			return r, nil
		case errors.Is(err, ErrDamaged):
			failure = fmt.Errorf("%s is damaged on this laptop: %w", f, err)
		case !errors.Is(err, fs.ErrNotExist):
			return r, err
		}
	}
	return nil, failure
}

// Check is Open for a file in one place, that is not going to be read.
func (s *Store) Check(ctx context.Context, p Place, f value.File) error {
	r, err := s.open(ctx, s.path(p, f), f)
	if err != nil {
		return err
	}
	return r.Close()
}

func (s *Store) open(ctx context.Context, path string, f value.File) (*Reader, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	if err := Match(f, interruptible{ctx, io.NewSectionReader(file, 0, f.Size+1)}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Reader{io.NewSectionReader(file, 0, f.Size), file}, nil
}

// Match reads r to its end, and returns ErrDamaged unless that was f.
func Match(f value.File, r io.Reader) error {
	hash := sha256.New()
	size, err := io.Copy(hash, r)
	if err == nil && (size != f.Size || [sha256.Size]byte(hash.Sum(nil)) != f.Sum) {
		return ErrDamaged
	}
	return err
}

// All yields the files in a place, without their names. It lists one folder at a time.
func (s *Store) All(p Place) iter.Seq2[value.File, error] {
	return func(yield func(value.File, error) bool) {
		folders := []string{""}
		var err error
		if p == Held {
			folders, err = s.list(s.folder(p))
		}
		for _, folder := range folders {
			var entries []entry
			if entries, err = s.entries(filepath.Join(s.folder(p), folder)); err != nil {
				break
			}
			for _, e := range entries {
				if e.whole && !yield(e.file, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(value.File{}, err)
		}
	}
}

// interruptible ends a long read once its context is done.
type interruptible struct {
	ctx context.Context
	io.Reader
}

func (r interruptible) Read(b []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	return r.Reader.Read(b)
}
