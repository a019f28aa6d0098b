package conflict

import (
	"errors"
	"fmt"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
)

// A refusedError says that an answer is well formed, but that its conflict row can't take it. Another row may.
type refusedError struct{ error }

func (e *refusedError) Unwrap() error { return e.error }

// refuse is fmt.Errorf for such an error.
func refuse(format string, args ...any) error { return &refusedError{fmt.Errorf(format, args...)} }

func isRefusal(err error) bool {
	var refused *refusedError
	return errors.As(err, &refused) || errors.As(err, new(UnnamedError))
}

// A Refusal is a conflict row that stays open, since it can't take the answer that it was given.
type Refusal struct {
	// ID is that of the conflict row. A null key stands for a column, table or view.
	ID []byte `json:"-"`
	RowName
	Column string `json:"column,omitempty"`
	Source string `json:"source"`
	// Message has the reason and the way on, in the words of the command line.
	Message string `json:"message"`
	// WayOn has the same as facts, if the answer would have had to take back landed work.
	WayOn

	cause error
}

func (r *Refusal) Error() string { return r.Message }

// Unwrap returns the reason, which may be ErrFinal, ErrNotAsShown or an UnnamedError.
func (r *Refusal) Unwrap() error { return r.cause }

// refusalAt returns the refusal of an answer to a conflict.
func (o *Open) refusalAt(c *record.Conflict, cause error) (_ *Refusal, err error) {
	r := &Refusal{ID: publicID(c), Source: o.Sources[c.Source].Name, Message: cause.Error(), cause: cause}
	r.RowName = RowName{c.TableName(), []byte("null")}
	if c.Column >= 0 {
		r.Column = c.Table.Columns[c.Column].Name
	}
	if final := new(finalError); errors.As(cause, &final) {
		r.WayOn = final.WayOn
	}
	if c.Key != nil {
		r.Key, _, err = rowops.KeyAsJSON(c.Table, c.Key)
	}
	return r, err
}

// IsOpen reports whether a conflict row still has no answer.
func (o *Open) IsOpen(id []byte) (bool, error) {
	c, err := o.byPublicID(id)
	return c != nil, err
}
