package rest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tabletrail/internal/bucket"
)

var (
	errCorrected = errors.New("the request's credentials, time or region were not accepted")
	errIsThere   = errors.New("the file is there already")
	errNoBucket  = errors.New("there is no such bucket")
)

// do makes one attempt at a call. It sends the request again only where the last
// one was certainly not applied: to the next address if it never left, or after
// correcting the clock or region.
func (b *Client) do(ctx context.Context, c Call, byteRange string) (Answer, error) {
	detour := bucket.TraceOf(ctx).Detour()
	if detour > 0 {
		b.dropDeadConnections()
	}
	route := b.endpoints.route(bucket.AddressOf(ctx), detour)
	for mended := 0; ; {
		a, err := b.send(ctx, route[0], c, byteRange)
		b.noteHealth(ctx, route[0], detour > 0, a.Status, err)
		switch {
		case err == nil:
			return a, nil
		case errors.Is(err, bucket.ErrNotSent) && ctx.Err() == nil && len(route) > 1:
			route = route[1:]
		case errors.Is(err, errCorrected) && mended < 2:
			mended++
		case errors.Is(err, errCorrected):
			return a, fmt.Errorf("%s %s%s: %w: %w", c.Op, b.label, c.Key, bucket.ErrDenied, err)
		default:
			return a, fmt.Errorf("%s %s%s: %w", c.Op, b.label, c.Key, err)
		}
	}
}

// noteHealth records what a request showed of an address. The status is 0 if no answer came.
func (b *Client) noteHealth(ctx context.Context, address *url.URL, detour bool, status int, err error) {
	stalled := errors.Is(context.Cause(ctx), bucket.ErrStalled)
	switch {
	case status > 0 && status < 500:
		b.endpoints.answered(address, detour)
	case stalled || ctx.Err() == nil && !errors.Is(err, bucket.ErrThrottled):
		b.endpoints.failed(address, stalled || errors.Is(err, bucket.ErrNotSent))
	}
	if status > 0 {
		now := time.Now()
		b.answeredAt.Store(&now)
	}
}

// deadAfter is the silence after which a request that is sent again trusts no idle connection.
const deadAfter = 2 * time.Second

// dropDeadConnections is for such a request. When a laptop wakes or changes network, all are dead and none says so.
func (b *Client) dropDeadConnections() {
	if last := b.answeredAt.Load(); last != nil && time.Since(*last) >= deadAfter {
		for _, transport := range b.transports {
			transport.CloseIdleConnections()
		}
	}
}

// send makes one HTTP request. The Answer is filled in as far as it came.
func (b *Client) send(ctx context.Context, endpoint *url.URL, c Call, byteRange string) (Answer, error) {
	trace := bucket.TraceOf(ctx)
	var connected atomic.Bool
	target := *endpoint
	req := (&http.Request{URL: &target, Header: make(http.Header, 8)}).WithContext(httptrace.WithClientTrace(ctx, b.watchConnection(trace, &connected)))
	if byteRange != "" {
		req.Header.Set("Range", byteRange)
	}
	setBody(req, c.Body, trace)
	b.dialect.Spell(req, c)
	skew := time.Duration(b.skew.Load())
	if err := b.sign(ctx, req, c, time.Now().Add(skew)); err != nil {
		return Answer{}, err
	}
	req.Header.Set("User-Agent", "tabletrail") // firewalls turn away requests without one
	if c.Op == Get || c.Op == List {
		req.Header.Set("Cache-Control", "no-cache") // a web cache may otherwise answer with an old manifest or listing
	}
	if c.Op == List { // unsigned, because proxies rewrite it
		req.Header.Set("Accept-Encoding", "gzip")
	}

	resp, err := b.transports[bucket.IsAside(ctx)].RoundTrip(req)
	if err != nil && !connected.Load() {
		return Answer{}, connectError(req.URL.Hostname(), err)
	} else if err != nil {
		return Answer{}, err
	}
	return b.receive(resp, c, trace, skew)
}

// receive reads the answer to a request that was signed with this skew of the clock.
func (b *Client) receive(resp *http.Response, c Call, trace *bucket.Trace, skew time.Duration) (a Answer, err error) {
	if err := checkPortal(c, resp); err != nil {
		_ = resp.Body.Close()
		return Answer{}, err
	}
	a = Answer{Status: resp.StatusCode, Header: resp.Header, Now: b.hostTime(resp.Header)}
	if a.Body, err = readBody(resp, c, trace); errors.Is(err, bucket.ErrTooLarge) && c.Op > List {
		return a, errors.New("the answer is too long") // ErrTooLarge would deny that it was applied
	}
	a.length = resp.ContentLength
	if a.length < 0 && err == nil {
		a.length = int64(len(a.Body))
	}
	switch {
	case a.Status < 300, err != nil && a.Status != http.StatusPreconditionFailed:
		return a, err
	case c.Op == Get && (a.Status == http.StatusNotModified || a.Status == http.StatusRequestedRangeNotSatisfiable):
		return a, nil
	case blamesClock(a, skew):
		return a, fmt.Errorf("%w: this machine's clock is off", errCorrected)
	}
	return a, explain(c, a, b.dialect.Refusal(c, a))
}

