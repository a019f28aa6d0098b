package regions_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// These stories retell faults that have been reported of other systems whose devices hold a part of the rows.

// wantTold syncs somebody, and wants just this news of rows that have left.
func (w *world) wantTold(name string, want ...string) {
	w.Helper()
	var got []string
	for _, item := range w.sync(name).News {
		if item.Kind == tabletrail.NewsDeparted {
			got = append(got, item.Notes...)
		}
	}
	if strings.Join(got, "\n") != strings.Join(want, "\n") {
		w.Errorf("%s is told %q, and should be told %q", name, got, want)
	}
}

const (
	waitsNationally = " left this region, and your work in %s is saved and waits for a curator of the whole survey"
	siteRows        = "SELECT count(DISTINCT id), sum(n) FROM visits LEFT JOIN counts ON visit = id WHERE site = 1"
)

var publicStories = map[string]func(*world){
	"work on a row that has moved away follows it, and its author is told": func(w *world) {
		w.do("ana", staleWork)
		w.do("office", moveSouth)
		w.exchange()
		w.wantTold("ana",
			"2 rows of counts, such as the one with (visit, species) = ('v11', 1), have left this region, and your work has gone with them",
			"the row of visits with id = 'v12' has left this region, and your work has gone with it")
		w.wantTold("ana")
		w.wantTold("ben")
		w.want("ana", siteRows, "0 <nil>")
		w.want("cy", siteRows, "2 46")
	},
	"or it waits, and she is told that and then the decision": func(w *world) {
		w.edit("ana", staleWork)
		w.do("office", moveSouth)
		w.exchange()
		w.sync("ana")
		w.exchange()
		w.wantTold("ana",
			"2 rows of counts, such as the one with (visit, species) = ('v11', 1), have"+fmt.Sprintf(waitsNationally, "them"),
			"the row of visits with id = 'v12' has"+fmt.Sprintf(waitsNationally, "it"))
		w.review("tom", "theirs")
		w.exchange()
		wantNews(w, "ana")
		w.want("cy", siteRows, "2 46")
	},
	"one row follows while another clashes": func(w *world) {
		w.do("ana", "UPDATE visits SET depth = 1 WHERE site = 1; DELETE FROM counts WHERE visit = 'v11' AND species = 2")
		w.do("office", moveSouth+"; UPDATE visits SET depth = 2 WHERE id = 'v12'")
		w.exchange()
		w.wantTold("ana",
			"the row of counts with (visit, species) = ('v11', 2) has left this region, and your work has gone with it",
			"the row of visits with id = 'v11' has left this region, and your work has gone with it",
			"the row of visits with id = 'v12' has"+fmt.Sprintf(waitsNationally, "it"))
		w.want("cy", "SELECT depth FROM visits WHERE site = 1", "1, 2")
	},
	"a parent's children move with it, and so does one that is sent late": func(w *world) {
		w.edit("ben", "INSERT INTO visits VALUES ('late', 1, NULL, 1, NULL); INSERT INTO counts VALUES ('late', 1, 7)")
		w.do("office", moveSouth)
		w.exchange()
		w.want("cy", siteRows, "2 40")
		w.sync("ben")
		w.exchange()
		w.review("tom", "theirs")
		w.exchange()
		w.want("cy", siteRows, "3 47")
		w.want("ben", siteRows, "0 <nil>")
	},
	"a row that she gives away leaves her tables, and is deleted for nobody": func(w *world) {
		w.do("ana", moveSouth)
		w.exchange()
		w.wantTold("ana", "the row of sites with id = 1 has left this region, and your work has gone with it")
		w.sync("cy")
		w.do("cy", "UPDATE visits SET note = '_south_later1_' WHERE site = 1")
		w.exchange()
		w.want("ana", siteRows, "0 <nil>")
		w.want("tom", siteRows, "2 40")
		w.wantNoLeak(nil)
	},
	"a row with no region goes to nobody, and is counted": func(w *world) {
		w.do("office", "INSERT INTO sites VALUES (9, 'pond', NULL); INSERT INTO visits (id, site) VALUES ('a', 9), ('b', NULL)")
		w.exchange()
		for _, name := range []string{"ana", "cy"} {
			w.want(name, "SELECT count(*), (SELECT count(*) FROM sites) FROM visits", "4 2")
		}
		if all := must.Get(w.db("tom").Regions(w.Context())); all.Unplaced != 3 {
			w.Errorf("%+v", all)
		}
	},
	"a row gets a new parent while that parent moves": func(w *world) {
		w.do("ana", "UPDATE visits SET site = 2 WHERE id = 'v11'; UPDATE visits SET site = 1 WHERE id = 'v21'")
		w.do("office", moveSouth)
		w.exchange()
		w.want("ana", "SELECT id FROM visits", "v11, v22")
		w.want("cy", "SELECT id FROM visits WHERE site = 1 ORDER BY 1", "v12, v21")
	},
	"two people move one row to different regions": func(w *world) {
		w.do("ana", moveSouth)
		w.do("office", "UPDATE sites SET region = 'west' WHERE id = 1")
		w.exchange()
		w.want("tom", heldRows, "sites [1] ana")
		w.want("cy", siteRows, "0 <nil>")
		w.review("tom", "theirs")
		w.exchange()
		w.want("cy", siteRows, "2 40")
	},
	"a laptop that joins after a redrawing has the same rows as one that was there": func(w *world) {
		w.do("office", "UPDATE sites SET region = iif(id IN (1, 3), 'south', 'north')")
		w.exchange()
		const all = "SELECT * FROM sites s JOIN visits v ON site = s.id JOIN counts ON visit = v.id ORDER BY v.id, species"
		w.sync("ana")
		w.keep("eve", must.Get(tabletrail.Clone(w.Context(), w.home+"/regions/north", filepath.Join(w.dir, "eve"), tabletrail.CloneOptions{Seed: filepath.Join(w.dir, "ben")})))
		w.want("eve", all, w.ask("ana", all))
		w.want("eve", "SELECT id FROM sites", "2, 4")
	},
	"the split of a region sends another nothing, and earlier work still lands": func(w *world) {
		w.do("ana", fmt.Sprintf(addToCount, 5))
		before := w.ask("office", "SELECT commit_hash FROM trail_log LIMIT 1")
		w.do("office", "UPDATE sites SET region = 'west' WHERE id = 1")
		if report := w.exchange(); fmt.Sprint(report.Made) != "[west]" || slices.Contains(report.Sent, "south") {
			w.Errorf("%+v", report)
		}
		w.want("tom", mayflies, "15")
		var then int
		w.check(w.db("tom").At(before).QueryRowContext(w.Context(), "SELECT count(*) FROM sites WHERE region = 'north'").Scan(&then))
		if then != 2 {
			w.Errorf("by the old borders the north had %d sites", then)
		}
	},
	"one row outside the region blocks no other work": func(w *world) {
		w.edit("ana", staleWork)
		w.do("office", moveSouth+"; UPDATE visits SET depth = 2 WHERE id = 'v12'")
		w.exchange()
		w.sync("ana")
		w.do("ana", "UPDATE visits SET depth = 3 WHERE id = 'v22'")
		w.exchange()
		w.want("tom", "SELECT depth FROM visits WHERE site = 2", "1, 3")
		w.want("tom", `SELECT held ->> 'depth', shared ->> 'depth' FROM trail_held WHERE table_name = 'visits'`, "1 2")
	},
	"somebody from the next region is entered twice, and both sets of rows end under one": func(w *world) {
		w.edit("cy", "INSERT INTO visits VALUES ('k', 3, '_south_note1_', 1, NULL); INSERT INTO counts VALUES ('k', 2, 6)")
		w.do("ana", "INSERT INTO visits VALUES ('k', 1, '_north_note1_', 1, NULL); INSERT INTO counts VALUES ('k', 1, 5)")
		w.sync("cy")
		w.exchange()
		w.review("tom", "ours")
		w.exchange()
		w.want("ana", "SELECT note, sum(n) FROM visits JOIN counts ON visit = id WHERE id = 'k'", "_north_note1_ 11")
		w.wantNoLeak(nil)
	},
}

func TestFaultsOfOtherSystemsPartialCopies(t *testing.T) {
	for name, play := range publicStories {
		t.Run(name, func(t *testing.T) { withRegions(t, play) })
	}
}
