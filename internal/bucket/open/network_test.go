package open_test

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/open"
)

// These tests play what lies between a laptop and its host.

func wantLoginAdvice(t *testing.T, what string, b bucket.Bucket) {
	t.Helper()
	_, getErr := b.Get(t.Context(), "manifest", bucket.GetOptions{})
	_, listErr := b.List(t.Context(), "")
	for _, err := range []error{getErr, listErr, b.Put(t.Context(), "a", nil)} {
		if !errors.Is(err, bucket.ErrUnreachable) || !strings.Contains(err.Error(), "wants a login") {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestALoginPageIsAHostThatCannotBeReached(t *testing.T) {
	awsEnv(t)
	for _, scheme := range []string{"s3", "gs", "az"} {
		for _, status := range []int{200, 302, 307, 403, 404, 511} {
			b := impatient(t, scheme+"://b", mock(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", "Thu, 01 Jan 1970 00:00:00 GMT")
				w.Header().Set("Etag", `"login"`)
				if status/100 == 3 {
					w.Header().Set("Location", "/login")
					w.WriteHeader(status)
					return
				}
				w.Header().Set("Content-Type", "text/html; charset=utf-8")
				w.WriteHeader(status)
				_, _ = fmt.Fprint(w, "<html>Log in to the hotel's network</html>")
			}))
			what := fmt.Sprint(scheme, ", status ", status)
			wantLoginAdvice(t, what, b)
			if _, err := b.Swap(t.Context(), "manifest", "", nil); err == nil || bucket.NotApplied(err) == (status == 200) {
				t.Errorf("%s: %v", what, err)
			}
		}
	}
}

func TestGoogleMayCallAMissingFileAWebPage(t *testing.T) {
	cleanEnv(t)
	b := impatient(t, "gs://b", mock(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=UTF-8")
		w.WriteHeader(http.StatusNotFound)
		_, _ = fmt.Fprint(w, "No such object: b/manifest")
	}))
	if _, err := b.Get(t.Context(), "manifest", bucket.GetOptions{}); !errors.Is(err, bucket.ErrNotFound) {
		t.Error(err)
	}
}

func TestAProxysPlain404IsNoMissingFileOnGoogle(t *testing.T) {
	cleanEnv(t)
	b := impatient(t, "gs://b", mock(t, http.NotFound))
	if _, err := b.Get(t.Context(), "manifest", bucket.GetOptions{}); err == nil || errors.Is(err, bucket.ErrNotFound) {
		t.Error(err)
	}
}

func quietServer(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Etag", `"1"`) }))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	t.Cleanup(server.Close)
	return server
}

func TestACertificateForAnotherNameIsALoginPage(t *testing.T) {
	awsEnv(t)
	server := quietServer(t)
	server.StartTLS()
	wantLoginAdvice(t, "TLS", impatient(t, "s3://b", strings.Replace(server.URL, "127.0.0.1", "localhost", 1)))
}

// A slowListener's connections do nothing for their first six seconds.
type slowListener struct{ net.Listener }

type slowConn struct {
	net.Conn
	ready time.Time
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, time.Now().Add(6 * time.Second)}, err
}

func (c slowConn) Read(p []byte) (int, error) {
	time.Sleep(time.Until(c.ready))
	return c.Conn.Read(p)
}

func TestASlowHandshakeIsWaitedFor(t *testing.T) {
	server := quietServer(t)
	server.Listener = slowListener{server.Listener}
	server.StartTLS()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	awsEnv(t, "AWS_CA_BUNDLE", file(t, string(certificate)))
	b := must.Get(open.Open(t.Context(), "s3://b", open.Options{Endpoint: server.URL}))
	if _, err := b.Get(t.Context(), "manifest", bucket.GetOptions{}); err != nil {
		t.Error(err)
	}
}
