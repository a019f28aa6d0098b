package syncing_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const photoSize = 300_000

func photo(n byte) []byte {
	data := make([]byte, photoSize)
	must.Get(rand.NewChaCha8([32]byte{n}).Read(data))
	return data
}

// An album is two laptops that share a table of photos through a folder.
type album struct {
	t        *testing.T
	host     string
	ana, ben *tabletrail.DB
}

func newAlbum(t *testing.T, fill string, args ...any) *album {
	a := &album{t: t, host: t.TempDir()}
	a.ana = apitest.NewDB(t, "CREATE TABLE photos (id INTEGER PRIMARY KEY, caption TEXT, image BLOB, place TEXT)")
	must.Do(a.ana.AddRemote(t.Context(), "origin", a.host, ""))
	a.commit(a.ana, fill, args...)
	a.sync(a.ana)
	a.ben = a.clone()
	return a
}

func (a *album) clone() *tabletrail.DB {
	db := must.Get(tabletrail.Clone(a.t.Context(), a.host, a.t.TempDir(), tabletrail.CloneOptions{}))
	a.t.Cleanup(func() { must.Do(db.Close()) })
	return db
}

func (a *album) commit(db *tabletrail.DB, statement string, args ...any) {
	must.Get(db.Exec(a.t.Context(), statement, args...))
	must.Get(db.Commit(a.t.Context(), statement))
}

func folderSize(dir string) (size int64) {
	must.Do(filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			size += must.Get(entry.Info()).Size()
		}
		return err
	}))
	return size
}

// sync returns by how much the host grew.
func (a *album) sync(db *tabletrail.DB) int64 {
	before := folderSize(a.host)
	if report := must.Get(db.Sync(a.t.Context(), tabletrail.SyncOptions{})); report.Outcome == tabletrail.InReview {
		a.t.Fatalf("%+v", report)
	}
	return folderSize(a.host) - before
}

// wantSent syncs, which must send just so many photos.
func (a *album) wantSent(db *tabletrail.DB, photos int64, what string) {
	a.t.Helper()
	if extra := a.sync(db) - photos*photoSize; extra < 0 || extra > 5000 {
		a.t.Errorf("%s sent %d photos and %d bytes", what, photos, extra)
	}
}

// wantWhole checks both laptops and a new clone, after cleanup, and the host.
func (a *album) wantWhole(images map[int][]byte) {
	a.t.Helper()
	ctx := a.t.Context()
	must.Get(a.ana.CleanRemote(ctx, "", tabletrail.CleanOptions{}))
	for _, db := range []*tabletrail.DB{a.ana, a.ben, a.clone()} {
		a.sync(db)
		must.Get(db.Clean(ctx))
		for id, want := range images {
			if got := apitest.One(db.SQL(), "SELECT image FROM photos WHERE id = ?", id); !bytes.Equal(got.([]byte), want) {
				a.t.Errorf("photo %d is another", id)
			}
		}
		if v := must.Get(db.Verify(ctx)); len(v.Damage) > 0 {
			a.t.Error(v.Damage)
		}
	}
	if v := must.Get(a.ben.VerifyRemote(ctx, "", false)); len(v.Damage) > 0 {
		a.t.Error(v.Damage)
	}
}

func TestAPhotoIsSentOnce(t *testing.T) {
	a := newAlbum(t, "INSERT INTO photos VALUES (1, 'heron', ?, 'weir'), (2, 'coot', ?, 'fen')", photo(1), photo(2))
	for _, step := range []struct {
		statement string
		photos    int64
	}{
		{"UPDATE photos SET caption = 'grey heron' WHERE id = 1", 0},
		{"UPDATE photos SET id = 3 WHERE id = 2", 0},
		{"INSERT INTO photos SELECT 4, 'a copy', image, place FROM photos WHERE id = 1", 0},
		{"CREATE TABLE best (image BLOB); INSERT INTO best SELECT image FROM photos WHERE id = 3", 0},
		{"ALTER TABLE photos ADD COLUMN stars INTEGER DEFAULT 3; UPDATE photos SET stars = id", 0},
		{fmt.Sprintf("UPDATE photos SET image = x'%x' WHERE id = 4", photo(4)), 1},
		{"DELETE FROM photos WHERE id = 3", 0},
	} {
		must.Get(a.ben.Exec(t.Context(), step.statement))
		must.Get(a.ben.Commit(t.Context(), "Step"))
		a.wantSent(a.ben, step.photos, fmt.Sprintf("%.40s", step.statement))
	}
	must.Get(a.ben.Revert(t.Context(), "HEAD", 0))
	a.wantSent(a.ben, 0, "a revert")
	a.wantWhole(map[int][]byte{1: photo(1), 3: photo(2), 4: photo(4)})
	if got := apitest.One(a.ana.At("HEAD~4"), "SELECT image FROM photos WHERE id = 4"); !bytes.Equal(got.([]byte), photo(1)) {
		t.Error("an old commit has another photo")
	}
}

