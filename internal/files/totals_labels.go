package files

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"unicode"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/storage/tree"
)

// labels are the texts and the empty cells of a row that adds up others. A row of totals has one that no other row has.
// If the file or the table has each of them elsewhere, the row adds up by chance.
type labels []label

type label struct {
	at   int // among the file's columns
	text string
	// known says that another row has it, or that a foreign key vouches for it.
	known bool
}

func (s *sheet) labelsOf(cells []grid.Cell) (found labels) {
	if key := s.numberedKey(cells); key != nil {
		return key
	}
	for at, i := range s.places {
		if i < 0 || s.layout.Columns[i].Type.Kind != value.KindText && !cells[at].Blank() {
			continue
		}
		refers := slices.ContainsFunc(s.layout.ForeignKeys, func(fk table.ForeignKey) bool {
			return slices.Equal(fk.Columns, []string{s.layout.Columns[i].Name})
		})
		found = append(found, label{at: at, text: string(cells[at].AppendText(nil)), known: refers && !cells[at].Blank()})
	}
	return found
}

// numberedKey returns the key of a download's row as known labels, if it is whole and has a digit, as that of totals has not.
func (s *sheet) numberedKey(cells []grid.Cell) (key labels) {
	for at, i := range s.places {
		if s.isDownload && i >= 0 && s.layout.InKey(i) {
			key = append(key, label{at: at, text: string(cells[at].AppendText(nil)), known: !cells[at].Blank()})
		}
	}
	if key.areOrdinary() && slices.ContainsFunc(key, func(l label) bool { return strings.ContainsFunc(l.text, unicode.IsDigit) }) {
		return key
	}
	return nil
}

func (all labels) filled() (n int) {
	for _, l := range all {
		if l.text != "" {
			n++
		}
	}
	return n
}

func (all labels) areOrdinary() bool {
	return all.filled() > 0 && !slices.ContainsFunc(all, func(l label) bool { return !l.known })
}

// see marks the labels that another row has.
func (all labels) see(textAt func(at int) []byte) {
	for i := range all {
		all[i].known = all[i].known || string(textAt(all[i].at)) == all[i].text
	}
}

// findLabels looks for the labels of some rows in the rest of the file, and in the table.
func (s *sheet) findLabels(ctx context.Context, rows []*summary, old tree.Tree) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *summary) bool { return row.named })
	if len(rows) == 0 {
		return nil
	}
	var mu sync.Mutex
	visit := func(line int64, cells []grid.Cell) error {
		mu.Lock()
		defer mu.Unlock()
		for _, row := range rows {
			if line != row.line {
				row.labels.see(func(at int) []byte { return cells[at].AppendText(nil) })
			}
		}
		return nil
	}
	if err := s.scan(ctx, func() grid.Visitor { return visit }); err != nil {
		return err
	}
	stored := s.layout.NewRow()
	cursor := old.Cursor()
	for ok := cursor.Seek(nil); ok && ctx.Err() == nil; ok = cursor.Next() {
		if err := stored.Reset(cursor.Key(), cursor.Value()); err != nil {
			return err
		}
		for _, row := range rows {
			row.labels.see(func(at int) []byte { return stored.Column(s.places[at]).AppendText(nil) })
		}
	}
	return errors.Join(cursor.Err(), ctx.Err())
}
