package regions_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// follow points everybody but the hub at the home's new address.
func (w *world) follow(home string) {
	w.Helper()
	w.home = home
	for _, name := range slices.Sorted(maps.Keys(w.people)) {
		url := home
		if homes[name] != "" {
			url = filepath.Join(home, "regions", homes[name])
		}
		w.check(w.db(name).ChangeRemote(w.Context(), "origin", tabletrail.RemoteChange{URL: &url}))
	}
}

type remoteAdder func(db *tabletrail.DB, ctx context.Context, name, url, endpoint string, key tabletrail.Key) error

// moveHome moves it while the north has a photo and a sync that the whole lacks, a row that waits, and unsent work.
func moveHome(w *world, add remoteAdder) {
	w.addColumn("photo FILE")
	clashInRegion(w)
	w.exchange()
	photo := w.attach("ana", "v12", "Ana's heron")
	w.do("ana", fmt.Sprintf(addToCount, 1))
	w.edit("ben", fmt.Sprintf(addToCount, 2))
	home, hub := filepath.Join(w.TempDir(), "new"), w.db("hub")
	w.check(add(hub, w.Context(), "new", home, "", tabletrail.Key{}))
	must.Get(hub.Sync(w.Context(), tabletrail.SyncOptions{Remote: "new"}))
	w.check(hub.SetHome(w.Context(), "new", tabletrail.HomeOptions{}))
	_, err := w.db("ben").Sync(w.Context(), tabletrail.SyncOptions{})
	apitest.WantError(w.T, err, "has moved to "+filepath.Join(home, "regions", "north"))
	old := w.home
	w.follow(home)
	must.Do(os.RemoveAll(old))
	w.sync("ben")
	w.wantCounts("13, 10")
	w.want("ana", heldRows, `visits ["v11"] ben`)
	w.wantPhoto("office", photo, "Ana's heron")
	w.wantPhoto("ben", photo, "Ana's heron")
}

var upkeepStories = map[string]func(*world){
	"a move takes the regions along": func(w *world) { moveHome(w, (*tabletrail.DB).AddRemoteWithKey) },
	"so does a restore at another address": func(w *world) {
		w.sync("tom", "di")
		home, hub := filepath.Join(w.TempDir(), "new"), w.db("hub")
		apitest.CopyHost(home, w.home)
		w.do("ana", fmt.Sprintf(addToCount, 1))
		w.exchange()
		w.do("ana", fmt.Sprintf(addToCount, 2))
		must.Do(os.RemoveAll(w.home))
		w.check(hub.ChangeRemote(w.Context(), "origin", tabletrail.RemoteChange{URL: &home}))
		must.Get(hub.RecoverRemote(w.Context(), ""))
		w.check(hub.SetHome(w.Context(), "origin", tabletrail.HomeOptions{Force: true}))
		w.follow(home)
		w.sync("hub", "ana")
		w.wantCounts("13, 10")
	},
	"a check of a backup names a region that it lacks": func(w *world) {
		backup := filepath.Join(w.TempDir(), "backup")
		apitest.CopyHost(backup, w.home)
		must.Do(os.Remove(filepath.Join(backup, "regions", "south", "manifest")))
		w.check(w.db("hub").AddRemote(w.Context(), "backup", backup, ""))
		v := must.Get(w.db("hub").VerifyRemote(w.Context(), "backup", false))
		if damage := fmt.Sprint(errors.Join(v.Damage...)); v.Regions != 1 || !strings.HasPrefix(damage, `region "south"`) {
			w.Errorf("%+v", v)
		}
		w.check(w.db("hub").RemoveRemote("backup"))
	},
	"a check finds a region's damaged photo, and a repair mends it": func(w *world) {
		w.addColumn("photo FILE")
		photo := w.attach("office", "v11", "the office's map")
		w.sync("office")
		w.exchange()
		for _, path := range apitest.FilesWith(filepath.Join(w.home, "regions", "north"), "the office's map") {
			must.Do(os.Remove(path))
		}
		v := must.Get(w.db("office").VerifyRemoteFiles(w.Context(), "", tabletrail.FileVerifyOptions{}))
		if !strings.HasPrefix(fmt.Sprint(errors.Join(v.Damage...)), `region "north"`) {
			w.Errorf("%+v", v)
		}
		must.Get(w.db("office").VerifyRemoteFiles(w.Context(), "", tabletrail.FileVerifyOptions{Repair: true}))
		w.exchange()
		if v = must.Get(w.db("office").VerifyRemoteFiles(w.Context(), "", tabletrail.FileVerifyOptions{})); len(v.Damage) > 0 {
			w.Errorf("%+v", v)
		}
		w.wantPhoto("ben", photo, "the office's map")
	},
	"a cleanup covers the regions, and one that fails holds up no other": func(w *world) {
		north := filepath.Join(w.home, "regions", "north")
		must.Do(os.Rename(north, north+".away"))
		c, err := w.db("office").CleanRemote(w.Context(), "", tabletrail.CleanOptions{})
		apitest.WantError(w.T, err, `region "north"`)
		must.Do(os.Rename(north+".away", north))
		if again := must.Get(w.db("office").CleanRemote(w.Context(), "", tabletrail.CleanOptions{})); c.Regions != 1 || again.Regions != 2 {
			w.Errorf("%+v, %+v", c, again)
		}
	},
}

