package tabletrail_test

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/data/history"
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
	db := openUnpacked(t, dir, laptop)
	db.Author = name + " <" + name + "@example.org>"
	return db
}

func TestAllOfFormat2OpensWhole(t *testing.T) {
	dir := unpackReleased(t, "2.zip")
	for laptop, hash := range map[string]string{
		"laptop": "2c6b615f133f066d64e135d0f279ae08b22921ba8096190bccae3a03e0fcc337",
		"caz":    "2c745efb39b62fd181f6c73280324b1c9bebafacdb39779d87d104369ecc6b5b",
		"ida":    "0dff3cbe43845c6d805713f474d64b0d6a435b7a8e41d9cbdb33603b698442b7",
	} {
		db := openUnpacked(t, dir, laptop)
		if v := must(db.Verify(t.Context())); len(v.Damage) > 0 {
			t.Fatal(laptop, v.Damage)
		}
		wantHashes(t, db, map[string]string{"": hash})
	}
	db := must(tabletrail.Clone(t.Context(), filepath.Join(dir, "host"), t.TempDir(), tabletrail.CloneOptions{}))
	defer db.Close()
	if v := must(db.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 || v.Commits != 168 {
		t.Errorf("%+v, want 168 sound commits", v)
	}
	wantHashes(t, db, map[string]string{"HEAD": "e1750d092c7f16d33ebafc96c9b857d1f67d51094cb3eb24dae1a9ec69e7d2fc"})
	wantAnswers(t, db, map[string]string{
		sitesQuery: "Brook 4, Ana's fen 0, Ford 0, Caz's mill 2, Ana's pond 0, Weir 60",
		heldQuery:  "readings fay <fay@example.org>, sites gus <gus@example.org>, sites hal <hal@example.org>",
		"SELECT group_concat(site || ' ' || mass) FROM samples":           "ford 1.5,weir 2.75,ford 3.5,fen 4.5,fen 5.5,weir 6.5",
		"SELECT group_concat(name) FROM species":                          "coot,heron",
		"SELECT count(*) FROM trail_held":                                 "1503",
		"SELECT count(*) FROM trail_log":                                  "158",
		"SELECT result FROM trail_resolutions WHERE table_name = 'sites'": "Caz's mill",
	})
	if queued := must(db.Queued("")); queued != 1 {
		t.Errorf("%d syncs are in the queue, want Caz's", queued)
	}
}

func TestWorkOfFormat2IsFinishedRightly(t *testing.T) {
	dir := unpackReleased(t, "2.zip")
	ana := openAs(t, dir, "laptop", "ana")
	caz := openAs(t, dir, "caz", "caz")
	sync := func(db *tabletrail.DB) {
		t.Helper()
		if report := must(db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Go on"})); report.Outcome != tabletrail.Landed || report.Behind != nil {
			t.Fatalf("%+v", report)
		}
	}
	must(ana.Exec(t.Context(), "UPDATE trail_conflicts SET take = 'theirs'"))
	sync(ana) // her open review, her commit, and Caz's work in the queue
	wantAnswers(t, ana, map[string]string{sitesQuery: "Brook 4, Ana's fen 0, Ford 0, Caz's mill 2, Hal's pond 7, Weir 63"})
	sync(caz)

	must(ana.Review(t.Context(), tabletrail.ReviewOptions{}))
	must(ana.Exec(t.Context(), "UPDATE trail_conflicts SET take = 'ours'"))
	sync(ana)
	wantAnswers(t, ana, map[string]string{
		sitesQuery:                      "Brook 4, Ana's fen 5, Ford 0, Caz's mill 2, Hal's pond 7, Weir 73",
		heldQuery:                       "readings fay <fay@example.org>",
		"SELECT count(*) FROM samples":  "7",
		"SELECT count(*) FROM readings": "4000",
	})
}

// upgrade has a curator make a host's first swap, with a tag, which changes no table.
func (p person) upgrade() {
	must(p.db.AddTag(p.Context(), "upgraded", "HEAD"))
	must(p.db.Push(p.Context(), "", "upgraded"))
}

func TestOnlyACuratorUpgradesASurvey(t *testing.T) {
	host := filepath.Join(unpackReleased(t, "2.zip"), "host")
	manifest := func() string { return string(must(os.ReadFile(filepath.Join(host, "manifest")))) }
	before := manifest()
	jo := cloneAs(t, "jo", host, "")
	must(jo.db.Sync(t.Context(), tabletrail.SyncOptions{})) // with nothing to send, though work is in the queue
	jo.commit("UPDATE sites SET checks = checks + 1 WHERE code = 'ford'")
	_, syncing := jo.db.Sync(t.Context(), tabletrail.SyncOptions{})
	_, pushing := jo.db.Push(t.Context(), "", "")
	for _, err := range []error{syncing, pushing} {
		if !errors.Is(err, tabletrail.ErrNotCurator) || errors.Is(err, tabletrail.ErrUnknownOutcome) {
			t.Error(err)
		}
	}
	if manifest() != before {
		t.Fatal("the manifest has changed")
	}
	cloneAs(t, "ana", host, "").syncWith("origin")
	if report := jo.syncWith("origin"); report.Outcome != tabletrail.Landed {
		t.Errorf("%+v", report)
	}
}

func TestACuratorWithNothingToSendUpgradesASurvey(t *testing.T) {
	survey := unpackSurvey(t, "two-rules")
	jo := cloneAs(t, "jo", filepath.Join(survey.dir, "host"), "")
	jo.commit("INSERT INTO t VALUES ('w', 'jo', '', 1)")
	if _, err := jo.db.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Fatal(err)
	}
	if report := survey.curator().syncWith("origin"); report.Outcome != tabletrail.NothingToSave {
		t.Errorf("%+v", report)
	}
	if report := jo.syncWith("origin"); report.Outcome != tabletrail.Landed {
		t.Errorf("%+v", report)
	}
}

