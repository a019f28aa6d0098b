package hosts_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// linkedCopy makes a copy of a folder whose files are the very same ones.
func linkedCopy(t *testing.T, dir string) string {
	copied := t.TempDir()
	must.Do(fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		must.Do(err)
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(copied, name), 0o777)
		}
		return os.Link(filepath.Join(dir, name), filepath.Join(copied, name))
	}))
	return copied
}

func TestAPerfectCopyTakesNoWorkByAnyWayToIt(t *testing.T) {
	host := t.TempDir()
	ana := apitest.Founder(t, host, "")
	copied := linkedCopy(t, host)
	wantClosed(apitest.CloneAs(t, "ben", copied, ""), "origin")

	ana.AddRemote("added", copied)
	must.Get(ana.DB.Fetch(t.Context(), "added"))
	wantClosed(ana, "added")

	caz := apitest.CloneAs(t, "caz", host, "")
	caz.NameAddress("origin")
	must.Do(caz.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &copied}))
	wantClosed(caz, "origin")
}

func TestAFormerHomeCannotBeNamedAsAnAddressOfItsCopy(t *testing.T) {
	host := t.TempDir()
	ana := apitest.Founder(t, host, "")
	copied := linkedCopy(t, host)
	must.Do(ana.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &copied}))
	must.Do(ana.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{Force: true}))
	ana.AddRemote("former", host)
	ana.NameAddress("former")
	wantClosed(ana, "former")
}

func TestNoSpellingOfTheHomesAddressAsks(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	endpoint := apitest.Serve(t, bucket)
	apitest.Founder(t, "s3://surveys/rivers", endpoint)
	for _, url := range []string{"s3://surveys/rivers", "S3://surveys//rivers/"} {
		for _, spelled := range []string{endpoint + "/", strings.TrimPrefix(endpoint, "http://"), endpoint + ", " + endpoint} {
			apitest.CloneAs(t, "ben", url, spelled).WantRole("origin", true)
		}
	}
}
