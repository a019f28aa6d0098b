package tabletrail_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/single"
)

// founder returns the first laptop of a survey whose home is at an address.
func founder(t *testing.T, url, endpoint string) person {
	ana := person{t, newDB(t, people)}
	ana.db.Author = "ana <ana@example.org>"
	check(ana.db.AddRemote(t.Context(), "origin", url, endpoint))
	ana.wantRole("origin", true)
	return ana
}

func cloneAs(t *testing.T, name, url, endpoint string) person {
	db := must(tabletrail.Clone(t.Context(), url, t.TempDir(), tabletrail.CloneOptions{Endpoint: endpoint}))
	db.Author = name + " <" + name + "@example.org>"
	t.Cleanup(func() { check(db.Close()) })
	return person{t, db}
}

func (p person) addRemote(name, url string) { check(p.db.AddRemote(p.Context(), name, url, "")) }

func (p person) syncWith(remote string) tabletrail.SyncReport {
	p.Helper()
	report, err := p.db.Sync(p.Context(), tabletrail.SyncOptions{Remote: remote, Message: "Work"})
	if err != nil || report.Behind != nil {
		p.Fatalf("%v: %+v", err, report)
	}
	return report
}

var rowsAdded atomic.Int64

// wantRole syncs a new row with a remote, which must be the home or a carrier.
func (p person) wantRole(remote string, home bool) {
	p.Helper()
	p.exec(fmt.Sprintf("INSERT INTO t (k) VALUES ('row %d')", rowsAdded.Add(1)))
	if got := p.syncWith(remote).Home; got != home {
		p.Errorf("%s takes %s for the home: %v", p.db.Author, remote, got)
	}
}

// wantClosed commits a new row, which a remote must refuse since it is a copy of the home or a former one.
func (p person) wantClosed(remote string) {
	p.Helper()
	p.exec(fmt.Sprintf("INSERT INTO t (k) VALUES ('row %d')", rowsAdded.Add(1)))
	if _, err := p.db.Sync(p.Context(), tabletrail.SyncOptions{Remote: remote, Message: "Work"}); !errors.Is(err, tabletrail.ErrClosed) {
		p.Errorf("%s's sync with %s gave %v", p.db.Author, remote, err)
	}
}

func (p person) wantAnswer(query, want string) {
	p.Helper()
	wantAnswers(p.T, p.db, map[string]string{query: want})
}

func TestACopyOfTheHomeIsNotTheHomeAndAnotherPathToItIs(t *testing.T) {
	dir := t.TempDir()
	host := filepath.Join(dir, "host")
	moved := filepath.Join(dir, "moved")
	copied := filepath.Join(dir, "copy")
	ana := founder(t, host, "")
	check(os.CopyFS(copied, os.DirFS(host)))
	ana.addRemote("stick", copied)
	ben := cloneAs(t, "ben", copied, "")
	if s := must(ben.db.Status(t.Context())); s.Unsaved != 0 || s.Home != "" {
		t.Errorf("a clone of the copy has %d unsaved commits, and the home %q", s.Unsaved, s.Home)
	}
	ben.wantClosed("origin")
	if s := must(ben.db.Status(t.Context())); s.Unsaved != 1 || s.Safety() != tabletrail.SafetyLaptopOnly {
		t.Errorf("after a sync with the copy: %d unsaved commits, %s", s.Unsaved, s.Safety())
	}
	ana.wantClosed("stick")

	for _, marker := range must(filepath.Glob(filepath.Join(host, "home", "*"))) {
		check(os.Chmod(marker, 0o660))
	}
	check(os.Rename(host, moved))
	ben.addRemote("town", moved)
	ben.wantRole("town", true)
	check(ana.db.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &moved}))
	ana.wantRole("origin", true)
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func newBucket(t *testing.T) (*single.Store, http.Handler) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	store := must(single.Open(t.TempDir()))
	t.Cleanup(func() { check(store.Close()) })
	return store, s3api.New(store, nil)
}

