package hosts_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/single"
	"tabletrail/internal/lab/apitest"
)

// wantClosed commits a new row, which a remote must refuse since it is a copy of the home or a former one.
func wantClosed(p apitest.Person, remote string) {
	p.Helper()
	p.Exec(fmt.Sprintf("INSERT INTO t (k) VALUES ('row %d')", apitest.RowsAdded.Add(1)))
	if _, err := p.DB.Sync(p.Context(), tabletrail.SyncOptions{Remote: remote, Message: "Work"}); !errors.Is(err, tabletrail.ErrClosed) {
		p.Errorf("%s's sync with %s gave %v", p.DB.Author, remote, err)
	}
}

func TestACopyOfTheHomeIsNotTheHomeAndAnotherPathToItIs(t *testing.T) {
	dir := t.TempDir()
	host := filepath.Join(dir, "host")
	moved := filepath.Join(dir, "moved")
	copied := filepath.Join(dir, "copy")
	ana := apitest.Founder(t, host, "")
	must.Do(os.CopyFS(copied, os.DirFS(host)))
	ana.AddRemote("stick", copied)
	ben := apitest.CloneAs(t, "ben", copied, "")
	if s := must.Get(ben.DB.Status(t.Context())); s.Unsaved != 0 || s.Home != "" {
		t.Errorf("a clone of the copy has %d unsaved commits, and the home %q", s.Unsaved, s.Home)
	}
	wantClosed(ben, "origin")
	if s := must.Get(ben.DB.Status(t.Context())); s.Unsaved != 1 || s.Safety() != tabletrail.SafetyLaptopOnly {
		t.Errorf("after a sync with the copy: %d unsaved commits, %s", s.Unsaved, s.Safety())
	}
	wantClosed(ana, "stick")

	must.Do(os.Rename(host, moved))
	ben.AddRemote("town", moved)
	wantClosed(ben, "town")
	ben.NameAddress("town")
	if s := must.Get(ben.DB.Status(t.Context())); s.Home != "town" {
		t.Errorf("once its address is named, the home is %q", s.Home)
	}
	ben.WantRole("town", true)
	must.Do(ana.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &moved}))
	ana.WantRole("origin", true) // his swap has put the address in the home's record
}

func TestOneBucketIsTheHomeAtEachOfItsAddresses(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	_, crews := apitest.NewBucket(t)
	ana := apitest.Founder(t, "s3://surveys/rivers", apitest.Serve(t, bucket))
	ben := apitest.CloneAs(t, "ben", "s3://surveys/rivers", apitest.Serve(t, bucket))
	ben.NameAddress("origin")
	ana.SyncWith("origin")
	ana.Exec("INSERT INTO t (k) VALUES ('x')")
	usual := ana.SyncWith("origin").Requests
	ben.SyncWith("origin")
	ben.Exec("INSERT INTO t (k) VALUES ('y')")
	if report := ben.SyncWith("origin"); !report.Home || report.Requests > usual {
		t.Errorf("at another address: %+v, want the home in %d requests", report, usual)
	}
	must.Do(ben.DB.AddRemote(t.Context(), "crew", "s3://surveys/rivers", apitest.Serve(t, crews)))
	ben.WantRole("crew", false)
}

func TestACopyOfABucketServersFolderIsNotTheHome(t *testing.T) {
	apitest.NewBucket(t)
	town, camp := t.TempDir(), t.TempDir()
	start := func(dir string) (endpoint string, stop func() error) {
		store := must.Get(single.Open(dir))
		return apitest.Serve(t, s3api.New(store, nil)), store.Close
	}
	endpoint, stop := start(town)
	apitest.Founder(t, "s3://surveys/rivers", endpoint)
	must.Do(errors.Join(stop(), os.CopyFS(camp, os.DirFS(town))))
	for range 2 { // each server is started twice
		for dir, isHome := range map[string]bool{town: true, camp: false} {
			endpoint, stop := start(dir)
			ben := apitest.CloneAs(t, "ben", "s3://surveys/rivers", endpoint)
			if isHome {
				ben.NameAddress("origin")
				ben.WantRole("origin", true)
			} else {
				wantClosed(ben, "origin")
			}
			must.Do(stop())
		}
	}
}

