package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A base is what a file is taken to have begun as.
type base struct {
	// record is nil for the table as it is now.
	record *origin.Record
	rows   tree.Tree
	// sure says that the user or the file's label has said so. Otherwise it is a presumption, which askBase checks.
	sure bool
	// export is the ID of the export that the file began as, if that is known.
	export string
}

// presumed returns the record that the file's path points to, or nil.
func (im *importer) presumed() *origin.Record {
	return im.records.AtPath(im.path).Last(func(r *origin.Record) bool { return !r.Overwrote })
}

// findBase fits the file to the table, and finds its base.
func (im *importer) findBase(ctx context.Context) error {
	im.base = base{rows: im.table.Rows, sure: true}
	if im.Mode != Insert {
		if err := im.chooseBase(ctx); err != nil {
			return err
		}
		if err := im.askOtherTable(); err != nil {
			return err
		}
	}
	if err := im.fitAsExported(ctx); err != nil || im.base.record == nil {
		return err
	}
	r := im.base.record
	rows, err := r.Load(ctx, im.work, im.table)
	if errors.Is(err, table.ErrRekey) {
		return im.askBaseOrNow(fmt.Sprintf("it can't be merged against %s (%v): make its edits in a new export", r, err))
	}
	im.base.rows = rows
	return err
}

// chooseBase fills in all of the base but its rows.
func (im *importer) chooseBase(ctx context.Context) (err error) {
	b, label := &im.base, im.sheet.Origin
	id, byID := strings.CutPrefix(im.Base, origin.Prefix)
	switch last := im.presumed(); {
	case byID:
		b.record = im.records.Last(func(r *origin.Record) bool { return r.ID == id })
		if b.record == nil {
			return fmt.Errorf("this database remembers no %s of %s", im.Base, im.table.Name)
		}
	case im.Base == BaseNow:
	case im.Base != "":
		b.record, err = im.revision(ctx)
	case last != nil && last.Format1 != nil:
		return im.askAfterFormat1(last)
	case label.Export != "":
		b.record, err = im.labelled(ctx)
		b.sure = b.record != nil
	default:
		named := im.baseOfNamedSave()
		b.sure = named != nil
		b.record = cmp.Or(named, last)
	}
	b.export = label.Export
	if b.export == "" && b.record != nil {
		b.export = b.record.Export
	}
	return err
}

// baseOfNamedSave returns what the import that the user has named began as, or nil if this laptop doesn't know.
func (im *importer) baseOfNamedSave() *origin.Record {
	save := im.records.Last(func(r *origin.Record) bool { return !r.Overwrote && slices.Contains(im.namedSaves(), r.Edits) })
	if save == nil {
		return nil
	}
	return cmp.Or(im.records.Export(save.Export), save)
}

// askAfterFormat1 is for a file that was last imported in format 1, whose commits don't say which imports they hold.
func (im *importer) askAfterFormat1(last *origin.Record) error {
	q := &Question{Kind: AskBase, Why: "an older version of this program imported it on " + origin.When(last.Time) + ", and didn't record whether that was kept"}
	q.Choices = []Choice{{Text: "That import was kept: take only what was edited since", Answer: Answer{Base: last.Name()}}}
	if export := im.records.Export(last.Export); export != nil {
		q.Choices = append(q.Choices, Choice{Text: "That import was thrown away: take all that was edited since " + export.String(), Answer: Answer{Base: export.Name()}})
	}
	return q
}

// revision returns the record for the revision that the user has named.
func (im *importer) revision(ctx context.Context) (*origin.Record, error) {
	c, err := im.work.Resolve(im.Base)
	if err != nil {
		return nil, fmt.Errorf("the base: %w", err)
	}
	r, err := origin.At(ctx, im.work, c, im.table.Layout)
	if err == nil && r == nil {
		return nil, fmt.Errorf("the base %s has no table %s", im.Base, im.table.Name)
	}
	return r, err
}

// labelled returns the record that the file's label names, or nil if that is an export of another table.
func (im *importer) labelled(ctx context.Context) (*origin.Record, error) {
	r, err := im.labelledHere(ctx)
	if r != nil || err != nil {
		return r, err
	}
	if c, err := im.labelledCommit(); c != nil || err != nil {
		return nil, err
	}
	last := im.presumed()
	if last != nil && last.Export != im.sheet.Origin.Export {
		last = nil
	}
	return im.withoutLabelledVersion(ctx, last)
}

