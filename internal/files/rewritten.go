package files

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/respell"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// A person edits some of an export's cells, and a program rewrites a column. Nothing shows which of them changed most of
// a column, so the import asks, whatever the change is.

// fewEdits is the most cells of a column that may differ, however short it is.
const fewEdits = 3

// columnEdits has, for each of a table's columns, the filled cells that have come back otherwise.
type columnEdits []struct {
	count    int
	examples []string
	trades   trades
}

// note counts a cell that held was. It calls describe only for the first few.
func (all columnEdits) note(column int, was, is value.Value, describe func() string) {
	c := &all[column]
	if c.trades == nil {
		c.trades = trades{}
	}
	c.trades.of(is).gained++
	if isEmpty(was) {
		return
	}
	c.trades.of(was).lost++
	if c.count++; c.count <= mostShown {
		c.examples = append(c.examples, describe())
	}
}

// rewritten returns the first column, of those that are not answered for, in which most of the filled cells of some
// exported rows are edited, or their values have moved between rows. It returns -1 if there is none.
func (all columnEdits) rewritten(exported iter.Seq2[*table.Row, error], isAnswered func(column int) bool) (int, error) {
	var suspects []int
	hasMoved := make([]bool, len(all))
	for i, c := range all {
		hasMoved[i] = c.trades.haveMoved()
		if c.count > fewEdits && !isAnswered(i) {
			suspects = append(suspects, i)
		}
	}
	if suspects == nil {
		return -1, nil
	}
	return all.firstRewritten(exported, suspects, hasMoved)
}

// firstRewritten judges some columns by the exported rows. It reads no more of them than it must.
func (all columnEdits) firstRewritten(exported iter.Seq2[*table.Row, error], suspects []int, hasMoved []bool) (int, error) {
	filled := make([]int, len(all))
	for row, err := range exported {
		if err != nil {
			return -1, err
		}
		suspects = slices.DeleteFunc(suspects, func(i int) bool {
			if !isEmpty(row.Column(i)) {
				filled[i]++
			}
			if hasMoved[i] {
				all[i].trades.noteHeld(row.Column(i))
			}
			return filled[i] >= 2*all[i].count && !hasMoved[i]
		})
		if len(suspects) == 0 {
			return -1, nil
		}
	}
	isRewritten := func(i int) bool { return filled[i] < 2*all[i].count || all[i].trades.areMost() }
	if at := slices.IndexFunc(suspects, isRewritten); at >= 0 {
		return suspects[at], nil
	}
	return -1, nil
}

// question asks about a rewritten column. Its one choice takes the edits.
func (all columnEdits) question(o *ImportOptions, l *table.Layout, column int) *Question {
	name := l.Columns[column].Name
	sign := "most of its cells (%d) differ from the export. A program does that when it converts units, dates or time zones"
	if all[column].trades.haveMoved() {
		sign = "its changed cells (%d) mostly have each other's values. A program does that when it sorts or shifts one column alone"
	}
	return &Question{
		Kind:    AskRespelled,
		Why:     fmt.Sprintf("the whole column %s of %s may have been rewritten, since "+sign, name, l.Name, all[column].count),
		Rows:    all[column].examples,
		Choices: []Choice{o.takeEditsIn(name)},
	}
}

// askRewritten returns a Question if most of a column differs in an export that has come back.
func (im *importer) askRewritten(ctx context.Context, d *draft) error {
	if im.Verbatim || !im.isReturning() {
		return nil
	}
	if err := im.askRewrittenRows(ctx, d); err != nil {
		return err
	}
	exported := d.matchedRows()
	if im.base.export == "" { // it may be a short list, which has just the cells that are to change
		exported = rowsOf(d.layout, d.base)
	}
	edits := d.overlay.edits
	column, err := edits.rewritten(exported, func(i int) bool { return im.saysEdited(d.layout.Columns[i].Name) })
	if column < 0 {
		return err
	}
	q := edits.question(&im.ImportOptions, d.layout, column)
	if !d.layout.InKey(column) {
		ignore := im.alsoRespelled(answerAbout(ignorePrefix, d.layout.Columns[column].Name))
		q.Choices = append(q.Choices, Choice{Text: "A program did that, so take that column only for the file's new rows", Answer: ignore})
	}
	return q
}

