// Package s3api serves a host.Store as the small part of S3 that a shared
// database needs: path-style PUT, GET, HEAD, DELETE and listing, with
// conditions and ranges. It refuses everything else with NotImplemented.
//
// A bucket is no more than the first part of a name, so every bucket exists.
package s3api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tabletrail/internal/host"
	"tabletrail/internal/host/sigv4"
)

// Limits, which are S3's own.
const (
	maxKeyLength  = 1024
	maxMetaSize   = 2 << 10
	maxPageLength = 1000
)

// A Handler answers S3 requests, and serves /_status and /_metrics unsigned.
type Handler struct {
	// WriteOnce, if it is set before first use, refuses every PUT that could replace an object, as the bucket policy in
	// the setup guide does. Only a manifest and what is in an inbox are exempt.
	WriteOnce bool

	store   host.Store
	key     *sigv4.Key
	metrics metrics
}

// New serves store to requests signed with key, or to all if key is nil.
func New(store host.Store, key *sigv4.Key) *Handler {
	return &Handler{store: store, key: key, metrics: metrics{started: time.Now()}}
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if path := r.URL.Path; path == "/_status" || path == "/_metrics" {
		h.report(w, path == "/_metrics")
		return
	}
	began := time.Now()
	op, err := h.route(w, r)
	status := http.StatusOK
	if err != nil {
		w.Header().Set("Server", "tabletrail") // a client checks a lost swap once more on a host that it doesn't know
		status = writeError(w, r, err)
	}
	h.metrics.observe(op, status, time.Since(began))
}

func (h *Handler) route(w http.ResponseWriter, r *http.Request) (operation, error) {
	if err := h.key.Verify(r, time.Now()); err != nil {
		return opOther, err
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return opOther, invalid("InvalidArgument", "the query is malformed")
	}
	name := strings.TrimPrefix(r.URL.Path, "/")
	bucket, key, _ := strings.Cut(name, "/")
	if name == "" && r.Method == http.MethodGet {
		return opList, h.listBuckets(w, r)
	}
	if err := checkName(bucket, key); err != nil {
		return opOther, err
	}
	if key == "" {
		return h.routeBucket(w, r, bucket, query)
	}
	if err := onlyParameters(query); err != nil {
		return opOther, err
	}
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		return opGet, h.get(w, r, name)
	case http.MethodPut:
		return opPut, h.put(w, r, name)
	case http.MethodDelete:
		return opDelete, h.delete(w, r, name)
	}
	return opOther, notImplemented(r.Method + " of an object")
}

func (h *Handler) routeBucket(w http.ResponseWriter, r *http.Request, bucket string, query url.Values) (operation, error) {
	switch r.Method {
	case http.MethodGet:
		if query.Has("location") {
			return opOther, writeXML(w, http.StatusOK, locationConstraint{})
		}
		return opList, h.list(w, r, bucket, query)
	case http.MethodPut, http.MethodHead:
		return opOther, onlyParameters(query)
	}
	return opOther, notImplemented(r.Method + " of a bucket")
}

// onlyParameters refuses a query that would make the request another
// operation, such as ?tagging or ?uploadId.
func onlyParameters(query url.Values, known ...string) error {
	for name := range query {
		if name != "x-id" && !slices.Contains(known, name) {
			return notImplemented("the parameter " + name)
		}
	}
	return nil
}

func checkName(bucket, key string) error {
	const letters = "abcdefghijklmnopqrstuvwxyz0123456789"
	switch {
	case bucket == "" || len(bucket) > 63 || strings.Trim(bucket, letters+".-") != "" || !strings.Contains(letters, bucket[:1]):
		return invalid("InvalidBucketName", "a bucket's name is 1 to 63 lower-case letters, digits, dots and hyphens, and starts with a letter or digit")
	case len(key) > maxKeyLength:
		return invalid("KeyTooLongError", "a key is at most 1,024 bytes")
	case !utf8.ValidString(key) || strings.ContainsFunc(key, unfitForXML):
		return invalid("InvalidArgument", "a key is UTF-8 without control characters")
	}
	return nil
}

func unfitForXML(r rune) bool { return unicode.IsControl(r) || r == 0xFFFE || r == 0xFFFF }
