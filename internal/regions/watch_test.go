package regions_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/query/check"
	"tabletrail/internal/regions"
)

const (
	addToSeen = "UPDATE species SET seen = seen + %d WHERE id = 1"
	seen      = "SELECT seen FROM species WHERE id = 1"
	commits   = "SELECT count(*) FROM trail_log"
)

// exchangeAsWatched is an exchange in which regions may wait for shared rows.
func (w *world) exchangeAsWatched(name string) regions.Report {
	w.Helper()
	w.sync(name)
	report, err := w.runExchange(w.Context(), name, check.Compile, 24*time.Hour)
	w.check(err)
	return report
}

func TestOthersChangesToSharedRowsGoDownAsOneCommit(t *testing.T) {
	withRegions(t, func(w *world) {
		w.sync("ana")
		before := w.ask("ana", commits)
		w.edit("ana", fmt.Sprintf(addToSeen, 100))
		for range 3 {
			w.do("cy", fmt.Sprintf(addToSeen, 1))
			if report := w.exchangeAsWatched("hub"); fmt.Sprint(report.Sent) != "[south]" {
				w.Errorf("the exchange has sent to %v", report.Sent)
			}
		}
		w.want("ben", commits, before)
		v, err := w.db("tom").VerifyRegions(w.Context())
		if len(v.Faults) > 0 || err != nil {
			w.Errorf("while the north waits, verify finds %v, %v", v.Faults, err)
		}
		w.exchange()
		w.want("ben", commits+" WHERE message != 'Exchange with the whole survey'", before)
		w.want("ben", "SELECT count(*) - 1 FROM trail_log", before)
		w.want("ana", seen, "103")
	})
}

func TestOthersChangesToSharedRowsGoDownWithAReceiptOrADefinition(t *testing.T) {
	withRegions(t, func(w *world) {
		for i, send := range []func(){
			func() { w.do("ana", fmt.Sprintf(addToCount, 1)) },
			func() { w.do("office", "ALTER TABLE visits ADD COLUMN wind TEXT") },
		} {
			w.do("cy", fmt.Sprintf(addToSeen, 1))
			w.exchangeAsWatched("hub")
			w.want("ben", seen, fmt.Sprint(i))
			send()
			w.exchangeAsWatched("hub")
			w.want("ben", seen, fmt.Sprint(i+1))
		}
	})
}

// Full copies work on versions that a region has never had by themselves, and two exchanges send shared rows at different times.
func TestAdditionsToSharedRowsAddUpUnaskedWhenTheyAreCollected(t *testing.T) {
	for seed := range uint64(long.Costly(2, 40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRegions(t, func(w *world) {
				d, total := newDay(w, seed), 0
				for turn := range 50 {
					name := oneOf(d, workers...)
					switch dice := d.chance.Float64(); {
					case dice < 0.25:
						d.exchangeAsWatched(oneOf(d, "hub", "tom"))
					case dice < 0.3:
						d.exchange()
					case dice < 0.55:
						d.sync(name)
					case dice < 0.7:
						d.edit(name, fmt.Sprintf("INSERT INTO visits SELECT 'n%d', min(id), NULL, 1, NULL FROM sites", turn))
					default:
						d.do(name, fmt.Sprintf(addToSeen, 1<<turn))
						total += 1 << turn
					}
				}
				d.sync(workers...)
				d.exchange()
				for _, name := range []string{"tom", "ana", "cy"} {
					d.want(name, seen, fmt.Sprint(total))
					d.want(name, heldRows, "")
				}
			})
		})
	}
}

// watch runs WatchExchange on somebody's copy, until the function that it returns is called.
func (w *world) watch(name string) (stop func()) {
	must.Do(w.db(name).Configure(map[string]string{"user.name": name, "user.email": name + "@example.org"}))
	ctx, cancel := context.WithCancel(w.Context())
	var watching sync.WaitGroup
	watching.Go(func() {
		o := tabletrail.ExchangeWatch{Done: func(tabletrail.ExchangeReport) {}, Failed: func(err error) { w.Log(err) }}
		if err := tabletrail.WatchExchange(ctx, filepath.Join(w.dir, name), o); err != nil {
			w.Error(err)
		}
	})
	stop = func() {
		cancel()
		watching.Wait()
	}
	w.Cleanup(stop)
	return stop
}

// await syncs somebody until a query has an answer on their copy.
func (w *world) await(name, query, want string) {
	for w.sync(name); w.ask(name, query) != want && !w.Failed(); w.sync(name) {
		time.Sleep(100 * time.Millisecond)
	}
}

