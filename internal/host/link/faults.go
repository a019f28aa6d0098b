package link

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// maxHeld is how much of a body crosses the link before the host sees the
	// request, so that a slow link holds nothing inside the host.
	maxHeld = 8 << 20
	maxLate = 3 * time.Second
)

// A fate is what happens to one request.
type fate int

const (
	served  fate = iota
	failed       // not applied; status 500
	dropped      // not applied; the connection closes
	cutOff       // applied; the connection closes halfway through the answer
	lost         // applied; the connection closes
	stalled      // not applied; the connection stays open and silent
	late         // the connection closes; applied afterwards
)

// draw gives the next request its fate, and the delay that applies if it is late.
func (l *Link) draw(write bool) (fate, time.Duration) {
	l.mu.Lock()
	x := l.dice.Float64()
	y := l.dice.Float64()
	l.mu.Unlock()
	switch s := l.shape(); {
	case x < s.Faults:
		return failed + fate(y*4), 0
	case x < s.Faults+s.Stalls:
		return stalled, 0
	case x < s.Faults+s.Stalls+s.Late && write:
		return late, time.Duration(y * float64(maxLate))
	}
	return served, 0
}

func isWrite(r *http.Request) bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

func isListing(r *http.Request) bool { return r.URL.Query().Has("list-type") }

func isSwap(r *http.Request) bool {
	return r.Method == http.MethodPut && r.Header.Get("If-Match") != ""
}

// hangUp closes the request's connection without another byte.
func hangUp() { panic(http.ErrAbortHandler) }

// ServeHTTP carries one request to the host, and its answer back.
func (l *Link) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	write := isWrite(r)
	fate, delay := l.draw(write)
	l.count(r, fate)
	ctx := r.Context()
	if write && fate != stalled {
		ctx = l.ctx // once sent, a write arrives whether or not its client waits
	}
	r = r.WithContext(ctx)
	whole := holdBody(r)
	l.sleep(l.shape().RTT/2 + l.shape().HostDelay)

	a := &answer{ResponseWriter: w, link: l, request: r, fate: fate}
	switch fate {
	case failed:
		refuse(a, http.StatusInternalServerError, "InternalError", "a fault was injected")
	case stalled:
		_, _ = io.Copy(io.Discard, r.Body) // or the client's going would not be seen
		select {
		case <-r.Context().Done():
		case <-l.ctx.Done():
		}
	case late:
		if whole {
			l.applyLate(r.Clone(l.ctx), delay)
		}
	case served, cutOff, lost:
		l.apply(a, r)
	case dropped:
	}
	if fate != served && fate != failed {
		a.travel()
		hangUp()
	}
}

func (l *Link) count(r *http.Request, fate fate) {
	l.requests.Add(1)
	if fate != served {
		l.faults.Add(1)
	}
	if isWrite(r) {
		l.writes.Add(1)
	}
	if isListing(r) {
		l.listings.Add(1)
	}
	if isSwap(r) {
		l.swapsTried.Add(1)
	}
}

// holdBody takes in the start of r's body, and reports whether that is all of it.
func holdBody(r *http.Request) (whole bool) {
	if r.ContentLength == 0 {
		return true
	}
	var head bytes.Buffer
	head.Grow(int(min(max(r.ContentLength, 0), maxHeld)) + bytes.MinRead)
	n, err := head.ReadFrom(io.LimitReader(r.Body, maxHeld))
	if err != nil {
		hangUp()
	}
	if n == r.ContentLength {
		r.Body = io.NopCloser(&head)
		return true
	}
	r.Body = io.NopCloser(io.MultiReader(&head, r.Body))
	return false
}

func (l *Link) apply(a *answer, r *http.Request) {
	if !l.shape().limits.allow(r) {
		l.throttled.Add(1)
		refuse(a, http.StatusServiceUnavailable, "SlowDown", "too many requests")
		return
	}
	if isListing(r) {
		l.sleep(l.listingDelay(r))
	} else if r.Method == http.MethodDelete && l.shape().MarkerDelay > 0 {
		l.markers.Add(r.URL.Path)
	}
	l.host.ServeHTTP(a, r)
	a.WriteHeader(http.StatusOK)
}

func (l *Link) listingDelay(r *http.Request) time.Duration {
	prefix := strings.TrimSuffix(r.URL.Path, "/") + "/" + r.URL.Query().Get("prefix")
	return l.shape().ListDelay + time.Duration(l.markers.Under(prefix))*l.shape().MarkerDelay
}

func (l *Link) applyLate(r *http.Request, delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	l.late.Go(func() {
		defer func() {
			if p := recover(); p != nil && p != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so
				panic(p)
			}
		}()
		l.sleep(l.shape().RTT/2 + delay)
		if l.ctx.Err() == nil {
			l.apply(&answer{link: l, request: r, fate: late, header: http.Header{}}, r)
		}
	})
}

func refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

// An answer passes the host's response to the client, as far as its fate allows.
type answer struct {
	http.ResponseWriter // nil for a late write

	link      *Link
	request   *http.Request
	fate      fate
	header    http.Header // stands in for a late write's
	begun     bool
	travelled bool
	allowance int64 // body bytes that may still pass, if the fate is cutOff
}

func (a *answer) Header() http.Header {
	if a.fate == late {
		return a.header
	}
	return a.ResponseWriter.Header()
}

// travel waits, once, for the way back.
func (a *answer) travel() {
	if !a.travelled {
		a.travelled = true
		a.link.sleep(a.link.shape().RTT / 2)
	}
}

func (a *answer) WriteHeader(status int) {
	if a.begun {
		return
	}
	a.begun = true
	if isSwap(a.request) && status < http.StatusMultipleChoices {
		a.link.swapWon(a.request.URL.Path)
	}
	if a.fate == cutOff {
		size, _ := strconv.ParseInt(a.Header().Get("Content-Length"), 10, 64)
		if a.allowance = size / 2; a.allowance == 0 || a.request.Method == http.MethodHead {
			a.fate = lost
		}
	}
	if a.fate != lost && a.fate != late {
		a.travel()
		a.ResponseWriter.WriteHeader(status)
	}
}

func (a *answer) Write(p []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	switch {
	case a.fate == lost || a.fate == late:
		return 0, io.ErrClosedPipe
	case a.fate == cutOff && int64(len(p)) >= a.allowance:
		_, _ = a.ResponseWriter.Write(p[:a.allowance])
		_ = http.NewResponseController(a.ResponseWriter).Flush()
		hangUp()
	}
	a.allowance -= int64(len(p))
	return a.ResponseWriter.Write(p)
}

func (l *Link) swapWon(key string) {
	l.swapsWon.Add(1)
	l.shape().limits.noteSwap(key)
	l.mu.Lock()
	f := l.onSwap
	l.mu.Unlock()
	if f != nil {
		f()
	}
}
