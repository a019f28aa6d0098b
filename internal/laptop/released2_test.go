package laptop_test

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// These are the tests of testdata/released/2.zip. The hashes and answers before a change are those that 0.2.0 gave.

const (
	sitesQuery = "SELECT group_concat(name || ' ' || checks, ', ') FROM sites"
	heldQuery  = "SELECT group_concat(table_name || ' ' || author, ', ') FROM (SELECT DISTINCT table_name, author FROM trail_held)"
)

func openAs(t *testing.T, dir, laptop, name string) *tabletrail.DB {
	db := apitest.OpenUnpacked(t, dir, laptop)
	db.Author = name + " <" + name + "@example.org>"
	return db
}

func TestAllOfFormat2OpensWhole(t *testing.T) {
	dir := apitest.UnpackReleased(t, "2.zip")
	for laptop, hash := range map[string]string{
		"laptop": "2c6b615f133f066d64e135d0f279ae08b22921ba8096190bccae3a03e0fcc337",
		"caz":    "2c745efb39b62fd181f6c73280324b1c9bebafacdb39779d87d104369ecc6b5b",
		"ida":    "0dff3cbe43845c6d805713f474d64b0d6a435b7a8e41d9cbdb33603b698442b7",
	} {
		db := apitest.OpenUnpacked(t, dir, laptop)
		if v := must.Get(db.Verify(t.Context())); len(v.Damage) > 0 {
			t.Fatal(laptop, v.Damage)
		}
		wantHashes(t, db, map[string]string{"": hash})
	}
	db := must.Get(tabletrail.Clone(t.Context(), filepath.Join(dir, "host"), t.TempDir(), tabletrail.CloneOptions{}))
	defer db.Close()
	if v := must.Get(db.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 || v.Commits != 168 {
		t.Errorf("%+v, want 168 sound commits", v)
	}
	wantHashes(t, db, map[string]string{"HEAD": "e1750d092c7f16d33ebafc96c9b857d1f67d51094cb3eb24dae1a9ec69e7d2fc"})
	apitest.WantAnswers(t, db, map[string]string{
		sitesQuery: "Brook 4, Ana's fen 0, Ford 0, Caz's mill 2, Ana's pond 0, Weir 60",
		heldQuery:  "readings fay <fay@example.org>, sites gus <gus@example.org>, sites hal <hal@example.org>",
		"SELECT group_concat(site || ' ' || mass) FROM samples":           "ford 1.5,weir 2.75,ford 3.5,fen 4.5,fen 5.5,weir 6.5",
		"SELECT group_concat(name) FROM species":                          "coot,heron",
		"SELECT count(*) FROM trail_held":                                 "1503",
		"SELECT count(*) FROM trail_log":                                  "158",
		"SELECT result FROM trail_resolutions WHERE table_name = 'sites'": "Caz's mill",
	})
	if queued := must.Get(db.Queued("")); queued != 1 {
		t.Errorf("%d syncs are in the queue, want Caz's", queued)
	}
}

func TestWorkOfFormat2IsFinishedRightly(t *testing.T) {
	dir := apitest.UnpackReleased(t, "2.zip")
	ana := openAs(t, dir, "laptop", "ana")
	caz := openAs(t, dir, "caz", "caz")
	sync := func(db *tabletrail.DB) {
		t.Helper()
		if report := must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Go on"})); report.Outcome != tabletrail.Landed || report.Behind != nil {
			t.Fatalf("%+v", report)
		}
	}
	must.Get(ana.Exec(t.Context(), "UPDATE trail_conflicts SET take = 'theirs'"))
	namingHome(apitest.Person{T: t, DB: ana})
	sync(ana) // her open review, her commit, and Caz's work in the queue
	apitest.WantAnswers(t, ana, map[string]string{sitesQuery: "Brook 4, Ana's fen 0, Ford 0, Caz's mill 2, Hal's pond 7, Weir 63"})
	sync(caz)

	must.Get(ana.Review(t.Context(), tabletrail.ReviewOptions{}))
	must.Get(ana.Exec(t.Context(), keepBothEdits+"; UPDATE trail_conflicts SET take = 'ours'"))
	sync(ana)
	apitest.WantAnswers(t, ana, map[string]string{
		sitesQuery:                      "Brook 4, Ana's fen 5, Ford 0, Caz's mill 2, Hal's pond 7, Weir 73",
		heldQuery:                       "readings fay <fay@example.org>",
		"SELECT count(*) FROM samples":  "7",
		"SELECT count(*) FROM readings": "4000",
	})
}

