package moves

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// This file finds the keys whose rows old work (old.go) has changed, and those under which it may have put another row.

// readOldKeys brings those in a table's log up to date.
func (log *Log) readOldKeys(ctx context.Context, t *tableLog) error {
	if err := log.findOldWork(); err != nil {
		return err
	}
	for ; t.keysRead < len(log.old); t.keysRead++ {
		c := log.old[t.keysRead]
		bears, err := t.versions.bearsOn(c)
		if bears && !onlyRepeats(c.Commit) {
			err = t.readOldEdits(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readOldEdits enters one commit. A row that it deleted may be typed in again later. Only format 4 records in which tables
// it did both at once.
func (t *tableLog) readOldEdits(ctx context.Context, c oldCommit) error {
	_, now, err := t.versions.around(c.Commit)
	if now == nil || err != nil {
		return err
	}
	if !now.SameKeyColumns() {
		t.unkeyed = append(t.unkeyed, c.by)
		return nil
	}
	retypes := c.Fields.Marks(history.TagRetyped, now.From.ID)
	mayRetype := !c.IsStamped() || !c.IsBeforeIDs()
	reader := rowops.NewChangeReader(t.layout)
	for edit, err := range convertedEdits(ctx, t.versions.graph, c.Commit, now) {
		was, is, err := reader.Read(edit, err)
		if err != nil {
			return err
		}
		if was == nil {
			continue
		}
		digest := history.KeyDigest(edit.Key)
		t.edited[digest] = append(t.edited[digest], c.by)
		if !t.layout.Keyless() && (is == nil || retypes || mayRetype && !onlyCountsDiffer(t.layout, was, is)) {
			t.replaced[digest] = append(t.replaced[digest], c.by)
		}
	}
	return nil
}

func onlyCountsDiffer(l *table.Layout, was, now *table.Row) bool {
	return !slices.ContainsFunc(rowops.CellColumns(l), func(i int) bool {
		return l.Columns[i].Type.Kind != value.KindCounter && !bytes.Equal(was.Raw(i), now.Raw(i))
	})
}

// OldRows are the rows of a table that old work has changed. The zero value has none.
type OldRows struct {
	// All says that they may be any.
	All     bool
	digests map[uint32]bool
}

// Has reports whether a row of the base may be one of them.
func (rows OldRows) Has(row *table.Row) bool {
	if !rows.All && len(rows.digests) == 0 {
		return false
	}
	id := row.ID()
	return id.Birth == 0 && (rows.All || rows.digests[history.KeyDigest(row.Key())] || rows.digests[history.KeyDigest([]byte(id.First))])
}

// OldRows returns those of the side.
func (p Past) OldRows(ctx context.Context, l *table.Layout) (rows OldRows, err error) {
	if kind, err := p.OldWork(l); kind == NoOldWork || err != nil {
		return rows, err
	}
	t := p.Log.table(l)
	if err = p.Log.readOldKeys(ctx, t); err == nil {
		rows.All, err = p.hasAny(t.unkeyed...)
	}
	rows.digests = map[uint32]bool{}
	for digest, commits := range t.edited {
		if err == nil {
			rows.digests[digest], err = p.hasAny(commits...)
		}
	}
	return rows, err
}

// openOldKeys reports whether old work in the log may have replaced any row.
func (p *tablePast) openOldKeys(ctx context.Context) (some bool, err error) {
	if err = p.open(); err == nil {
		err = p.Log.readOldKeys(ctx, p.tableLog)
	}
	return err == nil && len(p.replaced) > 0, err
}

// mayReplace reports whether the side's may have replaced the row under a key.
func (p *tablePast) mayReplace(ctx context.Context, key []byte) (bool, error) {
	if some, err := p.openOldKeys(ctx); !some {
		return false, err
	}
	return p.hasAny(p.replaced[history.KeyDigest(key)]...)
}

// MayPassKeys reports whether the old work in a log may have given any key of a table to another row.
func (p Past) MayPassKeys(ctx context.Context, l *table.Layout) (bool, error) {
	if kind, err := p.OldWork(l); kind != OldEdits || err != nil {
		return kind == OldKeyChanges, err
	}
	return p.in(l).openOldKeys(ctx)
}

func (p Past) in(l *table.Layout) *tablePast {
	return &tablePast{layout: l, find: func() (Past, error) { return p, nil }}
}

// OldReplacements returns one for each of a side's changes that old work may have made from one row to another.
func (p Past) OldReplacements(ctx context.Context, l *table.Layout, changes tree.Changes) (list []table.KeyChange, err error) {
	kind, err := p.OldWork(l)
	if kind == NoOldWork || err != nil {
		return nil, err
	}
	own := p.in(l)
	for c, err := range changes {
		replaced := kind == OldKeyChanges
		if !replaced && err == nil && isUnborn(c.Old) && table.SameID(c.Old, c.New) {
			replaced, err = own.mayReplace(ctx, c.Key)
		}
		if err != nil {
			return nil, err
		}
		if replaced {
			list = append(list, table.Replacement(bytes.Clone(c.Key)))
		}
	}
	return list, nil
}
