package hosts_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// guardSpecies makes Ana the curator of a locked table.
func guardSpecies(p apitest.Person) {
	p.Exec("CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('coot')")
	must.Do(p.DB.SetRules(p.Context(), map[string]string{"curators": "ana@example.org", "locked": "species"}))
	p.Sync()
}

func TestWorkThatIsSavedDuringAMoveIsCopiedOrRefused(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var beforeSwap atomic.Pointer[func()]
	anasEndpoint := apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if interrupt := beforeSwap.Load(); interrupt != nil && r.Header.Get("If-Match") != "" && r.Method == http.MethodPut {
			(*interrupt)()
		}
		bucket.ServeHTTP(w, r)
	}))
	next := filepath.Join(t.TempDir(), "new")
	ana := apitest.Founder(t, "s3://surveys/rivers", anasEndpoint)
	guardSpecies(ana)
	ana.AddRemote("new", next)
	ana.SyncWith("new")
	ben, caz := apitest.CloneAs(t, "ben", "s3://surveys/rivers", apitest.Serve(t, bucket)), apitest.CloneAs(t, "caz", next, "")
	ben.NameAddress("origin")
	beforeSwap.Store(new(sync.OnceFunc(func() {
		ben.Exec("UPDATE t SET note = 'ben' WHERE k = 'a'")
		ben.Sync()
		wantClosed(caz, "origin")
	})))
	must.Do(ana.DB.SetHome(t.Context(), "new", tabletrail.HomeOptions{}))
	apitest.CloneAs(t, "dev", next, "").WantAnswer("SELECT note FROM t WHERE k = 'a'", "ben")
}

func TestAnEmptyHostReplacesALostHomeWhenACarrierCannot(t *testing.T) {
	dir := t.TempDir()
	host := filepath.Join(dir, "host")
	drive := filepath.Join(dir, "drive")
	next := filepath.Join(dir, "new")
	ana := apitest.Founder(t, host, "")
	guardSpecies(ana)
	ana.AddRemote("drive", drive)
	ana.SyncWith("drive")
	ben := apitest.CloneAs(t, "ben", drive, "")
	ben.Exec("DELETE FROM species; UPDATE t SET note = 'ben' WHERE k = 'a'")
	ben.SyncWith("origin")
	ana.SyncWith("drive")
	must.Do(errors.Join(os.RemoveAll(host), ana.DB.RemoveRemote("origin")))
	force := tabletrail.HomeOptions{Force: true}
	if err := ana.DB.SetHome(t.Context(), "drive", force); err == nil || !strings.Contains(err.Error(), "name an empty host") {
		t.Fatal(err)
	}
	ana.AddRemote("new", next)
	must.Do(ana.DB.SetHome(t.Context(), "new", force))
	ana.SyncWith("new")
	dev := apitest.CloneAs(t, "dev", next, "")
	dev.WantAnswer("SELECT note || (SELECT count(*) FROM species) FROM t WHERE k = 'a'", "ben1")
	dev.WantAnswer("SELECT group_concat(author) FROM trail_held", "ben <ben@example.org>")
}

func TestALaptopThatWasClonedFromAStickKeepsItWhenGivenTheHome(t *testing.T) {
	dir := t.TempDir()
	host, stick := filepath.Join(dir, "host"), filepath.Join(dir, "stick")
	ana := apitest.Founder(t, host, "")
	ana.AddRemote("stick", stick)
	ana.SyncWith("stick")
	ben, caz := apitest.CloneAs(t, "ben", stick, ""), apitest.CloneAs(t, "caz", stick, "")
	for _, p := range []apitest.Person{ben, caz} {
		p.Exec("UPDATE t SET note = hex(randomblob(8)) WHERE k = 'a'")
		p.SyncWith("origin")
	}
	ben.SyncWith("origin")
	must.Do(ben.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &host}))
	ben.SyncWith("origin")
	ben.WantAnswer("SELECT group_concat(author) FROM trail_held", "caz <caz@example.org>")
	ben.WantRole("carrier", false)
	if err := ana.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &stick}); err == nil || !strings.Contains(err.Error(), "a carrier of this survey") {
		t.Error(err)
	}
}
