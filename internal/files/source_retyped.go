package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// A column's type may change between two downloads. A cell that the server has not touched is no edit, however the new
// type reads it.

// noteTakenCodes finds the columns in which an earlier release has read a code as a number or an instant. They go on like that.
func (im *importer) noteTakenCodes(ctx context.Context) error {
	s, f := im.sheet, im.feed
	if f == nil || f.past == nil || !slices.ContainsFunc(f.past.downloads, func(d *download) bool { return !d.KeepsCodes }) {
		return nil
	}
	needs, err := s.readNeeds(ctx, s.kindForCode)
	if err != nil || len(needs) == 0 {
		return err
	}
	if err := im.loadLastDownload(ctx); err != nil {
		return err
	}
	var mu sync.Mutex
	return s.scan(ctx, func() grid.Visitor {
		return func(_ int64, cells []grid.Cell) (err error) {
			mu.Lock()
			defer mu.Unlock()
			for at, i := range s.places {
				if err == nil && s.spoils(i, &cells[at]) && !f.past.last.hadAsText(im.table.Columns[i]) {
					g := s.guesses[i]
					g.takesCodes, err = im.wasDownloaded(cells, i)
					s.guesses[i] = g
				}
			}
			return err
		}
	})
}

// hadAsText reports whether a download kept a column's codes, under a type that may since have been taken back.
func (d *download) hadAsText(column table.Column) bool {
	return slices.ContainsFunc(d.Schema.Columns, func(c table.Column) bool { return c.ID == column.ID && c.Type.Kind == value.KindText })
}

// wasDownloaded reports whether the last download had a row's value in one column.
func (im *importer) wasDownloaded(cells []grid.Cell, column int) (bool, error) {
	s, l := im.sheet, im.table.Layout
	row := make([]value.Value, len(l.Columns))
	for at, i := range s.places {
		if i == column || i >= 0 && l.InKey(i) {
			row[i], _ = s.read(&cells[at], l.Columns[i].Type) // the load reports what can't be read
		}
	}
	key, _ := l.AppendKey(nil, row) // a part of a key is no row's
	was, err := origin.Row(l, im.feed.rows, key)
	return was != nil && !was[column].IsNull() && was[column].Equal(row[column]), err
}

// spellCorrectedTimes is for columns that were TIMESTAMP until now. The office's own cells get the T that the server's will
// have, so that all sort together.
func (im *importer) spellCorrectedTimes(ctx context.Context, columns []int) (err error) {
	if len(columns) == 0 || im.feed.past == nil {
		return nil
	}
	if err := im.loadLastDownload(ctx); err != nil {
		return err
	}
	l, rows := im.table.Layout, im.table.Rows.Edit()
	for change, err := range tree.Diff(im.feed.rows, im.table.Rows) {
		downloaded, row, _, decodeErr := decodeChange(l, change, im.table.Rows)
		if err := cmp.Or(err, decodeErr); err != nil {
			return err
		}
		if row == nil {
			continue
		}
		for _, i := range columns {
			if !row[i].IsNull() && (downloaded == nil || !downloaded[i].Equal(row[i])) {
				row[i] = value.Text(strings.Replace(string(row[i].Bytes()), " ", "T", 1) + "Z")
			}
		}
		if err := rows.Put(change.Key, l.Recode(change.New, row)); err != nil {
			return err
		}
	}
	if im.table.Rows, err = rows.Flush(ctx); err == nil {
		im.work.Data, err = im.work.Data.With(im.table)
	}
	return err
}

// noteNarrower remembers the types under which the last download had the columns that have become TEXT.
func (s *sheet) noteNarrower(last table.Schema) {
	s.narrower = map[int]value.Type{}
	for i, at := range table.Match(last.Columns, s.layout.Columns, func(c table.Column) (table.ID, string) { return c.ID, c.Name }) {
		if at >= 0 && s.layout.Columns[i].Type.Kind == value.KindText && widerKinds[last.Columns[at].Type.Kind] != nil {
			s.narrower[i] = last.Columns[at].Type
		}
	}
}

// widened returns a download's layout with the wider types, short of TEXT, that later ones had. The table's 3 became 3.0
// before it became text, so the download's must too.
func (p *sourcePast) widened(l *table.Layout, d *download) (*table.Layout, error) {
	schema, isWider := l.Clone(), false
	for _, later := range p.retyping {
		for i, c := range schema.Columns {
			at := slices.IndexFunc(later.Schema.Columns, func(other table.Column) bool { return other.ID == c.ID })
			if at < 0 || later.number <= d.number {
				continue
			}
			if t := later.Schema.Columns[at].Type; t.Kind != value.KindText && slices.Contains(widerKinds[c.Type.Kind], t.Kind) {
				schema.Columns[i].Type = t
				isWider = true
			}
		}
	}
	if !isWider {
		return l, nil
	}
	return table.Compile(schema)
}

