package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
)

// Keys that look alike have one plain form. Of two such keys at least one is not plain, so only those are collected.

// plainText returns text in Unicode's form NFKC, without invisible characters, and with single spaces between words only.
func plainText(text []byte) []byte {
	if isPlainASCII(text) {
		return text
	}
	visible := bytes.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, text)
	return bytes.Join(bytes.Fields(norm.NFKC.Bytes(visible)), []byte(" "))
}

func isPlainASCII(text []byte) bool {
	last := byte(' ')
	for _, b := range text {
		if b >= utf8.RuneSelf || b < ' ' || b == ' ' && last == ' ' {
			return false
		}
		last = b
	}
	return last != ' '
}

// oddKeys collects the keys that are not plain.
type oddKeys struct {
	layout *table.Layout
	// columns are the key's texts that no foreign key vouches for.
	columns []int
	row     *table.Row
	byPlain map[string][]string
	err     error
}

func newOddKeys(l *table.Layout) *oddKeys {
	o := &oddKeys{layout: l, row: l.NewRow(), byPlain: map[string][]string{}}
	for _, i := range l.KeyColumns {
		isIt := func(name string) bool { return table.Fold(name) == table.Fold(l.Columns[i].Name) }
		refers := slices.ContainsFunc(l.ForeignKeys, func(fk table.ForeignKey) bool { return slices.ContainsFunc(fk.Columns, isIt) })
		if l.Columns[i].Type.Kind == value.KindText && !refers {
			o.columns = append(o.columns, i)
		}
	}
	return o
}

func (o *oddKeys) note(key, cells []byte) {
	if len(o.columns) == 0 || o.err != nil {
		return
	}
	if o.err = o.row.Reset(key, cells); o.err != nil {
		return
	}
	isOdd := func(i int) bool {
		text := o.row.Column(i).Bytes()
		return !bytes.Equal(text, plainText(text))
	}
	if !slices.ContainsFunc(o.columns, isOdd) {
		return
	}
	values := o.row.AppendValues(nil)
	for _, i := range o.columns {
		values[i] = value.TextBytes(plainText(values[i].Bytes()))
	}
	plain, _ := o.layout.AppendKey(nil, values) // no part is NULL
	o.byPlain[string(plain)] = append(o.byPlain[string(plain)], string(key))
}

// askAlikeKeys returns a Question if the file adds a key that nobody could tell from another.
func (im *importer) askAlikeKeys(ctx context.Context, d *draft) error {
	if im.ExactKeys || d.Added == d.madeUp || len(d.odd.columns) == 0 {
		return nil
	}
	cursor := d.current.Cursor()
	for ok := cursor.Seek(nil); ok && ctx.Err() == nil; ok = cursor.Next() {
		d.odd.note(cursor.Key(), cursor.Value())
	}
	if err := errors.Join(cursor.Err(), ctx.Err(), d.odd.err); err != nil {
		return err
	}
	var pairs []string
	for plain, odd := range d.odd.byPlain {
		pair, err := d.describeAlike(append(odd, plain))
		if err != nil {
			return err
		}
		if pair != "" {
			pairs = append(pairs, pair)
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	slices.Sort(pairs)
	return &Question{
		Kind: AskKeys,
		Why: fmt.Sprintf("the file has new keys (%d) that differ from others only in spaces or in their Unicode form, so their rows would be in %s twice: "+
			"write each such key in one way", len(pairs), im.table.Name),
		Rows:    pairs[:min(len(pairs), mostShown)],
		Choices: []Choice{{Text: "They are different things, and each gets its own row", Answer: Answer{ExactKeys: true}}},
	}
}

// describeAlike describes a new key among some that look alike, beside another that the table would have. It returns ""
// if there is no such pair.
func (d *draft) describeAlike(keys []string) (string, error) {
	var old, added []string
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		inFile, fileErr := origin.Row(d.layout, d.rows, []byte(key))
		now, nowErr := origin.Row(d.layout, d.current, []byte(key))
		inBase := d.baseHas([]byte(key))
		if err := errors.Join(fileErr, nowErr, d.err); err != nil {
			return "", err
		}
		switch {
		case inFile != nil && now == nil && !inBase:
			added = append(added, d.spellKey(inFile))
		case now != nil && (inFile != nil || !inBase):
			old = append(old, d.spellKey(now))
		}
	}
	if all := slices.Concat(added, old); len(added) > 0 && len(all) > 1 {
		return all[0] + " looks like " + all[len(all)-1], nil
	}
	return "", nil
}

// spellKey writes a row's key with all but ASCII escaped, so that the difference shows.
func (d *draft) spellKey(row []value.Value) string {
	var parts []string
	for _, i := range d.layout.KeyColumns {
		parts = append(parts, fmt.Sprintf("%+.60q", row[i].AppendText(nil)))
	}
	return strings.Join(parts, ", ")
}