// namingHome has somebody say that her origin is the home, which no host of format 2 records.
func namingHome(p apitest.Person) apitest.Person {
	must.Do(p.DB.SetHome(p.Context(), "origin", tabletrail.HomeOptions{}))
	return p
}

// upgrade has a curator make a host's first swap, with a tag, which changes no table.
func upgrade(p apitest.Person) {
	namingHome(p)
	must.Get(p.DB.AddTag(p.Context(), "upgraded", "HEAD"))
	must.Get(p.DB.Push(p.Context(), "", "upgraded"))
}

func TestOnlyACuratorUpgradesASurvey(t *testing.T) {
	host := filepath.Join(apitest.UnpackReleased(t, "2.zip"), "host")
	manifest := func() string { return string(must.Get(os.ReadFile(filepath.Join(host, "manifest")))) }
	before := manifest()
	jo := namingHome(apitest.CloneAs(t, "jo", host, ""))
	must.Get(jo.DB.Sync(t.Context(), tabletrail.SyncOptions{})) // with nothing to send, though work is in the queue
	jo.Commit("UPDATE sites SET checks = checks + 1 WHERE code = 'ford'")
	_, syncing := jo.DB.Sync(t.Context(), tabletrail.SyncOptions{})
	_, pushing := jo.DB.Push(t.Context(), "", "")
	for _, err := range []error{syncing, pushing} {
		if !errors.Is(err, tabletrail.ErrNotCurator) || errors.Is(err, tabletrail.ErrUnknownOutcome) {
			t.Error(err)
		}
	}
	if manifest() != before {
		t.Fatal("the manifest has changed")
	}
	namingHome(apitest.CloneAs(t, "ana", host, "")).SyncWith("origin")
	if report := jo.SyncWith("origin"); report.Outcome != tabletrail.Landed {
		t.Errorf("%+v", report)
	}
}

func TestACuratorWithNothingToSendUpgradesASurvey(t *testing.T) {
	survey := unpackSurvey(t, "two-rules")
	jo := apitest.CloneAs(t, "jo", filepath.Join(survey.dir, "host"), "")
	jo.Commit("INSERT INTO t VALUES ('w', 'jo', '', 1)")
	if _, err := jo.DB.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrWhichHome) {
		t.Fatal(err)
	}
	if report := survey.curator().SyncWith("origin"); report.Outcome != tabletrail.NothingToSave {
		t.Errorf("%+v", report)
	}
	if report := jo.SyncWith("origin"); report.Outcome != tabletrail.Landed {
		t.Errorf("%+v", report)
	}
}

func TestASurveyFromBeforeGoesOnUntilItsCuratorHasNamesProved(t *testing.T) {
	host := filepath.Join(apitest.UnpackReleased(t, "2.zip"), "host")
	g := &apitest.Guild{T: t, Host: host}
	g.Carla = g.Stranger("ana <ana@example.org>")
	namingHome(g.Carla.Person)
	g.Carla.Lands("")
	g.Invite("Zoe <zoe@example.org>")
	const count = "UPDATE sites SET checks = checks + 1 WHERE code = 'ford'"
	jo := g.Stranger("jo <jo@example.org>")
	jo.Lands(count)
	g.Carla.Lands("")
	must.Do(g.Carla.DB.SetRule(t.Context(), "names", "proved"))
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Admit(t.Context(), "jo@example.org", ""))
	g.Carla.Share()
	jo.Lands(count)
	g.Stranger("jo <jo@example.org>").Waits(count, "not admitted")
	jo.WantNoWarningsAtAll()
	if marked := jo.Unproved(); !slices.Contains(marked, "ana <ana@example.org>") || slices.Contains(marked, "jo <jo@example.org>") {
		t.Errorf("the log marks %v", marked)
	}
}