func TestASyncThatBeganAtHomeSplitsNothingOnceTheHomeHasMoved(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var beforeSwap atomic.Pointer[func()]
	bensEndpoint := apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match") != "" && r.Method == http.MethodPut {
			if interrupt := beforeSwap.Load(); interrupt != nil {
				(*interrupt)() // a swap that is sent again waits for it too
			}
		}
		bucket.ServeHTTP(w, r)
	}))
	ana := apitest.Founder(t, "s3://surveys/rivers", apitest.Serve(t, bucket))
	ben := apitest.CloneAs(t, "ben", "s3://surveys/rivers", bensEndpoint)
	ben.NameAddress("origin")
	ana.Exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
	ana.Sync()
	next := filepath.Join(t.TempDir(), "new")
	ana.AddRemote("new", next)
	ana.SyncWith("new")
	ben.Exec("UPDATE t SET note = 'ben'")
	beforeSwap.Store(new(sync.OnceFunc(func() { must.Do(ana.DB.SetHome(t.Context(), "new", tabletrail.HomeOptions{})) })))
	if _, err := ben.DB.Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"}); err == nil || !strings.Contains(err.Error(), "has just been moved") {
		t.Fatal(err)
	}
	wantClosed(ben, "origin")
	must.Do(ben.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &next, Endpoint: new("")}))
	ben.SyncWith("origin")
	ana.SyncWith("new")
	ana.WantAnswer("SELECT group_concat(note) || ' ' || (SELECT count(*) FROM trail_held) FROM t WHERE n > 0", "ana,ben,ben 1")
}

func TestRecoveryLeavesEachHostItsRole(t *testing.T) {
	for name, spoil := range map[string]func(host, backup string){
		"restored": func(host, backup string) {
			must.Do(errors.Join(os.RemoveAll(host), os.CopyFS(host, os.DirFS(backup))))
		},
		"emptied":            func(host, _ string) { must.Do(errors.Join(os.RemoveAll(host), os.Mkdir(host, 0o777))) },
		"without a manifest": func(host, _ string) { must.Do(os.Remove(filepath.Join(host, "manifest"))) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			ana := apitest.Founder(t, filepath.Join(dir, "origin"), "")
			ana.AddRemote("stick", filepath.Join(dir, "stick"))
			for _, remote := range []string{"stick", "origin"} {
				host, isHome := filepath.Join(dir, remote), remote == "origin"
				ana.WantRole(remote, isHome)
				must.Do(os.CopyFS(host+".old", os.DirFS(host)))
				ana.WantRole(remote, isHome)
				spoil(host, host+".old")
				must.Get(ana.DB.RecoverRemote(t.Context(), remote))
				ana.WantRole(remote, isHome)
				must.Do(os.Rename(host, host+".moved"))
				ben := apitest.CloneAs(t, "ben", host+".moved", "")
				if err := ben.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{Also: true}); (err == nil) != isHome {
					t.Errorf("naming the new address of %s as the home's gave %v", remote, err)
				}
				ben.WantRole("origin", isHome)
				must.Do(os.Rename(host+".moved", host))
			}
		})
	}
}

