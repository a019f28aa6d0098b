package regions_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail"
	"tabletrail/internal/base/async"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/members"
	"tabletrail/internal/query/check"
	"tabletrail/internal/regions"
	"tabletrail/internal/remote/land/merging"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// No sync keeps the rest of its region from the whole.

// wantOthersGoOn has Ben build on all that the north has, and wants his work up and the office's down.
func wantOthersGoOn(w *world) {
	w.Helper()
	w.sync("ben")
	w.do("ben", "UPDATE visits SET note = 'up' WHERE id = 'v21'")
	w.do("office", "UPDATE visits SET note = 'down' WHERE id = 'v22'")
	w.exchange()
	for _, name := range []string{"ben", "tom"} {
		w.want(name, "SELECT note FROM visits WHERE site = 2", "up, down")
	}
}

func holdBacklogs(w *world) {
	must.Do(w.db("office").SetRule(w.Context(), "hold", "backlog"))
	w.sync("office")
	w.exchange()
	w.sync("ana", "ben")
}

// disagree has Tom take Ana's depth of 14, while Rita keeps the office's 15.
func disagree(w *world) {
	clashWithOffice(w)
	w.review("tom", "theirs")
	w.review("rita", "ours")
	w.exchange()
	w.want("tom", heldRows, `visits ["v11"] rita`)
	wantOthersGoOn(w)
	w.review("tom", "theirs") // a plain review leaves it waiting
	w.exchange()
	w.want("ben", depth, "14")
}

var asideStories = map[string]func(*world){
	"a backlog that waits whole does so by itself": func(w *world) {
		holdBacklogs(w)
		clashWithOffice(w)
		wantOthersGoOn(w)
		for _, name := range []string{"ben", "tom"} {
			w.want(name, heldRows, `counts ["v12",4] ana, visits ["v11"] ana`)
			w.want(name, "SELECT depth, (SELECT count(*) FROM counts WHERE species = 4) FROM visits WHERE id = 'v11'", "15 0")
		}
		w.review("tom", "theirs")
		w.exchange()
		wantNews(w, "ana")
		w.want("ben", "SELECT depth, (SELECT n FROM counts WHERE species = 4) FROM visits WHERE id = 'v11'", "14 7")
	},
	"its additions count once, though others have added since": func(w *world) {
		holdBacklogs(w)
		w.edit("ana", fmt.Sprintf(addToCount, 1))
		w.edit("ana", "UPDATE visits SET depth = 14 WHERE id = 'v11'")
		w.do("office", "UPDATE visits SET depth = 15 WHERE id = 'v11'; "+fmt.Sprintf(addToCount, 10))
		w.sync("ana", "ben")
		w.do("ben", fmt.Sprintf(addToCount, 100))
		w.exchange()
		wantOthersGoOn(w)
		w.do("ben", fmt.Sprintf(addToCount, 1000))
		(&day{world: w}).settleKeepingCounts()
		w.want("ben", mayflies, "1121")
	},
	"a rule's hold on it outlasts the rule": func(w *world) {
		holdBacklogs(w)
		must.Do(w.db("office").SetRule(w.Context(), "locked", "visits"))
		w.sync("office")
		w.do("ana", "UPDATE visits SET depth = 14 WHERE id = 'v11'; "+fmt.Sprintf(addToCount, 5))
		w.exchange()
		must.Do(w.db("office").SetRule(w.Context(), "locked", "species"))
		w.sync("office")
		w.exchange()
		wantOthersGoOn(w)
		w.review("tom", "theirs")
		w.want("tom", depth, "10")
		w.review("tom", "ours", w.waiting("tom")...)
		w.exchange()
		w.want("ana", "SELECT depth, n FROM visits JOIN counts ON visit = id WHERE id = 'v11' AND species = 1", "10 15")
	},
	"of two curators who disagree, the slower waits and can be upheld": func(w *world) {
		disagree(w)
		w.review("tom", "theirs", w.waiting("tom")...)
		w.exchange()
		w.want("ben", depth, "15")
		w.want("rita", heldRows, "")
	},
	"or be turned down": func(w *world) {
		disagree(w)
		must.Get(w.db("tom").Reject(w.Context(), tabletrail.ReviewOptions{Branches: w.waiting("tom")}, "No"))
		w.exchange()
		w.want("ben", depth, "14")
		w.want("rita", heldRows, "")
	},
	"a rejection in a region of what the whole has taken waits": func(w *world) {
		clashWithOffice(w)
		w.review("tom", "theirs")
		must.Get(w.db("rita").Reject(w.Context(), tabletrail.ReviewOptions{Branches: w.waiting("rita")}, "No"))
		w.exchange()
		wantOthersGoOn(w)
		w.want("ben", depth, "14")
		w.want("tom", "SELECT held LIKE '%\"depth\":15%' FROM trail_held", "1")
	},
	"a region's decision waits if the office has written over it": func(w *world) {
		clashWithOffice(w)
		w.review("rita", "theirs")
		w.do("office", "UPDATE visits SET depth = 16 WHERE id = 'v11'")
		w.exchange()
		wantOthersGoOn(w)
		w.want("ben", depth, "16")
		w.review("tom", "theirs", w.waiting("tom")...)
		w.exchange()
		w.want("ben", depth, "14")
	},
}

