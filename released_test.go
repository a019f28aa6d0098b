package tabletrail_test

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/repo"
)

// unpackReleased unpacks what a release wrote (see testdata/released/make1 and make2), and returns its folder.
func unpackReleased(t *testing.T, archive string) string {
	dir := t.TempDir()
	files := must(zip.OpenReader(filepath.Join("testdata", "released", archive)))
	defer files.Close()
	check(os.CopyFS(dir, files))
	return dir
}

// openUnpacked opens one of an archive's laptops, and points its remotes at the folders beside it.
func openUnpacked(t *testing.T, dir, laptop string) *tabletrail.DB {
	db := must(tabletrail.Open(filepath.Join(dir, laptop)))
	t.Cleanup(func() { check(db.Close()) })
	r := must(repo.Open(db.Dir(), repo.Options{}))
	defer r.Close()
	check(r.ChangeMetadata(func(n *repo.Metadata) error {
		for name, moved := range n.Remotes {
			moved.URL = filepath.Join(dir, filepath.Base(moved.URL))
			n.Remotes[name] = moved
		}
		return nil
	}))
	return db
}

// openReleased returns an archive's first laptop, and its host's folder.
func openReleased(t *testing.T, archive string) (db *tabletrail.DB, host string) {
	dir := unpackReleased(t, archive)
	return openUnpacked(t, dir, "laptop"), filepath.Join(dir, "host")
}

func wantAnswers(t *testing.T, db *tabletrail.DB, answers map[string]string) {
	t.Helper()
	for query, want := range answers {
		if got := fmt.Sprint(one(db.SQL(), query)); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
}

func wantHashes(t *testing.T, db *tabletrail.DB, hashes map[string]string) {
	t.Helper()
	state := must(db.State())
	for revision, want := range hashes {
		if got := must(must(state.At(t.Context(), revision)).Hash()); got.String() != want {
			t.Errorf("the data at %q has hash %s, want %s", revision, got, want)
		}
	}
}

var (
	format1Hashes = map[string]string{
		"first": "af3f06d11a86761de324952d6bad7a210777e7f9359ffbf32f648e14f32a6574",
		"HEAD":  "d9111b2c84cf0d4c66f63adac9b7e218e8352b8337c796ff6852f75fc910eb19",
	}
	format1Answers = map[string]string{
		"SELECT checks || ' ' || length(photo) FROM sites WHERE code = 'weir'": "60 5000",
		"SELECT count(*) FROM counts WHERE site = 'fen' AND gear = 'net'":      "7000",
		"SELECT mass FROM masses WHERE site = 'weir'":                          "12250",
		"SELECT at || extra || depth FROM seen WHERE sure":                     `2026-05-01 08:00:00{"a":1}0.1`,
		"SELECT count(*) FROM trail_log":                                       "125",
		"SELECT result || ' by ' || decided_by FROM trail_resolutions":         "Ben's fen by ana <ana@example.org>",
	}
)

func TestLaptopOfFormat1OpensWholeAndFinishesItsMerge(t *testing.T) {
	db, host := openReleased(t, "1.zip")
	if v := must(db.Verify(t.Context())); len(v.Damage) > 0 {
		t.Fatal(v.Damage)
	}
	wantHashes(t, db, format1Hashes)
	wantHashes(t, db, map[string]string{"": "5c89d4a15bbbee7a8e0265b817ceaa9b07cf5e384b1677402f0e81460936af38"})
	wantAnswers(t, db, format1Answers)
	wantAnswers(t, db, map[string]string{"SELECT group_concat(base || ', ' || ours || ', ' || theirs) FROM trail_conflicts": "Fen, Ben's fen, Caz's fen"})

	must(db.Exec(t.Context(), "UPDATE trail_conflicts SET take = 'theirs'"))
	if report := must(db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Caz is right"})); report.Outcome != tabletrail.Landed || report.Behind != nil {
		t.Fatalf("%+v", report)
	}
	if manifest := must(os.ReadFile(filepath.Join(host, "manifest"))); string(manifest[:5]) != "TTMF\x05" {
		t.Errorf("after a sync the manifest starts with %q", manifest[:5])
	}
	wantAnswers(t, db, map[string]string{"SELECT name FROM sites WHERE code = 'fen'": "Caz's fen", "SELECT count(*) FROM seen": "3"})
	if waiting := must(db.Waiting(tabletrail.ReviewOptions{})); len(waiting) > 0 {
		t.Error("still waiting for review:", waiting)
	}
}

func TestHostOfFormat1IsWhole(t *testing.T) {
	_, host := openReleased(t, "1.zip")
	db := must(tabletrail.Clone(t.Context(), host, t.TempDir(), tabletrail.CloneOptions{}))
	defer db.Close()
	if v := must(db.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 || v.Commits != 126 {
		t.Errorf("%+v, want 126 sound commits", v)
	}
	wantHashes(t, db, format1Hashes)
	wantAnswers(t, db, format1Answers)
	if waiting := must(db.Waiting(tabletrail.ReviewOptions{})); len(waiting) != 1 {
		t.Errorf("waiting for review: %v, want Caz's branch", waiting)
	}
}
