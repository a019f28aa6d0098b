package attached_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// A gallery is a survey with photos, whose host is a folder.
type gallery struct {
	*testing.T
	host     string
	ana, ben *tabletrail.DB
}

func newGallery(t *testing.T) *gallery {
	t.Parallel()
	a := &gallery{T: t, host: filepath.Join(t.TempDir(), "host")}
	a.ana = apitest.NewDB(t, "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE); INSERT INTO visits VALUES (1, NULL)")
	a.ana.Author = "Ana"
	must.Do(a.ana.AddRemote(t.Context(), "origin", a.host, ""))
	a.sync(a.ana)
	a.ben = a.clone()
	a.ben.Author = "Ben"
	return a
}

func (a *gallery) clone() *tabletrail.DB {
	db := must.Get(tabletrail.Clone(a.Context(), a.host, a.TempDir(), tabletrail.CloneOptions{}))
	a.Cleanup(func() { must.Do(db.Close()) })
	return db
}

func (a *gallery) sync(db *tabletrail.DB) tabletrail.SyncReport {
	return must.Get(db.Sync(a.Context(), tabletrail.SyncOptions{Message: "Photos"}))
}

// picture returns bytes that follow from their number.
func picture(size int) []byte {
	data := make([]byte, size)
	must.Get(rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(data))
	return data
}

func (a *gallery) attach(db *tabletrail.DB, id, size int) tabletrail.File {
	f := must.Get(db.Attach(a.Context(), fmt.Sprint(size, ".jpg"), bytes.NewReader(picture(size))))
	must.Get(db.SQL().Exec("INSERT INTO visits VALUES (?1, ?2) ON CONFLICT (id) DO UPDATE SET photo = ?2", id, f.Cell()))
	return f
}

func (a *gallery) open(db *tabletrail.DB, f tabletrail.File) error {
	r, err := db.OpenFile(a.Context(), f)
	if err != nil {
		return err
	}
	defer r.Close()
	if !bytes.Equal(must.Get(io.ReadAll(r)), picture(int(f.Size))) {
		a.Fatalf("%s has other bytes", f.Name)
	}
	return nil
}

// expectSaved checks that the host is sound, and that a new clone can open these files.
func (a *gallery) expectSaved(files ...tabletrail.File) {
	a.Helper()
	db := a.clone()
	if found := must.Get(db.VerifyRemoteFiles(a.Context(), "", tabletrail.FileVerifyOptions{})); len(found.Damage) > 0 {
		a.Fatal(found.Damage)
	}
	for _, f := range files {
		if err := a.open(db, f); err != nil {
			a.Fatal(err)
		}
	}
}

func (a *gallery) backUp() (restore func()) {
	backup := filepath.Join(a.TempDir(), "backup")
	apitest.CopyHost(backup, a.host)
	return func() {
		must.Do(os.RemoveAll(a.host))
		must.Do(os.Rename(backup, a.host))
	}
}

// scratch changes a bit of the only file that matches a pattern.
func scratch(t *testing.T, pattern ...string) {
	t.Helper()
	paths := must.Get(filepath.Glob(filepath.Join(pattern...)))
	if len(paths) != 1 {
		t.Fatalf("%v matches %v", pattern, paths)
	}
	data := must.Get(os.ReadFile(paths[0]))
	data[len(data)-1] ^= 3 // one bit alone would be mended
	must.Do(os.Remove(paths[0]))
	must.Do(os.WriteFile(paths[0], data, 0o666))
}

func TestBothPhotosOfAClashStayAfterARejection(t *testing.T) {
	a := newGallery(t)
	first, second := a.attach(a.ana, 1, 100), a.attach(a.ben, 1, 200)
	a.sync(a.ana)
	report := a.sync(a.ben)
	if report.Outcome != tabletrail.InReview || report.FilesSent.Files != 1 {
		t.Fatalf("the clash gave %+v", report)
	}
	a.expectSaved(first, second)
	must.Get(a.ana.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{report.ReviewBranch}}, "Blurred"))
	a.sync(a.ana)
	must.Get(a.ana.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	a.expectSaved(first, second)
}

func TestLaptopsPutBackThePhotosThatARestoredHostLost(t *testing.T) {
	a := newGallery(t)
	early := a.attach(a.ana, 1, 100)
	a.sync(a.ana)
	restore := a.backUp()
	own, seen := a.attach(a.ben, 2, 200), a.attach(a.ana, 3, 700_000)
	a.sync(a.ana)
	a.sync(a.ben)
	must.Do(a.open(a.ben, seen))
	restore()

	if _, err := a.ben.Sync(t.Context(), tabletrail.SyncOptions{}); err == nil {
		t.Fatal("the restore went unnoticed")
	}
	if _, err := a.ben.DropFiles(t.Context(), tabletrail.FileSelection{}); err == nil {
		t.Error("the cache was emptied, though it may have the only copy")
	}
	must.Get(a.ben.RecoverRemote(t.Context(), ""))
	if report := a.sync(a.ben); report.FilesSent.Files != 2 {
		t.Errorf("%d files were put back", report.FilesSent.Files)
	}
	a.expectSaved(early, own, seen)
	if report := a.sync(a.ana); report.FilesSent.Files != 0 {
		t.Errorf("%d files were sent twice", report.FilesSent.Files)
	}
}

