package regions_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/remote/format"
)

// A tripwire is a bucket that calls a function before it answers one request of an exchange.
type tripwire struct {
	bucket http.Handler
	// isCounted, if it is set, picks the requests that count.
	isCounted func(*http.Request) bool
	left      atomic.Int64
	trip      atomic.Pointer[func()]
}

func (w *tripwire) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	if (w.isCounted == nil || w.isCounted(r)) && w.left.Add(-1) == 0 {
		(*w.trip.Load())()
	}
	w.bucket.ServeHTTP(out, r)
}

// atEachRequest gives an exchange work in both directions and a move, and has something happen at its first request. It does so again
// for its second, and so on. Every addition must count once.
func atEachRequest(t *testing.T, happen func(w *world, stop func()) (added int)) {
	_, bucket := apitest.NewBucket(t)
	wire := &tripwire{bucket: bucket}
	w := newWorldAt(t, true, "s3://surveys/rivers", apitest.Serve(t, wire))
	w.sync("tom")
	total, turns := 10, 0
	for request, tripped := 1, true; tripped; request += long.Costly(4, 1) {
		w.do("ana", fmt.Sprintf(addToCount, 1))
		w.do("cy", "UPDATE species SET seen = seen + 1 WHERE id = 1")
		w.do("office", fmt.Sprintf(addToCount, 1000)+"; UPDATE sites SET region = iif(region = 'north', 'south', 'north') WHERE id = 2")
		ctx, stop := context.WithCancel(t.Context())
		added := make(chan int, 1)
		wire.trip.Store(new(func() { added <- happen(w, stop) }))
		wire.left.Store(int64(request))
		_, err := w.db("hub").Exchange(ctx)
		if tripped = wire.left.Swap(0) <= 0; tripped {
			total += <-added
		}
		if ctx.Err() == nil {
			w.check(err)
		}
		stop()
		total += 1001
		turns++
	}
	w.end()
	w.want("ben", mayflies, fmt.Sprint(total))
	w.want("ben", "SELECT seen FROM species WHERE id = 1", fmt.Sprint(turns))
	w.want("tom", heldRows, "")
	w.want("tom", "SELECT sum(n) FROM counts WHERE visit LIKE 'v2_'", "40")
}

func TestAnExchangeMayBeCutShortAnywhere(t *testing.T) {
	atEachRequest(t, func(_ *world, stop func()) int {
		stop()
		return 0
	})
}

func TestAnotherExchangeMayOvertakeOneAnywhere(t *testing.T) {
	atEachRequest(t, func(w *world, _ func()) int {
		if _, err := w.db("tom").Exchange(w.Context()); err != nil {
			w.Error(err)
		}
		return 0
	})
}

func TestPeopleMayWorkDuringARound(t *testing.T) {
	atEachRequest(t, func(w *world, _ func()) int {
		w.do("ben", fmt.Sprintf(addToCount, 1_000_000))
		w.do("tom", fmt.Sprintf(addToCount, 1_000_000_000))
		return 1_001_000_000
	})
}

func TestPhotosArriveThoughTheirCopyIsCutShortAnywhere(t *testing.T) {
	_, bucket := apitest.NewBucket(t)
	wire := &tripwire{bucket: bucket, isCounted: func(r *http.Request) bool {
		return r.Method == http.MethodPut || strings.Contains(r.URL.Path, format.ShipmentsFolder)
	}}
	w := newWorldAt(t, true, "s3://surveys/rivers", apitest.Serve(t, wire))
	w.addColumn("photo FILE")
	w.sync("tom")
	for request, tripped := 1, true; tripped; request += long.Costly(3, 1) {
		up, down := fmt.Sprint("Ana's heron ", request), fmt.Sprint("the office's map ", request)
		anas, offices := w.attach("ana", "v11", up), w.attach("office", "v31", down)
		w.sync("ana", "office")
		ctx, stop := context.WithCancel(t.Context())
		wire.trip.Store(new(func() { stop() }))
		wire.left.Store(int64(request))
		_, err := w.db("hub").Exchange(ctx)
		if ctx.Err() == nil {
			w.check(err)
		}
		tripped = wire.left.Swap(0) <= 0
		stop()
		must.Get(w.db([]string{"hub", "tom"}[request%2]).Exchange(t.Context())) // the same laptop goes on, or another
		w.wantPhoto("office", anas, up)
		w.wantPhoto("cy", offices, down)
	}
	w.end()
}