func TestNoSyncKeepsItsRegionFromTheWhole(t *testing.T) {
	for name, play := range asideStories {
		t.Run(name, func(t *testing.T) { withRegions(t, play) })
	}
}

func TestNoSyncKeepsItsRegionFromTheWholeWithNamesProved(t *testing.T) {
	for _, name := range eachOrSome(asideStories, "of two curators who disagree, the slower waits and can be upheld") {
		t.Run(name, func(t *testing.T) { withProvedRegions(t, asideStories[name]) })
	}
}

// failures are the two ways in which a step fails.
var failures = map[string]func() error{
	"an error": func() error { return errors.New("out of order") },
	"a panic":  func() error { panic("out of order") },
}

// wantAnaAside wants her addition of 5 to wait for a review by name, and to count once after that.
func wantAnaAside(w *world, reason string) {
	w.Helper()
	wantOthersGoOn(w)
	w.review("tom", "theirs")
	for _, name := range []string{"ana", "tom"} {
		w.want(name, mayflies, "10")
		w.want(name, "SELECT DISTINCT author, instr(reason, '"+reason+"') > 0 FROM trail_held", "ana <ana@example.org> 1")
	}
	w.review("tom", "theirs", w.waiting("tom")...)
	w.exchange()
	w.want("ana", mayflies, "15")
	w.end()
}

func TestWorkThatCannotBeLiftedWaits(t *testing.T) {
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, true)
			regions.Meddle(t, w.db("ana").Author, func() (history.Fields, error) { return nil, fail() })
			w.do("ana", fmt.Sprintf(addToCount, 5))
			wantAnaAside(w, "could not translate")
		})
	}
}

// runExchange runs one on somebody's copy, with a compiler of CHECKs and a patience of its own.
func (w *world) runExchange(ctx context.Context, name string, checks table.CheckCompiler, patience time.Duration) (regions.Report, error) {
	signer := members.Signer{Key: sync.OnceValues(members.UsersKey), Version: tabletrail.Version}
	r := must.Get(repo.Open(filepath.Join(w.dir, name), repo.Options{Signer: signer, Checks: checks}))
	x := regions.New(&laptop.Laptop{Repo: r, Sign: func(*repo.Work) (repo.Authorship, error) {
		return repo.Authorship{Author: w.db(name).Author, Time: time.Now()}, nil
	}}, repo.Options{Signer: signer, Checks: check.Compile})
	x.Patience = patience
	report, err := x.Run(ctx)
	return report, errors.Join(err, report.Err(), x.Close(w.Context()), r.Close())
}

// checksAfter returns a compiler whose CHECKs first call a function, and fail if that does.
func checksAfter(first func() error) table.CheckCompiler {
	return func(l *table.Layout) (table.CheckFunc, error) {
		evaluate, err := check.Compile(l)
		return func(row []value.Value) ([]int, error) {
			if err := first(); err != nil {
				return nil, err
			}
			return evaluate(row)
		}, err
	}
}

// exchangeFailing runs an exchange whose merges fail at the nth evaluation of a CHECK, and at all later ones.
func (w *world) exchangeFailing(nth int, fail func() error) (failed bool) {
	_, err := w.runExchange(w.Context(), "hub", checksAfter(func() error {
		if nth--; nth <= 0 {
			return fail()
		}
		return nil
	}), 0)
	w.check(err)
	return nth <= 0
}