// labelledHere is labelled, but returns nil too if the version is not here.
func (im *importer) labelledHere(ctx context.Context) (*origin.Record, error) {
	label := im.sheet.Origin
	if r := im.records.Export(label.Export); r != nil {
		return r, nil
	}
	c, err := im.labelledCommit()
	if c == nil || err != nil {
		return nil, err
	}
	r, err := origin.At(ctx, im.work, c, im.table.Layout)
	if r == nil || r.Table != label.Table {
		return nil, err
	}
	return r, nil
}

// labelledCommit returns the commit that the file's label names, or nil if that is not here.
func (im *importer) labelledCommit() (*history.Commit, error) {
	h := labelledHash(im.sheet.Origin)
	if h.IsZero() || !im.work.Repo.Store.Has(h) {
		return nil, nil
	}
	return im.work.Repo.Graph.Load(h)
}

// labelledHash returns zero if a label names no commit.
func labelledHash(label grid.Origin) (h chunk.Hash) {
	if h.UnmarshalText([]byte(label.Commit)) != nil {
		return chunk.Hash{}
	}
	return h
}

// withoutLabelledVersion is for a label that names a version which is not here. last is the file's last import, if any.
func (im *importer) withoutLabelledVersion(ctx context.Context, last *origin.Record) (*origin.Record, error) {
	label := im.sheet.Origin
	isOther := label.Table != "" && !strings.EqualFold(label.Table, im.table.Name)
	if last != nil || isOther {
		return last, nil
	}
	if unused, err := origin.IsUnused(ctx, im.work, im.table); unused || err != nil {
		return nil, err
	}
	from := "rows that were not committed"
	if label.Commit != "" {
		from = "commit " + labelledHash(label).Short() + ", which is not here (a sync may bring it)"
	}
	return nil, im.askBaseOrNow("it was exported elsewhere from " + from + ", so its edits can't be told from newer work")
}

// layouts returns the table's layouts in the order in which their names explain the file's headings.
func (im *importer) layouts(first *origin.Record) (layouts []*table.Layout) {
	if first != nil {
		layouts = append(layouts, first.Layout)
	}
	layouts = append(layouts, im.table.Layout)
	for _, r := range slices.Backward(im.records) {
		if !slices.Contains(layouts, r.Layout) {
			layouts = append(layouts, r.Layout)
		}
	}
	return layouts
}

// askBase returns a Question if the base is only presumed, and another would give another result.
func (im *importer) askBase(ctx context.Context, d *draft) error {
	if im.base.sure && !im.hasNewerColumn(d) {
		return nil
	}
	if err := im.askRenamed(ctx, d); err != nil {
		return err
	}
	hasAllColumns, err := im.hasAllColumns(d)
	if err != nil {
		return err
	}
	file := &origin.File{Record: im.base.record, Base: d.base, Edited: d.rows, Columns: d.overlay.columns, Deletes: d.deletes,
		Whole: d.lacking == 0, IsCopy: d.isCopy() || hasAllColumns && d.repeatsRow(), HasAllColumns: hasAllColumns,
		Saves: im.records.Lineage(d.earlier.ids()...), Content: d}
	doubt, err := origin.Check(ctx, im.work, im.table, im.records, file)
	switch err := errors.Join(err, d.err); {
	case err != nil:
		return err
	case doubt == nil && d.earlier != nil && d.edits() > 0:
		return im.askLaterExport(ctx, d, slices.Collect(d.earlier.all()))
	case doubt == nil:
		return nil
	}
	q := &Question{Kind: AskBase, Why: "the result depends on which version of " + im.table.Name + " the file began as: " + doubt.Why}
	for _, c := range doubt.Candidates {
		q.Choices = append(q.Choices, Choice{Text: "It began as " + c.Text, Answer: Answer{Base: c.Base}, Who: c.Who, When: c.When, What: c.What,
			Overwrites: c.Count, Losses: c.Examples})
	}
	q.Choices = append(q.Choices, overwrite(doubt.Now))
	return q
}

// hasAllColumns reports whether the file has all the columns that the table has now, or all that are left of an earlier layout.
func (im *importer) hasAllColumns(d *draft) (bool, error) {
	given := d.given()
	hasAllOf := func(then *table.Layout) bool {
		for i, source := range table.MatchColumns(then, d.layout) {
			if source >= 0 && !d.layout.InKey(i) && !slices.Contains(given, i) {
				return false
			}
		}
		return true
	}
	if hasAllOf(d.layout) {
		return true, nil
	}
	commits, err := im.work.Repo.Graph.Catalogs(im.work.Head)
	for _, c := range commits {
		catalog, err := im.work.Repo.Graph.Catalog(c)
		if err != nil {
			return false, err
		}
		if then := withID(catalog, im.table.ID); then != nil && hasAllOf(then) && !slices.ContainsFunc(given, isNewerThan(then, d.layout)) {
			return true, nil
		}
	}
	return false, err
}

