package tabletrail_test

import (
	"path/filepath"
	"testing"

	"tabletrail"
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
