package open_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/buckettest"
	"tabletrail/internal/bucket/open"
	"tabletrail/internal/bucket/rest"
	"tabletrail/internal/bucket/s3"
)

// These tests play what real hosts are documented or reported to do.

func mock(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.URL
}

// impatient opens a remote that soon gives up.
func impatient(t *testing.T, url, endpoint string) bucket.Bucket {
	return must.Get(open.Open(t.Context(), url, open.Options{Endpoint: endpoint, Retry: bucket.RetryOptions{Patience: time.Millisecond}}))
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s %s</Message></Error>", code, keyID, secret)
}

func proxyTo(address string) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme = "http"
		r.Out.URL.Host = address
	}}
}

func TestWhatASwapsAnswerProves(t *testing.T) {
	for _, c := range []struct {
		scheme string
		status int
		code   string
		want   error // nil: in doubt
	}{
		{"s3", 412, "PreconditionFailed", bucket.ErrConflict}, {"s3", 409, "ConditionalRequestConflict", bucket.ErrConflict},
		{"s3", 409, "ConcurrentModification", bucket.ErrConflict}, {"s3", 404, "NoSuchKey", bucket.ErrConflict},
		{"s3", 409, "ObjectLockedByBucketPolicy", bucket.ErrDenied}, {"s3", 403, "AccessDenied", bucket.ErrDenied},
		{"s3", 501, "NotImplemented", bucket.ErrDenied}, {"s3", 307, "TemporaryRedirect", bucket.ErrDenied},
		{"s3", 429, "", bucket.ErrThrottled}, {"s3", 503, "SlowDown", bucket.ErrThrottled},
		{"s3", 503, "SlowDownWrite", nil}, {"s3", 503, "ServiceUnavailable", nil}, {"s3", 500, "InternalError", nil},
		{"s3", 504, "", nil}, {"s3", 400, "RequestTimeout", nil}, {"s3", 400, "ClientDisconnect", nil},
		{"s3", 507, "XMinioStorageFull", nil}, {"s3", 200, "", nil}, {"s3", 0, "", nil},
		{"gs", 412, "", bucket.ErrConflict}, {"gs", 429, "", bucket.ErrThrottled}, {"gs", 503, "", nil}, {"gs", 403, "", bucket.ErrDenied}, {"gs", 200, "", nil},
		{"az", 412, "ConditionNotMet", bucket.ErrConflict}, {"az", 409, "BlobAlreadyExists", bucket.ErrConflict},
		{"az", 412, "LeaseIdMissing", bucket.ErrDenied}, {"az", 409, "BlobImmutableDueToPolicy", bucket.ErrDenied},
		{"az", 503, "ServerBusy", nil}, {"az", 500, "OperationTimedOut", nil},
	} {
		awsEnv(t)
		var writes atomic.Int32
		b := impatient(t, c.scheme+"://b", mock(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", "MinIO")
			if r.Method == http.MethodGet {
				w.Header().Set("Etag", `"1"`)
				return
			}
			writes.Add(1)
			if c.status == 0 {
				panic(http.ErrAbortHandler)
			}
			refuse(w, c.status, c.code)
		}))
		_, err := b.Swap(t.Context(), "manifest", `"1"`, []byte("x"))
		if err == nil || bucket.NotApplied(err) != (c.want != nil) || c.want != nil && !errors.Is(err, c.want) ||
			writes.Load() != 1 || strings.Contains(err.Error(), secret) || strings.Contains(err.Error(), keyID) {
			t.Errorf("%+v: %d writes, and %v", c, writes.Load(), err)
		}
	}
}

func TestStrangeAnswersAreNeverAnEmptyRemote(t *testing.T) {
	for _, scheme := range []string{"s3", "gs", "az"} {
		for _, status := range []int{200, 302, 403, 404} {
			awsEnv(t)
			b := impatient(t, scheme+"://b", mock(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "text/html")
				w.WriteHeader(status)
				_, _ = fmt.Fprint(w, "<html>Log in to the hotel's network</html>")
			}))
			_, getErr := b.Get(t.Context(), "manifest", bucket.GetOptions{})
			_, listErr := b.List(t.Context(), "")
			if putErr := b.Put(t.Context(), "a", nil); getErr == nil || errors.Is(getErr, bucket.ErrNotFound) || listErr == nil || putErr == nil {
				t.Errorf("%s, status %d: %v; %v; %v", scheme, status, getErr, listErr, putErr)
			}
		}
	}
}

