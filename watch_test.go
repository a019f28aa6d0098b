package tabletrail_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/lab/apitest"
)

func TestWatchSendsCommitsAndFilesAndIsOtherwiseSilent(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var requests atomic.Int64
	var refuses atomic.Bool
	endpoint := apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if refuses.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		bucket.ServeHTTP(w, r)
	}))
	ana := apitest.Founder(t, "s3://surveys/rivers", endpoint)
	ana.Commit("CREATE TABLE notes (k TEXT PRIMARY KEY, photo FILE)")
	ana.SyncWith("origin")
	ben := apitest.CloneAs(t, "ben", "s3://surveys/rivers", endpoint)
	ben.Commit("INSERT INTO notes (k) VALUES ('ben')")
	ben.SyncWith("origin")
	ana.Exec("INSERT INTO notes (k) VALUES ('typed first')")

	ctx, cancel := context.WithCancel(t.Context())
	ended, syncs := make(chan error), make(chan error, 100)
	requests.Store(0)
	go func() {
		ended <- tabletrail.Watch(ctx, ana.DB.Dir(), tabletrail.WatchOptions{Sync: func(ctx context.Context, db *tabletrail.DB, o tabletrail.SyncOptions) error {
			_, err := db.Sync(ctx, o)
			syncs <- err
			return err
		}})
	}()
	const longerThanALook = 3500 * time.Millisecond
	time.Sleep(longerThanALook)
	if requests.Load() > 0 {
		t.Errorf("%d requests with nothing to send", requests.Load())
	}

	refuses.Store(true)
	ana.Commit(fmt.Sprintf("INSERT INTO notes VALUES ('committed', '%s')", ana.Attach("pixels")))
	ana.Exec("INSERT INTO notes (k) VALUES ('half typed')")
	if <-syncs == nil {
		t.Fatal("a sync got past the host")
	}
	refuses.Store(false)
	check(<-syncs)
	requests.Store(0)
	time.Sleep(longerThanALook)
	cancel()
	if err := <-ended; err != nil || requests.Load() > 0 {
		t.Errorf("%v, after %d more requests", err, requests.Load())
	}

	const keys = "SELECT group_concat(k) FROM notes"
	ben.SyncWith("origin")
	ben.WantAnswer(keys, "ben,committed,typed first")
	ana.WantAnswer(keys, "ben,committed,half typed,typed first")
	if status := must(ana.DB.Status(t.Context())); status.Clean || status.UnsentFiles > 0 {
		t.Errorf("%+v", status)
	}
}

// watchOnce watches a person's database until that has made one sync.
func watchOnce(t *testing.T, p apitest.Person, o tabletrail.WatchOptions) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	o.Sync = func(ctx context.Context, db *tabletrail.DB, options tabletrail.SyncOptions) error {
		_, err := db.Sync(ctx, options)
		cancel()
		return err
	}
	check(tabletrail.Watch(ctx, p.DB.Dir(), o))
}

func TestWatchFetchesAndLandsWithNothingToSend(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var hidesPacks atomic.Bool
	endpoint := apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hidesPacks.Load() && r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/packs/") {
			<-r.Context().Done()
			return
		}
		bucket.ServeHTTP(w, r)
	}))
	office := apitest.Founder(t, "s3://surveys/rivers", endpoint)
	office.Commit("CREATE TABLE notes (k TEXT PRIMARY KEY, padding BLOB)")
	office.SyncWith("origin")
	ana := apitest.CloneAs(t, "ana", "s3://surveys/rivers", endpoint)
	ben := apitest.CloneAs(t, "ben", "s3://surveys/rivers", endpoint)
	const keys = "SELECT group_concat(k) FROM notes"

	ana.Commit("INSERT INTO notes VALUES ('ana', randomblob(9000))")
	ana.SyncWith("origin")
	watchOnce(t, office, tabletrail.WatchOptions{Every: time.Second})
	office.WantAnswer(keys, "ana")

	// Ben can't catch up, and closes his laptop once his work is saved.
	hidesPacks.Store(true)
	ben.Commit("INSERT INTO notes (k) VALUES ('ben')")
	ctx, closeLid := context.WithCancel(t.Context())
	defer closeLid()
	report := must(ben.DB.Sync(ctx, tabletrail.SyncOptions{Saved: func(tabletrail.SyncReport) { closeLid() }}))
	if report.Outcome != tabletrail.Queued {
		t.Fatalf("Ben's work is %s", report.Outcome)
	}
	hidesPacks.Store(false)
	watchOnce(t, office, tabletrail.WatchOptions{Land: true})
	office.WantAnswer(keys, "ana,ben")
}

func TestWatchRefusesWhatItCantWatch(t *testing.T) {
	if err := tabletrail.Watch(t.Context(), t.TempDir(), tabletrail.WatchOptions{}); !errors.Is(err, tabletrail.ErrNotFound) {
		t.Error(err)
	}
	apitest.WantError(t, tabletrail.Watch(t.Context(), t.TempDir(), tabletrail.WatchOptions{Every: -time.Minute}), "below zero")
	apitest.WantError(t, tabletrail.Watch(t.Context(), apitest.NewDB(t, apitest.People).Dir(), tabletrail.WatchOptions{}), "there is no remote origin")
}