func TestOneBucketIsTheHomeAtEachOfItsAddresses(t *testing.T) {
	_, bucket := newBucket(t)
	_, crews := newBucket(t)
	ana := founder(t, "s3://surveys/rivers", serve(t, bucket))
	ben := cloneAs(t, "ben", "s3://surveys/rivers", serve(t, bucket))
	ana.syncWith("origin")
	ana.exec("INSERT INTO t (k) VALUES ('x')")
	usual := ana.syncWith("origin").Requests
	ben.syncWith("origin")
	ben.exec("INSERT INTO t (k) VALUES ('y')")
	if report := ben.syncWith("origin"); !report.Home || report.Requests > usual {
		t.Errorf("at another address: %+v, want the home in %d requests", report, usual)
	}
	check(ben.db.AddRemote(t.Context(), "crew", "s3://surveys/rivers", serve(t, crews)))
	ben.wantRole("crew", false)
}

func TestACopyOfABucketServersFolderIsNotTheHome(t *testing.T) {
	newBucket(t)
	town, camp := t.TempDir(), t.TempDir()
	start := func(dir string) (endpoint string, stop func() error) {
		store := must(single.Open(dir))
		return serve(t, s3api.New(store, nil)), store.Close
	}
	endpoint, stop := start(town)
	founder(t, "s3://surveys/rivers", endpoint)
	check(errors.Join(stop(), os.CopyFS(camp, os.DirFS(town))))
	for range 2 { // each server is started twice
		for dir, isHome := range map[string]bool{town: true, camp: false} {
			endpoint, stop := start(dir)
			ben := cloneAs(t, "ben", "s3://surveys/rivers", endpoint)
			if isHome {
				ben.wantRole("origin", true)
			} else {
				ben.wantClosed("origin")
			}
			check(stop())
		}
	}
}

func TestASyncThatBeganAtHomeSplitsNothingOnceTheHomeHasMoved(t *testing.T) {
	_, bucket := newBucket(t)
	var beforeSwap atomic.Pointer[func()]
	bensEndpoint := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match") != "" && r.Method == http.MethodPut {
			if interrupt := beforeSwap.Load(); interrupt != nil {
				(*interrupt)() // a swap that is sent again waits for it too
			}
		}
		bucket.ServeHTTP(w, r)
	}))
	ana := founder(t, "s3://surveys/rivers", serve(t, bucket))
	ben := cloneAs(t, "ben", "s3://surveys/rivers", bensEndpoint)
	ana.exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
	ana.sync()
	next := filepath.Join(t.TempDir(), "new")
	ana.addRemote("new", next)
	ana.syncWith("new")
	ben.exec("UPDATE t SET note = 'ben'")
	beforeSwap.Store(new(sync.OnceFunc(func() { check(ana.db.SetHome(t.Context(), "new", tabletrail.HomeOptions{})) })))
	if _, err := ben.db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"}); err == nil || !strings.Contains(err.Error(), "has just been moved") {
		t.Fatal(err)
	}
	ben.wantClosed("origin")
	check(ben.db.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &next, Endpoint: new("")}))
	ben.syncWith("origin")
	ana.syncWith("new")
	ana.wantAnswer("SELECT group_concat(note) || ' ' || (SELECT count(*) FROM trail_held) FROM t WHERE n > 0", "ana,ben,ben 1")
}

func TestRecoveryLeavesEachHostItsRole(t *testing.T) {
	for name, spoil := range map[string]func(host, backup string){
		"restored": func(host, backup string) {
			check(errors.Join(os.RemoveAll(host), os.CopyFS(host, os.DirFS(backup))))
		},
		"emptied":            func(host, _ string) { check(errors.Join(os.RemoveAll(host), os.Mkdir(host, 0o777))) },
		"without a manifest": func(host, _ string) { check(os.Remove(filepath.Join(host, "manifest"))) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			ana := founder(t, filepath.Join(dir, "origin"), "")
			ana.addRemote("stick", filepath.Join(dir, "stick"))
			for _, remote := range []string{"stick", "origin"} {
				host, isHome := filepath.Join(dir, remote), remote == "origin"
				ana.wantRole(remote, isHome)
				check(os.CopyFS(host+".old", os.DirFS(host)))
				ana.wantRole(remote, isHome)
				spoil(host, host+".old")
				must(ana.db.RecoverRemote(t.Context(), remote))
				ana.wantRole(remote, isHome)
				check(os.Rename(host, host+".moved"))
				cloneAs(t, "ben", host+".moved", "").wantRole("origin", isHome)
				check(os.Rename(host+".moved", host))
			}
		})
	}
}