// isSameAnswer reports whether a download has the answer that the last one had. The REAL 2.0 became the text 2.0, though the
// server has 2.
func (s *sheet) isSameAnswer(column int, was, is value.Value) bool {
	then, isWider := s.narrower[column]
	if !isWider || was.Equal(is) || was.IsNull() || is.IsNull() {
		return was.Equal(is)
	}
	v, err := s.readText(is.Bytes(), then)
	if err == nil {
		v, err = s.layout.Columns[column].Type.Coerce(v)
	}
	return err == nil && v.Equal(was)
}

// spareCorrections gives the base the server's spelling of such an answer, wherever the office has corrected or deleted it.
// Elsewhere the table takes that spelling, as if the column had always been TEXT.
func (d *draft) spareCorrections(ctx context.Context) (err error) {
	if len(d.narrower) == 0 {
		return nil
	}
	base := d.base.Edit()
	for change, err := range tree.Diff(d.base, d.rows) {
		before, after, current, decodeErr := decodeChange(d.layout, change, d.current)
		if err := cmp.Or(err, decodeErr); err != nil {
			return err
		}
		if before == nil || after == nil {
			continue
		}
		for i := range d.narrower {
			if d.isSameAnswer(i, before[i], after[i]) && (current == nil || !current[i].Equal(before[i])) {
				before[i] = after[i]
			}
		}
		if err := base.Put(change.Key, d.layout.Recode(change.Old, before)); err != nil {
			return err
		}
	}
	d.base, err = base.Flush(ctx)
	return err
}

// sealBase is for the columns that were made private after a download. Their sealing is no correction, so in each row that
// changes, both downloads get the table's cell in place of the plain value that it holds. Only a reader can tell that it does.
func (d *draft) sealBase(ctx context.Context) (err error) {
	columns := d.layout.ColumnsOf(value.KindPrivate)
	if len(columns) == 0 {
		return nil
	}
	base, rows := d.base.Edit(), d.rows.Edit()
	for change, err := range tree.Diff(d.base, d.rows) {
		if err == nil && change.Old != nil {
			err = d.sealChange(change, columns, base, rows)
		}
		if err != nil {
			return err
		}
	}
	if d.base, err = base.Flush(ctx); err == nil {
		d.rows, err = rows.Flush(ctx)
	}
	return err
}

func (d *draft) sealChange(change tree.Change, columns []int, base, rows *tree.Editor) error {
	before, after, current, err := decodeChange(d.layout, change, d.current)
	if current == nil || err != nil {
		return err
	}
	for _, i := range columns {
		if value.LooksSealed(before[i]) || !isSameText(before[i], d.env.Shown(current[i])) {
			continue
		}
		if after != nil && after[i].Equal(before[i]) {
			after[i] = current[i]
		}
		before[i] = current[i]
	}
	if after != nil {
		err = rows.Put(change.Key, d.layout.Recode(change.New, after))
	}
	return errors.Join(err, base.Put(change.Key, d.layout.Recode(change.Old, before)))
}

// keepMisfit is for a download's cell that doesn't fit its column. If the last download had the same text, the row gets that,
// and so doesn't edit the cell. The office must have corrected it before it changed the type.
func (r *rowReader) keepMisfit(cell *grid.Cell, column int) (isKept bool, err error) {
	key := r.keyWhenExported()
	if !r.isDownload || key == nil {
		return false, nil
	}
	was, err := origin.Row(r.layout, r.exported, key)
	if was == nil || was[column].IsNull() || !bytes.Equal(was[column].AppendText(nil), cell.AppendText(nil)) {
		return false, err
	}
	r.row[column] = was[column]
	return true, nil
}

// mendMisfits is for such a cell in a row that the server has edited elsewhere. Both downloads get the table's value there.
func (d *draft) mendMisfits(ctx context.Context) error {
	last := d.feed.rows.Edit()
	base, rows := d.base.Edit(), d.rows.Edit()
	for change, err := range tree.Diff(d.feed.rows, d.rows) {
		if err == nil && (change.Old == nil || change.New == nil) {
			continue
		}
		before, after, current, decodeErr := decodeChange(d.layout, change, d.current)
		if err = cmp.Or(err, decodeErr); err == nil && d.mendMisfitsOf(before, after, current) {
			old := d.layout.Recode(change.Old, before)
			err = errors.Join(last.Put(change.Key, old), base.Put(change.Key, old), rows.Put(change.Key, d.layout.Recode(change.New, after)))
		}
		if err != nil {
			return err
		}
	}
	var errs [3]error
	d.feed.rows, errs[0] = last.Flush(ctx)
	d.base, errs[1] = base.Flush(ctx)
	d.rows, errs[2] = rows.Flush(ctx)
	return errors.Join(errs[:]...)
}

func (d *draft) mendMisfitsOf(before, after, current []value.Value) (hadAny bool) {
	if current == nil {
		current = make([]value.Value, len(after))
	}
	for _, i := range d.given() {
		if _, err := d.layout.Columns[i].Type.Coerce(after[i]); err != nil && before[i].Equal(after[i]) {
			before[i], after[i] = current[i], current[i]
			hadAny = true
		}
	}
	return hadAny
}
