package regions_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// backUp copies all hosts, and returns what puts one of them back: a region's, or with no name the whole's.
func (w *world) backUp() (restore func(region string)) {
	backup := filepath.Join(w.TempDir(), "backup")
	apitest.CopyHost(backup, w.home)
	return func(region string) {
		if region != "" {
			must.Do(os.RemoveAll(filepath.Join(w.home, "regions", region)))
			apitest.CopyHost(filepath.Join(w.home, "regions", region), filepath.Join(backup, "regions", region))
			return
		}
		kept := filepath.Join(w.TempDir(), "regions")
		must.Do(errors.Join(os.Rename(filepath.Join(w.home, "regions"), kept), os.RemoveAll(w.home)))
		apitest.CopyHost(w.home, backup)
		must.Do(errors.Join(os.RemoveAll(filepath.Join(w.home, "regions")), os.Rename(kept, filepath.Join(w.home, "regions"))))
	}
}

func (w *world) recoverOn(name string) {
	w.Helper()
	r, err := w.db(name).RecoverRemote(w.Context(), "")
	w.check(err)
	w.check(errors.Join(r.Unrecovered...))
	w.sync(name)
}

// loseTheHub has another curator's laptop run the exchange. The hub's is then called "lost".
func (w *world) loseTheHub(heir string) {
	w.people["lost"], w.people["hub"] = w.db("hub"), w.db(heir)
}

// settleAll answers all that waits on somebody's host. Where two counts clash, it takes the greater.
func (w *world) settleAll(name string) {
	w.Helper()
	for range 5 {
		branches := w.waiting(name)
		if len(branches) == 0 {
			return
		}
		_, err := w.db(name).Review(w.Context(), tabletrail.ReviewOptions{Branches: branches, Accept: true})
		w.check(err)
		if w.ask(name, "SELECT count(*) FROM trail_conflicts") != "0" {
			must.Get(w.db(name).Exec(w.Context(), "UPDATE trail_conflicts SET take = iif(theirs > ours, 'theirs', 'ours')"))
		}
		w.answerAll(name, "ours")
		w.sync(name)
	}
	w.Fatalf("%s can't settle %s", name, w.waiting(name))
}

const marshCount = "UPDATE counts SET n = n + %d WHERE visit = 'v21' AND species = 1"

// wantCounts wants, at both levels, the counts that addToCount and marshCount add to.
func (w *world) wantCounts(want string) {
	w.Helper()
	w.exchange()
	for _, name := range []string{"tom", "ben"} {
		w.want(name, "SELECT n FROM counts WHERE visit IN ('v11', 'v21') AND species = 1 ORDER BY visit", want)
	}
}

// loseTwoRounds has the whole lose two rounds of Ana's work and an edit of the office's, which only the hub and the office have.
func loseTwoRounds(w *world) {
	w.sync("tom")
	w.exchange()
	w.sync("tom")
	restore := w.backUp()
	w.do("ana", fmt.Sprintf(addToCount, 1))
	w.do("office", fmt.Sprintf(marshCount, 100))
	w.exchange()
	w.sync("ana")
	w.do("ana", fmt.Sprintf(addToCount, 2))
	w.exchange()
	w.do("ana", fmt.Sprintf(addToCount, 4))
	restore("")
}

// loseARegionsRounds has the north's host lose the same, which the hub and Ana have.
func loseARegionsRounds(w *world) {
	w.sync("tom", "ben")
	w.exchange()
	w.sync("ben")
	restore := w.backUp()
	w.do("ana", fmt.Sprintf(addToCount, 1))
	w.do("office", fmt.Sprintf(marshCount, 100))
	w.exchange()
	w.sync("ana")
	w.do("ana", fmt.Sprintf(addToCount, 2))
	w.exchange()
	w.sync("ana")
	restore("north")
}