func TestWorkThatHadLandedIsNotJudgedAgainAfterARecovery(t *testing.T) {
	host := filepath.Join(t.TempDir(), "host")
	ana := founder(t, host, "")
	check(ana.db.SetRules(t.Context(), map[string]string{"curators": "ana@example.org", "most-rows": "1"}))
	ana.sync()
	ben, caz := cloneAs(t, "ben", host, ""), cloneAs(t, "caz", host, "")
	check(os.CopyFS(host+".old", os.DirFS(host)))
	for _, key := range []string{"a", "b"} {
		ben.exec("DELETE FROM t WHERE k = '" + key + "'")
		ben.sync()
	}
	ana.sync()
	check(errors.Join(os.RemoveAll(host), os.Rename(host+".old", host)))
	must(ana.db.RecoverRemote(t.Context(), ""))
	caz.wantRole("origin", true)
	ben.sync()
	ben.wantAnswer("SELECT group_concat(k) || (SELECT count(*) FROM trail_held) FROM t WHERE n > 0", "c0")

	ben.exec("DELETE FROM t")
	if report := ben.syncWith("origin"); report.Outcome != tabletrail.InReview {
		t.Errorf("new work is not judged: %+v", report)
	}
}

func TestMovingTheHome(t *testing.T) {
	dir := t.TempDir()
	old, next := filepath.Join(dir, "old"), filepath.Join(dir, "new")
	ana := founder(t, old, "")
	check(ana.db.SetRule(t.Context(), "curators", "ana@example.org"))
	ana.sync()
	ben, caz := cloneAs(t, "ben", old, ""), cloneAs(t, "caz", old, "")
	ana.exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
	ana.sync()
	ben.exec("UPDATE t SET note = 'ben', n = n + 5 WHERE k = 'a'")
	ben.syncWith("origin")
	ana.addRemote("new", next)
	ben.addRemote("new", next)
	if err := ana.db.SetHome(t.Context(), "new", tabletrail.HomeOptions{}); err == nil || !strings.Contains(err.Error(), "sync with it first") {
		t.Errorf("an empty host: %v", err)
	}
	ana.wantRole("new", false)
	if err := ana.db.SetHome(t.Context(), "new", tabletrail.HomeOptions{}); err == nil || !strings.Contains(err.Error(), "has not taken") {
		t.Errorf("a host with work that no rule has judged: %v", err)
	}
	ana.syncWith("origin")
	if err := ben.db.SetHome(t.Context(), "new", tabletrail.HomeOptions{}); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Errorf("somebody who is no curator: %v", err)
	}
	check(ana.db.SetHome(t.Context(), "new", tabletrail.HomeOptions{}))

	// Caz has not heard of it. The old home refuses her work, until she follows it.
	caz.exec("UPDATE t SET n = n + 100 WHERE k = 'b'")
	caz.wantClosed("origin")
	ben.wantClosed("origin")
	check(caz.db.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &next}))
	caz.wantRole("origin", true)
	ben.wantRole("new", true)
	for _, p := range []person{ben, caz, cloneAs(t, "dev", next, "")} {
		p.wantAnswer("SELECT group_concat(note || n) FROM t WHERE k IN ('a', 'b')", "ana10,second120")
		p.wantAnswer("SELECT group_concat(author) FROM trail_held", "ben <ben@example.org>")
	}
}

