package laptop_test

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// These are the tests of testdata/released/5.zip and 6.zip, which make5 had 0.5.0 and 0.6.0 write.

const (
	samplesQuery = "SELECT group_concat(id || ' ' || name || ' ' || mass, ', ' ORDER BY id) FROM samples JOIN sites ON site = code"
	phonesQuery  = "SELECT group_concat(reveal(phone), ' ') FROM sites"
	formsQuery   = "SELECT group_concat(bird || ' ' || n, ', ') FROM forms"
)

func TestFormats5And6(t *testing.T) {
	for _, archive := range []string{"5.zip", "6.zip"} {
		t.Run(archive+" opens whole", func(t *testing.T) { wantSealedSurveyWhole(t, apitest.UnpackReleased(t, archive)) })
		t.Run(archive+" is finished rightly", func(t *testing.T) { wantSealedSurveyFinished(t, archive) })
		t.Run(archive+" has a stick that gives its work", func(t *testing.T) { wantSticksWork(t, apitest.UnpackReleased(t, archive)) })
		t.Run(archive+" has holds that can be written again", func(t *testing.T) {
			ana := openAsOwner(t, apitest.UnpackReleased(t, archive), "ana")
			if archive == "6.zip" { // unpacking has made a copy of its home, which only format 6 can tell
				must.Do(ana.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{}))
			}
			wantSameHoldsOn(t, ana)
		})
	}
}

func wantSealedSurveyWhole(t *testing.T, dir string) {
	wantSoundLaptops(t, dir, "ana", "ben", "caz", "dev", "ida")

	// The spare alone opens the host and the private cells, under their first keys and their second.
	spare := must.Get(tabletrail.ReadInvitation(filepath.Join(dir, "files", "spare.invitation")))
	reader := must.Get(apitest.NewLaptop(t, func(into string) (*tabletrail.DB, error) {
		return tabletrail.Join(t.Context(), spare, into, tabletrail.JoinOptions{From: filepath.Join(dir, "host")})
	}))
	if v := must.Get(reader.DB.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 {
		t.Error(v.Damage)
	}
	reader.WantNoWarningsAtAll()
	apitest.WantAnswers(t, reader.DB, map[string]string{
		sitesQuery:   "Weir 65, Fen 0, Mill 0, Ford 0, Pond 0, Lake 0",
		samplesQuery: "s1 Weir 1.5, s2 Ford 2.5, s9 Mill 3.25",
		heldQuery:    "samples ben <ben@example.org>, sites dev <dev@example.org>",
		phonesQuery:  "0111 0222",
		formsQuery:   "coot 1, heron 2",
	})
	if queued := must.Get(reader.DB.Queued("")); queued != 1 {
		t.Errorf("%d syncs are in the queue, want Dev's", queued)
	}
}

func wantSealedSurveyFinished(t *testing.T, archive string) {
	dir := apitest.UnpackReleased(t, archive)
	ana := openAsOwner(t, dir, "ana")
	ben := openAsOwner(t, dir, "ben")
	caz := openAsOwner(t, dir, "caz")
	must.Do(ana.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{})) // unpacking has made a copy of it
	ana.Lands("UPDATE trail_conflicts SET take = 'theirs'")
	caz.Lands("")

	// The export and the source's last download were made on other laptops.
	must.Get(caz.DB.Import(t.Context(), "samples", filepath.Join(dir, "files", "samples.csv"), tabletrail.ImportOptions{Mode: tabletrail.Update}))
	must.Get(caz.DB.Import(t.Context(), "", filepath.Join(dir, "files", "forms.csv"), tabletrail.ImportOptions{Source: "forms"}))
	if archive == "5.zip" { // it didn't record which cells of Ben's linked file a refresh had replaced, so his edit there is asked about
		_, err := ben.DB.Commit(t.Context(), "Work")
		apitest.WantError(t, err, "the file's edits clash")
		ben.WantAnswer("SELECT group_concat(ours || ' ' || theirs, ', ') FROM trail_conflicts", "Lake Tarn, 0 0")
		ben.Exec("UPDATE trail_conflicts SET take = 'theirs'")
	}
	for _, l := range []apitest.Laptop{caz, openAsOwner(t, dir, "ida"), ben, ana} {
		l.Lands("")
	}
	ana.WantNoWarningsAtAll()
	const sites = "Weir 167, Fen 3, Mill 10, Ford 0, Pond 7, Tarn 0"
	apitest.WantAnswers(t, ana.DB, map[string]string{
		sitesQuery:                        sites,
		samplesQuery:                      "s1 Weir 1.25, s2 Ford 2.75, s5 Ford 5.5, s9 Mill 3.25",
		phonesQuery:                       "0111 0222 0333",
		formsQuery:                        "coot 10, heron 2, snipe 4",
		"SELECT count(*) FROM trail_held": "0",
		"SELECT count(*) FROM readings":   "3000",
		"SELECT count(*) FROM readings WHERE ph = -1": "30",
	})
	wantPhotos(t, ana.DB, "dev.jpg fen.jpg mill.jpg weir.jpg")
	if got := askFile(filepath.Join(dir, "ben", "survey.sqlite"), "SELECT group_concat(name || ' ' || checks, ', ' ORDER BY code) FROM sites"); got != sites {
		t.Errorf("the linked file has %s", got)
	}

	// Dev's queued work counts once. He reads no phone, and the frozen row and the locked column still hold his changes.
	dev := openAsOwner(t, dir, "dev")
	dev.Lands("")
	apitest.WantAnswers(t, dev.DB, map[string]string{sitesQuery: sites, "SELECT count(reveal(phone)) FROM sites": "0"})
	dev.Exec("UPDATE samples SET mass = 0 WHERE id = 's1'; UPDATE samples SET approved = 1 WHERE id = 's9'")
	dev.WantHeld(2)
}

