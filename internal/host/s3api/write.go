package s3api

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"strings"

	"tabletrail/internal/host"
	"tabletrail/internal/host/sigv4"
)

func (h *Handler) put(w http.ResponseWriter, r *http.Request, name string) error {
	switch {
	case r.Header.Get("X-Amz-Copy-Source") != "":
		return notImplemented("copying an object")
	case strings.HasPrefix(r.Header.Get(sigv4.PayloadHeader), "STREAMING-"):
		return notImplemented("aws-chunked bodies: set AWS_REQUEST_CHECKSUM_CALCULATION=when_required")
	case r.ContentLength < 0:
		return &refusal{status: http.StatusLengthRequired, Code: "MissingContentLength", Message: "a PUT needs a Content-Length"}
	case r.ContentLength > host.MaxObjectSize:
		return invalid("EntityTooLarge", "an object is at most 5 GiB")
	}
	cond, err := condition(r)
	if err != nil {
		return err
	}
	if h.WriteOnce && !cond.IfAbsent && !mayBeReplaced(name) {
		return &refusal{status: http.StatusForbidden, Code: "AccessDenied", Message: "this object is written once: send If-None-Match"}
	}
	meta, err := metadata(r.Header)
	if err != nil {
		return err
	}
	body, err := checkBody(r)
	if err != nil {
		return err
	}
	o, err := h.store.Put(r.Context(), host.Object{Name: name, Meta: meta}, body, cond)
	if err != nil {
		return err
	}
	h.metrics.bytesIn.Add(o.Size)
	w.Header().Set("ETag", quote(o.ETag))
	return nil
}

func mayBeReplaced(name string) bool {
	return strings.HasSuffix(name, "/manifest") || strings.Contains(name, "/inbox/")
}

func (h *Handler) delete(w http.ResponseWriter, r *http.Request, name string) error {
	cond, err := condition(r)
	if err == nil {
		err = h.store.Delete(r.Context(), name, cond)
	}
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// condition refuses what it can't honour: ignoring a condition loses updates.
func condition(r *http.Request) (host.Condition, error) {
	match, noneMatch := r.Header["If-Match"], r.Header["If-None-Match"]
	cond := host.Condition{IfMatch: unquote(r.Header.Get("If-Match")), IfAbsent: noneMatch != nil}
	switch {
	case match != nil && (cond.IfMatch == "" || len(match) > 1 || len(cond.IfMatch) > maxKeyLength):
		return cond, invalid("InvalidArgument", "If-Match takes one ETag")
	case noneMatch != nil && noneMatch[0] != "*":
		return cond, notImplemented("a write with an If-None-Match other than *")
	case r.Header["If-Unmodified-Since"] != nil:
		return cond, notImplemented("a write with If-Unmodified-Since")
	}
	return cond, nil
}

func metadata(header http.Header) (string, error) {
	meta, size := url.Values{}, 0
	for name, values := range header {
		if rest, ok := strings.CutPrefix(name, "X-Amz-Meta-"); ok {
			meta.Set(name, strings.Join(values, ","))
			size += len(rest) + len(meta.Get(name))
		}
	}
	if size > maxMetaSize {
		return "", invalid("MetadataTooLarge", "an object's metadata is at most 2 KiB")
	}
	return meta.Encode(), nil
}

// checkBody returns a reader of r's body that ends in an error, in place of
// io.EOF, unless the body has every checksum that r's headers claim.
func checkBody(r *http.Request) (io.Reader, error) {
	body := &checkedBody{body: r.Body}
	for _, kind := range []struct {
		header string
		decode func(string) ([]byte, error)
		hash   func() hash.Hash
	}{
		{sigv4.PayloadHeader, hex.DecodeString, sha256.New},
		{"Content-Md5", base64.StdEncoding.DecodeString, md5.New},
		{"X-Amz-Checksum-Crc32", base64.StdEncoding.DecodeString, func() hash.Hash { return crc32.NewIEEE() }},
	} {
		text := r.Header.Get(kind.header)
		if text == "" || text == sigv4.Unsigned {
			continue
		}
		want, err := kind.decode(text)
		sum := kind.hash()
		if err != nil || len(want) != sum.Size() {
			return nil, invalid("InvalidDigest", kind.header+" is malformed")
		}
		body.checks = append(body.checks, check{kind.header, sum, want})
	}
	return body, nil
}

type check struct {
	header string
	sum    hash.Hash
	want   []byte
}

type checkedBody struct {
	body   io.Reader
	checks []check
}

func (b *checkedBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		return n, invalid("IncompleteBody", "the body ended early")
	}
	for _, c := range b.checks {
		c.sum.Write(p[:n])
		if err != nil && !bytes.Equal(c.sum.Sum(nil), c.want) {
			return n, invalid("BadDigest", "the body does not match "+c.header)
		}
	}
	return n, err
}