func TestTwoWatchesCountEachAdditionOnce(t *testing.T) {
	for seed := range uint64(long.Costly(1, 8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRegions(t, func(w *world) {
				chance, total := rand.New(rand.NewPCG(seed, 2)), 10
				stopFirst, stopSecond := w.watch("hub"), w.watch("tom")
				for turn := range 30 {
					name := []string{"ana", "ben", "office"}[chance.IntN(3)]
					w.do(name, fmt.Sprintf(addToCount, 1<<turn))
					w.do("cy", fmt.Sprintf(addToSeen, 1))
					total += 1 << turn
					if turn%10 == 5 {
						w.await("early", mayflies, fmt.Sprint(total))
						stopFirst()
						stopFirst = w.watch("hub")
					}
				}
				w.do("office", "INSERT INTO sites VALUES (5, 'mere', 'west')")
				w.await("early", "SELECT count(*) FROM trail_rules WHERE name = 'regions/west'", "1")
				w.await("early", seen, "30")
				w.await("ben", mayflies, fmt.Sprint(total))
				stopFirst()
				stopSecond()
				w.want("tom", heldRows, "")
			})
		})
	}
}

func TestAnIdleWatchOnlyReadsManifestsAndASilentRegionHoldsUpNoOther(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var mu sync.Mutex
	var requests []string
	var silent context.Context
	w := newWorldAt(t, true, "s3://surveys/rivers", apitest.Serve(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		mu.Lock()
		requests = append(requests, r.Method+" "+r.URL.Path)
		silence := silent
		mu.Unlock()
		if silence != nil && strings.Contains(r.URL.Path, "/south/") {
			<-silence.Done()
		}
		bucket.ServeHTTP(out, r)
	})))
	w.sync("tom")
	stop := w.watch("hub")
	const looks = 9 // three at each host, with nothing between them
	for isIdle := false; !isIdle; time.Sleep(100 * time.Millisecond) {
		mu.Lock()
		last := strings.Join(requests[len(requests)-looks:], "\n") + "\n"
		mu.Unlock()
		isIdle = strings.Count(last, "GET ") == looks && strings.Count(last, "/manifest\n") == looks && strings.Count(last, "/south/") > 1 && strings.Count(last, "/north/") > 1
	}
	silence, end := context.WithCancel(t.Context())
	defer end()
	mu.Lock()
	silent = silence
	mu.Unlock()
	w.do("office", "UPDATE visits SET depth = 2")
	w.do("ana", fmt.Sprintf(addToCount, 5))
	w.await("tom", mayflies, "15")
	w.await("ben", depth, "2")
	end()
	w.await("cy", "SELECT max(depth) FROM visits", "2")
	stop()
	w.end()
}

func TestAWatchMergesWhatAClosedLaptopHasLeftInARegionsQueue(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var hidesPacks atomic.Bool
	w := newWorldAt(t, true, "s3://surveys/rivers", apitest.Serve(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		for hidesPacks.Load() && r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/north/packs/") && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		bucket.ServeHTTP(out, r)
	})))
	stop := w.watch("hub")
	w.do("ana", "UPDATE visits SET note = hex(randomblob(9000)), depth = 2 WHERE id = 'v11'")
	w.await("tom", depth, "2")
	hidesPacks.Store(true)
	w.edit("ben", fmt.Sprintf(addToCount, 5))
	ctx, closeLid := context.WithCancel(t.Context())
	defer closeLid()
	if report := must.Get(w.db("ben").Sync(ctx, tabletrail.SyncOptions{Saved: func(tabletrail.SyncReport) { closeLid() }})); report.Outcome != tabletrail.Queued {
		t.Fatalf("Ben's work is %s", report.Outcome)
	}
	hidesPacks.Store(false)
	w.await("tom", mayflies, "15")
	stop()
	w.end()
}

func TestAQuietWatchSlowsDownOnlyWithManyRegions(t *testing.T) {
	for _, c := range []struct {
		regions     int
		quiet, want time.Duration
	}{
		{2, 0, time.Second}, {2, time.Hour, time.Second}, {20, time.Hour, 10 * time.Second},
		{200, 0, 1400 * time.Millisecond}, {200, time.Minute, 12 * time.Second}, {2000, 24 * time.Hour, 100 * time.Second},
	} {
		if _, got := regions.Looks(c.regions, c.quiet); got != c.want {
			t.Errorf("after %v each of %d regions is read every %v, want %v", c.quiet, c.regions, got, c.want)
		}
	}
}

func TestABusyRegionTakesWhatOthersLeaveOfARound(t *testing.T) {
	if got := regions.FairShare([]int{900, 0, 10, 500}, 810); got != 400 {
		t.Errorf("the share is %d", got)
	}
}
