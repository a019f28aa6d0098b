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

var errAltered = errors.New("the message does not match its signature")

// A handler returns its answer's body, and that body's hash or sigv4.Unsigned.
type handler func(r *http.Request) (io.ReadCloser, string, error)

// Handle sets what answers Call for a path. It must be called before serving.
func (n *Net) Handle(path string, f func(ctx context.Context, in []byte) ([]byte, error)) {
	n.handlers[path] = func(r *http.Request) (io.ReadCloser, string, error) {
		in, err := readSigned(r.Body, r.Header)
		if err != nil {
			return nil, "", err
		}
		out, err := f(r.Context(), in)
		return io.NopCloser(bytes.NewReader(out)), digest(out), err
	}
}

// HandleStream sets what answers Stream for a path. It must be called before serving.
func (n *Net) HandleStream(path string, f func(argument string, in io.Reader) (io.ReadCloser, error)) {
	n.handlers[path] = func(r *http.Request) (io.ReadCloser, string, error) {
		out, err := f(r.Header.Get(argumentHeader), r.Body)
		return out, sigv4.Unsigned, err
	}
}

// Call sends a message to another node, at most once, and returns the answer.
// Both are signed whole.
func (n *Net) Call(ctx context.Context, to ID, path string, in []byte) ([]byte, error) {
	resp, err := n.send(ctx, to, path, "", bytes.NewReader(in), digest(in))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return readSigned(resp.Body, resp.Header)
}

// Stream is Call for bodies of any size. The argument and the outcome are
// signed and the bodies are not, so the caller checks them by other means.
func (n *Net) Stream(ctx context.Context, to ID, path, argument string, in io.Reader) (io.ReadCloser, error) {
	resp, err := n.send(ctx, to, path, argument, in, sigv4.Unsigned) //nolint:bodyclose // the caller closes it
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

func (n *Net) send(ctx context.Context, to ID, path, argument string, body io.Reader, hash string) (*http.Response, error) {
	p := n.peers[to]
	ctx, release := p.guard(ctx)
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+path, body)
	if err != nil {
		release()
		return nil, err
	}
	r.Header.Set(targetHeader, n.describe(to))
	r.Header.Set(argumentHeader, argument)
	r.Header.Set(nonceHeader, rand.Text())
	n.key.Sign(r, hash, time.Now())
	resp, err := n.transport.RoundTrip(r)
	if err != nil {
		release()
		return nil, fmt.Errorf("node %d: %w", to, err)
	}
	resp.Body = OnClose(resp.Body, release)
	proved := hmac.Equal([]byte(resp.Header.Get(proofHeader)), []byte(n.proof(r, resp.Header)))
	if proved && resp.StatusCode == http.StatusOK {
		p.answered()
		return resp, nil
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return nil, fmt.Errorf("node %d: %w", to, errAltered)
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 300))
	return nil, fmt.Errorf("node %d: %s", to, strings.TrimSpace(string(reason)))
}

func (n *Net) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	out, hash, err := n.dispatch(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	defer out.Close()
	w.Header().Set(sigv4.PayloadHeader, hash)
	w.Header().Set(proofHeader, n.proof(r, w.Header()))
	w.Header().Set("Content-Type", "application/octet-stream")
	if _, err := io.Copy(w, out); err != nil {
		panic(http.ErrAbortHandler) // or the answer would look whole
	}
}

func (n *Net) dispatch(r *http.Request) (io.ReadCloser, string, error) {
	if err := n.key.Verify(r, time.Now()); err != nil {
		return nil, "", err
	}
	handle := n.handlers[r.URL.Path]
	if handle == nil {
		return nil, "", errors.New("this port is for the cluster's own traffic")
	}
	if target := r.Header.Get(targetHeader); target != n.describe(n.self) {
		return nil, "", fmt.Errorf("this is node %s, not %s: every node needs the same list of peers", n.describe(n.self), target)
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

func readSigned(body io.Reader, header http.Header) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, maxMessage))
	if err == nil && digest(data) != header.Get(sigv4.PayloadHeader) {
		return nil, errAltered
	}
	return data, err
}

// OnClose returns r, but calls release after closing it.
func OnClose(r io.ReadCloser, release func()) io.ReadCloser { return releasing{r, release} }

type releasing struct {
	io.ReadCloser
	release func()
}

func (r releasing) Close() error {
	defer r.release()
	return r.ReadCloser.Close()
}