func wantSticksWork(t *testing.T, dir string) {
	dev := openAsOwner(t, dir, "dev")
	must.Do(dev.DB.AddRemoteWithKey(t.Context(), "stick", filepath.Join(dir, "stick"), "", tabletrail.Key{}))
	report := must.Get(dev.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick"}))
	if report.Outcome != tabletrail.Landed || report.Behind != nil {
		t.Errorf("%+v", report)
	}
	apitest.WantAnswers(t, dev.DB, map[string]string{samplesQuery: "s1 Weir 1.5, s2 Ford 2.5, s5 Ford 5.5, s9 Mill 3.5"})
}

// askFile returns one text from an SQLite file, as another program would read it.
func askFile(path, query string) string {
	conn := must.Get(sqlite3.Open(path))
	defer conn.Close()
	stmt, _, err := conn.Prepare(query)
	must.Do(err)
	defer stmt.Close()
	stmt.Step()
	return stmt.ColumnText(0)
}

func TestAPrivateValueOfAnEarlierReleaseIsOnlyHidden(t *testing.T) {
	ana := openAsOwner(t, apitest.UnpackReleased(t, "6.zip"), "ana")
	must.Do(ana.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{})) // unpacking has made a copy of it
	ana.Lands("UPDATE trail_conflicts SET take = 'theirs'")
	ana.Lands("UPDATE sites SET phone = '0999' WHERE name = 'Fen'")
	plan := must.Get(ana.DB.PlanErasure(t.Context(), tabletrail.EraseOptions{Table: "sites", Where: "name = 'Fen'"}))
	if plan.Values != 1 || plan.OnlyHidden != 1 || len(plan.Files) != 1 {
		t.Errorf("%+v", plan)
	}
	must.Do(must.Get(ana.DB.Erase(t.Context(), plan, "Asked for")).Unshared)
	ana.WantAnswer("SELECT group_concat(DISTINCT reveal(phone)) FROM trail_history_sites WHERE name IN ('Fen', 'Weir')", "0111")
}
