package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

const (
	// maxDepth is how many times one change may cascade.
	maxDepth = 100_000
	// maxOrphans is how many rows without a parent a statement lists. After that it checks their whole tables instead.
	maxOrphans = 100_000
)

// RefersBy reports whether a column is part of one of the table's foreign keys.
func (t *Table) RefersBy(column int) bool { return slices.Contains(t.referring, column) }

// follow handles the foreign keys at both ends of a row that has been stored. before are the cells that it had
// under the same key, if any.
func (t *Table) follow(old, row Row, before []byte, columns []int) error {
	if len(t.referring) > 0 && (before == nil || seq.Overlap(columns, t.referring)) {
		err := t.checker.ForeignKeys(t.writer.ctx, tree.Change{Key: row.Key, Old: before, New: row.Cells}, t.writer.noteOrphan)
		if err != nil {
			return err
		}
	}
	if old.Key == nil || !seq.Overlap(columns, t.referred) {
		return nil
	}
	return t.cascade(old, row)
}

// cascade acts on the rows that lost their parent when old became row, which has no Key if it was deleted.
func (t *Table) cascade(old, row Row) error {
	w := t.writer
	w.depth++
	if w.depth > maxDepth {
		return fmt.Errorf("a change to %s cascades through more than %d levels", t.Name, maxDepth)
	}
	defer func() { w.depth-- }()
	for {
		missed, err := t.actOnOrphans(old, row)
		if err = cmp.Or(err, w.ctx.Err()); err != nil || !missed {
			return err
		}
	}
}

// actOnOrphans is one round of cascade. It reports whether it missed a row, which an earlier action may have given another key.
func (t *Table) actOnOrphans(old, row Row) (missed bool, err error) {
	w := t.writer
	t.broken = nil
	if err := t.checker.ForeignKeys(w.ctx, tree.Change{Key: old.Key, Old: old.Cells}, t.collect); err != nil {
		return false, err
	}
	for _, orphan := range t.broken {
		action := orphan.Link.OnUpdate
		if row.Key == nil {
			action = orphan.Link.OnDelete
		}
		switch {
		case action == "" || w.rules.NoActions || action == "RESTRICT" && w.rules.Deferring:
			err = w.noteOrphan(orphan)
		case action == "RESTRICT":
			err = orphan
		default:
			err = t.act(action, orphan, row)
		}
		if errors.Is(err, errGone) {
			missed = true
		} else if err != nil {
			return false, err
		}
	}
	return missed, nil
}

// noteDeletionByHand records that a row which a cascade could have taken goes by itself.
func (t *Table) noteDeletionByHand(key []byte) error {
	if !t.mayCascade {
		return nil
	}
	cells, err := t.Get(key)
	if cells != nil {
		work := t.writer.work
		work.Facts = work.Facts.WithDeletionByHand(t.ID, table.IDOf(key, cells))
	}
	return err
}

// noteIfRehomed records the deletion of a row that may be clearing the way for that of a parent which it has only just got.
func (t *Table) noteIfRehomed(old Row) (err error) {
	if len(t.clearedByHand) == 0 {
		return nil
	}
	if t.rehomed == nil {
		if t.rehomed, err = t.writer.work.Rehomed(t.writer.ctx, t.clearedByHand); err != nil {
			return err
		}
	}
	return t.rehomed.NoteDeletion(old.Key, old.Cells)
}

// errGone says that a child is no longer under the key where it was found.
var errGone = errors.New("the row has gone")

// act carries out CASCADE, SET NULL or SET DEFAULT on a child whose parent has become row.
func (t *Table) act(action string, orphan *table.Violation, row Row) error {
	link := orphan.Link
	child, err := t.writer.Table(link.Child.Name)
	if err != nil {
		return err
	}
	cells, err := child.Get(orphan.Key)
	if cells == nil {
		return cmp.Or(err, errGone)
	}
	work := t.writer.work
	if row.Key == nil { // so that the cascade waits, and is undone, with its cause
		work.Facts = work.Facts.WithCascade(link, table.IDOf(orphan.Key, cells))
	}
	return t.actOn(child, cells, action, orphan, row)
}

// actOn is act for a child that has been found, with these cells.
func (t *Table) actOn(child *Table, cells []byte, action string, orphan *table.Violation, row Row) (err error) {
	link := orphan.Link
	values := make([]value.Value, len(link.ChildColumns))
	switch {
	case action == "CASCADE" && row.Key == nil:
		return child.remove(Row{orphan.Key, cells})
	case action == "CASCADE":
		parent := t.NewRow()
		if err := parent.Reset(row.Key, row.Cells); err != nil {
			return err
		}
		for n, i := range link.TargetColumns {
			values[n] = parent.Column(i)
		}
	case action == "SET DEFAULT":
		for n, i := range link.ChildColumns {
			if values[n], err = child.Default(i); err != nil {
				return err
			}
		}
		_ = t.writer.noteOrphan(orphan) // its default may be the very parent that went
	}
	written, err := child.Update(Row{orphan.Key, cells}, link.ChildColumns, values, Abort)
	t.writer.followed.note(child, orphan.Key, written.Key)
	return err
}

