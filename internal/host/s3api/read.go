package s3api

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/host"
)

var buffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func (h *Handler) get(w http.ResponseWriter, r *http.Request, name string) error {
	for {
		o, err := h.store.Stat(r.Context(), name)
		if err != nil {
			return err
		}
		if err := h.send(w, r, o); !errors.Is(err, host.ErrReplaced) {
			return err
		}
	}
}

// send answers with o. If it returns an error, it has written nothing.
func (h *Handler) send(w http.ResponseWriter, r *http.Request, o host.Object) error {
	if tags := r.Header.Get("If-Match"); tags != "" && !matches(tags, o.ETag) {
		return host.ErrPrecondition
	}
	if matches(r.Header.Get("If-None-Match"), o.ETag) {
		describe(w.Header(), o)
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	offset, length, partial := parseRange(r.Header.Get("Range"), o.Size)
	if partial && length <= 0 {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", o.Size))
		return &refusal{status: http.StatusRequestedRangeNotSatisfiable, Code: "InvalidRange", Message: "the range starts past the object's end"}
	}
	body := io.ReadCloser(http.NoBody)
	if r.Method == http.MethodGet && length > 0 {
		var err error
		if body, err = h.open(r, o, offset, length); err != nil {
			return err
		}
	}
	defer body.Close()

	describe(w.Header(), o)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	if partial {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, o.Size))
		w.WriteHeader(http.StatusPartialContent)
	}
	buf := buffers.Get().(*[64 << 10]byte)
	defer buffers.Put(buf)
	// If this fails, the body falls short of Content-Length and the connection closes.
	n, _ := io.CopyBuffer(struct{ io.Writer }{w}, body, buf[:])
	h.metrics.bytesOut.Add(n)
	return nil
}

// open reads part of an object. A laptop checks all that it reads, and saves the sound parts of a rotten file, so it
// gets the bytes as they are. Any other client gets an error in place of rot.
func (h *Handler) open(r *http.Request, o host.Object, offset, length int64) (io.ReadCloser, error) {
	if checker, ok := h.store.(host.Checker); ok && r.UserAgent() != "tabletrail" {
		if err := checker.Check(r.Context(), o); err != nil {
			return nil, err
		}
	}
	return h.store.Open(r.Context(), o, offset, length)
}

func describe(header http.Header, o host.Object) {
	header.Set("ETag", quote(o.ETag))
	header.Set("Last-Modified", time.UnixMilli(o.Modified).UTC().Format(http.TimeFormat))
	if o.Meta != "" {
		meta, _ := url.ParseQuery(o.Meta) // put encoded it
		maps.Copy(header, meta)
	}
}

func quote(etag string) string { return `"` + etag + `"` }

func unquote(etag string) string { return strings.Trim(etag, `" `) }

// matches reports whether a list of ETags, quoted or not, includes etag.
func matches(list, etag string) bool {
	for tag := range strings.SplitSeq(list, ",") {
		if tag = unquote(tag); tag == etag || tag == "*" {
			return true
		}
	}
	return false
}

// parseRange returns the part of an object that a Range header asks for. Like
// S3, it ignores a header that is malformed or names several ranges.
func parseRange(header string, size int64) (offset, length int64, partial bool) {
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	from, to, isRange := strings.Cut(spec, "-")
	if !isBytes || !isRange {
		return 0, size, false
	}
	first, firstErr := strconv.ParseInt(from, 10, 64)
	last, lastErr := strconv.ParseInt(to, 10, 64)
	switch {
	case from == "" && lastErr == nil && last >= 0:
		return size - min(last, size), min(last, size), true
	case firstErr == nil && to == "":
		return first, size - first, true
	case firstErr == nil && lastErr == nil && first <= last:
		return first, min(last, size-1) - first + 1, true
	}
	return 0, size, false
}