func TestAMergeSendsNoPhotoAgain(t *testing.T) {
	a := newAlbum(t, "INSERT INTO photos VALUES (1, 'heron', ?, 'weir')", photo(1))
	a.commit(a.ana, "UPDATE photos SET image = ?", photo(2))
	a.commit(a.ben, "UPDATE photos SET caption = 'grey heron'")
	a.wantSent(a.ana, 1, "a new photo")
	a.wantSent(a.ben, 0, "a caption and its merge")
	a.wantWhole(map[int][]byte{1: photo(2)})
	apitest.WantAnswers(t, a.ana, map[string]string{"SELECT caption FROM photos": "grey heron"})
}

func TestAPhotoOfABulkLoadIsNotSentAgain(t *testing.T) {
	a := newAlbum(t, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 21000)
		INSERT INTO photos SELECT i, 'none', iif(i = 7, ?, NULL), NULL FROM n`, photo(1))
	a.commit(a.ben, "UPDATE photos SET caption = 'heron' WHERE id = 7")
	a.wantSent(a.ben, 0, "a caption")
	a.commit(a.ben, "UPDATE photos SET place = 'weir'")
	if sent := a.sync(a.ben); sent >= photoSize {
		t.Errorf("a change of every row sent %d bytes", sent)
	}
	a.wantWhole(map[int][]byte{7: photo(1)})
}

func TestAPhotoThatOnlyAnotherBranchHasIsSent(t *testing.T) {
	a := newAlbum(t, "INSERT INTO photos (id) VALUES (1)")
	must.Do(a.ben.Switch(t.Context(), "private", true))
	a.commit(a.ben, "UPDATE photos SET image = ?", photo(1))
	must.Do(a.ben.Switch(t.Context(), "main", false))
	a.commit(a.ben, "UPDATE photos SET image = ?", photo(1))
	a.wantSent(a.ben, 1, "a photo")
	a.wantWhole(map[int][]byte{1: photo(1)})
}

func TestAPhotoInAFileIsSentOnce(t *testing.T) {
	a := newAlbum(t, "INSERT INTO photos VALUES (1, 'heron', ?, 'weir')", photo(1))
	path := filepath.Join(t.TempDir(), "photos.csv")
	must.Get(a.ben.Export(t.Context(), "photos", path, tabletrail.ExportOptions{}))
	must.Do(os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("heron"), []byte("egret"), 1), 0o666))
	must.Get(a.ben.Import(t.Context(), "photos", path, tabletrail.ImportOptions{Mode: tabletrail.Update}))
	must.Get(a.ben.Commit(t.Context(), "An egret"))
	a.wantSent(a.ben, 0, "a caption in a file")
	a.wantWhole(map[int][]byte{1: photo(1)})
	apitest.WantAnswers(t, a.ana, map[string]string{"SELECT caption FROM photos": "egret"})
}

func TestAPhotoOfFormat1IsNotSentAgain(t *testing.T) {
	_, host := apitest.OpenReleased(t, "1.zip")
	a := &album{t: t, host: host}
	a.ana = a.clone()
	a.commit(a.ana, "UPDATE sites SET name = 'The fen' WHERE code = 'fen'")
	must.Do(a.ana.SetHome(t.Context(), "origin", tabletrail.HomeOptions{}))
	a.sync(a.ana) // which upgrades the host
	a.commit(a.ana, "UPDATE sites SET name = 'The weir' WHERE code = 'weir'")
	if sent := a.sync(a.ana); sent > 2000 {
		t.Errorf("%d bytes were sent", sent)
	}
	a.ben = a.clone()
	a.wantWhole(nil)
	const query = "SELECT photo FROM sites WHERE code = 'weir'"
	if got := apitest.One(a.ben.SQL(), query).([]byte); len(got) != 5000 || !bytes.Equal(got, apitest.One(a.ben.At("HEAD~2"), query).([]byte)) {
		t.Error("the photo has changed")
	}
}
