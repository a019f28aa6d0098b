package attached_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

func (a *gallery) empty() {
	must.Do(os.RemoveAll(a.host))
	must.Do(os.Mkdir(a.host, 0o777))
}

// expectLost checks that a laptop calls just these files lost, in every way that it can be asked.
func (a *gallery) expectLost(db *tabletrail.DB, files ...tabletrail.File) {
	a.Helper()
	var listed []tabletrail.File
	must.Do(db.ListFiles(a.Context(), tabletrail.FileSelection{}, func(f tabletrail.FileStanding) error {
		if f.Lost {
			listed = append(listed, f.File)
		}
		return nil
	}))
	damage := must.Get(db.VerifyRemoteFiles(a.Context(), "", tabletrail.FileVerifyOptions{})).Damage
	counted := must.Get(db.Files(a.Context())).Lost
	if len(listed) != len(files) || len(damage) != len(files) || counted != len(files) {
		a.Fatalf("it lists %v, counts %d and finds %v, and %v are lost", listed, counted, damage, files)
	}
	for _, f := range files {
		if err := a.open(db, f); !errors.Is(err, tabletrail.ErrFileLost) || !strings.Contains(fmt.Sprint(damage), f.Name) {
			a.Fatalf("opening %s gave %v, and the damage is %v", f.Name, err, damage)
		}
	}
}

func TestPhotosThatAnEmptiedHostLostAreCalledLostUntilTheyAreBack(t *testing.T) {
	a := newGallery(t)
	cached, gone := a.attach(a.ana, 1, 100), a.attach(a.ana, 2, 200)
	a.sync(a.ana)
	a.sync(a.ben)
	unknownToBen := a.attach(a.ana, 3, 300)
	a.sync(a.ana)
	must.Get(a.ana.DropFiles(t.Context(), tabletrail.FileSelection{Table: "visits", Where: "id > 1"}))
	a.empty()

	if recovery := must.Get(a.ben.RecoverRemote(t.Context(), "")); recovery.LostFiles != 2 {
		t.Errorf("the recovery gave %+v", recovery)
	}
	if notes := fmt.Sprint(a.sync(a.ben).Notes); !strings.Contains(notes, "still lacks 2") {
		t.Errorf("the sync's notes are %s", notes)
	}
	a.expectLost(a.clone(), cached, gone)
	a.sync(a.ana)
	a.sync(a.ben)
	a.expectLost(a.ben, gone, unknownToBen)
	if notes := a.sync(a.ben).Notes; len(notes) > 0 {
		t.Errorf("a later sync's notes are %s", notes)
	}

	found := a.clone()
	must.Get(found.DropFiles(t.Context(), tabletrail.FileSelection{}))
	a.attach(found, 2, 200)
	must.Get(found.VerifyRemoteFiles(t.Context(), "", tabletrail.FileVerifyOptions{Repair: true}))
	must.Get(found.SQL().Exec("DELETE FROM visits WHERE id = 3"))
	a.sync(found)
	a.expectSaved(cached, gone)
}

func TestPhotosOfAHomeThatIsGoneAreSentAgainOrCalledLost(t *testing.T) {
	a := newGallery(t)
	seen, gone := a.attach(a.ana, 1, 100), a.attach(a.ana, 2, 200)
	a.sync(a.ana)
	a.sync(a.ben)
	must.Do(a.open(a.ben, seen))
	must.Get(a.ana.DropFiles(t.Context(), tabletrail.FileSelection{}))
	must.Do(os.Rename(a.host, a.host+".gone"))
	a.host = filepath.Join(t.TempDir(), "new")
	for _, db := range []*tabletrail.DB{a.ana, a.ben} {
		must.Do(db.AddRemote(t.Context(), "new", a.host, ""))
		must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{Remote: "new"}))
	}
	must.Do(a.ana.SetHome(t.Context(), "new", tabletrail.HomeOptions{Force: true}))
	a.expectLost(a.clone(), seen, gone)
	must.Get(a.ben.Sync(t.Context(), tabletrail.SyncOptions{Remote: "new"}))
	a.expectLost(a.clone(), gone)
}

func TestPhotosThatAreCarriedForOthersHaveNames(t *testing.T) {
	a := newGallery(t)
	stick := filepath.Join(t.TempDir(), "stick")
	a.attach(a.ana, 1, 100)
	must.Get(a.ana.Commit(t.Context(), "A photo"))
	replaced := a.attach(a.ana, 2, 200)
	must.Get(a.ana.Commit(t.Context(), "Another"))
	must.Get(a.ana.SQL().Exec("DELETE FROM visits WHERE id = 2"))
	for _, db := range []*tabletrail.DB{a.ana, a.ben} {
		must.Do(db.AddRemote(t.Context(), "stick", stick, ""))
		must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick", Message: "Camp"}))
	}
	names := map[int64]string{}
	for _, f := range must.Get(a.ben.Files(t.Context())).FirstUnsent {
		names[f.Size] = f.Name
	}
	if names[100] != "100.jpg" || names[200] != replaced.SHA256[:12] {
		t.Errorf("the names are %v", names)
	}
}

func TestALostPhotoThatWasAttachedAgainIsSentAgain(t *testing.T) {
	a := newGallery(t)
	f := a.attach(a.ana, 1, 100)
	a.sync(a.ana)
	a.attach(a.ana, 1, 100) // which changes no cell, and takes it out of the cache
	a.empty()
	must.Get(a.ana.RecoverRemote(t.Context(), ""))
	a.sync(a.ana)
	a.expectSaved(f)
}

func TestASyncCountsThePhotosThatItTakesOverFromACarrier(t *testing.T) {
	a := newGallery(t)
	stick := filepath.Join(t.TempDir(), "stick")
	restore := a.backUp()
	f := a.attach(a.ben, 1, 100)
	a.sync(a.ben)
	must.Do(os.CopyFS(stick, os.DirFS(a.host)))
	restore()
	must.Do(a.ana.AddRemote(t.Context(), "stick", stick, ""))
	must.Get(a.ana.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick"}))
	if report := a.sync(a.ana); report.FilesSent.Files != 1 {
		t.Errorf("the sync gave %+v", report)
	}
	a.expectSaved(f)
}