// blamesClock reports whether a refusal may be due to the time that the request was signed with.
func blamesClock(a Answer, skew time.Duration) bool {
	return a.Status/100 == 4 && a.Status <= http.StatusForbidden && (time.Until(a.Now)-skew).Abs() > 4*time.Minute
}

// watchConnection passes the steps of connecting on to a trace, and sets connected once a request may have left.
func (b *Client) watchConnection(trace *bucket.Trace, connected *atomic.Bool) *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) {
			trace.Dialing()
			trace.Opening(true)
		},
		DNSDone:      func(httptrace.DNSDoneInfo) { trace.Opening(false) },
		ConnectStart: func(string, string) { trace.Dialing() },
		ConnectDone: func(_, _ string, err error) {
			if err == nil && !connected.Load() {
				trace.Opening(true)
			}
		},
		GotConn: func(info httptrace.GotConnInfo) {
			trace.Opening(false)
			trace.Connected()
			connected.Store(true)
			b.stats.Requests.Add(1)
			if !info.Reused {
				trace.Dialing()
			}
		},
	}
}

// sign may have to get credentials first, from a server or from the user.
func (b *Client) sign(ctx context.Context, req *http.Request, c Call, now time.Time) error {
	defer bucket.TraceOf(ctx).Pause()()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return b.dialect.Sign(ctx, req, c, now)
}

// hostTime reads the host's clock from an answer, and keeps its lead on ours for
// signing. The lead is on the wall clock, which goes on while a laptop sleeps.
func (b *Client) hostTime(h http.Header) time.Time {
	now := time.Now().Round(0)
	date, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		return now.Add(time.Duration(b.skew.Load()))
	}
	b.skew.Store(int64(date.Sub(now)))
	return date
}

// explain turns a refusal into an error of the bucket package.
func explain(c Call, a Answer, r Refusal) error {
	detail := r.describe(a.Status)
	var kind error
	switch {
	case r.Kind == Corrected:
		kind = errCorrected
	case r.foundFile(c, a.Status):
		return errIsThere
	case r.lostSwap(c):
		kind = bucket.ErrConflict
	case r.missing() && (c.Op == Get || c.Op == Delete):
		return bucket.ErrNotFound
	case r.Kind == NoBucket:
		kind = fmt.Errorf("%w: %w", bucket.ErrDenied, errNoBucket)
	case r.Kind == Throttled || a.Status == http.StatusTooManyRequests:
		kind = bucket.ErrThrottled
	case r.Kind == Transient || r.Kind == Conflict || isTransient(a.Status):
		return errors.New("the host failed: " + detail)
	case c.Op == Swap && a.Status == http.StatusInsufficientStorage: // a full host may have kept a copy
		return errors.New("the host is full: " + detail)
	default:
		kind = bucket.ErrDenied
	}
	return fmt.Errorf("%w (%s)", kind, detail)
}

func (r Refusal) missing() bool { return r.Kind == NoFile || r.Kind == NoBucket }

// foundFile reports whether the call was to write a file once, and the host has it. On S3 and Google, 409 says only that
// another attempt overlapped this one, and that may yet fail.
func (r Refusal) foundFile(c Call, status int) bool {
	return c.Once && r.Kind == Conflict && (status == http.StatusPreconditionFailed || r.Code == "BlobAlreadyExists")
}

// lostSwap reports whether the call was a swap, and the file was not at the version that it named.
func (r Refusal) lostSwap(c Call) bool {
	return c.Op == Swap && (r.Kind == Conflict || r.missing() && c.Version != "")
}

// describe words a refusal. It leaves out a code that is not a plain word, since that is the host's own text.
func (r Refusal) describe(status int) string {
	detail := "HTTP " + strconv.Itoa(status)
	if r.Code != "" && len(r.Code) <= 64 && !strings.ContainsFunc(r.Code, func(c rune) bool { return c < '0' || c > 'z' }) {
		detail += " " + r.Code
	}
	if r.Hint != "" {
		detail += "; " + r.Hint
	}
	return detail
}

// isTransient reports whether the same request may succeed later.
func isTransient(status int) bool {
	const clientClosedRequest = 499
	if status >= 500 {
		return status != http.StatusNotImplemented && status != http.StatusInsufficientStorage
	}
	return status == http.StatusRequestTimeout || status == clientClosedRequest
}
