package attached_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestAnImportedPathReachesNothingHiddenOrOutside(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("making a link needs a privilege there")
	}
	t.Parallel()
	outer := t.TempDir()
	dir := filepath.Join(outer, "visits")
	must.Do(os.MkdirAll(filepath.Join(dir, ".keys"), 0o777))
	for _, name := range []string{"weir.jpg", ".keys/secret", "../secret"} {
		must.Do(os.WriteFile(filepath.Join(dir, name), []byte(name), 0o666))
	}
	for name, target := range map[string]string{"same.jpg": "weir.jpg", "hidden.jpg": ".keys/secret", "media": ".keys", "out.jpg": "../secret"} {
		must.Do(os.Symlink(target, filepath.Join(dir, name)))
	}
	for path, allowed := range map[string]bool{
		"weir.jpg": true, "same.jpg": true, filepath.Join(dir, "weir.jpg"): true,
		".keys/secret": false, "../secret": false, filepath.Join(outer, "secret"): false,
		"hidden.jpg": false, "media/secret": false, "secret": false, "out.jpg": false,
	} {
		db := apitest.NewDB(t, "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)")
		table := filepath.Join(dir, "visits.csv")
		must.Do(os.WriteFile(table, []byte("id,photo\n1,"+path+"\n"), 0o666))
		_, err := db.Import(t.Context(), "visits", table, tabletrail.ImportOptions{})
		if (err == nil) != allowed || err != nil && !strings.Contains(err.Error(), "can't attach") {
			t.Errorf("%s gave %v", path, err)
		}
	}
}

func TestAnExportedPathIsNoEditWhenTwoNamesBecomeOne(t *testing.T) {
	a := newGallery(t)
	for id, name := range []string{"12:30.jpg", "12_30.jpg", "12?30.jpg"} {
		f := must.Get(a.ana.Attach(t.Context(), name, strings.NewReader("the same bytes")))
		must.Get(a.ana.SQL().Exec("INSERT INTO visits VALUES (?, ?)", 10+id, f.Cell()))
	}
	a.sync(a.ana)
	table := filepath.Join(t.TempDir(), "visits.csv")
	must.Get(a.ana.Export(t.Context(), "visits", table, tabletrail.ExportOptions{Files: true}))
	must.Get(a.ana.Import(t.Context(), "visits", table, tabletrail.ImportOptions{Mode: tabletrail.Update}))
	if !must.Get(a.ana.State()).Clean() {
		t.Error("the untouched table changed a cell")
	}
}

func TestAPhotoThatIsEditedBesideAnUntouchedGeoPackageComesBack(t *testing.T) {
	a := newGallery(t)
	a.attach(a.ana, 1, 100)
	a.sync(a.ana)
	dir := t.TempDir()
	path := filepath.Join(dir, "survey.gpkg")
	must.Get(a.ana.ExportAll(t.Context(), path, tabletrail.ExportOptions{Files: true}))
	for changed := range int64(2) {
		if done := must.Get(a.ana.ImportAll(t.Context(), path, tabletrail.ImportOptions{})); done.Changed != changed {
			t.Fatalf("%d rows changed, want %d", done.Changed, changed)
		}
		scratch(t, dir, "survey_files", "*", "100.jpg")
	}
}