// isNewerThan returns a test of whether an earlier layout lacks a column.
func isNewerThan(then, now *table.Layout) func(column int) bool {
	sources := table.MatchColumns(then, now)
	return func(column int) bool { return sources[column] < 0 }
}

// hasNewerColumn reports whether the file has a column that its label's version lacks. Those cells came from somewhere else.
func (im *importer) hasNewerColumn(d *draft) bool {
	if im.Base != "" || im.base.record == nil {
		return false
	}
	return slices.ContainsFunc(d.given(), isNewerThan(im.base.record.Layout, d.layout))
}

// askLaterExport is for a file that has the edits of earlier imports. An export that was made since has them too, and
// may have been saved over the file. The error is a Question if there is one that the file's rows don't rule out.
func (im *importer) askLaterExport(ctx context.Context, d *draft, saves []*earlierSave) error {
	const mostChoices = 4
	if im.base.sure || im.base.record == nil {
		return nil
	}
	q := &Question{Kind: AskBase, Why: "it has edits that were imported before: it may be the same file edited further, or an export that was made since"}
	offer := func(r *origin.Record) {
		q.Choices = append(q.Choices, Choice{Text: "It began as " + r.String(), Answer: Answer{Base: r.Name()}, Who: r.Author, When: r.Time})
	}
	own := cmp.Or(im.records.Export(im.base.record.Export), im.base.record)
	offer(own)
	for _, r := range slices.Backward(im.records) {
		if r == own || len(q.Choices) == mostChoices {
			break
		}
		if !r.IsExport() || r.Rows == own.Rows {
			continue
		}
		rows, err := r.Load(ctx, im.work, im.table)
		fits := false
		for i := 0; i < len(saves) && err == nil && !fits; i++ {
			fits, err = saves[i].isRepeatedIn(d, rows)
		}
		if err != nil && !errors.Is(err, table.ErrRekey) {
			return err
		}
		if fits {
			offer(r)
		}
	}
	if len(q.Choices) == 1 {
		return nil
	}
	return q
}

func overwrite(losses origin.Losses) Choice {
	return Choice{Text: "It is newer than all the work here, and overwrites the table as it is", Answer: Answer{Base: BaseNow},
		Overwrites: losses.Count, Losses: losses.Examples}
}

// askBaseOrNow returns the Question for a file whose base is not here, or may be no version of this table. It offers some
// choices, and to overwrite the table.
func (im *importer) askBaseOrNow(why string, choices ...Choice) error {
	count, err := im.table.Rows.Count()
	if err != nil {
		return err
	}
	losses := origin.Losses{Count: count, Examples: []string{"whatever was changed in " + im.table.Name + " since the file was exported"}}
	return &Question{Kind: AskBase, Why: why, Choices: append(choices, overwrite(losses))}
}

// mayBeExport reports whether the file began as an export, or may have.
func (im *importer) mayBeExport() bool {
	if im.Mode == Insert {
		return false
	}
	if im.base.record == nil {
		return im.hasLeft() || im.base.export != ""
	}
	return im.sheet.format != JSONL || im.base.export != "" // a script that names a revision writes what it means
}

// hasLeft reports whether any version of the table may have left the database as a file.
func (im *importer) hasLeft() bool {
	return len(im.work.Metadata.Remotes) > 0 || slices.ContainsFunc(im.records, (*origin.Record).IsExport)
}

// askRespelled returns a Question if cells were kept as respelled, though the file may be no export.
func (im *importer) askRespelled(_ context.Context, d *draft) error {
	mayBeEdit := d.overlay.mayBeTyped || d.overlay.isRounded && d.overlay.respelled == 1
	isSettled := im.Base != "" || im.base.record != nil && !d.loneKeyInDoubt() && !d.missing.isInDoubt && !mayBeEdit
	if d.overlay.respelled == 0 || isSettled {
		return nil
	}
	export := BaseNow
	if im.base.record != nil {
		export = im.base.record.Name()
	}
	return &Question{
		Kind: AskRespelled,
		Why:  d.overlay.example + ", which may be an edit, or only how a spreadsheet, R or pandas saved it",
		Choices: []Choice{
			{Text: "It is an export that a program has saved, so the table keeps such values", Answer: Answer{Base: export}},
			{Text: "It means every cell as it stands", Answer: Answer{Verbatim: true}},
		},
	}
}