func TestAHomeThatIsGoneIsReplacedOnlyByForceAndGivesWayIfItComesBack(t *testing.T) {
	dir := t.TempDir()
	host := filepath.Join(dir, "host")
	ana := founder(t, host, "")
	ben := cloneAs(t, "ben", host, "")
	ana.addRemote("stick", filepath.Join(dir, "stick"))
	ana.syncWith("stick")
	check(os.Rename(host, host+".away"))
	if err := ana.db.SetHome(t.Context(), "stick", tabletrail.HomeOptions{}); err == nil || !strings.Contains(err.Error(), "can't reach") {
		t.Errorf("without force: %v", err)
	}
	check(ana.db.SetHome(t.Context(), "stick", tabletrail.HomeOptions{Force: true}))
	ana.wantRole("stick", true)
	check(os.Rename(host+".away", host))
	ana.wantClosed("origin")
	ben.wantClosed("origin")
}

func TestANewSurveyWithSeveralRemotesAsksUnlessItStartsAtOrigin(t *testing.T) {
	dir := t.TempDir()
	ana := person{t, newDB(t, people)}
	ana.addRemote("town", filepath.Join(dir, "town"))
	ana.addRemote("stick", filepath.Join(dir, "stick"))
	if _, err := ana.db.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick", Message: "Work"}); !errors.Is(err, tabletrail.ErrWhichHome) {
		t.Fatal(err)
	}
	check(ana.db.SetHome(t.Context(), "town", tabletrail.HomeOptions{}))
	ana.wantRole("town", true)
	ana.wantRole("stick", false)
}

// crew returns laptops that share a stick, and one in town.
func crew(t *testing.T, url, endpoint string, names ...string) (town person, crew []person) {
	town = founder(t, url, endpoint)
	stick := filepath.Join(t.TempDir(), "stick")
	for _, name := range names {
		p := cloneAs(t, name, url, endpoint)
		p.addRemote("stick", stick)
		p.syncWith("stick")
		crew = append(crew, p)
	}
	return town, crew
}

func TestAnEditOnTheStickReplacesARowThatHomeHasHeldMeanwhile(t *testing.T) {
	ana, all := crew(t, filepath.Join(t.TempDir(), "host"), "", "ben", "caz")
	ben, caz := all[0], all[1]
	ana.exec("INSERT INTO t VALUES ('d', 'ana', 1)")
	ana.sync()
	caz.wantRole("stick", false)
	ben.exec("INSERT INTO t VALUES ('d', 'ben', 2)")
	ben.syncWith("stick") // the stick's merge lies between Ben's two commits
	ben.exec("DELETE FROM t WHERE k = 'd'")
	caz.syncWith("stick")
	caz.syncWith("origin")
	caz.wantAnswer("SELECT count(*) FROM trail_held", "1")
	ben.syncWith("stick")
	caz.syncWith("stick")
	caz.syncWith("origin")
	caz.wantAnswer("SELECT note || (SELECT count(*) FROM trail_held) FROM t WHERE k = 'd'", "ana0")
}

func TestAClashThatTheCrewSettledLeavesNothingWaitingAtHome(t *testing.T) {
	for take, want := range map[string]string{"ours": "caz13", "theirs": "ben13"} {
		_, all := crew(t, filepath.Join(t.TempDir(), "host"), "", "ben", "caz")
		ben, caz := all[0], all[1]
		ben.exec("UPDATE t SET note = 'ben', n = n + 1 WHERE k = 'a'")
		ben.syncWith("stick")
		caz.exec("UPDATE t SET note = 'caz', n = n + 2 WHERE k = 'a'")
		if report := caz.syncWith("stick"); !report.WaitsWhole {
			t.Fatalf("%+v", report)
		}
		must(caz.db.Pull(t.Context(), "stick", ""))
		caz.exec("UPDATE trail_conflicts SET take = '" + take + "'")
		caz.syncWith("stick")
		if report := caz.syncWith("origin"); report.Outcome != tabletrail.Landed {
			t.Errorf("%s: %+v", take, report)
		}
		caz.wantAnswer("SELECT note || n FROM t WHERE k = 'a'", want)
		caz.wantAnswer("SELECT count(*) FROM trail_held", "0")
	}
}