func TestRecoveryFindsThePhotosOfALostLog(t *testing.T) {
	a := newGallery(t)
	f := a.attach(a.ana, 1, 700_000)
	a.sync(a.ana)
	a.sync(a.ben)
	scratch(t, a.host, "manifest")
	must.Get(a.ben.RecoverRemote(t.Context(), ""))
	a.sync(a.ben)
	must.Get(a.ben.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	a.expectSaved(f)
}

func TestADamagedPhotoOnTheHostIsNamedAndRepaired(t *testing.T) {
	for _, pattern := range []string{"files/*/0", "shipments/*"} {
		t.Run(filepath.Dir(pattern), func(t *testing.T) {
			a := newGallery(t)
			f := a.attach(a.ana, 1, 700_000)
			a.sync(a.ana)
			a.sync(a.ben)
			scratch(t, a.host, pattern)
			if err := a.open(a.ben, f); !errors.Is(err, tabletrail.ErrHostDamaged) {
				t.Fatalf("opening it gave %v", err)
			}
			repair := tabletrail.FileVerifyOptions{Repair: true}
			if found := must.Get(a.ben.VerifyRemoteFiles(t.Context(), "", repair)); len(found.Damage) != 1 {
				t.Fatalf("a laptop without the file found %+v", found)
			}
			if found := must.Get(a.ana.VerifyRemoteFiles(t.Context(), "", repair)); len(found.Damage) != 0 || len(found.Repaired) != 1 {
				t.Fatalf("its owner found %+v", found)
			}
			a.expectSaved(f)
			must.Do(a.open(a.ben, f))
		})
	}
}

func TestADamagedPhotoOnALaptopIsFetchedAgainOrCalledLost(t *testing.T) {
	a := newGallery(t)
	sent := a.attach(a.ana, 1, 100)
	a.sync(a.ana)
	scratch(t, a.ana.Dir(), "*", "files", "cache", "*")
	must.Do(a.open(a.ana, sent))

	a.attach(a.ana, 2, 200)
	scratch(t, a.ana.Dir(), "*", "files", "held", "*", "*")
	sound := a.attach(a.ana, 3, 300)
	report, err := a.ana.Sync(t.Context(), tabletrail.SyncOptions{Message: "Two more", Saved: func(tabletrail.SyncReport) { t.Error("it said saved") }})
	if !errors.Is(err, tabletrail.ErrFilesUnsent) || report.UnsentFiles.Files != 1 {
		t.Fatalf("the sync gave %v, and %+v", err, report)
	}
	a.expectSaved(sound)
	if found := must.Get(a.ana.Verify(t.Context())); len(found.Damage) != 1 {
		t.Errorf("verify found %v", found.Damage)
	}
	if found := must.Get(tabletrail.Repair(t.Context(), a.ana.Dir(), tabletrail.RepairOptions{})); len(found.Lost) != 1 {
		t.Errorf("the repair gave %+v", found)
	}
	a.sync(a.ana)
}

func TestTheCacheKeepsItsBoundAndNoUnsentPhotoIsDropped(t *testing.T) {
	a := newGallery(t)
	var files []tabletrail.File
	for id := range 8 {
		files = append(files, a.attach(a.ana, id, 300_000+id))
	}
	a.sync(a.ana)
	a.sync(a.ben)
	must.Do(a.ben.Configure(map[string]string{"files.cache": "1"}))
	unsent := a.attach(a.ben, 9, 2_000_000)
	for _, f := range files {
		must.Do(a.open(a.ben, f))
		if cached := must.Get(a.ben.Files(t.Context())).Cached; cached.Bytes > 1e6 {
			t.Fatalf("the cache holds %+v", cached)
		}
	}
	if _, err := a.ben.FetchFiles(t.Context(), tabletrail.FileSelection{}); err == nil {
		t.Error("more was fetched than the cache holds")
	}
	must.Get(a.ben.DropFiles(t.Context(), tabletrail.FileSelection{}))
	must.Get(a.ben.Clean(t.Context()))
	if err := a.open(a.ana, unsent); !errors.Is(err, tabletrail.ErrFileNotSent) {
		t.Errorf("a photo that is on another laptop gave %v", err)
	}
	a.sync(a.ben)
	a.expectSaved(unsent)
}

// takeBack commits a photo, undoes that, and drops the change. It returns the commit.
func (a *gallery) takeBack() (tabletrail.File, string) {
	page := must.Get(tabletrail.Open(a.ana.Dir()))
	f := a.attach(page, 1, 100)
	must.Do(page.Close())
	commit := must.Get(a.ana.Commit(a.Context(), "A photo")).Commit
	must.Get(a.ana.Undo(a.Context(), tabletrail.UndoOptions{}))
	must.Get(a.ana.SQL().Exec("UPDATE visits SET photo = NULL"))
	must.Get(a.ana.DropFiles(a.Context(), tabletrail.FileSelection{}))
	return f, commit
}

func TestACommitThatComesBackAfterUndoSendsItsPhoto(t *testing.T) {
	a := newGallery(t)
	f, commit := a.takeBack()
	must.Do(a.ana.Restore(t.Context(), "HEAD"))
	must.Get(a.ana.Merge(t.Context(), "", commit))
	a.sync(a.ana)
	a.expectSaved(f)
}

func TestAPhotoThatWasTakenBackIsNeverSent(t *testing.T) {
	a := newGallery(t)
	f, _ := a.takeBack()
	a.sync(a.ana)
	if err := a.open(a.ben, f); !errors.Is(err, tabletrail.ErrFileNotSent) {
		t.Errorf("opening it gave %v", err)
	}
	must.Get(a.ana.Clean(t.Context()))
	later := must.Get(tabletrail.Open(a.ana.Dir())) // a database that is open can still read what cleanup removed
	defer later.Close()
	if dropped := must.Get(later.DropFiles(t.Context(), tabletrail.FileSelection{})); dropped.Files != 1 {
		t.Errorf("after its commit had gone, %+v was dropped", dropped)
	}
}

func TestAPhotoIsKeptBetweenItsAttachingAndItsCell(t *testing.T) {
	a := newGallery(t)
	f := must.Get(a.ana.Attach(t.Context(), "weir.jpg", bytes.NewReader(picture(100))))
	terminal := must.Get(tabletrail.Open(a.ana.Dir()))
	defer terminal.Close()
	must.Get(terminal.Clean(t.Context()))
	must.Get(terminal.DropFiles(t.Context(), tabletrail.FileSelection{}))
	must.Get(a.ana.SQL().Exec("UPDATE visits SET photo = ?", f.Cell()))
	a.sync(a.ana)
	a.expectSaved(f)
}

func TestAResumedCloneKnowsThePhotosThatItHadPassed(t *testing.T) {
	a := newGallery(t)
	photo := a.attach(a.ana, 1, 100)
	a.sync(a.ana)
	must.Get(a.ana.SQL().Exec("CREATE TABLE scans (id INTEGER PRIMARY KEY, data BLOB)"))
	must.Get(a.ana.SQL().Exec("INSERT INTO scans VALUES (1, ?)", picture(200_000)))
	a.sync(a.ana)

	dir, packs := a.TempDir(), filepath.Join(a.host, "packs")
	must.Do(os.Rename(packs, packs+".away"))
	if _, err := tabletrail.Clone(t.Context(), a.host, dir, tabletrail.CloneOptions{}); err == nil {
		t.Fatal("the clone needed no pack")
	}
	must.Do(os.Rename(packs+".away", packs))
	db := must.Get(tabletrail.Clone(t.Context(), a.host, dir, tabletrail.CloneOptions{}))
	defer db.Close()
	if err := a.open(db, photo); err != nil {
		t.Fatal(err)
	}
}

// syncRowsOnly cuts a sync short once its rows have landed.
func (a *gallery) syncRowsOnly(db *tabletrail.DB) {
	ctx, cut := context.WithCancel(a.Context())
	defer cut()
	_, err := db.Sync(ctx, tabletrail.SyncOptions{Message: "Photos", SendingFiles: func(tabletrail.SyncReport) { cut() }})
	if !errors.Is(err, tabletrail.ErrFilesUnsent) {
		a.Fatalf("the sync gave %v", err)
	}
}

func TestARejectionIsDoneOnlyOnceTheCuratorsPhotosAreSaved(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", damaged), func(t *testing.T) {
			a := newGallery(t)
			own := a.attach(a.ana, 1, 100)
			a.syncRowsOnly(a.ana)
			a.attach(a.ben, 1, 200)
			clash := tabletrail.ReviewOptions{Branches: []string{a.sync(a.ben).ReviewBranch}}
			if damaged {
				scratch(t, a.ana.Dir(), "*", "files", "held", "*", "*")
			}
			rejected, err := a.ana.Reject(t.Context(), clash, "Blurred")
			if len(rejected) != 1 || errors.Is(err, tabletrail.ErrFilesUnsent) != damaged {
				t.Fatalf("it gave %v and %v", rejected, err)
			}
			if !damaged {
				a.expectSaved(own)
			}
		})
	}
}