func TestASurveyFromBeforeGoesOnUntilItsCuratorHasNamesProved(t *testing.T) {
	host := filepath.Join(unpackReleased(t, "2.zip"), "host")
	g := &guild{T: t, host: host}
	g.carla = g.stranger("ana <ana@example.org>")
	g.carla.lands("")
	g.invite("Zoe <zoe@example.org>")
	const count = "UPDATE sites SET checks = checks + 1 WHERE code = 'ford'"
	jo := g.stranger("jo <jo@example.org>")
	jo.lands(count)
	g.carla.lands("")
	check(g.carla.db.SetRule(t.Context(), "names", "proved"))
	g.carla.lands("")
	jo.lands(count)
	g.stranger("jo <jo@example.org>").waits(count, "not admitted")
	jo.wantNoWarningsAtAll()
	if marked := jo.unproved(); !slices.Contains(marked, "ana <ana@example.org>") || slices.Contains(marked, "jo <jo@example.org>") {
		t.Errorf("the log marks %v", marked)
	}
}

func TestUpgradeAsksWhichOfSeveralRemotesIsTheHome(t *testing.T) {
	dir := unpackReleased(t, "2.zip")
	ida := person{t, openAs(t, dir, "ida", "ida")}
	for _, remote := range []string{"stick", "origin"} {
		if _, err := ida.db.Sync(t.Context(), tabletrail.SyncOptions{Remote: remote}); !errors.Is(err, tabletrail.ErrWhichHome) {
			t.Fatal(remote, err)
		}
	}
	host := filepath.Join(dir, "host")
	check(os.Rename(host, host+".away")) // she is in the field
	check(ida.db.SetHome(t.Context(), "origin", tabletrail.HomeOptions{}))
	ida.exec("UPDATE sites SET checks = checks + 1 WHERE code = 'ford'")
	if _, err := ida.db.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick", Message: "Camp"}); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Fatalf("she may have named the wrong folder, and converting the other gave %v", err)
	}

	// The row that the stick held is held at home, and the rest lands once.
	check(os.Rename(host+".away", host))
	cloneAs(t, "ana", host, "").upgrade()
	if report := ida.syncWith("origin"); !report.Home || report.Outcome != tabletrail.InReview || report.WaitsWhole {
		t.Errorf("%+v", report)
	}
	if ida.syncWith("stick").Home || cloneAs(t, "jo", filepath.Join(dir, "stick"), "").syncWith("origin").Home {
		t.Error("the stick is taken for the home")
	}
	ida.syncWith("origin")
	ida.wantAnswer("SELECT group_concat(row_key) FROM trail_held WHERE author LIKE 'ida%'", `["snipe"]`)
	ida.wantAnswer("SELECT count(*) FROM samples WHERE id = 's7'", "1")
	ida.wantAnswer(sitesQuery, "Brook 4, Ana's fen 0, Ford 1, Caz's mill 2, Ana's pond 0, Weir 63")
}

