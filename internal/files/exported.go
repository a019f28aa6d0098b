package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
)

// An export belongs to the table, the columns and the types that it came from. Others may have their names by now.

// askOtherTable returns a Question if the file was exported from a table that had this one's name, and is another.
func (im *importer) askOtherTable() error {
	if im.Base != "" {
		return nil
	}
	r := im.base.record
	if r != nil && (r.Layout.ID != im.table.ID || im.table.IsUntraced() && im.table.Rekeyed != r.Layout.Rekeyed) {
		why := fmt.Sprintf("it was exported before %s was dropped and made again, so its keys may stand for other rows now", im.table.Name)
		return im.askBaseOrNow(why, Choice{Text: "The new table has the same rows under the same keys", Answer: Answer{Base: r.Name()}})
	}
	if r != nil {
		return nil
	}
	then, err := im.namesake()
	if then == nil || err != nil || then.ID == im.table.ID {
		return err
	}
	if now := withID(im.work.Data.Catalog, then.ID); now != nil {
		return im.askBaseOrNow(fmt.Sprintf("it was exported from another table, which has been renamed to %s: import it into that", now.Name))
	}
	if im.table.Rows.Root().IsZero() {
		return nil
	}
	return im.askBaseOrNow(fmt.Sprintf("it was exported from another table called %s, which has been dropped", then.Name))
}

// namesake returns the table with this one's name that the file's label or path says it was exported from, or nil.
func (im *importer) namesake() (*table.Layout, error) {
	label := im.sheet.Origin
	all, err := origin.Recall(im.work.Metadata)
	if err != nil {
		return nil, err
	}
	r := all.Export(label.Export)
	if label.Export == "" {
		r = all.AtPath(im.path).Last(func(r *origin.Record) bool { return r.Result == "" })
	}
	c, err := im.labelledCommit()
	var catalog *table.Catalog
	switch {
	case err != nil:
	case r != nil && strings.EqualFold(cmp.Or(r.Table, label.Table), im.table.Name):
		catalog, err = im.work.Repo.Env.LoadCatalog(r.Catalog)
	case c != nil && strings.EqualFold(label.Table, im.table.Name):
		catalog, err = im.work.Repo.Graph.Catalog(c)
	}
	if catalog == nil || err != nil {
		return nil, err
	}
	return catalog.Table(im.table.Name), nil
}

// askResult returns a Question if the file may hold a view's or a query's rows, and would overwrite cells with them.
func (im *importer) askResult(ctx context.Context, d *draft) error {
	if im.Base != "" || d.Changed+d.Deleted == 0 || d.Origin.Export != "" {
		return nil
	}
	r := im.base.record
	if r == nil {
		r = im.records.Last(d.mayBeResult)
	} else {
		r = cmp.Or(im.records.Export(r.Export), r)
	}
	result := d.Origin.Result
	var choices []Choice
	if r != nil && r.Result != "" {
		result = r.Result
		choices = append(choices, Choice{Text: "It began as " + r.String() + ", and its columns showed the table's cells unchanged",
			Answer: Answer{Base: r.Name()}, Who: r.Author, When: r.Time})
	}
	switch {
	case result != "":
		return im.askBaseOrNow(im.whyComputed(result), choices...)
	case r == nil:
		return im.askResultByCells(ctx, d)
	}
	return nil
}

func (im *importer) whyComputed(result string) string {
	return im.Spell.Text(setting.Messagef("it seems to be an export of %s, whose cells may have been computed. Those would overwrite the cells of %s, "+
		"though nobody edited them: leave such columns out with %v, or edit an export of the table", result, im.table.Name, setting.Ignore))
}

// askResultByCells is askResult for a file that nothing else marks. It may also be a version from before the table's cells
// were converted, so one Question has both doubts.
func (im *importer) askResultByCells(ctx context.Context, d *draft) error {
	result, err := im.resultByCells(ctx, d)
	if result == "" || err != nil {
		return err
	}
	var q *Question
	if err = im.askBase(ctx, d); errors.As(err, &q) {
		q.Why += ". Besides, " + im.whyComputed(result)
	}
	return cmp.Or(err, im.askBaseOrNow(im.whyComputed(result)))
}