func TestUpgradeAsksWhichOfSeveralRemotesIsTheHome(t *testing.T) {
	dir := apitest.UnpackReleased(t, "2.zip")
	ida := apitest.Person{T: t, DB: openAs(t, dir, "ida", "ida")}
	for _, remote := range []string{"stick", "origin"} {
		if _, err := ida.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: remote}); !errors.Is(err, tabletrail.ErrWhichHome) {
			t.Fatal(remote, err)
		}
	}
	host := filepath.Join(dir, "host")
	must.Do(os.Rename(host, host+".away")) // she is in the field
	must.Do(ida.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{}))
	ida.Exec("UPDATE sites SET checks = checks + 1 WHERE code = 'ford'")
	if _, err := ida.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick", Message: "Camp"}); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Fatalf("she may have named the wrong folder, and converting the other gave %v", err)
	}

	// The row that the stick held is held at home, and the rest lands once.
	must.Do(os.Rename(host+".away", host))
	upgrade(apitest.CloneAs(t, "ana", host, ""))
	if report := ida.SyncWith("origin"); !report.Home || report.Outcome != tabletrail.InReview || report.WaitsWhole {
		t.Errorf("%+v", report)
	}
	if ida.SyncWith("stick").Home || apitest.CloneAs(t, "jo", filepath.Join(dir, "stick"), "").SyncWith("origin").Home {
		t.Error("the stick is taken for the home")
	}
	ida.SyncWith("origin")
	ida.WantAnswer("SELECT group_concat(row_key) FROM trail_held WHERE author LIKE 'ida%'", `["snipe"]`)
	ida.WantAnswer("SELECT count(*) FROM samples WHERE id = 's7'", "1")
	ida.WantAnswer(sitesQuery, "Brook 4, Ana's fen 0, Ford 1, Caz's mill 2, Ana's pond 0, Weir 63")
}

func TestUpgradeAsksIfAStickHasBeenTakenForTheHome(t *testing.T) {
	dir := apitest.UnpackReleased(t, "2.zip")
	jo := apitest.CloneAs(t, "jo", filepath.Join(dir, "stick"), "") // nothing says that his one remote is a stick
	upgrade(apitest.CloneAs(t, "ana", filepath.Join(dir, "stick"), ""))
	upgrade(apitest.CloneAs(t, "ana", filepath.Join(dir, "host"), ""))
	jo.Exec("UPDATE sites SET checks = checks + 1 WHERE code = 'ford'")
	jo.SyncWith("origin")
	apitest.Person{T: t, DB: openAs(t, dir, "caz", "caz")}.SyncWith("origin")
	ida := apitest.Person{T: t, DB: openAs(t, dir, "ida", "ida")}
	ida.SyncWith("origin")
	if _, err := ida.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick"}); !errors.Is(err, tabletrail.ErrWhichHome) {
		t.Fatal(err)
	}
	must.Do(ida.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{}))
	for p, stick := range map[apitest.Person]string{jo: "origin", ida: "stick"} {
		if report, err := p.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: stick}); !errors.Is(cmp.Or(err, report.Behind), tabletrail.ErrClosed) {
			t.Errorf("the stick has not given way: %v, %+v", err, report)
		}
	}
	ida.SyncWith("origin")
	ida.WantAnswer("SELECT checks FROM sites WHERE code = 'ford'", "1")
}

func TestRowsThatWaitForABranchWhichFormat2DeletedShowOnMain(t *testing.T) {
	dir := apitest.UnpackReleased(t, "2.zip")
	ana := namingHome(apitest.CloneAs(t, "ana", filepath.Join(dir, "host"), ""))
	lab := must.Get(ana.DB.Fetch(t.Context(), ""))["lab"]
	r := must.Get(repo.Open(ana.DB.Dir(), repo.Options{}))
	defer r.Close()
	client := must.Get(dial.Host(t.Context(), r, "origin", nil))
	must.Get(client.Amend(t.Context(), func(v *remote.View, refs history.Refs) (*format.Manifest, error) {
		return client.Successor(t.Context(), v, &format.Record{Moves: []format.Move{{Ref: "lab"}, {Ref: format.HiddenPrefix + lab, Head: refs["lab"]}}})
	}))
	ana.WantAnswer("SELECT group_concat(row_key) FROM trail_held WHERE author LIKE 'lou%'", `["brook"]`)

	// A push that makes the branch anew, with that work, closes its review.
	for name, head := range must.Get(ana.DB.Fetch(t.Context(), "")) {
		if strings.HasPrefix(name, "review/lab/") {
			must.Get(ana.DB.AddBranch(t.Context(), "lab", head))
		}
	}
	must.Get(ana.DB.Push(t.Context(), "", "lab"))
	if branches := must.Get(ana.DB.Fetch(t.Context(), "")); len(branches) != 5 {
		t.Errorf("the host has %v, want main, lab and three reviews", branches)
	}
}