func TestWorkThatHadLandedIsNotJudgedAgainAfterARecovery(t *testing.T) {
	host := filepath.Join(t.TempDir(), "host")
	ana := apitest.Founder(t, host, "")
	must.Do(ana.DB.SetRules(t.Context(), map[string]string{"curators": "ana@example.org", "most-rows": "1"}))
	ana.Sync()
	ben, caz := apitest.CloneAs(t, "ben", host, ""), apitest.CloneAs(t, "caz", host, "")
	must.Do(os.CopyFS(host+".old", os.DirFS(host)))
	for _, key := range []string{"a", "b"} {
		ben.Exec("DELETE FROM t WHERE k = '" + key + "'")
		ben.Sync()
	}
	ana.Sync()
	must.Do(errors.Join(os.RemoveAll(host), os.Rename(host+".old", host)))
	must.Get(ana.DB.RecoverRemote(t.Context(), ""))
	caz.WantRole("origin", true)
	ben.Sync()
	ben.WantAnswer("SELECT group_concat(k) || (SELECT count(*) FROM trail_held) FROM t WHERE n > 0", "c0")

	ben.Exec("DELETE FROM t")
	if report := ben.SyncWith("origin"); report.Outcome != tabletrail.InReview {
		t.Errorf("new work is not judged: %+v", report)
	}
}

func TestMovingTheHome(t *testing.T) {
	dir := t.TempDir()
	old, next := filepath.Join(dir, "old"), filepath.Join(dir, "new")
	ana := apitest.Founder(t, old, "")
	must.Do(ana.DB.SetRule(t.Context(), "curators", "ana@example.org"))
	ana.Sync()
	ben, caz := apitest.CloneAs(t, "ben", old, ""), apitest.CloneAs(t, "caz", old, "")
	ana.Exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
	ana.Sync()
	ben.Exec("UPDATE t SET note = 'ben', n = n + 5 WHERE k = 'a'")
	ben.SyncWith("origin")
	ana.AddRemote("new", next)
	ben.AddRemote("new", next)
	if err := ana.DB.SetHome(t.Context(), "new", tabletrail.HomeOptions{}); err == nil || !strings.Contains(err.Error(), "sync with it first") {
		t.Errorf("an empty host: %v", err)
	}
	ana.WantRole("new", false)
	if err := ana.DB.SetHome(t.Context(), "new", tabletrail.HomeOptions{}); err == nil || !strings.Contains(err.Error(), "has not taken") {
		t.Errorf("a host with work that no rule has judged: %v", err)
	}
	ana.SyncWith("origin")
	if err := ben.DB.SetHome(t.Context(), "new", tabletrail.HomeOptions{}); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Errorf("somebody who is no curator: %v", err)
	}
	must.Do(ana.DB.SetHome(t.Context(), "new", tabletrail.HomeOptions{}))

	// Caz has not heard of it. The old home refuses her work, until she follows it.
	caz.Exec("UPDATE t SET n = n + 100 WHERE k = 'b'")
	wantClosed(caz, "origin")
	wantClosed(ben, "origin")
	must.Do(caz.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &next}))
	caz.WantRole("origin", true)
	ben.WantRole("new", true)
	for _, p := range []apitest.Person{ben, caz, apitest.CloneAs(t, "dev", next, "")} {
		p.WantAnswer("SELECT group_concat(note || n) FROM t WHERE k IN ('a', 'b')", "ana10,second120")
		p.WantAnswer("SELECT group_concat(author) FROM trail_held", "ben <ben@example.org>")
	}
}

func TestAHomeThatIsGoneIsReplacedOnlyByForceAndGivesWayIfItComesBack(t *testing.T) {
	dir := t.TempDir()
	host := filepath.Join(dir, "host")
	ana := apitest.Founder(t, host, "")
	ben := apitest.CloneAs(t, "ben", host, "")
	ana.AddRemote("stick", filepath.Join(dir, "stick"))
	ana.SyncWith("stick")
	must.Do(os.Rename(host, host+".away"))
	if err := ana.DB.SetHome(t.Context(), "stick", tabletrail.HomeOptions{}); err == nil || !strings.Contains(err.Error(), "can't reach") {
		t.Errorf("without force: %v", err)
	}
	must.Do(ana.DB.SetHome(t.Context(), "stick", tabletrail.HomeOptions{Force: true}))
	ana.WantRole("stick", true)
	must.Do(os.Rename(host+".away", host))
	wantClosed(ana, "origin")
	wantClosed(ben, "origin")
}

