package apitest

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/repo"
)

// UnpackReleased unpacks what a release wrote (see the scripts in testdata/released), and returns its folder.
func UnpackReleased(t *testing.T, archive string) string {
	dir := t.TempDir()
	files := must.Get(zip.OpenReader(filepath.Join(checkout(), "testdata", "released", archive)))
	defer files.Close()
	must.Do(os.CopyFS(dir, files))
	return dir
}

// OpenUnpacked opens one of an archive's laptops, and points its remotes at the folders beside it.
func OpenUnpacked(t *testing.T, dir, laptop string) *tabletrail.DB {
	db := must.Get(tabletrail.Open(filepath.Join(dir, laptop)))
	t.Cleanup(func() { must.Do(db.Close()) })
	r := must.Get(repo.Open(db.Dir(), repo.Options{}))
	defer r.Close()
	must.Do(r.ChangeMetadata(func(n *repo.Metadata) error {
		for name, moved := range n.Remotes {
			moved.URL = filepath.Join(dir, filepath.Base(moved.URL))
			n.Remotes[name] = moved
		}
		return nil
	}))
	return db
}

// OpenReleased returns an archive's first laptop, and its host's folder.
func OpenReleased(t *testing.T, archive string) (db *tabletrail.DB, host string) {
	dir := UnpackReleased(t, archive)
	return OpenUnpacked(t, dir, "laptop"), filepath.Join(dir, "host")
}

// checkout returns the module's folder, which is above that of any test.
func checkout() string {
	for dir := must.Get(os.Getwd()); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	panic("the test runs outside the module")
}
