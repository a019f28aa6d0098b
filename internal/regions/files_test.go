package regions_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/remote/format"
)

func (w *world) addColumn(definition string) {
	w.sync("hub")
	w.do("hub", "ALTER TABLE visits ADD COLUMN "+definition)
	w.exchange()
	w.sync("ana", "cy", "office")
}

// attach commits a photo of a visit, whose bytes are a text.
func (w *world) attach(name, visit, text string) tabletrail.File {
	f := must.Get(w.db(name).Attach(w.Context(), "photo.jpg", strings.NewReader(text)))
	must.Get(w.db(name).Exec(w.Context(), "UPDATE visits SET photo = ? WHERE id = ?", f.Cell(), visit))
	must.Get(w.db(name).Commit(w.Context(), "A photo"))
	return f
}

func (w *world) wantPhoto(name string, f tabletrail.File, text string) {
	w.Helper()
	w.sync(name)
	r, err := w.db(name).OpenFile(w.Context(), f)
	w.check(err)
	defer r.Close()
	if got := string(must.Get(io.ReadAll(r))); got != text {
		w.Errorf("%s reads %q, want %q", name, got, text)
	}
}

func (w *world) wantNowhereIn(dir, text string) {
	w.Helper()
	if found := apitest.FilesWith(dir, text); len(found) > 0 {
		w.Errorf("%q is in %s", text, found)
	}
}

// photosFollowRows plays a photo of the north's and one of the office's, and then moves their site.
func photosFollowRows(w *world) {
	w.addColumn("photo FILE")
	anas, offices := w.attach("ana", "v11", "Ana's heron"), w.attach("office", "v12", "the office's map")
	stays := w.attach("ana", "v21", "a marsh that stays")
	w.sync("ana", "office")
	if report := w.exchange(); report.Files != 3 {
		w.Errorf("%+v", report)
	}
	w.wantPhoto("fay", anas, "Ana's heron")
	w.wantPhoto("ben", offices, "the office's map")
	w.do("office", moveSouth)
	w.exchange()
	for _, name := range []string{"hub", "ana", "cy"} {
		w.sync(name)
		must.Get(w.db(name).CleanRemote(w.Context(), "", tabletrail.CleanOptions{}))
	}
	w.wantPhoto("cy", anas, "Ana's heron")
	w.wantPhoto("cy", offices, "the office's map")
	w.wantPhoto("tom", stays, "a marsh that stays")
	if _, err := w.db("cy").OpenFile(w.Context(), stays); err == nil {
		w.Error("the south has a photo of the north's")
	}
}

func TestPhotosFollowTheirRows(t *testing.T) { withRegions(t, photosFollowRows) }

func TestAPhotoThatIsSentAfterItsRowHasMovedStillFollows(t *testing.T) {
	withRegions(t, func(w *world) {
		w.addColumn("photo FILE")
		f := w.attach("ana", "v11", "Ana's heron")
		blocked := filepath.Join(w.home, "regions", "north", strings.TrimSuffix(format.ShipmentsFolder, "/"))
		must.Do(os.WriteFile(blocked, nil, 0o600))
		_, err := w.db("ana").Sync(w.Context(), tabletrail.SyncOptions{})
		apitest.WantError(t, err, "the rows are saved")
		must.Do(os.Remove(blocked))
		w.do("office", moveSouth)
		w.exchange()
		w.want("cy", "SELECT id FROM visits WHERE photo IS NOT NULL", "v11")
		w.sync("ana")
		w.exchange()
		w.wantPhoto("cy", f, "Ana's heron")
	})
}

