package laptop_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func wantHashes(t *testing.T, db *tabletrail.DB, hashes map[string]string) {
	t.Helper()
	state := must.Get(db.State())
	for revision, want := range hashes {
		if got := must.Get(must.Get(state.At(t.Context(), revision)).Hash()); got.String() != want {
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
	db, host := apitest.OpenReleased(t, "1.zip")
	if v := must.Get(db.Verify(t.Context())); len(v.Damage) > 0 {
		t.Fatal(v.Damage)
	}
	wantHashes(t, db, format1Hashes)
	wantHashes(t, db, map[string]string{"": "5c89d4a15bbbee7a8e0265b817ceaa9b07cf5e384b1677402f0e81460936af38"})
	apitest.WantAnswers(t, db, format1Answers)
	apitest.WantAnswers(t, db, map[string]string{"SELECT group_concat(base || ', ' || ours || ', ' || theirs) FROM trail_conflicts": "Fen, Ben's fen, Caz's fen"})

	must.Get(db.Exec(t.Context(), "UPDATE trail_conflicts SET take = 'theirs'"))
	if _, err := db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Caz is right"}); !errors.Is(err, tabletrail.ErrWhichHome) {
		t.Fatal(err)
	}
	must.Do(db.SetHome(t.Context(), "origin", tabletrail.HomeOptions{}))
	if report := must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Caz is right"})); report.Outcome != tabletrail.Landed || report.Behind != nil {
		t.Fatalf("%+v", report)
	}
	if manifest := must.Get(os.ReadFile(filepath.Join(host, "manifest"))); string(manifest[:5]) != "TTMF\x07" {
		t.Errorf("after a sync the manifest starts with %q", manifest[:5])
	}
	apitest.WantAnswers(t, db, map[string]string{"SELECT name FROM sites WHERE code = 'fen'": "Caz's fen", "SELECT count(*) FROM seen": "3"})
	if waiting := must.Get(db.Waiting(tabletrail.ReviewOptions{})); len(waiting) > 0 {
		t.Error("still waiting for review:", waiting)
	}
}

func TestHostOfFormat1IsWhole(t *testing.T) {
	_, host := apitest.OpenReleased(t, "1.zip")
	db := must.Get(tabletrail.Clone(t.Context(), host, t.TempDir(), tabletrail.CloneOptions{}))
	defer db.Close()
	if v := must.Get(db.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 || v.Commits != 126 {
		t.Errorf("%+v, want 126 sound commits", v)
	}
	wantHashes(t, db, format1Hashes)
	apitest.WantAnswers(t, db, format1Answers)
	if waiting := must.Get(db.Waiting(tabletrail.ReviewOptions{})); len(waiting) != 1 {
		t.Errorf("waiting for review: %v, want Caz's branch", waiting)
	}
}