// An orphanRow is a row that lacked its parent when last seen, or with a nil key any row of the table.
type orphanRow struct {
	table table.ID
	key   []byte
	link  *table.Link
}

// Deferred are the rows that broke a deferred foreign key. The list never changes, and nil is an empty one.
type Deferred struct {
	orphans []orphanRow
	earlier *Deferred
}

// noteOrphan notes an orphan, which the rest of the statement may yet give a parent. It never fails.
func (w *Writer) noteOrphan(v *table.Violation) error {
	if len(w.orphans) < maxOrphans || w.rules.Merging {
		w.orphans = append(w.orphans, orphanRow{v.Table.ID, v.Key, v.Link})
	} else if !slices.ContainsFunc(w.orphans[maxOrphans:], func(d orphanRow) bool { return d.link == v.Link }) {
		w.CheckAllRows(v.Link)
	}
	return nil
}

// CheckAllRows has every row checked against a foreign key, as is needed after some changes of schema.
func (w *Writer) CheckAllRows(link *table.Link) {
	w.orphans = append(w.orphans, orphanRow{table: link.Child.ID, link: link})
}

// Finish ends the statement. It fails if a row lacks its parent, unless the foreign key is deferred: then the row
// is added to the Deferred list that is returned.
func (w *Writer) Finish(earlier *Deferred) (*Deferred, error) {
	var deferred []orphanRow
	for _, d := range w.orphans {
		unpaid := w.rules.Deferring
		if !unpaid {
			err := w.audit(d, func(v *table.Violation) error {
				unpaid = true
				if v.Link.Deferred {
					return nil
				}
				return v
			})
			if err != nil {
				return nil, err
			}
		}
		if unpaid {
			deferred = append(deferred, d)
		}
	}
	if len(deferred) == 0 {
		return earlier, nil
	}
	return &Deferred{deferred, earlier}, nil
}

// Rewritten returns the list for after a step that made one version of the tables from another, without a Writer.
// Where that changed rows they may have other keys, so the whole table is checked.
func (d *Deferred) Rewritten(before, after table.Snapshot) *Deferred {
	var whole []orphanRow
	for part := d; part != nil; part = part.earlier {
		for _, orphan := range part.orphans {
			was := before.Catalog.PositionOf(orphan.table)
			now := after.Catalog.PositionOf(orphan.table)
			isListed := slices.ContainsFunc(whole, func(o orphanRow) bool { return o.link == orphan.link })
			if !isListed && was >= 0 && now >= 0 && before.At(was).Rows.Root() != after.At(now).Rows.Root() {
				whole = append(whole, orphanRow{table: orphan.table, link: orphan.link})
			}
		}
	}
	if whole == nil {
		return d
	}
	return &Deferred{whole, d}
}

// Check fails if one of the rows still lacks its parent.
func (d *Deferred) Check(ctx context.Context, editor *table.Editor) error {
	w := New(ctx, editor, Rules{})
	for ; d != nil; d = d.earlier {
		for _, orphan := range d.orphans {
			if err := w.audit(orphan, table.Refuse); err != nil {
				return err
			}
		}
	}
	return nil
}

// audit reports an orphan that still lacks its parent.
func (w *Writer) audit(d orphanRow, report table.Report) error {
	catalog := w.editor.Catalog()
	at := slices.IndexFunc(catalog.Tables, func(l *table.Layout) bool { return l.ID == d.table })
	if at < 0 {
		return nil
	}
	for _, link := range catalog.Links() {
		if link.Child == catalog.Tables[at] && (link == d.link || !slices.Contains(catalog.Links(), d.link)) { // or the schema has changed since
			if err := w.auditLink(link, d.key, report); err != nil {
				return err
			}
		}
	}
	return nil
}

// auditLink checks the row with this key against one foreign key. With a nil key it reports the first of all rows.
func (w *Writer) auditLink(link *table.Link, key []byte, report table.Report) error {
	if key == nil {
		data, err := w.editor.Snapshot(w.ctx)
		if err == nil {
			err = data.AuditLink(w.ctx, link)
		}
		if v, broken := errors.AsType[*table.Violation](err); broken {
			return report(v)
		}
		return err
	}
	t, err := w.Table(link.Child.Name)
	if err != nil {
		return err
	}
	cells, err := t.Get(key)
	if cells == nil {
		return err
	}
	return t.checker.ForeignKeys(w.ctx, tree.Change{Key: key, New: cells}, link.Only(report))
}