var restoreStories = map[string]func(*world){
	"the hub puts back what the whole has lost": func(w *world) {
		loseTwoRounds(w)
		w.recoverOn("hub")
		w.wantCounts("17, 110")
		w.want("tom", heldRows, "")
	},
	"with no copy left, the region's work lands again and the office's waits": func(w *world) {
		loseTwoRounds(w)
		w.loseTheHub("tom")
		w.wantCounts("17, 10")
		w.want("tom", heldRows, `counts ["v21",1] office`)
		w.do("ben", fmt.Sprintf(addToCount, 8))
		w.settleAll("tom")
		w.wantCounts("25, 110")
		delete(w.people, "lost")
		delete(w.people, "office")
	},
	"and a copy that comes back after that adds nothing twice": func(w *world) {
		loseTwoRounds(w)
		w.loseTheHub("tom")
		w.exchange()
		w.settleAll("tom")
		w.recoverOn("lost")
		w.wantCounts("17, 110")
		w.settleAll("tom")
		w.do("ben", fmt.Sprintf(addToCount, 8))
		w.wantCounts("25, 110")
	},
	"a hold that the whole has lost still waits": func(w *world) {
		w.sync("tom")
		w.exchange()
		w.sync("tom")
		restore := w.backUp()
		w.do("ana", "UPDATE counts SET n = 15 WHERE visit = 'v11' AND species = 1; "+fmt.Sprintf(marshCount, 1))
		w.do("office", "UPDATE counts SET n = 14 WHERE visit = 'v11' AND species = 1")
		w.exchange()
		restore("")
		w.loseTheHub("tom")
		w.wantCounts("10, 11")
		w.settleAll("tom")
		w.wantCounts("15, 11")
		delete(w.people, "lost")
		delete(w.people, "office")
	},
	"a move that the whole has lost deletes nothing": func(w *world) {
		w.sync("tom")
		w.exchange()
		w.sync("tom")
		restore := w.backUp()
		w.do("office", moveSouth)
		w.exchange()
		w.sync("cy")
		w.do("cy", "UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
		restore("")
		w.loseTheHub("tom")
		w.wantCounts("10, 10")
		w.want("tom", "SELECT sum(n) FROM counts WHERE visit = 'v31'", "33")
		delete(w.people, "lost")
		delete(w.people, "office")
	},
	"the hub puts back what a region has lost": func(w *world) {
		loseARegionsRounds(w)
		_, err := w.db("hub").Exchange(w.Context())
		apitest.WantError(w.T, err, "recover the survey's home")
		w.recoverOn("hub")
		w.wantCounts("13, 110")
		w.want("ana", mayflies, "13")
	},
	"with no copy left, the region gets its own work from the whole": func(w *world) {
		loseARegionsRounds(w)
		w.loseTheHub("tom")
		w.wantCounts("13, 110")
		w.do("ben", fmt.Sprintf(addToCount, 8))
		w.wantCounts("21, 110")
		w.want("tom", heldRows, "")
		delete(w.people, "lost")
		delete(w.people, "ana")
	},
	"nor the office's additions that it had got since": func(w *world) {
		w.sync("tom")
		w.exchange()
		restore := w.backUp()
		w.do("ana", fmt.Sprintf(addToCount, 1))
		w.exchange()
		w.sync("office")
		w.do("office", fmt.Sprintf(marshCount, 100))
		w.exchange()
		w.sync("ana")
		restore("north")
		w.loseTheHub("tom")
		delete(w.people, "lost")
		w.exchange()
		w.recoverOn("ana")
		w.settleAll("rita")
		w.want("rita", "SELECT max(n) FROM counts", "110")
		w.exchange()
		w.settleAll("tom")
		w.wantCounts("11, 110")
	},
	"nor additions to shared rows, which come down in other parts the second time": func(w *world) {
		w.sync("tom")
		w.exchange()
		restore := w.backUp()
		for range 2 {
			w.do("cy", "UPDATE species SET seen = seen + 1 WHERE id = 1")
			w.exchange()
			w.sync("ana")
		}
		restore("north")
		w.loseTheHub("tom")
		delete(w.people, "lost")
		w.exchange()
		w.recoverOn("ana")
		w.settleAll("rita")
		w.want("rita", "SELECT max(seen) FROM species", "2")
		w.exchange()
		w.settleAll("tom")
		w.want("tom", "SELECT max(seen) FROM species", "2")
	},
	"a move that a region has lost, and that comes back to wait there, is no work for the whole": func(w *world) {
		const seen = "UPDATE species SET seen = seen + %d WHERE id = 1"
		w.sync("tom")
		w.exchange()
		restore := w.backUp()
		w.do("cy", fmt.Sprintf(seen, 1))
		w.exchange()
		w.do("office", moveSouth)
		w.do("cy", fmt.Sprintf(seen, 2))
		w.exchange()
		w.sync("ana")
		restore("north")
		w.loseTheHub("tom")
		delete(w.people, "lost")
		w.do("cy", fmt.Sprintf(seen, 4))
		w.exchange()
		w.edit("ana", fmt.Sprintf(marshCount, 1)+"; "+fmt.Sprintf(seen, 8))
		w.recoverOn("ana")
		w.exchange()
		w.want("tom", heldRows, `counts ["v21",1] ana, species [1] ana`)
		w.review("tom", "theirs")
		w.exchange()
		w.want("tom", "SELECT count(*), (SELECT sum(seen) FROM species) FROM visits", "8 15")
		w.want("ana", heldRows, "")
		w.want("ana", "SELECT count(*), (SELECT sum(seen) FROM species) FROM visits", "2 15")
	},
	"a region that the whole has forgotten is named, and can be made again": func(w *world) {
		const cove = "INSERT INTO sites VALUES (5, 'cove', 'west')"
		w.sync("tom")
		w.exchange()
		w.sync("tom")
		restore := w.backUp()
		w.do("office", cove)
		w.exchange()
		restore("")
		w.loseTheHub("tom")
		delete(w.people, "lost")
		delete(w.people, "office")
		apitest.WantError(w.T, errors.Join(must.Get(w.db("tom").VerifyRegions(w.Context())).Faults...), `region "west"`)
		w.do("tom", cove)
		if _, err := w.db("tom").Exchange(w.Context()); err == nil {
			w.Error("the exchange says nothing of the west")
		}
		must.Do(os.RemoveAll(filepath.Join(w.home, "regions", "west")))
		if report := w.exchange(); len(report.Made) != 1 {
			w.Errorf("%+v", report)
		}
	},
	"a region of which nothing is left is made again": func(w *world) {
		w.sync("tom")
		clashWithOffice(w)
		apitest.WantError(w.T, w.db("hub").RemakeRegion(w.Context(), "north"), "is not empty")
		must.Do(os.RemoveAll(filepath.Join(w.home, "regions", "north")))
		w.loseTheHub("tom")
		w.check(w.db("tom").RemakeRegion(w.Context(), "north"))
		for _, name := range []string{"lost", "ana", "ben", "rita"} {
			delete(w.people, name)
		}
		w.dir = w.TempDir()
		w.do("ben", fmt.Sprintf(addToCount, 1))
		w.review("tom", "theirs")
		w.wantCounts("11, 10")
		w.want("ben", depth, "14")
	},
	"and a laptop that comes back after that adds nothing twice": func(w *world) {
		loseARegionsRounds(w)
		w.loseTheHub("tom")
		w.exchange()
		w.edit("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.recoverOn("ana")
		w.want("ben", mayflies, "13")
		w.exchange()
		w.settleAll("rita")
		w.exchange()
		w.settleAll("tom")
		w.wantCounts("13, 110")
		w.want("tom", depth, "1")
		w.recoverOn("lost")
	},
}

func TestALiftedCommitCountsOnceAfterARestore(t *testing.T) {
	for name, play := range restoreStories {
		t.Run(name, func(t *testing.T) { withRegions(t, play) })
	}
}

func TestALiftedCommitCountsOnceAfterARestoreWithNamesProved(t *testing.T) {
	for _, name := range eachOrSome(restoreStories, "with no copy left, the region's work lands again and the office's waits") {
		t.Run(name, func(t *testing.T) { withProvedRegions(t, restoreStories[name]) })
	}
}

// Each turn adds one to a count of its own. One host is restored, a laptop that has not heard of what was lost goes on
// exchanging, and those that have it come back later.
func TestEachAdditionCountsOnceThoughAHostIsRestored(t *testing.T) {
	for seed := range uint64(long.Costly(2, 40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { withRegions(t, func(w *world) { playDayOfLoss(newDay(w, seed), seed%2 == 0) }) })
	}
}

func playDayOfLoss(d *day, losesWhole bool) {
	d.do("office", "INSERT INTO visits SELECT 't' || value, 1, NULL, 0, NULL FROM generate_series(0, 59); INSERT INTO counts SELECT id, 4, 0 FROM visits WHERE id LIKE 't%'")
	d.exchange()
	d.sync("ana", "ben", "rita", "office", "tom")
	restore, turn := d.backUp(), 0
	play := func(turns int, people ...string) {
		for range turns {
			name := oneOf(d, people...)
			switch dice := d.chance.Float64(); {
			case dice < 0.2:
				d.exchange()
			case dice < 0.55:
				d.sync(name)
			default:
				d.edit(name, fmt.Sprintf("UPDATE counts SET n = n + 1 WHERE visit = 't%d'", turn))
				turn++
			}
		}
	}
	play(15, "ana", "ana", "office")
	d.loseTheHub("tom")
	if losesWhole {
		restore("")
		play(15, "ana", "ben", "tom")
		d.recoverOn("lost")
	} else {
		restore("north")
		play(15, "ben", "rita", "office")
		d.recoverOn("ana")
	}
	for range 2 {
		for _, name := range []string{"ana", "ben", "rita", "office", "tom"} {
			if _, err := d.db(name).Sync(d.Context(), tabletrail.SyncOptions{}); err != nil {
				d.recoverOn(name)
			}
		}
		d.settleAll("tom")
		d.exchange()
		d.settleAll("rita")
		d.exchange()
	}
	for _, name := range []string{"tom", "ben"} {
		d.want(name, "SELECT sum(n), max(n) FROM counts WHERE species = 4", fmt.Sprint(turn, " 1"))
	}
}
