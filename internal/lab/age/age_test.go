package age

import (
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/survey"
)

func TestAnOldSurveyIsSoundAndItsLaptopsCatchUp(t *testing.T) {
	f := Folder(filepath.Join(t.TempDir(), "old"))
	s := Settings{Survey: survey.Spec{Scale: 0.001, Single: true}, Syncs: 200, Lag: 30, Rows: 2, ReviewEvery: 50, Forgotten: 2, Absence: 125}
	must.Do(Make(t.Context(), f, s))
	for _, dir := range []string{f.Laptop(), f.Behind(), f.Absent(), f.Away()} {
		db := must.Get(tabletrail.Open(dir))
		defer db.Close()
		must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{}))
		var gauges, diary, settled int
		must.Do(db.SQL().QueryRow("SELECT (SELECT count(*) FROM gauges), (SELECT count(*) FROM diary), (SELECT count(*) FROM trail_resolutions)").Scan(&gauges, &diary, &settled))
		waiting := len(must.Get(db.Waiting(tabletrail.ReviewOptions{})))
		if gauges != 400 || diary != 396 || settled != 8 || waiting != 2 { // two commits were reverted
			t.Errorf("%s has %d gauges, %d entries of the diary, %d clashes settled and %d waiting", dir, gauges, diary, settled, waiting)
		}
		if dir != f.Away() {
			continue
		}
		if v := must.Get(db.VerifyRemote(t.Context(), "origin", false)); len(v.Damage) > 0 {
			t.Errorf("the host is damaged: %v", v.Damage)
		}
	}
}