func TestWorkKeepsItsAuthorThroughTwoCarriers(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		ana, all := crew(t, filepath.Join(t.TempDir(), "host"), "", "ben", "caz", "dev")
		ben, caz := all[0], all[1]
		dev := all[2]
		ana.exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
		ana.sync()
		ben.exec("UPDATE t SET note = 'ben' WHERE k = 'a'")
		ben.syncWith("stick")
		camp := filepath.Join(t.TempDir(), "camp")
		dev.addRemote("camp", camp)
		if !isNew {
			dev.syncWith("camp")
		}
		caz.wantRole("stick", false)
		caz.addRemote("camp", camp)
		caz.wantRole("camp", false)
		dev.syncWith("camp")
		if report := dev.syncWith("origin"); report.Outcome != tabletrail.Landed {
			t.Errorf("%+v", report)
		}
		dev.wantAnswer("SELECT group_concat(substr(branch, 1, 10)) FROM trail_held", "review/ben")
	}
}

func TestAStickThatBeginsWithAnotherBranchCarriesItHome(t *testing.T) {
	host, stick := filepath.Join(t.TempDir(), "host"), filepath.Join(t.TempDir(), "stick")
	ana := founder(t, host, "")
	ben := cloneAs(t, "ben", host, "")
	must(ben.db.AddBranch(t.Context(), "north", "HEAD"))
	check(ben.db.Switch(t.Context(), "north", false))
	ben.addRemote("stick", stick)
	ben.wantRole("stick", false)
	ana.addRemote("stick", stick)
	ana.syncWith("stick")
	if carried := ana.syncWith("origin").Carried; len(carried) != 1 || carried[0].Branch != "north" || carried[0].Author != ben.db.Author {
		t.Errorf("carried %+v, want Ben's work on north", carried)
	}
}

// The link to home dies at each request in turn.
func TestATripToTownMayBeCutOffAnywhere(t *testing.T) {
	_, bucket := newBucket(t)
	var left atomic.Int64
	endpoint := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if left.Add(-1) < 0 {
			http.Error(w, "", http.StatusForbidden)
			return
		}
		bucket.ServeHTTP(w, r)
	}))
	for requests, done := int64(0), false; !done; requests++ {
		left.Store(1 << 30)
		ana, all := crew(t, fmt.Sprint("s3://surveys/", requests), endpoint, "ben", "caz")
		for _, p := range []person{ana, all[0], all[1], all[0]} {
			p.exec("UPDATE t SET n = n + 1 WHERE k = 'a'")
			p.syncWith(map[bool]string{true: "origin", false: "stick"}[p == ana])
		}
		left.Store(requests)
		report, err := all[0].db.Sync(t.Context(), tabletrail.SyncOptions{})
		done = err == nil && report.Behind == nil
		left.Store(1 << 30)
		if err == nil { // it said that all was saved
			ana.sync()
			ana.wantAnswer("SELECT n FROM t WHERE k = 'a'", "14")
		}
		all[1].syncWith("origin")
		all[0].syncWith("origin")
		all[0].wantAnswer("SELECT n || ' ' || (SELECT count(*) FROM trail_held) FROM t WHERE k = 'a'", "14 0")
	}
}

func TestWorkOnASideBranchIsJudgedWhenItComesToMain(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	ana := founder(t, home, "")
	check(ana.db.SetRules(t.Context(), map[string]string{"curators": "ana@example.org", "locked": "t"}))
	ana.sync()
	ben := cloneAs(t, "ben", home, "")
	check(ben.db.Switch(t.Context(), "lab", true))
	ben.exec("DELETE FROM t")
	if report := ben.syncWith("origin"); report.Outcome != tabletrail.Landed {
		t.Errorf("on the side branch: %+v", report)
	}
	check(ben.db.Switch(t.Context(), "main", false))
	must(ben.db.Merge(t.Context(), "", "lab"))
	if _, err := ben.db.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Errorf("the push gave %v", err)
	}
	if report := ben.syncWith("origin"); !report.ByRule {
		t.Errorf("on main: %+v", report)
	}
}