func TestANewSurveyWithSeveralRemotesAsksUnlessItStartsAtOrigin(t *testing.T) {
	dir := t.TempDir()
	ana := apitest.Person{T: t, DB: apitest.NewDB(t, apitest.People)}
	ana.AddRemote("town", filepath.Join(dir, "town"))
	ana.AddRemote("stick", filepath.Join(dir, "stick"))
	if _, err := ana.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick", Message: "Work"}); !errors.Is(err, tabletrail.ErrWhichHome) {
		t.Fatal(err)
	}
	must.Do(ana.DB.SetHome(t.Context(), "town", tabletrail.HomeOptions{}))
	ana.WantRole("town", true)
	ana.WantRole("stick", false)
}

// crew returns laptops that share a stick, and one in town.
func crew(t *testing.T, url, endpoint string, names ...string) (town apitest.Person, crew []apitest.Person) {
	town = apitest.Founder(t, url, endpoint)
	stick := filepath.Join(t.TempDir(), "stick")
	for _, name := range names {
		p := apitest.CloneAs(t, name, url, endpoint)
		p.AddRemote("stick", stick)
		p.SyncWith("stick")
		crew = append(crew, p)
	}
	return town, crew
}

func TestAnEditOnTheStickReplacesARowThatHomeHasHeldMeanwhile(t *testing.T) {
	ana, all := crew(t, filepath.Join(t.TempDir(), "host"), "", "ben", "caz")
	ben, caz := all[0], all[1]
	ana.Exec("INSERT INTO t VALUES ('d', 'ana', 1)")
	ana.Sync()
	caz.WantRole("stick", false)
	ben.Exec("INSERT INTO t VALUES ('d', 'ben', 2)")
	ben.SyncWith("stick") // the stick's merge lies between Ben's two commits
	ben.Exec("DELETE FROM t WHERE k = 'd'")
	caz.SyncWith("stick")
	caz.SyncWith("origin")
	caz.WantAnswer("SELECT count(*) FROM trail_held", "1")
	ben.SyncWith("stick")
	caz.SyncWith("stick")
	caz.SyncWith("origin")
	caz.WantAnswer("SELECT note || (SELECT count(*) FROM trail_held) FROM t WHERE k = 'd'", "ana0")
}

func TestAClashThatTheCrewSettledLeavesNothingWaitingAtHome(t *testing.T) {
	for take, want := range map[string]string{"ours": "caz13", "theirs": "ben13"} {
		_, all := crew(t, filepath.Join(t.TempDir(), "host"), "", "ben", "caz")
		ben, caz := all[0], all[1]
		ben.Exec("UPDATE t SET note = 'ben', n = n + 1 WHERE k = 'a'")
		ben.SyncWith("stick")
		caz.Exec("UPDATE t SET note = 'caz', n = n + 2 WHERE k = 'a'")
		if report := caz.SyncWith("stick"); !report.WaitsWhole {
			t.Fatalf("%+v", report)
		}
		must.Get(caz.DB.Pull(t.Context(), "stick", ""))
		caz.Exec("UPDATE trail_conflicts SET take = '" + take + "'")
		caz.SyncWith("stick")
		if report := caz.SyncWith("origin"); report.Outcome != tabletrail.Landed {
			t.Errorf("%s: %+v", take, report)
		}
		caz.WantAnswer("SELECT note || n FROM t WHERE k = 'a'", want)
		caz.WantAnswer("SELECT count(*) FROM trail_held", "0")
	}
}

