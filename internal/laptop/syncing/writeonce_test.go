package syncing_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/lab/apitest"
)

// A strictHost enforces the write-once policy, and loses the answer to the first upload of every file.
type strictHost struct {
	api *s3api.Handler
	// seen has the files that have been uploaded. refused counts the answers 403, and found those that said that a file is there.
	seen           sync.Map
	refused, found atomic.Int64
}

func (h *strictHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	isUpload := r.Method == http.MethodPut && !strings.HasSuffix(r.URL.Path, "/manifest") && !strings.Contains(r.URL.Path, "/inbox/")
	if !isUpload {
		h.api.ServeHTTP(w, r)
		return
	}
	answer := httptest.NewRecorder()
	h.api.ServeHTTP(answer, r)
	switch answer.Code {
	case http.StatusForbidden:
		h.refused.Add(1)
	case http.StatusPreconditionFailed:
		h.found.Add(1)
	}
	if _, again := h.seen.LoadOrStore(r.URL.Path, true); !again {
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes())
}

func TestEverythingWorksWhereFilesAreWrittenOnce(t *testing.T) {
	store, _ := apitest.NewBucket(t)
	host := &strictHost{api: s3api.New(store, nil)}
	host.api.WriteOnce = true
	const url = "s3://surveys/rivers"
	endpoint := apitest.Serve(t, host)
	ana := apitest.Founder(t, url, endpoint)
	ana.Commit("CREATE TABLE big (k TEXT PRIMARY KEY, noise BLOB, photo FILE)")
	ana.SyncWith("origin")
	var wg sync.WaitGroup
	for i := range 4 {
		p := apitest.CloneAs(t, fmt.Sprint("p", i), url, endpoint)
		wg.Go(func() {
			for n := range 10 {
				p.Commit(fmt.Sprintf("INSERT INTO big VALUES ('%d %d', randomblob(6000), '%s')", i, n, p.Attach(fmt.Sprint("pixels", i))))
				p.SyncWith("origin")
			}
		})
	}
	wg.Wait()
	ana.SyncWith("origin")
	must.Get(ana.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	must.Get(ana.DB.RecoverRemote(t.Context(), ""))
	if v := must.Get(ana.DB.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 {
		t.Error(v.Damage)
	}
	apitest.CloneAs(t, "ben", url, endpoint).WantAnswer("SELECT count(*) FROM big", "40")

	folders := map[string]bool{}
	var pack string
	host.seen.Range(func(path, _ any) bool {
		folders[strings.Split(path.(string), "/")[3]] = true
		pack = max(pack, path.(string))
		return true
	})
	if host.refused.Load() > 0 || host.found.Load() < 40 || !folders["packs"] || !folders["joined"] || !folders["files"] {
		t.Errorf("%d uploads were refused, and %d found their file, in %v", host.refused.Load(), host.found.Load(), folders)
	}
	answer := httptest.NewRecorder()
	host.api.ServeHTTP(answer, httptest.NewRequest(http.MethodPut, pack, strings.NewReader("spoilt")))
	if answer.Code != http.StatusForbidden {
		t.Errorf("overwriting %s gave %d", pack, answer.Code)
	}
}

func TestAnUploadThatMeetsAnotherAttemptIsRepeated(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	var seen sync.Map
	endpoint := apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := seen.LoadOrStore(r.Method+r.URL.Path, true); again || r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "/packs/") {
			bucket.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusConflict)
		fmt.Fprint(w, "<Error><Code>ConditionalRequestConflict</Code></Error>")
	}))
	ana := apitest.Founder(t, "s3://surveys/rivers", endpoint)
	ana.Commit("CREATE TABLE big (noise BLOB); INSERT INTO big VALUES (randomblob(6000))")
	ana.SyncWith("origin")
	apitest.CloneAs(t, "ben", "s3://surveys/rivers", endpoint).WantAnswer("SELECT length(noise) FROM big", "6000")
}
