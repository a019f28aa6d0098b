package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Keys that look alike have one plain form. Of two such keys at least one is not plain, so only those are collected.

// plainText returns text in Unicode's form NFKD, without invisible characters, and with single spaces between words only.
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
	return bytes.Join(bytes.Fields(norm.NFKD.Bytes(visible)), []byte(" "))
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
	// added are the plain forms of the file's first new keys.
	added []plainKey
	// all takes their place if there are too many. It reads all the table's keys, while the import goes on.
	all     *oddKeys
	reading sync.WaitGroup
}

// mostSought is how many new keys are looked for one by one.
const mostSought = 10_000

// A plainKey is encoded. Its first text that could be written otherwise begins at start. With isPrefix, it is cut short
// where the encoding stops following the text, and stands for all keys that begin so.
type plainKey struct {
	key      []byte
	start    int
	isPrefix bool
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

// note collects a key if it is odd, and returns its plain form.
func (o *oddKeys) note(key, cells []byte) []byte {
	if o.err = cmp.Or(o.err, o.row.Reset(key, cells)); o.err != nil {
		return key
	}
	isOdd := func(i int) bool {
		text := o.row.Column(i).Bytes()
		return !bytes.Equal(text, plainText(text))
	}
	if !slices.ContainsFunc(o.columns, isOdd) {
		return key
	}
	values := o.row.AppendValues(nil)
	for _, i := range o.columns {
		values[i] = value.TextBytes(plainText(values[i].Bytes()))
	}
	plain, _ := o.layout.AppendKey(nil, values) // no part is NULL
	o.byPlain[string(plain)] = append(o.byPlain[string(plain)], string(key))
	return plain
}

// noteAdded is note for a key that is new to some rows.
func (o *oddKeys) noteAdded(ctx context.Context, key, cells []byte, rows tree.Tree) {
	isSought := !rows.Root().IsZero() && o.all == nil
	if len(o.columns) == 0 || !isSought && !mayBeOdd(key) {
		return
	}
	plain := o.note(key, cells)
	if !isSought || o.err != nil {
		return
	}
	o.added = append(o.added, o.plainKeyOfRow(plain))
	if len(o.added) > mostSought {
		o.added = nil
		o.all = newOddKeys(o.layout)
		o.all.reading.Go(func() { o.all.noteTable(ctx, rows) })
	}
}

func (o *oddKeys) plainKeyOfRow(key []byte) plainKey {
	const unpacked = 5 // a text that starts like a UUID is packed from there on
	p := plainKey{key: slices.Clone(key), start: -1}
	at := 0
	for _, i := range o.layout.KeyColumns {
		v := o.row.Column(i)
		isFree := slices.Contains(o.columns, i)
		if isFree {
			v = value.TextBytes(plainText(v.Bytes()))
		}
		if isFree && p.start < 0 {
			p.start = at
		}
		if text := bytes.ToLower(v.Bytes()); isFree && len(text) >= unpacked && !bytes.HasPrefix(value.AppendKey(nil, value.TextBytes(text)), text) {
			return plainKey{key: p.key[:min(at+unpacked, len(key))], start: p.start, isPrefix: true}
		}
		at += len(value.AppendKey(nil, v))
	}
	return p
}

// collect returns all the odd keys that may look like a new one, by their plain forms.
func (o *oddKeys) collect(ctx context.Context, rows tree.Tree) (map[string][]string, error) {
	if o.all == nil && len(o.added) > 0 {
		o.noteTable(ctx, rows)
	}
	if o.all == nil {
		return o.byPlain, o.err
	}
	o.wait()
	for plain, keys := range o.all.byPlain {
		o.byPlain[plain] = append(o.byPlain[plain], keys...)
	}
	return o.byPlain, errors.Join(o.err, o.all.err)
}

// wait returns once the table is no longer being read. o may be nil.
func (o *oddKeys) wait() {
	if o != nil && o.all != nil {
		o.all.reading.Wait()
	}
}

// mayBeOdd is a quick test of an encoded key, whose texts end with a zero.
func mayBeOdd(key []byte) bool {
	return slices.ContainsFunc(key, func(b byte) bool { return b >= utf8.RuneSelf || '\t' <= b && b <= ' ' })
}

// noteTable collects those of a table's odd keys that may look like a new one. Such a key parts from the new one's plain form
// at a space or outside ASCII, so the cursor can leap over most others.
func (o *oddKeys) noteTable(ctx context.Context, rows tree.Tree) {
	slices.SortFunc(o.added, func(a, b plainKey) int { return bytes.Compare(a.key, b.key) })
	cursor := rows.Cursor()
	for ok := cursor.Seek(nil); ok && ctx.Err() == nil; {
		next, more := o.nextSuspect(cursor.Key())
		if next != nil || !more {
			ok = more && cursor.Seek(next)
			continue
		}
		if mayBeOdd(cursor.Key()) {
			o.note(cursor.Key(), cursor.Value())
		}
		ok = cursor.Next()
	}
	o.err = errors.Join(cursor.Err(), ctx.Err(), o.err)
}

// nextSuspect returns nil if a key may look like a new one, and otherwise the next that may. more is false if none can.
func (o *oddKeys) nextSuspect(key []byte) (next []byte, more bool) {
	if o.added == nil {
		return nil, true
	}
	at, _ := slices.BinarySearchFunc(o.added, key, func(a plainKey, key []byte) int { return bytes.Compare(a.key, key) })
	shared := -1
	for _, near := range o.added[max(at-1, 0):min(at+1, len(o.added))] {
		n := sharedPrefix(near.key, key)
		if near.isPrefix && n == len(near.key) {
			return nil, true
		}
		if n >= near.start {
			shared = max(shared, n)
		}
	}
	switch {
	case shared < 0 && at == len(o.added):
		return nil, false
	case shared < 0:
		return o.added[at].key[:o.added[at].start], true
	case shared == len(key) || key[shared] <= ' ' || key[shared] >= utf8.RuneSelf:
		return nil, true
	}
	next = append(slices.Clone(key[:shared]), utf8.RuneSelf)
	if at < len(o.added) && bytes.Compare(o.added[at].key, next) < 0 {
		next = o.added[at].key[:shared+1]
	}
	return next, true
}

func sharedPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
