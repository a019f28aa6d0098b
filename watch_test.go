package tabletrail_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail"
)

func TestWatchSendsCommitsAndFilesAndIsOtherwiseSilent(t *testing.T) {
	_, bucket := newBucket(t)
	var requests atomic.Int64
	var refuses atomic.Bool
	endpoint := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if refuses.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		bucket.ServeHTTP(w, r)
	}))
	ana := founder(t, "s3://surveys/rivers", endpoint)
	ana.commit("CREATE TABLE notes (k TEXT PRIMARY KEY, photo FILE)")
	ana.syncWith("origin")
	ben := cloneAs(t, "ben", "s3://surveys/rivers", endpoint)
	ben.commit("INSERT INTO notes (k) VALUES ('ben')")
	ben.syncWith("origin")
	ana.exec("INSERT INTO notes (k) VALUES ('typed first')")

	ctx, cancel := context.WithCancel(t.Context())
	ended, syncs := make(chan error), make(chan error, 100)
	requests.Store(0)
	go func() {
		ended <- tabletrail.Watch(ctx, ana.db.Dir(), tabletrail.WatchOptions{Sync: func(ctx context.Context, db *tabletrail.DB, o tabletrail.SyncOptions) error {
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
	ana.commit(fmt.Sprintf("INSERT INTO notes VALUES ('committed', '%s')", ana.attach("pixels")))
	ana.exec("INSERT INTO notes (k) VALUES ('half typed')")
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
	ben.syncWith("origin")
	ben.wantAnswer(keys, "ben,committed,typed first")
	ana.wantAnswer(keys, "ben,committed,half typed,typed first")
	if status := must(ana.db.Status(t.Context())); status.Clean || status.UnsentFiles > 0 {
		t.Errorf("%+v", status)
	}
}

func TestWatchRefusesWhatItCantWatch(t *testing.T) {
	if err := tabletrail.Watch(t.Context(), t.TempDir(), tabletrail.WatchOptions{}); !errors.Is(err, tabletrail.ErrNotFound) {
		t.Error(err)
	}
	wantError(t, tabletrail.Watch(t.Context(), newDB(t, people).Dir(), tabletrail.WatchOptions{}), "there is no remote origin")
}

// attach returns the cell of a new file.
func (p person) attach(content string) []byte {
	return must(json.Marshal(must(p.db.Attach(p.Context(), "photo.jpg", strings.NewReader(content)))))
}
