package hosts_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/apitest"
)

const rivers = "s3://surveys/rivers"

func isProbe(r *http.Request) bool { return strings.Contains(r.URL.Path, "/inbox/probe-") }

// replicatedSites returns the addresses of two hosts. Each judges a write by its own copy, and passes it on before it
// answers. While rivals is set, the writes of a race are both judged before either is passed on.
func replicatedSites(t *testing.T, rivals *atomic.Bool) (north, east string) {
	_, one := apitest.NewBucket(t)
	_, other := apitest.NewBucket(t)
	meeting := make(chan struct{})
	site := func(own, peer http.Handler) string {
		return apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := must.Get(io.ReadAll(r.Body))
			r.Body = io.NopCloser(bytes.NewReader(body))
			answer := httptest.NewRecorder()
			own.ServeHTTP(answer, r)
			if rivals.Load() && isProbe(r) && r.Header.Get("If-Match") != "" {
				select {
				case meeting <- struct{}{}:
				case <-meeting:
				case <-r.Context().Done():
				}
			}
			if r.Method != http.MethodGet && answer.Code < 300 {
				peer.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(r.Method, r.URL.String(), bytes.NewReader(body)))
			}
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes())
		}))
	}
	return site(one, other), site(other, one)
}

func setEndpoint(p apitest.Person, endpoint string) {
	must.Do(p.DB.ChangeRemote(p.Context(), "origin", tabletrail.RemoteChange{Endpoint: &endpoint}))
}

func wantUnsafe(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, bucket.ErrUnsafeHost) || !strings.Contains(err.Error(), "not one host") {
		t.Errorf("got %v", err)
	}
}

func TestSitesThatReplicateTakeNoWork(t *testing.T) {
	var rivals atomic.Bool
	north, east := replicatedSites(t, &rivals)
	ana := apitest.Founder(t, rivers, north)
	ben := apitest.CloneAs(t, "ben", rivers, north+","+east)
	ben.NameAddress("origin")
	ben.Commit("UPDATE t SET note = 'ben' WHERE k = 'a'")

	rivals.Store(true)
	_, err := ben.DB.Sync(t.Context(), tabletrail.SyncOptions{})
	wantUnsafe(t, err)
	_, err = ben.DB.Push(t.Context(), "origin", "")
	wantUnsafe(t, err)
	must.Do(ana.DB.AddRemote(t.Context(), "new", "s3://surveys/lakes", north+","+east))
	_, err = ana.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: "new"})
	wantUnsafe(t, err)

	rivals.Store(false)
	setEndpoint(ben, north)
	ben.SyncWith("origin")
	ana.SyncWith("origin")
	ana.WantAnswer("SELECT note FROM t WHERE k = 'a'", "ben")
}

func TestAddressesOfOneHostAreTestedOnce(t *testing.T) {
	_, host := apitest.NewBucket(t)
	var probes atomic.Int64
	node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isProbe(r) {
			probes.Add(1)
		}
		host.ServeHTTP(w, r)
	})
	north, east := apitest.Serve(t, node), apitest.Serve(t, node)
	ana := apitest.Founder(t, rivers, north+","+east)
	tested := probes.Load()
	ana.WantRole("origin", true)
	apitest.CloneAs(t, "ben", rivers, east+","+north).WantRole("origin", true)
	if probes.Load() != tested {
		t.Errorf("ordinary syncs made %d requests to test the host", probes.Load()-tested)
	}
}

// A command starts at either address by chance, so Ana syncs until one has started at the second.
func TestAnAddressThatWasDownIsTestedBeforeItTakesWork(t *testing.T) {
	var rivals, isUp atomic.Bool
	north, replica := replicatedSites(t, &rivals)
	relay := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(replica)))
	east := apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !isUp.Load():
			http.Error(w, "starting", http.StatusBadGateway)
		case r.Method == http.MethodPut && !isProbe(r):
			t.Errorf("the replica was sent %s", r.URL)
			fallthrough
		default:
			relay.ServeHTTP(w, r)
		}
	}))
	ana := apitest.Founder(t, rivers, north+","+east)

	isUp.Store(true)
	rivals.Store(true)
	var err error
	for n := 0; err == nil && n < 60; n++ {
		ana.Commit(fmt.Sprintf("UPDATE t SET note = %d WHERE k = 'a'", n))
		_, err = ana.DB.Sync(t.Context(), tabletrail.SyncOptions{})
	}
	wantUnsafe(t, err)
}
