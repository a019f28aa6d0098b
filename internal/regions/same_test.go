package regions_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// Each of these stories ends with the same rows, and the same held rows, with regions as on full copies.

const (
	depth      = "SELECT depth FROM visits WHERE id = 'v11'"
	mayflies   = "SELECT n FROM counts WHERE visit = 'v11' AND species = 1"
	moveSouth  = "UPDATE sites SET region = 'south' WHERE id = 1"
	addToCount = "UPDATE counts SET n = n + %d WHERE visit = 'v11' AND species = 1"
)

// clashWithOffice has Ana's depth of 14 wait, since the office's 15 has landed.
func clashWithOffice(w *world) {
	w.edit("ana", "UPDATE visits SET depth = 14 WHERE id = 'v11'; INSERT INTO counts VALUES ('v12', 4, 7)")
	w.do("office", "UPDATE visits SET depth = 15 WHERE id = 'v11'")
	w.sync("ana")
	w.exchange()
}

// clashInRegion has Ben's depth of 15 wait, since Ana's 14 has landed.
func clashInRegion(w *world) {
	w.edit("ben", "UPDATE visits SET depth = 15 WHERE id = 'v11'; INSERT INTO counts VALUES ('v12', 4, 7)")
	w.do("ana", "UPDATE visits SET depth = 14 WHERE id = 'v11'")
	w.sync("ben")
}

func wantNews(w *world, name string) {
	w.Helper()
	if report := w.sync(name); report.Decided == 0 {
		w.Errorf("%s has heard of no decision, with regions %v", name, w.hasRegions)
	}
	w.want(name, heldRows, "")
}

