package folder

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
)

func check(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got the error %v, want %v", err, want)
	}
}

func opened(t *testing.T, dir string, o Options) *Bucket {
	b, err := Open(dir, o)
	check(t, err, nil)
	return b
}

func unplugged(t *testing.T, b *Bucket) {
	t.Helper()
	_, getErr := b.Get(t.Context(), "manifest", bucket.GetOptions{})
	_, listErr := b.List(t.Context(), "packs/")
	_, swapErr := b.Swap(t.Context(), "manifest", "", nil)
	for _, err := range []error{getErr, listErr, swapErr, b.Put(t.Context(), "packs/1", nil), b.Delete(t.Context(), "packs/1")} {
		check(t, err, bucket.ErrNotSent)
	}
	if filled, _ := hasEntries(b.dir); filled {
		t.Fatal("something was written where the drive had been")
	}
}

func TestUnpluggedDriveIsNoEmptyRemote(t *testing.T) {
	stick := filepath.Join(t.TempDir(), "stick")
	unplugged(t, opened(t, filepath.Join(stick, "survey"), Options{}))
	unplugged(t, opened(t, stick, Options{Existing: true}))

	b := opened(t, stick, Options{})
	check(t, b.Put(t.Context(), "packs/1", nil), nil)
	check(t, os.Rename(stick, stick+"-away"), nil)
	unplugged(t, b)
	check(t, os.Mkdir(stick, 0o777), nil) // a bare mount point
	unplugged(t, b)
	unplugged(t, opened(t, stick, Options{Existing: true}))
}

func TestMountPoints(t *testing.T) {
	t.Setenv("USER", "ana")
	for dir, want := range map[string]string{
		"/Volumes/STICK": "/Volumes/STICK", "/media/ana/STICK/survey": "/media/ana/STICK", "/run/media/ana/A/b/c": "/run/media/ana/A",
		"/media/usb0/survey": "/media/usb0", "/mnt/share": "/mnt/share", "/home/ana/mnt/x": "",
	} {
		if got := mountPoint(dir); got != want {
			t.Errorf("%s is on %q, want %q", dir, got, want)
		}
	}
}

func TestSyncedFolderIsRefused(t *testing.T) {
	dropbox := t.TempDir()
	check(t, os.Mkdir(filepath.Join(dropbox, ".dropbox.cache"), 0o777), nil)
	_, err := opened(t, filepath.Join(dropbox, "survey"), Options{}).Swap(t.Context(), "manifest", "", nil)
	check(t, err, bucket.ErrDenied)
	if !strings.Contains(err.Error(), "Dropbox") {
		t.Error(err)
	}
}

func TestSwapGivesUpOnAHolderThatIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := opened(t, t.TempDir(), Options{})
		version, err := b.Swap(t.Context(), "manifest", "", []byte("one"))
		check(t, err, nil)
		unlock, err := disk.OS.TryLock(b.path(workDir + "/lock"))
		check(t, err, nil)
		defer unlock()

		for _, allowed := range []time.Duration{time.Second, time.Hour} {
			ctx, cancel := context.WithTimeout(t.Context(), allowed)
			began := time.Now()
			_, err := b.Swap(ctx, "manifest", version, []byte("two"))
			cancel()
			if waited := time.Since(began); waited.Round(time.Second) != min(allowed, lockPatience) {
				t.Errorf("it waited %v of %v", waited, allowed)
			}
			if !bucket.NotApplied(err) || !strings.Contains(err.Error(), "paused") {
				t.Error(err)
			}
			if errors.Is(err, context.DeadlineExceeded) != (allowed < lockPatience) {
				t.Errorf("with %v allowed: %v", allowed, err)
			}
		}
		unlock()
		_, err = b.Swap(t.Context(), "manifest", version, []byte("two"))
		check(t, err, nil)
	})
}

func TestLitterIsIgnoredAndSwept(t *testing.T) {
	b := opened(t, t.TempDir(), Options{})
	check(t, os.Mkdir(b.path(workDir), 0o777), nil)
	for _, name := range []string{".DS_Store", "._manifest", ".work/tmp-old", ".work/tmp-new", "huge"} {
		check(t, os.WriteFile(b.path(name), nil, 0o666), nil)
	}
	check(t, os.Chtimes(b.path(".work/tmp-old"), time.Time{}, time.Now().Add(-48*time.Hour)), nil)
	check(t, os.Truncate(b.path("huge"), bucket.MaxFileSize+1), nil)
	check(t, b.Put(t.Context(), "a", nil), nil)
	_, err := b.Get(t.Context(), "huge", bucket.GetOptions{})
	check(t, err, bucket.ErrTooLarge)
	l, err := b.List(t.Context(), "")
	if left, _ := b.fs.ReadDir(b.path(workDir)); err != nil || len(l.Files) != 2 || !slices.Equal(left, []string{"tmp-new"}) {
		t.Errorf("listed %v, %v; left %q", l.Files, err, left)
	}
}

// A stick records the steps of a write, and can fail one of them.
type stick struct {
	disk.FS
	root   string
	steps  []string
	failAt int
}

type stickFile struct {
	disk.File
	stick *stick
}

func (s *stick) step(what, path string, do func() error) error {
	if path != "" {
		rel, _ := filepath.Rel(s.root, path)
		what += " " + filepath.ToSlash(rel)
	}
	if s.steps = append(s.steps, what); len(s.steps) == s.failAt {
		return syscall.ENOSPC
	}
	return do()
}

func (s *stick) Link(string, string) error { return errors.ErrUnsupported }
func (s *stick) SyncDir(dir string) error {
	return s.step("sync", dir, func() error { return s.FS.SyncDir(dir) })
}
func (s *stick) SyncRenamed(path string) error {
	return s.step("sync renamed", path, func() error { return s.FS.SyncRenamed(path) })
}
func (s *stick) Rename(from, to string) error {
	return s.step("rename", to, func() error { return s.FS.Rename(from, to) })
}
func (s *stick) Create(path string) (disk.File, error) {
	f, err := s.FS.Create(path)
	return stickFile{f, s}, err
}
func (f stickFile) Sync() error { return f.stick.step("sync bytes", "", f.File.Sync) }

func TestWriteIsDurableAndFailsHonestly(t *testing.T) {
	want := []string{
		"sync .", "sync remote", "sync remote", "sync bytes", "rename remote/.work/lock",
		"rename remote/packs/1", "sync renamed remote/packs/1", "sync remote/packs", "sync remote/.work/lock",
	}
	tidied := append(slices.Clone(want), "sync remote/.work")
	for failAt := range len(want) + 1 {
		s := &stick{FS: disk.OS, root: t.TempDir(), failAt: failAt}
		b := opened(t, filepath.Join(s.root, "remote"), Options{})
		b.fs = s
		_, err := b.Swap(t.Context(), "packs/1", "", []byte("whole"))
		data, readErr := os.ReadFile(b.path("packs/1"))
		if (err == nil) != (failAt == 0) || readErr == nil && (bucket.NotApplied(err) || string(data) != "whole") || err == nil && !slices.Equal(s.steps, tidied) {
			t.Errorf("failing step %d of %q: %v, leaving %q", failAt, s.steps, err, data)
		}
	}
}
