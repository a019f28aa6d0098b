package files

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/respell"
	"tabletrail/internal/files/setting"
)

// R writes NA for no value, and pandas empties words such as None. But NA is also a species' code, and people empty cells
// too. A program treats all such cells alike, so the cells that are still as they were exported show who made the change.

// errFromR stops a load that has met NA in a column that takes no text.
var errFromR = errors.New("the file may have been written by R")

// missingValues is what an export that has come back means by NA, and by an emptied word.
type missingValues struct {
	// isTypedNull says that NA is no value in the columns that take no text, and isTextNull that it is in the others too.
	isTypedNull, isTextNull bool
	// isCode says that somebody typed NA in the columns that take text, and emptied has the words that somebody emptied.
	isCode  bool
	emptied map[word]bool
	// isInDoubt says that a word has gone, and nothing tells who emptied it.
	isInDoubt bool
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

// isEdit reports whether a change that a program could have made is known to be somebody's.
func (m *missingValues) isEdit(was, is value.Value, column int) bool {
	return m.isCode && isTextNA(is) || isEmpty(is) && m.emptied[word{column, string(was.Bytes())}]
}

// noteTypedNA is for a file that has NA where it can only mean no value. R wrote it, unless it has an empty cell too.
func (s *sheet) noteTypedNA(ctx context.Context) error {
	hasEmpty, err := s.hasEmptyCell(ctx)
	s.missing.isTypedNull = true
	s.missing.isTextNull = !hasEmpty
	s.noteNA()
	return err
}

func (s *sheet) noteNA() {
	s.Notes = append(s.Notes, setting.Messagef("read NA as no value, as R writes it"))
}

func (s *sheet) hasEmptyCell(ctx context.Context) (bool, error) {
	errFound := errors.New("an empty cell")
	err := s.scan(ctx, func() grid.Visitor {
		return func(_ int64, cells []grid.Cell) error {
			for at, i := range s.places {
				if i >= 0 && cells[at].IsNull() {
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

// settleMissing works out what the file means by NA and by emptied words, and reports whether the draft has misread it.
func (im *importer) settleMissing(ctx context.Context, d *draft) (isMisread bool, err error) {
	m := &d.missing
	isNAOpen := !m.isTextNull && !m.isCode && (d.overlay.sawNA || m.isTypedNull)
	if !isNAOpen && len(d.overlay.lost) == 0 {
		return false, nil
	}
	seen, err := d.observeWords()
	if err != nil {
		return false, err
	}
	isMisread = im.settleEmptied(d, seen)
	if !isNAOpen || len(seen.newNA) == 0 {
		return isMisread, nil
	}
	return true, im.settleNA(ctx, d, seen)
}

// seenWords is what a file has in the columns that take text, beside its base.
type seenWords struct {
	// kept counts the words for no value that are as they were exported. The empty word stands for NULL.
	kept map[word]int
	// newNA has, by column, the first line with an NA that the base lacks.
	newNA map[int]int64
}

func (d *draft) observeWords() (seenWords, error) {
	seen := seenWords{kept: map[word]int{}, newNA: map[int]int64{}}
	texts := slices.DeleteFunc(d.given(), func(i int) bool { return d.layout.Columns[i].Type.Kind != value.KindText || d.layout.InKey(i) })
	for p, err := range d.pairs(d.base, false) {
		if err != nil {
			return seen, err
		}
		was, wasErr := origin.Decode(d.layout, p.key, p.old)
		is, isErr := origin.Decode(d.layout, p.key, p.cells)
		if err := errors.Join(wasErr, isErr); err != nil {
			return seen, err
		}
		for _, i := range texts {
			isKept := was != nil && was[i].Equal(is[i])
			if isKept && (is[i].IsNull() || respell.IsWordForMissing(is[i])) {
				seen.kept[word{i, string(is[i].Bytes())}]++
			}
			if !isKept && isTextNA(is[i]) && seen.newNA[i] == 0 {
				seen.newNA[i] = p.line
			}
		}
	}
	return seen, nil
}

// settleEmptied takes a word for emptied by hand if most of its cells still have it, and reports whether it found one.
func (im *importer) settleEmptied(d *draft, seen seenWords) (found bool) {
	m := &d.missing
	for w, lost := range d.overlay.lost {
		switch kept := seen.kept[w]; {
		case m.isTextNull, slices.Contains(im.Null, w.text):
		case kept >= lost:
			if m.emptied == nil {
				m.emptied = map[word]bool{}
			}
			m.emptied[w] = true
			found = true
		case kept > 0, d.overlay.respelled == 1:
			m.isInDoubt = true
		}
	}
	return found
}

// settleNA decides whether the new NA in columns that take text is a code or no value. If it may be either, that is an error.
func (im *importer) settleNA(ctx context.Context, d *draft, seen seenWords) error {
	m := &d.missing
	columns := slices.Sorted(maps.Keys(seen.newNA))
	if !m.isTypedNull && slices.ContainsFunc(columns, func(i int) bool { return seen.kept[word{column: i}] > 0 }) {
		m.isCode = true
		return nil
	}
	hasEmpty, err := d.hasEmptyCell(ctx)
	if err != nil {
		return err
	}
	for _, i := range columns {
		isCode, err := im.knowsCodeNA(i)
		if err != nil {
			return err
		}
		if isCode || hasEmpty {
			return setting.Errorf("%s %d, column %s has NA, which may be a code, or how R writes no value: if it is no value, add %v; if it is a code, %v",
				d.Unit, seen.newNA[i], d.layout.Columns[i].Name, setting.Null.To(respell.NA), setting.Verbatim)
		}
	}
	m.isTypedNull = true
	m.isTextNull = true
	d.noteNA()
	return nil
}

// knowsCodeNA reports whether a column has NA as a value, or one that it refers to has.
func (im *importer) knowsCodeNA(column int) (bool, error) {
	found, err := holdsNA(im.table, column)
	for _, link := range im.work.Data.Catalog.Links() {
		at := slices.Index(link.ChildColumns, column)
		if found || err != nil || link.Child.ID != im.table.ID || link.Target == nil || at < 0 {
			continue
		}
		found, err = holdsNA(im.work.Data.At(im.work.Data.Catalog.Position(link.Target.Name)), link.TargetColumns[at])
	}
	return found, err
}

func holdsNA(t table.Table, column int) (bool, error) {
	row := t.NewRow()
	cursor := t.Rows.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil || isTextNA(row.Column(column)) {
			return err == nil, err
		}
	}
	return false, cursor.Err()
}