// resultByCells describes the view or the query of which the file's cells show it to be an export, or returns "".
func (im *importer) resultByCells(ctx context.Context, d *draft) (string, error) {
	view, err := im.computingView(ctx, d)
	if view != "" {
		return "the view " + view, err
	}
	if err != nil || !im.hasLeft() {
		return "", err
	}
	column, err := d.convertedColumn()
	if column == "" {
		return "", err
	}
	return "a query that converts every " + column + " by one formula", err
}

// mayBeResult reports whether the file's headings are those of a view's or a query's export. A query can't be run again,
// so some of its headings will do, if the file changes most of its rows.
func (d *draft) mayBeResult(r *origin.Record) bool {
	isPart := !slices.ContainsFunc(d.Names, func(name string) bool { return !slices.Contains(r.Headings, name) })
	return !d.hasOnlyCopied(r) &&
		(r.Result != "" && slices.Equal(r.Headings, d.Names) || r.Result == aQuery && isPart && d.Rows > 1 && 2*d.Changed > d.Rows)
}

// hasOnlyCopied reports whether a query's export has all the file's columns just as the table had them.
func (d *draft) hasOnlyCopied(r *origin.Record) bool {
	return r.Source == d.layout.ID && !d.deletes && !slices.ContainsFunc(d.Names, func(name string) bool { return !slices.Contains(r.Copied, name) })
}

// fitAsExported pairs the file's columns with the table's by the names and the types that they had when it was exported.
func (im *importer) fitAsExported(ctx context.Context) (err error) {
	r := im.base.record
	if im.Mode == Insert && im.sheet.Origin.Export != "" {
		if r, err = im.labelledHere(ctx); err != nil {
			return err
		}
	}
	if err := im.fit(newDictionary(im.table.Layout, im.layouts(r))); err != nil {
		return err
	}
	if r != nil {
		im.sheet.noteFormerTypes(r.Layout)
		im.sheet.isGuarded = cmp.Or(im.records.Export(r.Export), r).Guarded
	} else if last := im.presumed(); im.Mode == Insert && last != nil && im.sheet.Origin.Export == "" {
		return im.refuseRenamed(last)
	}
	return nil
}

// refuseRenamed is for a file without a label at an export's path. It may be that export or a new file, so no heading may
// name two columns.
func (im *importer) refuseRenamed(r *origin.Record) error {
	s := im.sheet
	names := newDictionary(im.table.Layout, im.layouts(r))
	for at, heading := range s.Names {
		if then := names.find(heading); s.places[at] >= 0 && then != s.places[at] {
			return fmt.Errorf("the column %s of %s has been renamed to %s, and another has its name: "+
				"give the file the columns' present names, and save it under another name", heading, r, im.table.Columns[then].Name)
		}
	}
	return nil
}

// noteFormerTypes is given the table as it was exported.
func (s *sheet) noteFormerTypes(then *table.Layout) {
	for i, source := range table.MatchColumns(then, s.layout) {
		if source < 0 || then.Columns[source].Type.Kind == s.layout.Columns[i].Type.Kind {
			continue
		}
		if s.formerTypes == nil {
			s.formerTypes = map[int]value.Type{}
		}
		s.formerTypes[i] = then.Columns[source].Type
	}
}

// readAsExported reads a cell of a column whose type has changed, if it is written as the export wrote its values. It
// converts it as the change of type did.
func (s *sheet) readAsExported(cell *grid.Cell, column int) (v value.Value, ok bool) {
	if s.formerTypes == nil {
		return v, false
	}
	former, hasChanged := s.formerTypes[column]
	t := s.layout.Columns[column].Type
	if !hasChanged || former.Kind == value.KindFile || t.Kind == value.KindFile {
		return v, false
	}
	v, err := s.read(cell, former)
	isText := cell.Form <= grid.String
	if err != nil || v.IsNull() || isText && !bytes.Equal(v.AppendText(nil), cell.Bytes()) || !isText && former.Kind == value.KindText {
		return v, false
	}
	v, err = t.Coerce(v)
	return v, err == nil
}

// misreadsTime reports whether readAsExported has made a moment of a span, or another day of a time with an offset.
func (s *sheet) misreadsTime(cell *grid.Cell, column int, v value.Value) bool {
	return s.formerTypes[column].Kind == value.KindText && s.layout.Columns[column].Type.KeepsTime(cell.Bytes(), v) != nil
}
