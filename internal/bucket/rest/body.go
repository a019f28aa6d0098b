package rest

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"

	"tabletrail/internal/bucket"
)

// maxRefusal is as much of an error's body as is read.
const maxRefusal = 64 << 10

// A watched reader reports each read.
type watched struct {
	io.Reader
	report func(n int)
}

func (w watched) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if n > 0 {
		w.report(n)
	}
	return n, err
}

func setBody(req *http.Request, body []byte, trace *bucket.Trace) {
	if len(body) == 0 {
		return
	}
	req.ContentLength = int64(len(body))
	req.GetBody = func() (io.ReadCloser, error) {
		if len(body) <= 32<<10 { // net/http knows this type, and sends it in the headers' packet
			return io.NopCloser(bytes.NewReader(body)), nil
		}
		return io.NopCloser(watched{bytes.NewReader(body), func(int) { trace.Sent() }}), nil
	}
	req.Body, _ = req.GetBody()
}

// readBody reads a response to its end, which keeps the connection. If it is cut
// it returns what came, beside the error.
func readBody(resp *http.Response, c Call, trace *bucket.Trace) ([]byte, error) {
	defer func() { _ = resp.Body.Close() }()
	trace.Received(256) // about the size of the headers
	var body io.Reader = watched{resp.Body, trace.Received}
	size := resp.ContentLength
	if resp.StatusCode >= 300 {
		return io.ReadAll(io.LimitReader(body, maxRefusal))
	}
	if size > bucket.MaxFileSize {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", bucket.ErrTooLarge, size, bucket.MaxFileSize)
	}
	if c.Op == List && resp.Header.Get("Content-Encoding") == "gzip" {
		unzipped, err := gzip.NewReader(body)
		if err != nil {
			return nil, err
		}
		body, size = unzipped, -1
	}
	if size >= 0 {
		data := make([]byte, size)
		n, err := io.ReadFull(body, data)
		return data[:n], err
	}
	data, err := io.ReadAll(io.LimitReader(body, bucket.MaxFileSize+1))
	if len(data) > bucket.MaxFileSize {
		return nil, fmt.Errorf("%w: the limit is %d bytes", bucket.ErrTooLarge, bucket.MaxFileSize)
	}
	return data, err
}
