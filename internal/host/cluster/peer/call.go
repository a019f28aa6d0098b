package peer

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tabletrail/internal/host/sigv4"
)

// A request is signed with SigV4. A successful answer proves the request's nonce
// and its own PayloadHeader, so it can be neither forged nor replayed.
const (
	targetHeader   = "X-Amz-Peer-Target"
	argumentHeader = "X-Amz-Peer-Argument"
	nonceHeader    = "X-Amz-Peer-Nonce"
	proofHeader    = "X-Amz-Peer-Proof"

	maxMessage = 2 << 30
)

var (
	errAltered = errors.New("the message does not match its signature")
	errSilent  = errors.New("the connection has stalled")
)

type handler func(r *http.Request) ([]byte, error)

// Handle sets what answers Call for a path. It must be called before serving.
func (n *Net) Handle(path string, f func(ctx context.Context, in []byte) ([]byte, error)) {
	n.handlers[path] = func(r *http.Request) ([]byte, error) {
		in, err := readSigned(r.Body, r.ContentLength, r.Header)
		if err != nil {
			return nil, err
		}
		return f(r.Context(), in)
	}
}

// HandleUpload sets what answers Upload for a path. It must be called before serving.
func (n *Net) HandleUpload(path string, f func(argument string, body io.Reader) error) {
	n.handlers[path] = func(r *http.Request) ([]byte, error) { return nil, f(r.Header.Get(argumentHeader), r.Body) }
}

// Call sends a message to another node, at most once, and returns the answer.
// Both are signed whole.
func (n *Net) Call(ctx context.Context, to ID, path string, in []byte) ([]byte, error) {
	return n.send(ctx, to, path, "", bytes.NewReader(in), digest(in))
}

// Upload sends a body of any size. The argument is signed and the body is not,
// so the argument should hold the body's hash.
func (n *Net) Upload(ctx context.Context, to ID, path, argument string, body io.Reader) error {
	_, err := n.send(ctx, to, path, argument, body, sigv4.Unsigned)
	return err
}

func (n *Net) send(ctx context.Context, to ID, path, argument string, body io.Reader, hash string) ([]byte, error) {
	p := n.peers[to]
	ctx, release := p.guard(ctx)
	defer release()
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+path, body)
	if err != nil {
		return nil, err
	}
	r.Header.Set(targetHeader, n.describe(to))
	r.Header.Set(argumentHeader, argument)
	r.Header.Set(nonceHeader, rand.Text())
	n.key.Sign(r, hash, time.Now())
	out, err := n.exchange(r)
	if err != nil {
		return nil, fmt.Errorf("node %d: %w", to, err)
	}
	p.answered()
	return out, nil
}

func (n *Net) exchange(r *http.Request) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	silence := time.AfterFunc(longestSilence, func() { cancel(errSilent) })
	defer silence.Stop()
	r = r.WithContext(ctx)
	if r.Body != nil && r.Body != http.NoBody {
		r.Body = watchedBody{r.Body, silence}
	}
	resp, err := n.transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 300))
		return nil, errors.New(strings.TrimSpace(string(reason)))
	}
	if !hmac.Equal([]byte(resp.Header.Get(proofHeader)), []byte(n.proof(r, resp.Header))) {
		return nil, errAltered
	}
	return readSigned(watchedBody{resp.Body, silence}, resp.ContentLength, resp.Header)
}

// A watchedBody puts off a call's timer whenever its bytes move.
type watchedBody struct {
	io.ReadCloser
	silence *time.Timer
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.silence.Reset(longestSilence)
	return n, err
}

func (n *Net) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	out, err := n.dispatch(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set(sigv4.PayloadHeader, digest(out))
	w.Header().Set(proofHeader, n.proof(r, w.Header()))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(out)))
	_, _ = w.Write(out) // if this fails, the caller has gone
}

func (n *Net) dispatch(r *http.Request) ([]byte, error) {
	if err := n.key.Verify(r, time.Now()); err != nil {
		return nil, err
	}
	handle := n.handlers[r.URL.Path]
	if handle == nil {
		return nil, errors.New("this port is for the cluster's own traffic")
	}
	if target := r.Header.Get(targetHeader); target != n.describe(n.self) {
		return nil, fmt.Errorf("this is node %s, not %s: every node needs the same list of peers", n.describe(n.self), target)
	}
	return handle(r)
}

func (n *Net) describe(id ID) string {
	return strconv.FormatUint(id, 10) + " of " + strconv.Itoa(n.Size())
}

func (n *Net) proof(r *http.Request, answer http.Header) string {
	return n.key.Proof(r.Header.Get(nonceHeader) + "\n" + answer.Get(sigv4.PayloadHeader))
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func readSigned(body io.Reader, length int64, header http.Header) ([]byte, error) {
	var data bytes.Buffer
	data.Grow(int(min(max(length, 0), 1<<20)) + bytes.MinRead)
	if _, err := data.ReadFrom(io.LimitReader(body, maxMessage)); err != nil {
		return nil, err
	}
	if digest(data.Bytes()) != header.Get(sigv4.PayloadHeader) {
		return nil, errAltered
	}
	return data.Bytes(), nil
}