// breakSpan gives Ana a sync whose merge evaluates a CHECK, and Cy another.
func breakSpan(w *world, high int) {
	w.do("office", "CREATE TABLE spans (site INTEGER PRIMARY KEY REFERENCES sites, low INTEGER, high INTEGER, CHECK (low < high)); INSERT INTO spans VALUES (1, 1, 9)")
	w.exchange()
	w.sync("ana")
	w.do("ana", "UPDATE spans SET low = 6; "+fmt.Sprintf(addToCount, 5))
	w.do("office", fmt.Sprint("UPDATE spans SET high = ", high))
	w.do("cy", "UPDATE visits SET depth = 1 WHERE id = 'v31'")
}

// dieInMerge leaves the hub's notes as an exchange does that dies in the merge of Ana's sync.
func (w *world) dieInMerge() {
	ctx, stop := context.WithCancel(w.Context())
	defer stop()
	notes := filepath.Join(w.dir, "hub", repo.Folder, "attempts")
	var left []byte
	_, err := w.runExchange(ctx, "hub", checksAfter(func() error {
		left = must.Get(os.ReadFile(notes))
		stop()
		return ctx.Err()
	}), 0)
	if err == nil {
		w.Fatal("the exchange has not met that merge")
	}
	must.Do(os.WriteFile(notes, left, 0o600))
}

func TestAMergeThatKillsTheExchangeThreeTimesWaits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, true)
	breakSpan(w, 8)
	for range 3 {
		w.dieInMerge()
	}
	w.exchange()
	w.want("tom", "SELECT depth FROM visits WHERE id = 'v31'", "1")
	wantAnaAside(w, "could not be merged")
}

func TestAMergeThatWasKilledTwiceStillLands(t *testing.T) {
	withRegions(t, func(w *world) {
		breakSpan(w, 8)
		w.dieInMerge()
		w.dieInMerge()
		w.exchange()
		w.want("tom", mayflies, "15")
	})
}

func TestAMergeThatNeverEndsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		never := make(chan error)
		defer close(never)
		if err := regions.Within(t.Context(), 300, 1<<40, func(context.Context) error { return <-never }); !errors.Is(err, merging.ErrTooCostly) {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestAMergeThatTakesAllMemoryIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hoard [][]byte
		runtime.GC()
		err := regions.Within(t.Context(), 1<<40, 16<<20, func(ctx context.Context) error {
			for len(hoard) < 100 && async.Pause(ctx, time.Second) {
				hoard = append(hoard, make([]byte, 4<<20))
				runtime.GC()
			}
			return nil
		})
		if !errors.Is(err, merging.ErrTooCostly) {
			t.Errorf("it ends with %v, after %d MB", err, 4*len(hoard))
		}
	})
}

// The first evaluation is in the merge of Ana's sync, and the later ones are in its split.
func TestWorkThatCannotBeMergedOrSplitWaits(t *testing.T) {
	for name, fail := range failures {
		for nth := 1; nth <= 2; nth++ {
			t.Run(fmt.Sprint(name, " at ", nth), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, true)
				breakSpan(w, 5)
				if !w.exchangeFailing(nth, fail) {
					t.Fatal("nothing has failed")
				}
				w.want("tom", "SELECT depth FROM visits WHERE id = 'v31'", "1")
				w.do("office", "UPDATE spans SET high = 8")
				wantAnaAside(w, "could not be merged")
			})
		}
	}
}

func TestARegionWhoseWorkCannotBeSetAsideHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, true)
	w.do("ana", fmt.Sprintf(addToCount, 5))
	w.do("cy", "UPDATE visits SET depth = 1 WHERE id = 'v31'")
	w.do("office", "UPDATE visits SET depth = 2 WHERE id = 'v32'")
	t.Run("while it fails", func(t *testing.T) {
		regions.Meddle(t, w.db("ana").Author, func() (history.Fields, error) {
			return history.Fields{history.Holding{Waits: true, Tip: chunk.Sum([]byte("no commit"))}.Field()}, nil
		})
		if _, err := w.db("hub").Exchange(t.Context()); err == nil || !strings.HasPrefix(err.Error(), `region "north"`) {
			t.Errorf("the exchange ends with %v", err)
		}
	})
	for _, name := range []string{"cy", "tom"} {
		w.want(name, "SELECT depth FROM visits WHERE site = 3", "1, 2")
	}
	w.end()
	w.want("tom", mayflies, "15")
}
