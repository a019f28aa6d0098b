package files

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/respell"
	"tabletrail/internal/files/setting"
)

// R writes NA for no value, but NA is also a species' code. A program treats all such cells alike, so the cells that are still
// as they were exported show who wrote it.

// errFromR stops a load that has met NA in a column that takes no text.
var errFromR = errors.New("the file may have been written by R")

// missingValues is what an export that has come back means by NA.
type missingValues struct {
	// isTypedNull says that NA is no value in the columns that take no text, and isTextNull that it is in the others too.
	isTypedNull, isTextNull bool
	// isCode says that somebody typed NA in the columns that take text.
	isCode bool
}

// A word is a text in one of the table's columns.
type word struct {
	column int
	text   string
}

func isNA(cell *grid.Cell) bool { return cell.Form == grid.Bare && string(cell.Bytes()) == respell.NA }

func isTextNA(v value.Value) bool {
	return v.Class() == value.ClassText && string(v.Bytes()) == respell.NA
}

func isEmpty(v value.Value) bool {
	return v.IsNull() || v.Class() == value.ClassText && len(v.Bytes()) == 0
}

func (s *sheet) readsNAAsNull(column int) bool {
	if s.layout.Columns[column].Type.Kind != value.KindText {
		return s.missing.isTypedNull
	}
	return s.missing.isTextNull && !s.layout.InKey(column)
}

// noteTypedNA is for a file that has NA where it can only mean no value. R wrote it if the export had empty cells, and it
// has none left.
func (im *importer) noteTypedNA(ctx context.Context) error {
	s := im.sheet
	hasEmpty, fileErr := s.hasCell(ctx, (*grid.Cell).IsNull)
	hadEmpty, baseErr := holds(table.Table{Layout: s.layout, Rows: s.exported}, s.given(), value.Value.IsNull)
	s.missing.isTypedNull = true
	s.missing.isTextNull = hadEmpty && !hasEmpty
	s.noteNA()
	return errors.Join(fileErr, baseErr)
}

func (s *sheet) noteNA() {
	s.Notes = append(s.Notes, setting.Messagef("read NA as no value, as R writes it"))
}

// quotesAllText reports whether the file has quotes around a word that needs none, as R's write.csv puts them. Such a
// program would have quoted the code NA too.
func (s *sheet) quotesAllText(ctx context.Context) (bool, error) {
	return s.hasCell(ctx, func(cell *grid.Cell) bool { return cell.Form == grid.Quoted && plainWords.Match(cell.Bytes()) })
}

var plainWords = regexp.MustCompile(`^\pL[\pL\d_-]*( [\pL\d_-]+)*$`)

