package regions_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/remote/dial"
)

// withStandby gives the world one, which everybody who has a copy hears of.
func (w *world) withStandby() string {
	spare := filepath.Join(w.TempDir(), "spare")
	must.Get(w.db("hub").SetStandby(w.Context(), spare, tabletrail.StandbyOptions{}))
	w.sync("ana", "ben", "cy", "office")
	return spare
}

// strand saves some work on the standby alone, as in an outage.
func (w *world) strand(name, script string) {
	w.Helper()
	w.edit(name, script)
	if _, err := w.db(name).Sync(w.Context(), tabletrail.SyncOptions{Remote: "standby"}); !errors.Is(err, tabletrail.ErrOnStandby) {
		w.Fatalf("the sync with the standby: %v", err)
	}
}

const weirCount = "SELECT n FROM counts WHERE visit = 'v11' AND species = 1"

func addAtWeir(n string) string {
	return "UPDATE counts SET n = n + " + n + " WHERE visit = 'v11' AND species = 1"
}

func TestTheExchangeTakesUpWhatLiesOnARegionsStandby(t *testing.T) {
	withRegions(t, func(w *world) {
		spare := w.withStandby()
		w.strand("ana", addAtWeir("5"))
		w.do("office", "INSERT INTO sites VALUES (5, 'bay', 'east')")
		if report := w.exchange(); len(report.Notes) > 0 {
			w.Fatal(report.Notes)
		}
		w.want("office", weirCount, "15")
		for url, want := range map[string]string{spare: "5", filepath.Join(spare, "regions", "east"): "1", filepath.Join(spare, "regions", "north"): "2"} {
			apitest.CloneAs(w.T, "Zoe", url, "").WantAnswer("SELECT count(*) FROM sites", want)
		}
	})
}

// The exchange's own sync at the end would hide the order, so this leaves that out.
func TestARegionIsSentOnlyWhatTheWholesStandbyHas(t *testing.T) {
	w := newWorld(t, true)
	spare := w.withStandby()
	w.do("ana", addAtWeir("5"))
	w.exchangeFailing(math.MaxInt, nil)
	apitest.CloneAs(t, "Zoe", spare, "").WantAnswer(weirCount, "15")
}

func TestOneCommandMovesEveryRegionToTheStandby(t *testing.T) {
	for name, hasCopies := range map[string]bool{"on the exchange's machine": true, "on another": false} {
		t.Run(name, func(t *testing.T) {
			withRegions(t, func(w *world) {
				spare := w.withStandby()
				w.do("ana", addAtWeir("5"))
				w.exchange()
				w.do("ben", addAtWeir("70"))
				w.strand("ana", addAtWeir("300"))
				w.do("cy", "UPDATE visits SET note = 'wet' WHERE id = 'v31'")
				for _, host := range []string{"", "regions/north", "regions/south"} {
					must.Do(os.Remove(filepath.Join(w.home, host, "manifest")))
				}
				mover := map[bool]string{true: "hub", false: "office"}[hasCopies]
				w.check(w.db(mover).SetHome(w.Context(), "standby", tabletrail.HomeOptions{Force: true}))
				w.home = spare
				w.exchange()
				w.want("office", weirCount, "385")
				copied := must.Get(tabletrail.Open(filepath.Join(w.dir, "hub", ".tabletrail", dial.RegionsFolder, "north")))
				stale := must.Get(must.Get(copied.State()).Standby())
				w.check(copied.Close())
				if stale != nil {
					w.Errorf("the exchange's copy of a region still has the standby %s", stale.URL)
				}
				w.want("office", "SELECT note FROM visits WHERE id = 'v31'", "wet")
				w.do("ana", addAtWeir("1000"))
				w.exchange()
				w.want("office", weirCount, "1385")
			})
		})
	}
}

func TestARegionIsNotGivenTheWholesKeyUnasked(t *testing.T) {
	w := newWorld(t, true)
	_, bucket := apitest.NewBucket(t)
	o := tabletrail.StandbyOptions{Endpoint: apitest.Serve(t, bucket), Key: tabletrail.Key{ID: "all", Secret: "opens-all"}}
	o.RegionKeys = map[string]tabletrail.Key{"north": {ID: "north", Secret: "opens-north"}}
	_, err := w.db("hub").SetStandby(t.Context(), "s3://spare/rivers", o)
	if err == nil || !strings.Contains(err.Error(), `"south" has no key of its own`) {
		t.Fatal(err)
	}
	if s := must.Get(must.Get(w.db("hub").State()).Standby()); s != nil {
		t.Fatalf("the refusal has left the standby %s", s.URL)
	}
}
