package folder

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
)

// A fat32 is a stick under Linux. A renamed file's entry is empty until the file itself is synced.
type fat32 struct {
	disk.FS
	t *testing.T
	// empty has the files with such an entry, and unsynced the folders that a rename has changed.
	empty, unsynced map[string]bool
}

func (f fat32) Rename(from, to string) error {
	if !isDir(from) && f.holdsData(to) {
		if len(f.empty) > 0 {
			f.t.Errorf("%s is moved while these have only an empty entry: %v", from, f.empty)
		}
		f.empty[to] = true
		f.unsynced[filepath.Dir(from)], f.unsynced[filepath.Dir(to)] = true, true
	}
	return f.FS.Rename(from, to)
}

// holdsData reports whether a name is one that a reader may need, and not that of litter.
func (fat32) holdsData(path string) bool { return filepath.Base(filepath.Dir(path)) != workDir }

func (f fat32) SyncRenamed(path string) error {
	delete(f.empty, path)
	return f.FS.SyncRenamed(path)
}

func (f fat32) SyncDir(dir string) error {
	for file := range f.empty {
		if filepath.Dir(file) == dir {
			f.t.Errorf("%s is saved as an empty file", file)
		}
	}
	delete(f.unsynced, dir)
	return f.FS.SyncDir(dir)
}

func (f fat32) requireSaved() {
	f.t.Helper()
	if len(f.empty)+len(f.unsynced) > 0 {
		f.t.Errorf("a pulled stick would lack the bytes of %q, and the names in %q", slices.Collect(maps.Keys(f.empty)), slices.Collect(maps.Keys(f.unsynced)))
	}
}

func TestFAT32StickCanBePulledAfterAnyCall(t *testing.T) {
	stick := fat32{disk.OS, t, map[string]bool{}, map[string]bool{}}
	b := opened(t, t.TempDir(), Options{FS: stick})
	check(t, b.Put(t.Context(), "packs/1", []byte("pack")), nil)
	stick.requireSaved()
	var version bucket.Version
	for _, text := range []string{"one", "two"} {
		var err error
		version, err = b.Swap(t.Context(), "manifest", version, []byte(text))
		check(t, err, nil)
		stick.requireSaved()
	}

	// A writer that was killed after its rename leaves the rest to whoever relies on the file next.
	stick.empty[b.path("packs/1")] = true
	check(t, b.Put(t.Context(), "packs/1", []byte("pack")), nil)
	stick.empty[b.path("manifest")] = true
	_, err := b.Get(t.Context(), "manifest", bucket.GetOptions{})
	check(t, err, nil)
	stick.requireSaved()
}

// An nfsClient opens a file by the name that it has cached, until it lists that name's folder.
type nfsClient struct {
	disk.FS
	// moved says where the server has a file now.
	moved map[string]string
	// removing is called before each removal.
	removing func(path string)
}

func (c nfsClient) Open(path string) (disk.File, error) {
	if now, ok := c.moved[path]; ok {
		path = now
	}
	return c.FS.Open(path)
}

func (c nfsClient) ReadDir(dir string) ([]string, error) {
	maps.DeleteFunc(c.moved, func(path, _ string) bool { return filepath.Dir(path) == dir })
	return c.FS.ReadDir(dir)
}

func (c nfsClient) RemoveAll(path string) error {
	c.removing(path)
	return c.FS.RemoveAll(path)
}

// Ana's slow swap moves the manifest aside just when Ben has begun to end it.
func TestEndingASlowSwapOnNFSKeepsTheManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		one := bucket.ContentVersion([]byte("one"))
		ana := swap{opened(t, dir, Options{}), "ANA" + conditionOf(one)}
		manifest, aside := ana.path("manifest"), ana.path(ana.aside("manifest"))
		litter := ana.path(lockName + "/.DS_Store")
		check(t, errors.Join(
			os.MkdirAll(ana.path(ana.oldFolder()), 0o777),
			os.WriteFile(manifest, []byte("one"), 0o666),
			os.WriteFile(ana.path(ana.newFile()), []byte("Ana's"), 0o666),
			os.WriteFile(litter, nil, 0o666),
		), nil)

		ben := nfsClient{FS: disk.OS, moved: map[string]string{}}
		ben.removing = func(path string) {
			if path == litter {
				check(t, os.Rename(manifest, aside), nil)
				ben.moved[manifest] = aside
			}
		}
		_, err := opened(t, dir, Options{FS: ben}).Swap(t.Context(), "manifest", one, []byte("Ben's"))
		check(t, err, bucket.ErrConflict)
		goesOnFrom(t, dir, "Ana's")
	})
}

// An smbClient has just missed every file, and remembers that for some time.
type smbClient struct {
	disk.FS
	forgets time.Time
}

func (c smbClient) Open(path string) (disk.File, error) {
	if time.Now().Before(c.forgets) {
		return nil, os.ErrNotExist
	}
	return c.FS.Open(path)
}

func TestRememberedMissOnSMBIsWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		ben := func() *Bucket {
			return opened(t, dir, Options{FS: smbClient{disk.OS, time.Now().Add(5 * time.Second)}})
		}
		for _, name := range []string{"manifest", "packs/1"} {
			began := time.Now()
			_, err := ben().Get(t.Context(), name, bucket.GetOptions{})
			check(t, err, bucket.ErrNotFound)
			if waited := time.Since(began); waited > 0 {
				t.Errorf("it waited %v for %s, which nobody has written", waited, name)
			}

			check(t, opened(t, dir, Options{}).Put(t.Context(), name, []byte("Ana's")), nil)
			_, err = ben().Get(t.Context(), name, bucket.GetOptions{})
			check(t, err, nil)
			_, err = ben().Swap(t.Context(), name, "", []byte("Ben's"))
			check(t, err, bucket.ErrConflict)
		}
	})
}
