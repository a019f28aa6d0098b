package ui

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"tabletrail"
)

// maxRequest is the most bytes of a call's JSON: the largest cell in hexadecimal, before and after, and to spare.
const maxRequest = 5 * tabletrail.MaxRowSize

// nothing is the input or the result of a call that has none.
type nothing struct{}

// call makes a handler of a function whose input and result are JSON.
func call[In, Out any](do func(context.Context, In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := decode(http.MaxBytesReader(w, r.Body, maxRequest), &in); err != nil {
			reply(w, nil, err)
			return
		}
		out, err := do(r.Context(), in)
		reply(w, out, err)
	})
}

// decode reads to the end, since only then does the server notice that the browser has given up on a request.
func decode(from io.Reader, into any) error {
	decoder := json.NewDecoder(from)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if err == nil {
		_, err = io.Copy(io.Discard, from)
	}
	if err != nil {
		return fmt.Errorf("the request can't be read: %w", err)
	}
	return nil
}

// inDB is call for a function that needs the database.
func inDB[In, Out any](s *Server, do func(context.Context, *tabletrail.DB, In) (Out, error)) http.Handler {
	return call(func(ctx context.Context, in In) (out Out, err error) {
		err = s.databases.use(func(db *tabletrail.DB) (err error) {
			out, err = do(ctx, db, in)
			return err
		})
		s.syncs.noteUnanswered(err)
		return out, err
	})
}

// viewing is inDB for a function that only reads, and sees the database as it is when the call starts.
func viewing[In, Out any](s *Server, do func(context.Context, *tabletrail.State, In) (Out, error)) http.Handler {
	return inDB(s, func(ctx context.Context, db *tabletrail.DB, in In) (out Out, err error) {
		state, err := db.State()
		if err != nil {
			return out, err
		}
		return do(ctx, state, in)
	})
}

// streaming makes a handler of a function that reads the request and writes the answer itself, unless it fails.
func (s *Server) streaming(do func(*tabletrail.DB, http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.databases.use(func(db *tabletrail.DB) error { return do(db, w, r) }); err != nil {
			reply(w, nil, err)
		}
	})
}

// A failure is an error as the page gets it. Kind is set for those that it treats in their own way.
type failure struct {
	Error string `json:"error"`
	Kind  string `json:"kind,omitempty"`
	// Question is set if an import needs an answer.
	Question *tabletrail.Question `json:"question,omitempty"`
	// Refusal is set if a clash can't take its answer.
	Refusal *tabletrail.Refusal `json:"refusal,omitempty"`
	// Columns name the fields that it is about.
	Columns []string `json:"columns,omitempty"`
}

func failureOf(err error) *failure {
	f := &failure{Error: explain(err), Kind: errorKind(err)}
	f.Question, _ = errors.AsType[*tabletrail.Question](err)
	if refusal, ok := errors.AsType[*tabletrail.Refusal](err); ok {
		f.Refusal = plainRefusal(refusal)
		f.Error = f.Refusal.Message
	}
	if field, ok := errors.AsType[*fieldError](err); ok {
		f.Columns = field.columns
	}
	return f
}

func reply(w http.ResponseWriter, result any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		result = failureOf(err)
	}
	_ = json.NewEncoder(w).Encode(result) // the browser has left
}

func errorKind(err error) string {
	_, isDisputed := errors.AsType[*disputeError](err)
	switch {
	case isDisputed:
		return "disputed"
	case errors.Is(err, errStrayed):
		return "strayed"
	case errors.Is(err, tabletrail.ErrStale):
		return "stale"
	case errors.Is(err, tabletrail.ErrUnknownOutcome):
		return "unknown"
	case errors.Is(err, errEmptyFolder):
		return "empty"
	case errors.Is(err, tabletrail.ErrUnreachable):
		return "unreachable"
	case errors.Is(err, tabletrail.ErrWhichHome):
		return "which-home"
	case hasRemedy(err, tabletrail.RemedySendPlain):
		return "plain-values"
	case needsRecovery(err):
		return "lost"
	case errors.Is(err, context.Canceled):
		return "stopped"
	default:
		return ""
	}
}