func TestHostThatWantsBareETags(t *testing.T) {
	cleanEnv(t)
	host := proxyTo(standIn(t, nil))
	host.ModifyResponse = func(r *http.Response) error { r.Header.Del("Server"); return nil }
	buckettest.Run(t, buckettest.Host{New: remotesUnder("s3://survey", mock(t, func(w http.ResponseWriter, r *http.Request) {
		if tag := r.Header.Get("If-Match"); strings.HasPrefix(tag, `"`) {
			refuse(w, 412, "PreconditionFailed")
			return
		} else if tag != "" {
			r.Header.Set("If-Match", `"`+tag+`"`)
		}
		host.ServeHTTP(w, r)
	}))})
}

func TestHostsThatIgnoreHeaders(t *testing.T) {
	cleanEnv(t)
	host := proxyTo(standIn(t, nil))
	host.ModifyResponse = func(r *http.Response) error { r.Header.Del("Server"); return nil }
	ignoring := func(ignore func(*http.Request)) func(*testing.T) func() bucket.Bucket {
		return remotesUnder("s3://survey", mock(t, func(w http.ResponseWriter, r *http.Request) { ignore(r); host.ServeHTTP(w, r) }))
	}
	buckettest.Run(t, buckettest.Host{New: ignoring(func(r *http.Request) {
		r.Header.Del("Range")
		if r.Method == http.MethodGet {
			r.Header.Del("If-None-Match")
		}
		if !strings.HasPrefix(r.Header.Get("If-Match"), `"`) {
			r.Header.Del("If-Match") // as malformed, so a bare ETag must not be tried on a changed file
		}
	})})
	for _, header := range []string{"If-Match", "If-None-Match"} {
		b := ignoring(func(r *http.Request) { r.Header.Del(header) })(t)()
		if err := bucket.Probe(t.Context(), b, "probe"); !errors.Is(err, bucket.ErrUnsafeHost) {
			t.Errorf("a host that ignores %s: %v", header, err)
		}
	}
}

func TestWrongClockAndRegionAreCorrected(t *testing.T) {
	awsEnv(t)
	for _, off := range []time.Duration{3 * time.Hour, -20 * time.Minute, 9000 * time.Hour} {
		var requests atomic.Int32
		b := impatient(t, "s3://b", mock(t, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			now := time.Now().Add(off)
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			w.Header().Set("Etag", `"1"`)
			if must.Get(time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))).Sub(now).Abs() > 15*time.Minute {
				refuse(w, 403, "RequestTimeTooSkewed")
			} else if !strings.Contains(r.Header.Get("Authorization"), "/eu-north-1/") {
				w.Header().Set("X-Amz-Bucket-Region", "eu-north-1")
				refuse(w, 400, "AuthorizationHeaderMalformed")
			}
		}))
		_, swapErr := b.Swap(t.Context(), "manifest", "", nil)
		obj, err := b.Get(t.Context(), "manifest", bucket.GetOptions{})
		if swapErr != nil || err != nil || requests.Load() < 4 || (time.Until(obj.Now)-off).Abs() > time.Minute {
			t.Errorf("off by %v: %v, %v, %d requests, host's time %v", off, swapErr, err, requests.Load(), obj.Now)
		}
	}
}

func TestPagesSurviveFaults(t *testing.T) {
	cleanEnv(t)
	var requests atomic.Int32
	endpoint := mock(t, func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1)%3 == 0 {
			refuse(w, 503, "SlowDown")
			return
		}
		// Pages are short, unsorted and compressed, and every fifth is empty.
		page := len(r.URL.Query().Get("continuation-token"))
		contents := ""
		if page%5 != 0 {
			contents = fmt.Sprintf("<Contents><Key>p/%02d</Key></Contents><Contents><Key>p/folder/</Key></Contents>", 99-page)
		}
		w.Header().Set("Content-Encoding", "gzip")
		zip := gzip.NewWriter(w)
		defer func() { _ = zip.Close() }()
		_, _ = fmt.Fprintf(zip, "<ListBucketResult>%s<IsTruncated>%v</IsTruncated><NextContinuationToken>%s</NextContinuationToken></ListBucketResult>",
			contents, page < 20, strings.Repeat("+", page+1))
	})
	l, err := impatient(t, "s3://b/p", endpoint).List(t.Context(), "")
	if err != nil || len(l.Files) != 16 || l.Files[0].Name != "80" || l.Files[15].Name != "98" {
		t.Errorf("listed %v, %v", l.Files, err)
	}
}