func TestWorkKeepsItsAuthorThroughTwoCarriers(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		ana, all := crew(t, filepath.Join(t.TempDir(), "host"), "", "ben", "caz", "dev")
		ben, caz := all[0], all[1]
		dev := all[2]
		ana.Exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
		ana.Sync()
		ben.Exec("UPDATE t SET note = 'ben' WHERE k = 'a'")
		ben.SyncWith("stick")
		camp := filepath.Join(t.TempDir(), "camp")
		dev.AddRemote("camp", camp)
		if !isNew {
			dev.SyncWith("camp")
		}
		caz.WantRole("stick", false)
		caz.AddRemote("camp", camp)
		caz.WantRole("camp", false)
		dev.SyncWith("camp")
		if report := dev.SyncWith("origin"); report.Outcome != tabletrail.Landed {
			t.Errorf("%+v", report)
		}
		dev.WantAnswer("SELECT group_concat(substr(branch, 1, 10)) FROM trail_held", "review/ben")
	}
}

func TestAStickThatBeginsWithAnotherBranchCarriesItHome(t *testing.T) {
	host, stick := filepath.Join(t.TempDir(), "host"), filepath.Join(t.TempDir(), "stick")
	ana := apitest.Founder(t, host, "")
	ben := apitest.CloneAs(t, "ben", host, "")
	must.Get(ben.DB.AddBranch(t.Context(), "north", "HEAD"))
	must.Do(ben.DB.Switch(t.Context(), "north", false))
	ben.AddRemote("stick", stick)
	ben.WantRole("stick", false)
	ana.AddRemote("stick", stick)
	ana.SyncWith("stick")
	if carried := ana.SyncWith("origin").Carried; len(carried) != 1 || carried[0].Branch != "north" || carried[0].Author != ben.DB.Author {
		t.Errorf("carried %+v, want Ben's work on north", carried)
	}
}

// The link to home dies at each request in turn.
func TestATripToTownMayBeCutOffAnywhere(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var left atomic.Int64
	endpoint := apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if left.Add(-1) < 0 {
			http.Error(w, "", http.StatusForbidden)
			return
		}
		bucket.ServeHTTP(w, r)
	}))
	for requests, done := int64(0), false; !done; requests++ {
		left.Store(1 << 30)
		ana, all := crew(t, fmt.Sprint("s3://surveys/", requests), endpoint, "ben", "caz")
		for _, p := range []apitest.Person{ana, all[0], all[1], all[0]} {
			p.Exec("UPDATE t SET n = n + 1 WHERE k = 'a'")
			p.SyncWith(map[bool]string{true: "origin", false: "stick"}[p == ana])
		}
		left.Store(requests)
		report, err := all[0].DB.Sync(t.Context(), tabletrail.SyncOptions{})
		done = err == nil && report.Behind == nil
		left.Store(1 << 30)
		if err == nil { // it said that all was saved
			ana.Sync()
			ana.WantAnswer("SELECT n FROM t WHERE k = 'a'", "14")
		}
		all[1].SyncWith("origin")
		all[0].SyncWith("origin")
		all[0].WantAnswer("SELECT n || ' ' || (SELECT count(*) FROM trail_held) FROM t WHERE k = 'a'", "14 0")
	}
}

func TestWorkOnASideBranchIsJudgedWhenItComesToMain(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	ana := apitest.Founder(t, home, "")
	must.Do(ana.DB.SetRules(t.Context(), map[string]string{"curators": "ana@example.org", "locked": "t"}))
	ana.Sync()
	ben := apitest.CloneAs(t, "ben", home, "")
	must.Do(ben.DB.Switch(t.Context(), "lab", true))
	ben.Exec("DELETE FROM t")
	if report := ben.SyncWith("origin"); report.Outcome != tabletrail.Landed {
		t.Errorf("on the side branch: %+v", report)
	}
	must.Do(ben.DB.Switch(t.Context(), "main", false))
	must.Get(ben.DB.Merge(t.Context(), "", "lab"))
	if _, err := ben.DB.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Errorf("the push gave %v", err)
	}
	if report := ben.SyncWith("origin"); !report.ByRule {
		t.Errorf("on main: %+v", report)
	}
}