// askAboutTable is for a table of a whole export, which was exported with some rows and now has others. It also asks about
// a text that is cut short or is a spreadsheet's error, which other files meet as they are read.
func askAboutTable(o *ImportOptions, exported table.Table, rows tree.Tree) error {
	l := exported.Layout
	isAnswered := func(i int) bool { return o.saysEdited(l.Columns[i].Name) }
	edits := make(columnEdits, len(l.Columns))
	for c, err := range table.DiffByID(tree.Diff(exported.Rows, rows)) {
		was, wasErr := origin.Decode(l, c.OldKey, c.Old)
		row, rowErr := origin.Decode(l, c.NewKey, c.New)
		if err := errors.Join(err, wasErr, rowErr); err != nil {
			return err
		}
		if was == nil {
			was = make([]value.Value, len(row))
		}
		for i, is := range row {
			if was[i].Equal(is) || isAnswered(i) {
				continue
			}
			describe := func() string {
				return fmt.Sprintf("%s, row %s, column %s has %s for %s", l.Name, l.DescribeKey(c.NewKey), l.Columns[i].Name, origin.Show(is), origin.Show(was[i]))
			}
			if l.Columns[i].Type.Kind == value.KindText && (respell.IsCutShort(was[i], is) || respell.IsSheetError(is.Bytes())) {
				why := describe() + ", as when a program has cut a text short or saved an error: if so, mend it in the file"
				return &Question{Kind: AskRespelled, Why: why, Choices: []Choice{o.takeEditsIn(l.Columns[i].Name)}}
			}
			edits.note(i, was[i], is, describe)
		}
	}
	column, err := edits.rewritten(rowsOf(l, exported.Rows), isAnswered)
	if column < 0 {
		return err
	}
	q := edits.question(o, l, column)
	q.Why += ": if so, put its values back in the file, or make the edits in a new export"
	return q
}

// isReturning reports whether the file began as an export: its base is known, or this laptop has exported the table.
func (im *importer) isReturning() bool {
	isExport := func(r *origin.Record) bool { return r.IsExport() && table.Fold(r.Table) == table.Fold(im.table.Name) }
	return im.mayBeExport() && (im.base.record != nil || im.sheet.labelAt >= 0 || slices.ContainsFunc(im.records, isExport))
}

// ignoreRewritten has the old rows keep their cells in the columns that the user has answered so for.
func (im *importer) ignoreRewritten(o *overlay) {
	o.columns = slices.DeleteFunc(o.columns, func(i int) bool {
		name := o.layout.Columns[i].Name
		if o.layout.InKey(i) || !im.saysRespelled(answerAbout(ignorePrefix, name)) {
			return false
		}
		im.stamp = "" // the table lacks some of what the file has
		o.ignored = append(o.ignored, setting.Messagef("took the column %s only for new rows", name))
		return true
	})
}

// matchedRows yields the base's rows that the file has. Each is valid until the next.
func (d *draft) matchedRows() iter.Seq2[*table.Row, error] {
	return func(yield func(*table.Row, error) bool) {
		row := d.layout.NewRow()
		for p, err := range d.pairs(d.base, false) {
			var key, cells []byte
			if err == nil {
				key, cells, err = d.formerRow(p)
			}
			if err == nil && cells == nil {
				continue
			}
			if err == nil {
				err = row.Reset(key, cells)
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// rowsOf yields a tree's rows. Each is valid until the next.
func rowsOf(l *table.Layout, rows tree.Tree) iter.Seq2[*table.Row, error] {
	return func(yield func(*table.Row, error) bool) {
		row := l.NewRow()
		cursor := rows.Cursor()
		for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
			if !yield(row, row.Reset(cursor.Key(), cursor.Value())) {
				return
			}
		}
		if err := cursor.Err(); err != nil {
			yield(nil, err)
		}
	}
}
