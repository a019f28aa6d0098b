package files

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// remember tells the next commit that a file was imported. What the file held is noted on this laptop alone.
func (im *importer) remember(ctx context.Context, d *draft) error {
	im.adoptSaves(d)
	r := im.recordOfImport(d)
	switch {
	case d.edits() > 0 && (im.Mode != Insert || d.madeUp > 0):
		if err := cmp.Or(im.recordImport(d, r), im.keepEdits(ctx, d, r)); err != nil {
			return err
		}
	case im.path == "" || im.base.record == nil && d.earlier == nil:
		return nil
	case d.earlier != nil && !im.base.sure: // the record that it was found by says all that is known
		return nil
	case d.earlier != nil:
		r.Save = d.earlier.record.Save
		r.Earlier = slices.Concat(r.Earlier, d.earlier.previous.ids())
	}
	if r.Edits != "" && im.Mode != Insert {
		r.Held = d.rows.Root()
		r.HeldIn = im.work.Data.Catalog.Hash()
	}
	im.work.ChangeMetadata(r.Remember)
	return nil
}

// adoptSaves keeps, as the file's own, the rows that it was found to have added on other laptops.
func (im *importer) adoptSaves(d *draft) {
	for s := range d.earlier.all() {
		if s.record == nil {
			s.record = im.recordOfImport(d)
			s.record.Save = origin.Save{Edits: s.ID, After: s.after.Root(), EditedIn: im.work.Data.Catalog.Hash(), Unkeyed: s.Unkeyed}
			im.work.ChangeMetadata(s.record.Remember)
		}
	}
}

// recordOfImport says what the file was taken for.
func (im *importer) recordOfImport(d *draft) *origin.Record {
	r := &origin.Record{Table: im.table.Name, Catalog: im.work.Data.Catalog.Hash(), Commit: im.work.Head.Hash, Overwrote: true}
	if base := im.base.record; base != nil {
		r = &origin.Record{Table: base.Table, Catalog: base.Catalog, Rows: base.Rows, Commit: base.Commit, Committed: base.Committed}
	}
	r.ID = origin.NewID()
	r.Export = im.base.export
	r.Path = im.path
	r.Author = im.who.Author
	r.Time = time.Now().Truncate(time.Second)
	r.Imported = true
	if im.result.Conflicts == 0 && d.overlay.respelled == 0 {
		r.Stamp = im.stamp
	}
	return r
}

// recordImport names the import in the working set.
func (im *importer) recordImport(d *draft, r *origin.Record) error {
	i := history.Import{Table: d.layout.ID, ID: r.ID, Export: r.Export, IsCopy: im.base.record != nil || im.Mode != Insert && im.mayBeExport()}
	if i.Unkeyed = d.madeUp > 0; i.Unkeyed {
		i.Sample = d.madeUpKeys
	}
	return im.work.RecordImport(i)
}

// keepEdits gives r the edits that the import has brought.
func (im *importer) keepEdits(ctx context.Context, d *draft, r *origin.Record) (err error) {
	r.Save = origin.Save{Edits: r.ID, Earlier: d.earlier.ids(), Unkeyed: d.madeUp > 0, IsWhole: !d.inserts && d.edits() > history.Bulk}
	before, after := d.base, d.rows
	if !r.IsWhole && !d.base.Root().IsZero() {
		before, after, err = d.editedRows(ctx)
	}
	r.Before = before.Root()
	r.After = after.Root()
	r.EditedIn = im.work.Data.Catalog.Hash()
	return err
}

// editedRows returns the rows in which the draft differs from its base, as they were and as they are.
func (d *draft) editedRows(ctx context.Context) (before, after tree.Tree, err error) {
	none := d.env.Trees.Open(chunk.Hash{})
	if after, err = withEdits(ctx, d.layout, none, tree.Diff(d.base, d.rows)); err != nil || d.inserts {
		return none, after, err
	}
	before, err = withEdits(ctx, d.layout, none, tree.Diff(d.rows, d.base))
	return before, after, err
}

// noteMadeUp keeps the first keys that were made up for the file's new rows. It is given them in order.
func (d *draft) noteMadeUp(key []byte) {
	if len(d.madeUpKeys) < history.MostSampled {
		d.madeUpKeys = append(d.madeUpKeys, slices.Clone(key))
	}
}