func (s *sheet) hasCell(ctx context.Context, wanted func(*grid.Cell) bool) (bool, error) {
	errFound := errors.New("such a cell")
	err := s.scan(ctx, func() grid.Visitor {
		return func(_ int64, cells []grid.Cell) error {
			for at, i := range s.places {
				if i >= 0 && wanted(&cells[at]) {
					return errFound
				}
			}
			return nil
		}
	})
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// settleMissing works out what the file means by NA, and reports whether the draft has misread it.
func (im *importer) settleMissing(ctx context.Context, d *draft) (isMisread bool, err error) {
	m := &d.missing
	isNAOpen := !m.isTextNull && !m.isCode && (d.overlay.sawNA || m.isTypedNull)
	if m.isTextNull {
		if err := im.refuseEmptiedByNA(d); err != nil {
			return false, err
		}
	}
	if !isNAOpen {
		return false, nil
	}
	seen, err := d.observeWords()
	if err != nil || len(seen.newNA) == 0 {
		return false, err
	}
	return true, im.settleNA(ctx, d, seen)
}

// refuseEmptiedByNA is for a file from R, which writes the code NA just as it writes no value. So in a column that knows
// that code, NA is in doubt wherever it is new.
func (im *importer) refuseEmptiedByNA(d *draft) error {
	columns := slices.DeleteFunc(d.given(), func(i int) bool { return d.layout.Columns[i].Type.Kind != value.KindText || d.layout.InKey(i) })
	emptied := map[int]int64{}
	err := d.eachCell(columns, func(column int, line int64, was *value.Value, is value.Value) {
		hadNone := was != nil && (isEmpty(*was) || respell.IsWordForMissing(*was))
		if is.IsNull() && !hadNone && emptied[column] == 0 {
			emptied[column] = line
		}
	})
	if err != nil {
		return err
	}
	for _, i := range slices.Sorted(maps.Keys(emptied)) {
		if isCode, err := im.knowsCodeNA(i); isCode || err != nil {
			return cmp.Or(err, d.doubtNA(i, emptied[i]))
		}
	}
	return nil
}

func (d *draft) doubtNA(column int, line int64) error {
	remedy := setting.Messagef("%v", setting.Verbatim)
	if d.missing.isTypedNull {
		remedy = setting.Messagef(`write it as "NA" in quotes, or empty the cells that have no value and add %v`, setting.Verbatim)
	}
	return setting.Errorf("%s %d, column %s has NA, which may be a code, or how R writes no value: if it is no value, add %v; if it is a code, %s",
		d.Unit, line, d.layout.Columns[column].Name, setting.Null.To(respell.NA), remedy)
}

// eachCell visits the file's cells in some columns, each with the base's. was is nil if the base lacks the row.
func (d *draft) eachCell(columns []int, visit func(column int, line int64, was *value.Value, is value.Value)) error {
	for p, err := range d.pairs(d.base, false) {
		if err != nil {
			return err
		}
		key, cells, formerErr := d.formerRow(p)
		old, oldErr := origin.Decode(d.layout, key, cells)
		row, rowErr := origin.Decode(d.layout, p.key, p.cells)
		if err := errors.Join(formerErr, oldErr, rowErr); err != nil {
			return err
		}
		for _, i := range columns {
			var was *value.Value
			if old != nil {
				was = &old[i]
			}
			visit(i, p.line, was, row[i])
		}
	}
	return nil
}

// seenWords is what a file has for no value, beside its base.
type seenWords struct {
	// keptEmpty has the columns of text in which a cell was empty and still is.
	keptEmpty map[int]bool
	// newNA has, by column, the first line with an NA that the base lacks.
	newNA map[int]int64
	// hasKeptEmpty says that a cell of any column was empty and still is, as R leaves none.
	hasKeptEmpty bool
}

func (d *draft) observeWords() (seenWords, error) {
	seen := seenWords{keptEmpty: map[int]bool{}, newNA: map[int]int64{}}
	columns := slices.DeleteFunc(d.given(), func(i int) bool { return d.layout.InKey(i) || d.readsNAAsNull(i) })
	err := d.eachCell(columns, func(column int, line int64, was *value.Value, is value.Value) {
		seen.add(d.layout.Columns[column].Type.Kind, column, line, is, was != nil && was.Equal(is))
	})
	return seen, err
}

// add notes one cell. isKept says that the base has the same.
func (seen *seenWords) add(kind value.Kind, column int, line int64, is value.Value, isKept bool) {
	seen.hasKeptEmpty = seen.hasKeptEmpty || isKept && is.IsNull()
	switch {
	case kind != value.KindText:
	case isKept && is.IsNull():
		seen.keptEmpty[column] = true
	case !isKept && isTextNA(is):
		seen.newNA[column] = cmp.Or(seen.newNA[column], line)
	}
}

// settleNA decides whether the new NA in columns that take text is a code or no value. If it may be either, that is an error.
func (im *importer) settleNA(ctx context.Context, d *draft, seen seenWords) (err error) {
	m := &d.missing
	columns := slices.Sorted(maps.Keys(seen.newNA))
	if !m.isTypedNull && slices.ContainsFunc(columns, func(i int) bool { return seen.keptEmpty[i] }) {
		m.isCode = true
		return nil
	}
	isFromR := m.isTypedNull
	if !isFromR {
		if isFromR, err = d.quotesAllText(ctx); err != nil {
			return err
		}
	}
	for _, i := range columns {
		isCode, err := im.knowsCodeNA(i)
		if err != nil {
			return err
		}
		if isCode || seen.hasKeptEmpty || !isFromR {
			return d.doubtNA(i, seen.newNA[i])
		}
	}
	if !m.isTypedNull {
		d.noteNA()
	}
	m.isTypedNull = true
	m.isTextNull = true
	return nil
}

// knowsCodeNA reports whether a column has NA as a value, or one that it refers to has.
func (im *importer) knowsCodeNA(column int) (bool, error) {
	found, err := holds(im.table, []int{column}, isTextNA)
	for _, link := range im.work.Data.Catalog.Links() {
		at := slices.Index(link.ChildColumns, column)
		if found || err != nil || link.Child.ID != im.table.ID || link.Target == nil || at < 0 {
			continue
		}
		found, err = holds(im.work.Data.At(im.work.Data.Catalog.Position(link.Target.Name)), link.TargetColumns[at:at+1], isTextNA)
	}
	return found, err
}

// holds reports whether a table has a wanted value in any of some columns.
func holds(t table.Table, columns []int, wanted func(value.Value) bool) (bool, error) {
	row := t.NewRow()
	cursor := t.Rows.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return false, err
		}
		if slices.ContainsFunc(columns, func(i int) bool { return wanted(row.Column(i)) }) {
			return true, nil
		}
	}
	return false, cursor.Err()
}