func TestOneCommandCoversAllRegions(t *testing.T) {
	for name, play := range upkeepStories {
		t.Run(name, func(t *testing.T) { withRegions(t, play) })
	}
}

func TestAMoveEncryptsEachRegionUnderItsOwnKey(t *testing.T) {
	w := newProvedWorld(t)
	w.sync("tom", "di")
	w.exchange()
	moveHome(w, (*tabletrail.DB).AddEncryptedRemote)
	w.wantNowhereIn(w.home, "Ana's heron")
	w.wantShutOut("ana")
	w.wantShutOut("ana", "regions", "south")
	w.end()
}

func TestAnotherAddressOfTheHomeIsOneOfItsRegionsToo(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	w := newWorldAt(t, true, "s3://surveys/rivers", apitest.Serve(t, bucket))
	second := apitest.Serve(t, bucket)
	w.check(w.db("office").ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{Endpoint: &second}))
	w.check(w.db("office").SetHome(t.Context(), "origin", tabletrail.HomeOptions{Also: true}))
	w.do("ana", fmt.Sprintf(addToCount, 1))
	w.do("office", fmt.Sprintf(marshCount, 1))
	w.loseTheHub("office")
	w.wantCounts("11, 11")
}

func TestARegionThatIsMadeDuringAMoveMovesToo(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var meanwhile atomic.Pointer[func()]
	endpoint := apitest.Serve(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/moved/regions/") {
			if do := meanwhile.Swap(nil); do != nil {
				(*do)()
			}
		}
		bucket.ServeHTTP(out, r)
	}))
	w := newWorldAt(t, true, "s3://surveys/rivers", endpoint)
	w.sync("tom")
	hub, moved := w.db("hub"), "s3://surveys/moved"
	w.check(hub.AddRemote(t.Context(), "new", moved, endpoint))
	must.Get(hub.Sync(t.Context(), tabletrail.SyncOptions{Remote: "new"}))
	meanwhile.Store(new(func() {
		w.do("tom", "INSERT INTO sites VALUES (5, 'cove', 'west')")
		_, _ = w.db("tom").Exchange(t.Context()) // the other regions may have moved
		w.keep("wen", must.Get(tabletrail.Clone(t.Context(), w.home+"/regions/west", filepath.Join(w.dir, "wen"), tabletrail.CloneOptions{Endpoint: endpoint})))
		w.do("wen", "INSERT INTO visits VALUES ('v51', 5, NULL, 1, NULL)")
	}))
	w.check(hub.SetHome(t.Context(), "new", tabletrail.HomeOptions{}))
	_, err := w.db("wen").Sync(t.Context(), tabletrail.SyncOptions{})
	apitest.WantError(t, err, "has moved to "+moved+"/regions/west")
	w.exchange()
	w.want("hub", "SELECT id FROM visits WHERE site = 5", "v51")
}
