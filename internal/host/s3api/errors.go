package s3api

import (
	"encoding/xml"
	"errors"
	"log/slog"
	"net/http"
	"strconv"

	"tabletrail/internal/host"
	"tabletrail/internal/host/sigv4"
)

// A refusal is an answer in S3's form for errors.
type refusal struct {
	XMLName xml.Name `xml:"Error"`
	status  int
	Code    string
	Message string
}

func (e *refusal) Error() string { return e.Message }

func invalid(code, message string) error {
	return &refusal{status: http.StatusBadRequest, Code: code, Message: message}
}

func notImplemented(what string) error {
	return &refusal{status: http.StatusNotImplemented, Code: "NotImplemented", Message: "this host does not support " + what}
}

func asRefusal(err error) *refusal {
	if e, ok := errors.AsType[*refusal](err); ok {
		return e
	}
	for _, known := range []struct {
		err    error
		status int
		code   string
	}{
		{host.ErrNotFound, http.StatusNotFound, "NoSuchKey"},
		{host.ErrPrecondition, http.StatusPreconditionFailed, "PreconditionFailed"},
		{host.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
		{sigv4.ErrMalformed, http.StatusForbidden, "AccessDenied"},
		{sigv4.ErrUnknownKey, http.StatusForbidden, "InvalidAccessKeyId"},
		{sigv4.ErrSkewed, http.StatusForbidden, "RequestTimeTooSkewed"},
		{sigv4.ErrMismatch, http.StatusForbidden, "SignatureDoesNotMatch"},
	} {
		if errors.Is(err, known.err) {
			return &refusal{status: known.status, Code: known.code, Message: err.Error()}
		}
	}
	return &refusal{status: http.StatusInternalServerError, Code: "InternalError", Message: "the host failed: its log has the cause"}
}

// writeError answers with err, and returns the status that it used.
func writeError(w http.ResponseWriter, r *http.Request, err error) int {
	e := asRefusal(err)
	if e.status == http.StatusInternalServerError && r.Context().Err() == nil {
		slog.Error("request failed", "method", r.Method, "path", r.URL.Path, "err", err)
	}
	_ = writeXML(w, e.status, e) // a refusal always encodes
	return e.status
}

func writeXML(w http.ResponseWriter, status int, v any) error {
	body, err := xml.Marshal(v)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", strconv.Itoa(len(xml.Header)+len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(append([]byte(xml.Header), body...)) // if this fails, the client has gone
	return nil
}