func TestNationalReadersReadWhatARegionHasSealed(t *testing.T) {
	w := newProvedWorld(t)
	w.sync("hub")
	spare := filepath.Join(w.dir, "spare.invitation")
	for _, reader := range []string{"hub", "office"} {
		must.Get(w.db("hub").AddReader(t.Context(), "staff", reader+"@example.org", spare))
	}
	_, err := w.db("hub").AddReader(t.Context(), "staff", "ana@example.org", "")
	apitest.WantError(t, err, `only of the region "north"`)
	w.edit("ben", "UPDATE visits SET note = 'a late number' WHERE id = 'v21'")
	w.addColumn("phone PRIVATE(staff)")
	w.do("hub", "ALTER TABLE visits ALTER COLUMN note TYPE PRIVATE(staff)")
	const write, read = "UPDATE visits SET phone = '%s' WHERE id = 'v11'", "SELECT reveal(phone) FROM visits WHERE id = 'v11'"
	w.do("ana", fmt.Sprintf(write, "07700 900123")+"; UPDATE visits SET note = '_north_soon1_' WHERE id = 'v22'")
	w.exchange()
	if w.marksAt("north")["_north_soon1_"] {
		t.Error("the north's host can read a value that was saved after its column was made private")
	}
	w.want("hub", "SELECT reveal(note) FROM visits WHERE id = 'v22'", "_north_soon1_")
	w.want("office", read, "07700 900123")
	w.want("ben", read, "<nil>")

	w.sync("hub")
	w.check(w.db("hub").RemoveReader(t.Context(), "staff", "office@example.org"))
	w.sync("hub")
	w.do("hub", moveSouth)
	w.exchange()
	w.sync("cy")
	w.do("cy", fmt.Sprintf(write, "07700 900456"))
	w.exchange()
	w.want("hub", read, "07700 900456")
	w.want("hub", "SELECT reveal(note) FROM visits WHERE id = 'v21'", "a late number")
	w.sync("office")
	if rows, err := w.db("office").Query(t.Context(), read+" AND reveal(phone) IS NOT NULL"); err == nil {
		if rows.Next() {
			t.Error("a reader who has left reads a later value")
		}
		rows.Close()
	}
	for _, text := range []string{"07700 900", "a late number"} {
		w.wantNowhereIn(filepath.Join(w.dir, "ana"), text)
	}
	w.end()
	w.wantAllProved()
}

func TestARevocationEndsAGroupsKeyInEveryRegion(t *testing.T) {
	w := newProvedWorld(t)
	w.sync("hub")
	must.Get(w.db("hub").AddReader(t.Context(), "staff", "hub@example.org", filepath.Join(w.dir, "spare.invitation")))
	w.addColumn("phone PRIVATE(staff)")
	must.Get(w.db("office").Revoke(t.Context(), "ana@example.org", "")) // she may have had the spare, and the office can make no key
	w.share("office")
	const write = "UPDATE visits SET phone = '07700 900123' WHERE id = 'v31'"
	w.sync("cy")
	_, err := w.db("cy").Exec(t.Context(), write)
	apitest.WantError(t, err, "staff")
	w.sync("hub")
	w.exchange()
	w.sync("cy")
	w.do("cy", write)
	w.exchange()
	w.want("hub", "SELECT reveal(phone) FROM visits WHERE id = 'v31'", "07700 900123")
}

func TestARegionThatCouldNotBeToldOfAPrivateColumnIsToldByTheNextSync(t *testing.T) {
	w := newProvedWorld(t)
	w.sync("hub")
	must.Get(w.db("hub").AddReader(t.Context(), "staff", "hub@example.org", filepath.Join(w.dir, "spare.invitation")))
	w.sync("hub")
	north := filepath.Join(w.home, "regions", "north")
	must.Do(os.Rename(north, north+".away"))
	w.edit("hub", "ALTER TABLE visits ALTER COLUMN note TYPE PRIVATE(staff)")
	for range 2 {
		if _, err := w.db("hub").Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrRegionsUntold) {
			t.Errorf("the north has not been told, and the sync says %v", err)
		}
	}
	must.Do(os.Rename(north+".away", north))
	w.do("ana", "UPDATE visits SET note = '_north_soon1_' WHERE id = 'v22'")
	w.sync("hub")
	w.do("ben", "UPDATE visits SET note = '_north_later1_' WHERE id = 'v21'")
	w.exchange()
	if found := w.marksAt("north"); found["_north_later1_"] || !found["_north_soon1_"] {
		t.Errorf("the north's host should read just what was saved before the sync had ended well, and has %v", found)
	}
	w.review("hub", "theirs", w.waiting("hub")...)
	w.exchange()
	w.want("hub", "SELECT reveal(note) FROM visits WHERE site = 2 ORDER BY id", "_north_later1_, _north_soon1_")
	w.want("ana", "SELECT reveal(note) FROM visits WHERE id = 'v22'", "<nil>")
}
