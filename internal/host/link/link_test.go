package link

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/base/must"
)

const answerSize = 50_000

type origin struct {
	addr    string
	applied atomic.Int64
	host    atomic.Value
}

func newOrigin(t *testing.T) *origin {
	o := &origin{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		o.host.Store(r.Host)
		o.applied.Add(1)
		w.Header().Set("Content-Length", "50000")
		_, _ = w.Write(make([]byte, answerSize))
	}))
	t.Cleanup(server.Close)
	o.addr = server.Listener.Addr().String()
	return o
}

func listen(t *testing.T, s Settings, limits *Limits, upstream ...string) *Link {
	l, err := Listen(upstream, s, limits)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

// swap sends a conditional PUT on a new connection, and names what the client saw.
func swap(ctx context.Context, l *Link, size int) string {
	r, _ := http.NewRequestWithContext(ctx, http.MethodPut, l.URL()+"/b/k", strings.NewReader(strings.Repeat("x", size)))
	r.Header.Set("If-Match", "tag")
	r.Close = true
	resp, err := http.DefaultTransport.RoundTrip(r)
	if ctx.Err() != nil {
		return "silence"
	} else if err != nil {
		return "hung up"
	}
	defer resp.Body.Close()
	if _, err := io.Copy(io.Discard, resp.Body); err != nil {
		return "cut"
	}
	return resp.Status[:3]
}

func TestFaultsFollowTheSeed(t *testing.T) {
	run := func(seed uint64) (fates []string) {
		o := newOrigin(t)
		l := listen(t, Settings{Faults: 0.6, Seed: seed}, nil, o.addr)
		kinds := map[string]int64{}
		for range 60 {
			before := o.applied.Load()
			fate := swap(t.Context(), l, 10)
			if o.applied.Load() > before {
				fate += ", applied"
			}
			fates = append(fates, fate)
			kinds[fate]++
		}
		want := []string{"200, applied", "500", "cut, applied", "hung up", "hung up, applied"}
		if got := slices.Sorted(maps.Keys(kinds)); !slices.Equal(got, want) {
			t.Errorf("saw %q, want %q", got, want)
		}
		s := l.Stats()
		if s.Requests != 60 || s.SwapsTried != 60 || s.SwapsWon != o.applied.Load() || s.Faults != 60-kinds["200, applied"] || s.Accidents != 0 {
			t.Errorf("%+v after %v", s, kinds)
		}
		return fates
	}
	if first := run(1); !slices.Equal(first, run(1)) || slices.Equal(first, run(2)) {
		t.Error("the seed does not fix the faults")
	}
}

func TestStallAndLateWrite(t *testing.T) {
	o := newOrigin(t)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if got := swap(ctx, listen(t, Settings{Stalls: 1}, nil, o.addr), 10); got != "silence" || o.applied.Load() != 0 {
		t.Errorf("a stall: %s, %d applied", got, o.applied.Load())
	}
	l := listen(t, Settings{Late: 1}, nil, o.addr)
	won := make(chan struct{})
	l.OnSwap(func() { close(won) })
	if got := swap(t.Context(), l, 10); got != "hung up" {
		t.Errorf("a late write: %s", got)
	}
	<-won
	if o.applied.Load() != 1 {
		t.Errorf("a late write was applied %d times", o.applied.Load())
	}
}

func TestDelayAndBandwidth(t *testing.T) {
	o := newOrigin(t)
	l := listen(t, Settings{RTT: 50 * time.Millisecond, SetupTrips: 2, HostDelay: 30 * time.Millisecond, UpBits: 1e6, DownBits: 4e6}, nil, o.addr)
	began := time.Now()
	got := swap(t.Context(), l, 12_500)
	// Three trips, the host, and 100 ms each way.
	if took := time.Since(began); got != "200" || took < 375*time.Millisecond {
		t.Errorf("%s after %s", got, took)
	}
	if s := l.Stats(); s.BytesUp <= 12_500 || s.BytesUp > 13_000 || s.BytesDown <= answerSize || s.BytesDown > answerSize+500 {
		t.Errorf("%+v", s)
	}
	if host := o.host.Load(); "http://"+host.(string) != l.URL() {
		t.Errorf("the Host header became %s", host)
	}
}

func TestAListingWalksTheMarkersUnderItsPrefix(t *testing.T) {
	l := listen(t, Settings{MarkerDelay: time.Hour}, nil, newOrigin(t).addr)
	for _, name := range []string{"inbox/1/a", "inbox/1/b", "inbox/12/a"} {
		l.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/b/"+name, nil))
	}
	for prefix, want := range map[string]time.Duration{"inbox/": 3 * time.Hour, "inbox/1/": 2 * time.Hour, "inbox/2/": 0} {
		if got := l.listingDelay(httptest.NewRequest(http.MethodGet, "/b?list-type=2&prefix="+prefix, nil)); got != want {
			t.Errorf("listing %s takes %v, want %v", prefix, got, want)
		}
	}
}

func TestSharedSwapCap(t *testing.T) {
	o := newOrigin(t)
	hourly := NewLimits(Rates{Swaps: 1.0 / 3600})
	first := swap(t.Context(), listen(t, Settings{}, hourly, o.addr), 1)
	second := swap(t.Context(), listen(t, Settings{}, hourly, o.addr), 1)
	if first != "200" || second != "503" || o.applied.Load() != 1 {
		t.Errorf("%s, then %s", first, second)
	}
}

func TestReadsAndWritesAreCappedApart(t *testing.T) {
	l := listen(t, Settings{}, NewLimits(Rates{Reads: 1.0 / 3600}), newOrigin(t).addr)
	var statuses []int
	for range 2 {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, l.URL()+"/b?list-type=2", nil))
		response, err := http.DefaultClient.Do(request)
		must.Do(err)
		_ = response.Body.Close()
		statuses = append(statuses, response.StatusCode)
	}
	written := swap(t.Context(), l, 1)
	stats := l.Stats()
	if !slices.Equal(statuses, []int{200, 503}) || written != "200" || stats.Throttled != 1 || stats.Listings != 2 || stats.Writes != 1 {
		t.Errorf("reads gave %v and a write %s: %+v", statuses, written, stats)
	}
}

func TestCutAndDeadNode(t *testing.T) {
	dead := httptest.NewServer(nil)
	o := newOrigin(t)
	dead.Close()
	for _, nodes := range [][]string{{dead.Listener.Addr().String(), o.addr}, {o.addr, dead.Listener.Addr().String()}} {
		l := listen(t, Settings{}, nil, nodes...)
		l.Cut(true)
		down := swap(t.Context(), l, 1)
		l.Cut(false)
		if up := swap(t.Context(), l, 1); down != "hung up" || up != "200" || l.Stats().Accidents != 0 {
			t.Errorf("cut: %s; mended: %s; %+v", down, up, l.Stats())
		}
	}
}