func TestUpgradeAsksIfAStickHasBeenTakenForTheHome(t *testing.T) {
	dir := unpackReleased(t, "2.zip")
	jo := cloneAs(t, "jo", filepath.Join(dir, "stick"), "") // nothing says that his one remote is a stick
	cloneAs(t, "ana", filepath.Join(dir, "stick"), "").upgrade()
	cloneAs(t, "ana", filepath.Join(dir, "host"), "").upgrade()
	jo.exec("UPDATE sites SET checks = checks + 1 WHERE code = 'ford'")
	jo.syncWith("origin")
	person{t, openAs(t, dir, "caz", "caz")}.syncWith("origin")
	ida := person{t, openAs(t, dir, "ida", "ida")}
	ida.syncWith("origin")
	if _, err := ida.db.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick"}); !errors.Is(err, tabletrail.ErrWhichHome) {
		t.Fatal(err)
	}
	check(ida.db.SetHome(t.Context(), "origin", tabletrail.HomeOptions{}))
	for p, stick := range map[person]string{jo: "origin", ida: "stick"} {
		if report, err := p.db.Sync(t.Context(), tabletrail.SyncOptions{Remote: stick}); !errors.Is(cmp.Or(err, report.Behind), tabletrail.ErrClosed) {
			t.Errorf("the stick has not given way: %v, %+v", err, report)
		}
	}
	ida.syncWith("origin")
	ida.wantAnswer("SELECT checks FROM sites WHERE code = 'ford'", "1")
}

func TestRowsThatWaitForABranchWhichFormat2DeletedShowOnMain(t *testing.T) {
	dir := unpackReleased(t, "2.zip")
	ana := cloneAs(t, "ana", filepath.Join(dir, "host"), "")
	lab := must(ana.db.Fetch(t.Context(), ""))["lab"]
	r := must(repo.Open(ana.db.Dir(), repo.Options{}))
	defer r.Close()
	client := must(dial.Host(t.Context(), r, "origin", nil))
	must(client.Amend(t.Context(), func(v *remote.View, refs history.Refs) (*format.Manifest, error) {
		return client.Successor(t.Context(), v, &format.Record{Moves: []format.Move{{Ref: "lab"}, {Ref: format.HiddenPrefix + lab, Head: refs["lab"]}}})
	}))
	ana.wantAnswer("SELECT group_concat(row_key) FROM trail_held WHERE author LIKE 'lou%'", `["brook"]`)

	// A push that makes the branch anew, with that work, closes its review.
	for name, head := range must(ana.db.Fetch(t.Context(), "")) {
		if strings.HasPrefix(name, "review/lab/") {
			must(ana.db.AddBranch(t.Context(), "lab", head))
		}
	}
	must(ana.db.Push(t.Context(), "", "lab"))
	if branches := must(ana.db.Fetch(t.Context(), "")); len(branches) != 5 {
		t.Errorf("the host has %v, want main, lab and three reviews", branches)
	}
}
