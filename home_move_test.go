package tabletrail_test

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
)

// guardSpecies makes Ana the curator of a locked table.
func (p person) guardSpecies() {
	p.exec("CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('coot')")
	check(p.db.SetRules(p.Context(), map[string]string{"curators": "ana@example.org", "locked": "species"}))
	p.sync()
}

func TestWorkThatIsSavedDuringAMoveIsCopiedOrRefused(t *testing.T) {
	_, bucket := newBucket(t)
	var beforeSwap atomic.Pointer[func()]
	anasEndpoint := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if interrupt := beforeSwap.Load(); interrupt != nil && r.Header.Get("If-Match") != "" && r.Method == http.MethodPut {
			(*interrupt)()
		}
		bucket.ServeHTTP(w, r)
	}))
	next := filepath.Join(t.TempDir(), "new")
	ana := founder(t, "s3://surveys/rivers", anasEndpoint)
	ana.guardSpecies()
	ana.addRemote("new", next)
	ana.syncWith("new")
	ben, caz := cloneAs(t, "ben", "s3://surveys/rivers", serve(t, bucket)), cloneAs(t, "caz", next, "")
	beforeSwap.Store(new(sync.OnceFunc(func() {
		ben.exec("UPDATE t SET note = 'ben' WHERE k = 'a'")
		ben.sync()
		caz.wantClosed("origin")
	})))
	check(ana.db.SetHome(t.Context(), "new", tabletrail.HomeOptions{}))
	cloneAs(t, "dev", next, "").wantAnswer("SELECT note FROM t WHERE k = 'a'", "ben")
}

func TestAnEmptyHostReplacesALostHomeWhenACarrierCannot(t *testing.T) {
	dir := t.TempDir()
	host := filepath.Join(dir, "host")
	drive := filepath.Join(dir, "drive")
	next := filepath.Join(dir, "new")
	ana := founder(t, host, "")
	ana.guardSpecies()
	ana.addRemote("drive", drive)
	ana.syncWith("drive")
	ben := cloneAs(t, "ben", drive, "")
	ben.exec("DELETE FROM species; UPDATE t SET note = 'ben' WHERE k = 'a'")
	ben.syncWith("origin")
	ana.syncWith("drive")
	check(errors.Join(os.RemoveAll(host), ana.db.RemoveRemote("origin")))
	force := tabletrail.HomeOptions{Force: true}
	if err := ana.db.SetHome(t.Context(), "drive", force); err == nil || !strings.Contains(err.Error(), "name an empty host") {
		t.Fatal(err)
	}
	ana.addRemote("new", next)
	check(ana.db.SetHome(t.Context(), "new", force))
	ana.syncWith("new")
	dev := cloneAs(t, "dev", next, "")
	dev.wantAnswer("SELECT note || (SELECT count(*) FROM species) FROM t WHERE k = 'a'", "ben1")
	dev.wantAnswer("SELECT group_concat(author) FROM trail_held", "ben <ben@example.org>")
}

func TestALaptopThatWasClonedFromAStickKeepsItWhenGivenTheHome(t *testing.T) {
	dir := t.TempDir()
	host, stick := filepath.Join(dir, "host"), filepath.Join(dir, "stick")
	ana := founder(t, host, "")
	ana.addRemote("stick", stick)
	ana.syncWith("stick")
	ben, caz := cloneAs(t, "ben", stick, ""), cloneAs(t, "caz", stick, "")
	for _, p := range []person{ben, caz} {
		p.exec("UPDATE t SET note = hex(randomblob(8)) WHERE k = 'a'")
		p.syncWith("origin")
	}
	ben.syncWith("origin")
	check(ben.db.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &host}))
	ben.syncWith("origin")
	ben.wantAnswer("SELECT group_concat(author) FROM trail_held", "caz <caz@example.org>")
	ben.wantRole("carrier", false)
	if err := ana.db.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &stick}); err == nil || !strings.Contains(err.Error(), "a carrier of this survey") {
		t.Error(err)
	}
}
