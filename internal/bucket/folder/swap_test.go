package folder

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
)

// A share is one laptop's way to a file server at its worst. No lock holds, and a rename onto a file only deletes that file.
type share struct {
	disk.FS
	// step is called before and after each change, and its error is the change's.
	step func() error
}

func (s share) change(do func() error) error {
	if err := s.step(); err != nil {
		return err
	}
	return errors.Join(do(), s.step())
}

func (s share) TryLock(string) (func(), error) { return func() {}, nil }
func (s share) SyncDir(string) error           { return nil }
func (s share) SyncRenamed(string) error       { return nil }
func (s share) CheckUnsynced(string) error     { return nil }
func (s share) CheckShareable(string) error    { return nil }

func (s share) RemoveAll(path string) error {
	return s.change(func() error { return s.FS.RemoveAll(path) })
}

func (s share) Rename(from, to string) error {
	return s.change(func() error {
		if _, err := os.Lstat(from); err == nil && syscall.Unlink(to) == nil {
			return os.ErrNotExist
		}
		return os.Rename(from, to)
	})
}

func (s share) Create(path string) (disk.File, error) {
	f, err := s.FS.Create(path)
	return unsyncedFile{f}, err
}

type unsyncedFile struct{ disk.File }

func (unsyncedFile) Sync() error { return nil }

// drowsy is a laptop that sleeps at any step, and loses requests and answers.
func drowsy(random *rand.Rand) disk.FS {
	return share{disk.OS, func() error {
		time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond))))
		switch random.IntN(30) {
		case 0, 1:
			time.Sleep(time.Duration(random.Int64N(int64(20 * time.Second))))
		case 2:
			return syscall.EIO
		}
		return nil
	}}
}

func manifestOf(t *testing.T, dir string) bucket.Object {
	t.Helper()
	got, err := opened(t, dir, Options{FS: share{FS: disk.OS}}).Get(t.Context(), "manifest", bucket.GetOptions{})
	if err != nil {
		t.Error(err)
	}
	return got
}

func TestSwapsOfSleepersLoseNothing(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			check(t, os.WriteFile(filepath.Join(dir, "manifest"), []byte("start"), 0o666), nil)
			var outcomes, readings sync.Map
			var laptops sync.WaitGroup
			for laptop := range uint64(4) {
				b := opened(t, dir, Options{FS: drowsy(rand.New(rand.NewPCG(seed, laptop)))})
				laptops.Go(func() {
					for n := range 8 {
						old := manifestOf(t, dir)
						readings.Store(string(old.Data), true)
						line := fmt.Sprintf("[%d.%d]", laptop, n)
						_, err := b.Swap(t.Context(), "manifest", old.Version, append(old.Data, line...))
						outcomes.Store(line, err)
					}
				})
			}
			laptops.Wait()
			last := string(manifestOf(t, dir).Data)
			for line, outcome := range outcomes.Range {
				err, _ := outcome.(error)
				if isThere := strings.Contains(last, fmt.Sprint(line)); isThere && bucket.NotApplied(err) || !isThere && err == nil {
					t.Errorf("seed %d: the swap of %s gave %v, and the file ends as %s", seed, line, err, last)
				}
			}
			for reading := range readings.Range {
				if !strings.HasPrefix(last, fmt.Sprint(reading)) {
					t.Errorf("seed %d: somebody read %s, and the file ends as %s", seed, reading, last)
				}
			}
		})
	}
}

// A copy of a folder at one step of a swap is what a killed laptop leaves, and what a backup may hold.
func TestCopyFromAnyStepOfASwapWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "manifest"), []byte("one"), 0o666), nil)
		want := "one"
		b := opened(t, dir, Options{FS: share{disk.OS, func() error {
			if _, err := os.Stat(filepath.Join(dir, "manifest")); err != nil {
				want = "two"
			}
			whole, overlaid := t.TempDir(), t.TempDir()
			check(t, errors.Join(os.CopyFS(whole, os.DirFS(dir)), os.CopyFS(overlaid, os.DirFS(dir))), nil)
			goesOnFrom(t, whole, want)
			check(t, os.WriteFile(filepath.Join(overlaid, "manifest"), []byte("restored"), 0o666), nil)
			_ = os.WriteFile(filepath.Join(overlaid, lockName, ".DS_Store"), nil, 0o666) // if the lock is taken
			goesOnFrom(t, overlaid, "restored")
			return nil
		}}})
		_, err := b.Swap(t.Context(), "manifest", bucket.ContentVersion([]byte("one")), []byte("two"))
		check(t, err, nil)
	})
}

func goesOnFrom(t *testing.T, dir, want string) {
	t.Helper()
	old := manifestOf(t, dir)
	b := opened(t, dir, Options{FS: share{disk.OS, func() error { return nil }}})
	_, err := b.Swap(t.Context(), "manifest", old.Version, []byte("next"))
	stored, _ := os.ReadFile(b.path("manifest"))
	left, _ := b.fs.ReadDir(b.path(lockName))
	if string(old.Data) != want || err != nil || string(stored) != "next" || len(left) > 0 {
		t.Errorf("read %q, want %q; the next swap gave %v, stored %q and left %q", old.Data, want, err, stored, left)
	}
}

func TestRestoreAfterTheComparisonIsKept(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "manifest")
	check(t, os.WriteFile(file, []byte("one"), 0o666), nil)
	steps := 0
	b := opened(t, dir, Options{FS: share{disk.OS, func() error {
		if steps++; steps == 3 { // the lock is taken, and the move is next
			return os.WriteFile(file, []byte("restored"), 0o666)
		}
		return nil
	}}})
	_, err := b.Swap(t.Context(), "manifest", bucket.ContentVersion([]byte("one")), []byte("two"))
	check(t, err, bucket.ErrConflict)
	goesOnFrom(t, dir, "restored")
}

func TestRepeatedPutKeepsTheFile(t *testing.T) {
	b := opened(t, t.TempDir(), Options{FS: share{disk.OS, func() error { return nil }}})
	for range 2 {
		check(t, b.Put(t.Context(), "packs/1", []byte("saved")), nil)
	}
	_, err := b.Get(t.Context(), "packs/1", bucket.GetOptions{})
	check(t, err, nil)
}
