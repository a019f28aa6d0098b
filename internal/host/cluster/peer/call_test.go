package peer

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/host/sigv4"
)

func TestCallsAreSignedBothWays(t *testing.T) {
	key := sigv4.NewKey("id", "secret")
	for _, c := range []struct {
		name           string
		caller, callee *sigv4.Key
		calleeID       ID
		suffix         string // that the network adds to the answer
		want           string
	}{
		{"good", key, key, 2, "", "hello"},
		{"no key", nil, key, 2, "", "Authorization"},
		{"other key", sigv4.NewKey("id", "other"), key, 2, "", "signature does not match"},
		{"answer from a node without the key", key, nil, 2, "", errAltered.Error()},
		{"answer changed", key, key, 2, "!", errAltered.Error()},
		{"other order of peers", key, key, 3, "", "this is node 3 of 3, not 2 of 3"},
	} {
		callee := New(c.calleeID, make([]string, 3), c.callee, nil)
		callee.Handle("/echo", func(_ context.Context, in []byte) ([]byte, error) { return in, nil })
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer := httptest.NewRecorder()
			callee.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			w.Header().Del("Content-Length")
			w.WriteHeader(answer.Code)
			_, _ = w.Write(append(answer.Body.Bytes(), c.suffix...))
		}))
		out, err := New(1, []string{"", server.Listener.Addr().String(), ""}, c.caller, nil).Call(t.Context(), 2, "/echo", []byte("hello"))
		if err == nil {
			err = errors.New(string(out))
		}
		if !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %q, want %q", c.name, err, c.want)
		}
		server.Close()
	}
}

func TestACallOnADeadConnectionEndsThoughNoPingIsMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := New(1, []string{"", "silent:1"}, sigv4.NewKey("id", "secret"), nil)
		caller.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			return near, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := caller.Call(ctx, 2, "/raft", []byte("hello")); err == nil || ctx.Err() != nil {
			t.Errorf("the call did not end by itself: %v", err)
		}
	})
}
