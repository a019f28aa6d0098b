package rowops

import (
	"bytes"
	"context"
	"errors"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A ChangeReader decodes the old and the new row of one change after another, into the same two Rows.
type ChangeReader struct{ Was, Now *table.Row }

// NewChangeReader returns a reader of changes to a table.
func NewChangeReader(l *table.Layout) ChangeReader { return ChangeReader{l.NewRow(), l.NewRow()} }

// Read decodes a change. A row that isn't there is nil. If the stream that the change came from failed, it returns that error.
func (r ChangeReader) Read(c tree.Change, failure error) (was, now *table.Row, err error) {
	if failure != nil {
		return nil, nil, failure
	}
	if c.Old != nil {
		was = r.Was
		err = r.Was.Reset(c.Key, c.Old)
	}
	if err == nil && c.New != nil {
		now = r.Now
		err = r.Now.Reset(c.Key, c.New)
	}
	return was, now, err
}

// Wrote reports whether a change gives column i a value that the row didn't have.
func Wrote(was, now *table.Row, i int) bool {
	return now != nil && (was == nil || !bytes.Equal(was.Raw(i), now.Raw(i)))
}

// ListChanges returns a stream of these changes.
func ListChanges(changes ...tree.Change) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for _, c := range changes {
			if !yield(c, nil) {
				return
			}
		}
	}
}

// Lazily returns a stream that is opened each time that it is read. An error of open's goes into the stream, and open may
// return nil for no changes.
func Lazily(open func() (tree.Changes, error)) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		if changes, err := open(); err != nil {
			yield(tree.Change{}, err)
		} else if changes != nil {
			changes(yield)
		}
	}
}

// AsDeletesAndInserts gives each changed row as its old self deleted and its present self inserted, so that all of it is checked.
func AsDeletesAndInserts(rows *table.Rows, changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range changes {
			var now []byte
			if err == nil {
				now, err = rows.Get(c.Key)
			}
			if (err != nil || now != nil) && (!yield(tree.Change{Key: c.Key, New: now}, err) || err != nil) {
				return
			}
			if c.Old != nil && !yield(tree.Change{Key: c.Key, Old: c.Old}, nil) {
				return
			}
		}
	}
}

// CheckChanges checks changes that have been made to a table.
func CheckChanges(ctx context.Context, e *table.Editor, name string, changes tree.Changes, report table.Report) error {
	checker, err := e.Checker(name)
	if err != nil {
		return err
	}
	for change, err := range changes {
		if err == nil {
			err = checker.All(ctx, change, report)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckTable checks every row of a table.
func CheckTable(ctx context.Context, e *table.Editor, name string, report table.Report) error {
	rows, err := TreeOf(ctx, e, name)
	if err != nil {
		return err
	}
	return CheckChanges(ctx, e, name, tree.Diff(EmptyTree(e.Env()), rows), report)
}

// Inverses yields the changes that undo some.
func Inverses(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range changes {
			if !yield(tree.Change{Key: c.Key, Old: c.New, New: c.Old}, err) {
				return
			}
		}
	}
}

// Fitting yields some converted changes, but for those whose keys didn't convert.
func Fitting(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range changes {
			if !errors.Is(err, table.ErrRekey) && !yield(c, err) {
				return
			}
		}
	}
}
