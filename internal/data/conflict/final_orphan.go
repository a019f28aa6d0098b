package conflict

import (
	"context"
	"errors"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// NeedsDeletedParent reports whether a conflict row is over an orphan whose parent an answer in this merge has deleted,
// though theirs has both. To take theirs there unseen would undo that answer.
func (o *Open) NeedsDeletedParent(ctx context.Context, e *table.Editor, id []byte) (bool, error) {
	stored, err := o.byPublicID(id)
	if stored == nil || stored.Kind != record.ForeignKey {
		return false, err
	}
	o.use(e)
	theirs, errTheirs := o.reader(ctx, o.Sources[stored.Source].Theirs)
	_, v, err := o.current(ctx, stored)
	if err := errors.Join(errTheirs, err); v == nil || err != nil {
		return false, err
	}
	parent, err := (&enforcer{Open: o, from: theirs}).parentThere(ctx, v)
	if parent == nil || err != nil {
		return false, err
	}
	return o.isAskedAbout(v.Link.Target, parent, -1)
}
