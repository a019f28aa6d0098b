package moves

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Before format 4, a commit that deleted a row and typed another under its key recorded an edit. This file finds the rows
// of which that may be so. Package merge asks about them.

// Retyped are the rows of a table that a side's edits may have replaced. The zero value has none.
type Retyped struct {
	// All says that they may be any.
	All     bool
	digests map[uint32]bool
}

// IsEmpty reports whether there are none.
func (r Retyped) IsEmpty() bool { return !r.All && len(r.digests) == 0 }

// Columns returns the cells that tell a row of the base from a side's version, if it is one of them. Counts don't.
func (r Retyped) Columns(l *table.Layout, was, now *table.Row) []int {
	if r.IsEmpty() || was == nil || now == nil || l.Keyless() {
		return nil
	}
	id := was.ID()
	if id.Birth != 0 || !r.All && !r.digests[history.KeyDigest(was.Key())] && !r.digests[history.KeyDigest([]byte(id.First))] {
		return nil
	}
	return slices.DeleteFunc(rowops.CellColumns(l), func(i int) bool {
		return l.Columns[i].Type.Kind == value.KindCounter || bytes.Equal(was.Raw(i), now.Raw(i))
	})
}

// Retyped returns those of the side.
func (p Past) Retyped(ctx context.Context, l *table.Layout) (Retyped, error) {
	t := p.Log.table(l)
	if err := p.Log.readOldEdits(ctx, t); err != nil || len(t.edited) == 0 {
		return Retyped{}, err
	}
	rows := Retyped{digests: map[uint32]bool{}}
	for digest, commits := range t.edited {
		has, err := p.hasAny(commits...)
		if err != nil {
			return rows, err
		}
		if has {
			rows.digests[digest] = true
		}
	}
	return rows, nil
}

// readOldEdits brings up to date the keys whose rows such commits changed.
func (log *Log) readOldEdits(ctx context.Context, t *tableLog) error {
	if err := log.findOldWork(); err != nil {
		return err
	}
	for ; t.editsRead < len(log.old); t.editsRead++ {
		c := log.old[t.editsRead]
		if !c.HidesRetyping() || len(c.Parents) > 1 && !judges(c.Commit) { // such a merge only repeats what others did
			continue
		}
		if err := t.readOldEdit(ctx, t.versions, c); err != nil {
			return err
		}
	}
	return nil
}

func (t *oldTable) readOldEdit(ctx context.Context, v *versions, c oldWork) error {
	if bears, err := v.bearsOn(c); !bears {
		return err
	}
	_, now, err := v.around(c.Commit)
	if now == nil || !now.SameKeyColumns() {
		return err
	}
	if t.edited == nil {
		t.edited = map[uint32][]*history.Commit{}
	}
	reader := rowops.NewChangeReader(v.layout)
	for edit, err := range convertedEdits(ctx, v.graph, c.Commit, now) {
		was, is, err := reader.Read(edit, err)
		if err != nil {
			return err
		}
		if len(Retyped{All: true}.Columns(v.layout, was, is)) > 0 {
			digest := history.KeyDigest(edit.Key)
			t.edited[digest] = append(t.edited[digest], c.by)
		}
	}
	return nil
}