var sameStories = map[string]func(*world){
	"edits go up and down under their authors' names": func(w *world) {
		w.do("ana", "INSERT INTO visits VALUES ('a', 1, NULL, 1, 'JA'); INSERT INTO counts VALUES ('a', 1, 5); UPDATE visits SET depth = 11 WHERE id = 'v11'")
		w.do("cy", "DELETE FROM visits WHERE id = 'v31'")
		w.do("office", "UPDATE visits SET note = 'seen' WHERE id <> 'v31'; UPDATE species SET name = 'Mayfly' WHERE id = 1")
		w.exchange()
		for _, name := range []string{"ben", "office"} {
			w.want(name, "SELECT note, depth, (SELECT name FROM species WHERE id = 1) FROM visits WHERE id = 'v11'", "seen 11 Mayfly")
			w.want(name, "SELECT message, author FROM trail_log WHERE message IN ('Work of ana', 'Work of office') ORDER BY 1",
				"Work of ana ana <ana@example.org>, Work of office office <office@example.org>")
		}
	},
	"a clash with the office holds only its row": func(w *world) {
		clashWithOffice(w)
		w.want("ana", depth, "15")
		w.want("ana", heldRows, `visits ["v11"] ana`)
		w.want("office", "SELECT n FROM counts WHERE species = 4", "7")
	},
	"the author hears of a national review": func(w *world) {
		clashWithOffice(w)
		w.sync("ana")
		w.review("tom", "ours")
		w.exchange()
		wantNews(w, "ana")
	},
	"the author hears of a rejection": func(w *world) {
		clashWithOffice(w)
		w.sync("ana")
		must.Get(w.db("tom").Reject(w.Context(), tabletrail.ReviewOptions{Branches: w.waiting("tom")}, "No"))
		w.sync("tom")
		w.exchange()
		wantNews(w, "ana")
	},
	"a curator in the region settles what the whole has held": func(w *world) {
		clashWithOffice(w)
		w.review("rita", "theirs")
		w.exchange()
		w.want("office", depth, "14")
		w.want("office", heldRows, "")
	},
	"what a region holds waits in the whole too": func(w *world) {
		clashInRegion(w)
		w.exchange()
		w.want("tom", heldRows, `visits ["v11"] ben`)
	},
	"a national curator settles what a region has held": func(w *world) {
		clashInRegion(w)
		w.exchange()
		w.review("tom", "theirs")
		w.exchange()
		wantNews(w, "ben")
		w.want("ana", depth, "15")
	},
	"a region settles its own clash with no exchange": func(w *world) {
		clashInRegion(w)
		w.review("rita", "theirs")
		w.want("ana", depth, "15")
	},
	"additions add up": func(w *world) {
		w.edit("ben", fmt.Sprintf(addToCount, 100))
		w.do("ana", fmt.Sprintf(addToCount, 1))
		w.do("office", fmt.Sprintf(addToCount, 10))
		w.exchange()
		w.sync("ben")
		w.do("ana", fmt.Sprintf(addToCount, 1000))
		w.do("office", fmt.Sprintf(addToCount, 10000))
		w.exchange()
		w.want("ben", mayflies, "11121")
	},
	"additions to a shared counter add up": func(w *world) {
		const add = "UPDATE species SET seen = seen + %d WHERE id = 1"
		w.edit("ben", fmt.Sprintf(add, 100))
		w.edit("rita", fmt.Sprintf(add, 10000))
		w.do("ana", fmt.Sprintf(add, 1))
		w.do("cy", fmt.Sprintf(add, 10))
		w.exchange()
		w.sync("ben")
		w.do("office", fmt.Sprintf(add, 1000))
		w.do("cy", fmt.Sprintf(add, 100000))
		w.exchange()
		w.sync("rita")
		w.exchange()
		w.want("di", "SELECT seen FROM species WHERE id = 1", "111111")
	},
	"stale work follows a renumbering": func(w *world) {
		w.edit("ana", "INSERT INTO visits VALUES ('a', 1, NULL, 1, 'JA'); INSERT INTO counts VALUES ('a', 1, 5)")
		w.edit("cy", "INSERT INTO counts VALUES ('v41', 3, 5)")
		w.do("office", "UPDATE sites SET id = id + 100; UPDATE species SET id = id + 50")
		w.sync("cy")
		w.exchange()
		w.want("ana", "SELECT site, species FROM visits JOIN counts ON visit = id WHERE id = 'a'", "101 51")
	},
	"stale work follows a change of definitions": func(w *world) {
		w.edit("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.do("cy", "INSERT INTO visits VALUES ('c', 3, NULL, 1, 'JC')")
		w.do("office", `ALTER TABLE visits ADD COLUMN year INTEGER DEFAULT 2025; ALTER TABLE visits RENAME COLUMN depth TO cm;
			CREATE TABLE jars (visit TEXT PRIMARY KEY REFERENCES visits); INSERT INTO jars VALUES ('v11'), ('v31')`)
		w.exchange()
		w.want("ana", "SELECT cm, year FROM visits JOIN jars ON visit = id WHERE site = 1", "1 2025")
	},
	"the office reverts a region's commit": func(w *world) {
		w.do("ana", "UPDATE counts SET n = n + 5 WHERE visit = 'v11'")
		w.exchange()
		w.sync("office", "ben")
		w.edit("ben", "UPDATE visits SET note = 'b' WHERE id = 'v11'")
		must.Get(w.db("office").Revert(w.Context(), w.ask("office", "SELECT commit_hash FROM trail_log WHERE message = 'Work of ana'"), 0))
		w.sync("office")
		w.exchange()
		w.want("ben", mayflies, "10")
	},
	"a region reverts its own commit": func(w *world) {
		commit := w.edit("ana", fmt.Sprintf(addToCount, 5))
		w.sync("ana")
		w.do("office", fmt.Sprintf(addToCount, 100))
		w.exchange()
		w.sync("ana")
		must.Get(w.db("ana").Revert(w.Context(), commit, 0))
		w.sync("ana")
		w.exchange()
		w.want("office", mayflies, "110")
	},
	"landed work moves with its site": func(w *world) {
		w.do("ana", "INSERT INTO counts VALUES ('v11', 4, 5); UPDATE counts SET n = n + 1 WHERE visit = 'v12'")
		w.do("office", moveSouth)
		w.exchange()
		w.want("cy", "SELECT sum(n) FROM counts WHERE visit IN ('v11', 'v12')", "47")
	},
	"a stale deletion follows a row that has moved": func(w *world) {
		w.edit("ana", "DELETE FROM counts WHERE visit = 'v11' AND species = 1")
		w.do("office", moveSouth)
		w.exchange()
		w.sync("ana")
		w.exchange()
		w.want("cy", mayflies, "")
	},
	"a region gives a site away": func(w *world) {
		w.do("ana", moveSouth)
		w.do("ben", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.exchange()
		w.want("cy", depth, "1")
	},
	"one new key in two regions clashes": func(w *world) {
		w.edit("cy", "INSERT INTO visits VALUES ('k', 3, NULL, 1, 'JC'); INSERT INTO counts VALUES ('k', 2, 6), ('v41', 4, 1)")
		w.do("ana", "INSERT INTO visits VALUES ('k', 1, NULL, 1, 'JA'); INSERT INTO counts VALUES ('k', 1, 5)")
		w.sync("cy")
		w.exchange()
		w.want("tom", heldRows, `counts ["k",2] cy, visits ["k"] cy`)
	},
	"one unique value in two regions clashes": func(w *world) {
		w.edit("cy", "UPDATE visits SET jar = 'X' WHERE id = 'v31'")
		w.do("ana", "UPDATE visits SET jar = 'X' WHERE id = 'v11'")
		w.sync("cy")
		w.exchange()
		w.want("cy", heldRows, `visits ["v31"] cy`)
	},
	"each author's clash waits by itself": func(w *world) {
		w.edit("ana", "UPDATE visits SET depth = 14 WHERE id = 'v11'")
		w.edit("ben", "UPDATE visits SET depth = 16 WHERE id = 'v21'")
		w.do("office", "UPDATE visits SET depth = 15")
		w.sync("ana", "ben")
		w.exchange()
		w.want("tom", "SELECT count(DISTINCT branch) FROM trail_held", "2")
	},
	"a rule counts each sync's rows apart": func(w *world) {
		must.Do(w.db("office").SetRule(w.Context(), "most-rows", "2"))
		w.sync("office")
		w.exchange()
		for _, visit := range []string{"v11", "v12", "v21"} {
			w.sync("ana")
			w.do("ana", "UPDATE counts SET n = 3 WHERE visit = '"+visit+"'")
		}
		w.exchange()
		w.want("tom", "SELECT count(*) FROM counts WHERE n = 3", "6")
	},
	"the whole applies a rule that the region has not heard of": func(w *world) {
		must.Do(w.db("office").SetRule(w.Context(), "locked", "visits"))
		w.sync("office")
		w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'; "+fmt.Sprintf(addToCount, 5))
		w.exchange()
		w.want("ben", heldRows, `visits ["v11"] ana`)
		w.want("ben", mayflies, "15")
	},
	earlyStory: func(w *world) {
		w.edit("early", "UPDATE visits SET depth = 3 WHERE id IN ('v11', 'v31'); UPDATE counts SET n = n + 1")
		w.edit("ben", fmt.Sprintf(addToCount, 100))
		w.do("ana", "UPDATE visits SET depth = 4 WHERE id = 'v11'; UPDATE counts SET n = n + 10 WHERE visit = 'v12'")
		w.exchange()
		w.sync("early")
		w.exchange()
		w.want("cy", "SELECT depth FROM visits WHERE id = 'v31'", "3")
		w.want("ben", mayflies, "111")
	},
	"work comes by a stick and a pull": func(w *world) {
		onStick := func(name string) {
			must.Do(w.db(name).AddRemote(w.Context(), "stick", filepath.Join(w.dir, "stick"), ""))
			must.Get(w.db(name).Sync(w.Context(), tabletrail.SyncOptions{Remote: "stick"}))
		}
		w.edit("ana", fmt.Sprintf(addToCount, 1))
		onStick("ana")
		w.do("office", fmt.Sprintf(addToCount, 100))
		w.exchange()
		w.edit("ben", fmt.Sprintf(addToCount, 10))
		must.Get(w.db("ben").Pull(w.Context(), "", ""))
		onStick("ben")
		w.sync("ben")
		w.exchange()
		w.want("office", mayflies, "121")
	},
	"a sync that waits whole in a region is settled nationally": func(w *world) {
		must.Do(w.db("office").SetRule(w.Context(), "hold", "backlog"))
		w.sync("office")
		w.exchange()
		w.sync("ana", "ben")
		clashInRegion(w)
		w.exchange()
		w.review("tom", "theirs")
		w.exchange()
		w.want("ana", depth, "15")
		w.want("ana", heldRows, "")
	},
	"a member's change of definitions waits": func(w *world) {
		w.unwarded("ana", "ALTER TABLE visits ADD COLUMN mine TEXT; "+fmt.Sprintf(addToCount, 5))
		w.sync("ana")
		w.do("ben", fmt.Sprintf(addToCount, 100))
		w.exchange()
		w.want("office", mayflies, "115")
	},
}

func TestTheWholeIsTheSameAsWithFullCopies(t *testing.T) {
	for name, play := range sameStories {
		t.Run(name, func(t *testing.T) { bothWays(t, play) })
	}
}
