package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// An older open merge differs from the reopened one in its edits by hand, but also in all that today's rules do otherwise.
// So those edits are told only from what the older merge itself recorded.

// formatListingIDs is the first format whose list of edits names rows as today's does.
const formatListingIDs = 5

// Unedited returns the tables of an older open merge without its edits by hand. known is false if nothing tells those
// from what its answers did.
func Unedited(ctx context.Context, g *history.Graph, older chunk.Hash, reopened *Open) (_ table.Snapshot, known bool, _ error) {
	h, err := loadHeader(g, older)
	if err != nil {
		return table.Snapshot{}, false, err
	}
	if !h.Played.IsZero() || h.Logged == 0 {
		unedited, err := g.Env.Load(cmp.Or(h.Played, h.Opened))
		return unedited, true, err
	}
	opened, errOpened := g.Env.Load(h.Opened)
	checked, errChecked := g.Env.Load(h.Checked)
	if err := errors.Join(errOpened, errChecked); err != nil {
		return table.Snapshot{}, false, err
	}
	switch {
	case h.Format >= formatListingIDs && !h.Edited:
		return checked, true, nil
	case h.Format >= formatListingIDs && opened.Catalog.Hash() == checked.Catalog.Hash():
		old := &Open{opened: opened, checked: checked, edits: g.Env.Trees.Open(h.Edits).Edit()}
		unedited, err := old.withoutListedEdits(ctx, reopened.checked)
		return unedited, true, err
	}
	if onlyCells, err := h.hasOnlyCellAnswers(g.Env, reopened.Logged); !onlyCells {
		return table.Snapshot{}, false, err
	}
	differs, err := DifferVisibly(ctx, opened, reopened.opened)
	return reopened.checked, !differs, err
}

// hasOnlyCellAnswers reports whether a merge has so many answers, and all are to cells.
func (h header) hasOnlyCellAnswers(env *table.Env, count int) (bool, error) {
	for r, err := range record.NotesAt(env.Trees.Open(h.Log).Cursor(), []byte{record.ConsequenceMark + 1}) {
		if err != nil || rowops.TextOf(r.Get("kind")) != record.Cell.String() {
			return false, err
		}
	}
	return h.Logged == count, nil
}

// DifferVisibly reports whether two snapshots show anything otherwise.
func DifferVisibly(ctx context.Context, a, b table.Snapshot) (bool, error) {
	delta, err := table.Diff(ctx, a, b)
	if err != nil || delta.From.Hash() != delta.To.Hash() {
		return err == nil, err
	}
	for _, t := range delta.Tables {
		for c, err := range table.Visible(t.Rows) {
			if err != nil || !isOnlyResealed(a.Env, t.Layout(), c) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// isOnlyResealed reports whether a changed row shows the same values. An answer that is given again is sealed with other random bytes.
func isOnlyResealed(env *table.Env, l *table.Layout, c tree.Change) bool {
	was, now := l.NewRow(), l.NewRow()
	if c.Old == nil || c.New == nil || was.Reset(c.Key, c.Old) != nil || now.Reset(c.Key, c.New) != nil {
		return false
	}
	for i, column := range l.Columns {
		isResealed := column.Type.Kind == value.KindPrivate && env.Shown(was.Column(i)).Equal(env.Shown(now.Column(i)))
		if !isResealed && !bytes.Equal(was.Raw(i), now.Raw(i)) {
			return false
		}
	}
	return true
}

// withoutListedEdits returns the checked tables, in which whatever is listed as written by hand is as it was at first.
// An edit that undid what an answer did is no change from that, so there it is as in the reopened tables.
func (o *Open) withoutListedEdits(ctx context.Context, reopened table.Snapshot) (_ table.Snapshot, err error) {
	unedited := o.checked
	for i, t := range o.checked.Tables() {
		u := editUndoer{Open: o, merged: newReader(o.opened), table: t.Layout, rows: t.Rows.Edit()}
		if again, missing := reopened.Table(t.Name); missing == nil && table.SameSchema(again.Layout, t.Layout) {
			err = u.undo(tree.Diff(again.Rows, t.Rows))
		}
		if err == nil {
			err = u.undo(tree.Diff(o.opened.At(i).Rows, t.Rows))
		}
		if err == nil {
			t.Rows, err = u.rows.Flush(ctx)
		}
		if err == nil {
			unedited, err = unedited.With(t)
		}
		if err != nil {
			return table.Snapshot{}, err
		}
	}
	return unedited, nil
}

// An editUndoer takes back the listed edits of one table.
type editUndoer struct {
	*Open
	merged *versionReader
	table  *table.Layout
	rows   *tree.Editor
}

// undo takes back what was written by hand among some changes.
func (u editUndoer) undo(changes tree.Changes) error {
	for c, err := range changes {
		if err == nil && c.New != nil {
			err = u.undoWrite(c)
		}
		if err == nil && c.Old != nil && !table.SameID(c.Old, c.New) {
			err = u.undoRemoval(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u editUndoer) undoRemoval(c tree.Change) error {
	if byHand, err := u.isByHand(listedAs(u.merged, u.table, table.IDOf(c.Key, c.Old)), -1); !byHand {
		return err
	}
	return u.rows.Put(bytes.Clone(c.Key), bytes.Clone(c.Old))
}

// undoWrite removes a row that was entered or given its key by hand, and otherwise gives its edited cells their old
// values. A row that an answer brought has none. Those cells are emptied, so that a merge of the edit asks about them.
func (u editUndoer) undoWrite(c tree.Change) error {
	edited, err := u.editedColumns(c)
	if len(edited) == 0 || err != nil {
		return err
	}
	isNew := !table.SameID(c.Old, c.New)
	if isNew && (len(edited) == len(u.table.Columns) || slices.ContainsFunc(edited, u.table.InKey)) {
		return u.rows.Delete(bytes.Clone(c.Key))
	}
	cells, isThere, err := u.rows.Get(c.Key)
	if !isThere || !table.SameID(cells, c.New) {
		cells = c.New
	}
	values, errValues := rowops.Decode(u.table, c.Key, cells)
	now, errNow := rowops.Decode(u.table, c.Key, c.New)
	was, errWas := rowops.Decode(u.table, c.Key, c.Old)
	if err := errors.Join(err, errValues, errNow, errWas); err != nil {
		return err
	}
	if isNew {
		was = make([]value.Value, len(now))
	}
	for _, i := range edited {
		if !was[i].Equal(now[i]) {
			values[i] = was[i]
		}
	}
	return u.rows.Put(bytes.Clone(c.Key), u.table.Recode(c.New, values))
}

func (u editUndoer) editedColumns(c tree.Change) (edited []int, _ error) {
	row := listedAs(u.merged, u.table, table.IDOf(c.Key, c.New))
	for i := range u.table.Columns {
		byHand, err := u.isByHand(row, i)
		if err != nil {
			return nil, err
		}
		if byHand {
			edited = append(edited, i)
		}
	}
	return edited, nil
}