func TestEndlessAnswersAreRefused(t *testing.T) {
	cleanEnv(t)
	b := impatient(t, "s3://b", mock(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"1"`)
		switch r.URL.Path {
		case "/b/declared":
			w.Header().Set("Content-Length", "1000000000000")
		case "/b/endless":
			for block, err := bytes.Repeat([]byte("x"), 1<<20), error(nil); err == nil; {
				_, err = w.Write(block)
			}
		default:
			_, _ = fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken></ListBucketResult>")
		}
	}))
	_, declared := b.Get(t.Context(), "declared", bucket.GetOptions{})
	_, endless := b.Get(t.Context(), "endless", bucket.GetOptions{})
	_, looping := b.List(t.Context(), "")
	for _, err := range []error{declared, endless, looping} {
		if !errors.Is(err, bucket.ErrTooLarge) {
			t.Error(err)
		}
	}
}

func TestRequestsAreLeanAndKeepTheirConnection(t *testing.T) {
	awsEnv(t)
	var connections atomic.Int32
	var headers atomic.Value
	host := proxyTo(signedStandIn(t))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		headers.Store(slices.Sorted(maps.Keys(r.Header)))
		host.ServeHTTP(w, r)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	stats := new(bucket.Stats)
	// Without Retry, since on a busy machine a hedge would open a connection.
	b := must.Get(s3.Open(t.Context(), rest.Place{Bucket: "survey", Endpoint: server.URL, Stats: stats}))
	ctx := t.Context()
	v := must.Get(b.Swap(ctx, "manifest", "", buckettest.Noise(100_000)))
	for _, opt := range []bucket.GetOptions{{IfNot: v}, {Offset: 1 << 20}, {Length: 5}} {
		_, _ = b.Get(ctx, "manifest", opt)
	}
	_, _ = b.Get(ctx, "none", bucket.GetOptions{})
	_, _ = b.Swap(ctx, "manifest", `"stale"`, []byte("x"))
	must.Get(b.List(ctx, ""))
	before := stats.BytesUp.Load()
	must.Get(b.Get(ctx, "manifest", bucket.GetOptions{}))
	if got, up := fmt.Sprint(headers.Load()), stats.BytesUp.Load()-before; got != "[Authorization Cache-Control User-Agent X-Amz-Content-Sha256 X-Amz-Date]" || up < 200 || up > 380+int64(len("User-Agent: tabletrail\r\n")) {
		t.Errorf("a GET has the headers %s, in %d bytes", got, up)
	}
	if connections.Load() != 1 || stats.BytesDown.Load() < 100_000 || stats.Requests.Load() < 8 {
		t.Errorf("%d connections for %d requests and %d bytes", connections.Load(), stats.Requests.Load(), stats.BytesDown.Load())
	}
}

func TestMovesOnToAnAddressThatWorks(t *testing.T) {
	closed := httptest.NewServer(nil)
	closed.Close()
	var wasted atomic.Int32
	awsEnv(t, "AWS_ENDPOINT_URL", strings.Join([]string{
		closed.URL,
		mock(t, func(w http.ResponseWriter, _ *http.Request) { wasted.Add(1); refuse(w, 503, "ServiceUnavailable") }),
		mock(t, func(_ http.ResponseWriter, r *http.Request) {
			wasted.Add(1)
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}),
		signedStandIn(t),
	}, ", "))
	var wg sync.WaitGroup
	for client := range 12 {
		wg.Go(func() {
			b := must.Get(open.Open(t.Context(), "s3://survey", open.Options{}))
			for i := range 20 {
				if err := b.Put(t.Context(), fmt.Sprint(client, "-", i), []byte("x")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	if wasted.Load() > 12*8 {
		t.Errorf("%d requests went to bad addresses", wasted.Load())
	}
	cleanEnv(t)
	if err := impatient(t, "s3://survey", closed.URL).Put(t.Context(), "a", nil); !errors.Is(err, bucket.ErrUnreachable) || !errors.Is(err, bucket.ErrNotSent) {
		t.Errorf("with nothing listening: %v", err)
	}
}
