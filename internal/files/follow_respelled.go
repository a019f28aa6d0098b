package files

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// mostTwins bounds the added rows of one blurred form that a lacked row is compared with.
const mostTwins = 128

// followRespelled finds the rows that differ from old ones only by respelling: in their keys or, if they have none,
// in their cells. It returns the first of the other rows that the file lacks.
func (d *draft) followRespelled(ctx context.Context, editor *tree.Editor) (lacked []*lackedRow, err error) {
	if len(d.added) == 0 || d.lacking == 0 {
		return nil, nil
	}
	added, err := d.blurAdded()
	if err != nil {
		return nil, err
	}
	size := 0
	for change, err := range d.lacked() {
		var found *addedRow
		if err == nil && d.respells {
			found, err = added.find(change)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if found != nil {
			err = d.rekey(editor, found, change.Key, change.Old)
		} else if size <= mostHeld {
			size += len(change.Key) + len(change.Old) + rowOverhead
			lacked = append(lacked, &lackedRow{key: slices.Clone(change.Key), cells: slices.Clone(change.Old), place: len(lacked)})
		}
		if err != nil {
			return nil, err
		}
	}
	return lacked, nil
}

// blurredRows are the added rows by their blurred keys, and those without a key by their blurred content.
type blurredRows struct {
	*draft
	keyed   map[string][]*addedRow
	unkeyed map[string]*twins
	content []int
	form    []byte
}

// twins are the rows without a key that have one blurred form.
type twins struct {
	free []*addedRow
	// last is the one that was taken last, and lastFor has the cells of the old row that it was taken for.
	last    *addedRow
	lastFor []byte
}

// blurAdded returns nil if nothing may have been respelled.
func (d *draft) blurAdded() (*blurredRows, error) {
	if !d.respells {
		return nil, nil
	}
	b := &blurredRows{draft: d, keyed: map[string][]*addedRow{}, unkeyed: map[string]*twins{}, content: d.contentColumns()}
	for _, a := range d.added {
		row, err := origin.Decode(d.layout, a.key, a.cells)
		if err != nil {
			return nil, err
		}
		if !a.madeUp {
			form := string(d.blur(nil, row, d.layout.KeyColumns))
			b.keyed[form] = append(b.keyed[form], a)
			continue
		}
		form := string(d.blur(nil, row, b.content))
		if b.unkeyed[form] == nil {
			b.unkeyed[form] = &twins{}
		}
		b.unkeyed[form].free = append(b.unkeyed[form].free, a)
	}
	return b, nil
}

// find returns the added row that is a respelling of a lacked one, or nil.
func (b *blurredRows) find(lacked tree.Change) (*addedRow, error) {
	old, err := origin.Decode(b.layout, lacked.Key, lacked.Old)
	if err != nil {
		return nil, err
	}
	if len(b.keyed) > 0 {
		b.form = b.blur(b.form[:0], old, b.layout.KeyColumns)
		candidates := b.keyed[string(b.form)]
		if found, err := b.withRespelledKey(candidates[:min(len(candidates), mostTwins)], old); found != nil || err != nil {
			return found, err
		}
	}
	if len(b.unkeyed) == 0 || !b.deletes && !b.wasMadeUp(lacked.Key) {
		return nil, nil
	}
	b.form = b.blur(b.form[:0], old, b.content)
	if t := b.unkeyed[string(b.form)]; t != nil {
		return b.takeTwin(t, old, lacked.Old)
	}
	return nil, nil
}

// takeTwin returns the first free twin that is a respelling of an old row. It is an error if the only one has been
// taken for a row with other cells, since nothing tells which of those two the file has kept.
func (b *blurredRows) takeTwin(t *twins, old []value.Value, cells []byte) (*addedRow, error) {
	for at, a := range t.free[:min(len(t.free), mostTwins)] {
		if b.showsAll(a, old, b.content) {
			copy(t.free[1:], t.free[:at])
			t.free = t.free[1:]
			t.last = a
			t.lastFor = slices.Clone(cells)
			return a, nil
		}
	}
	if b.deletes && t.last != nil && !bytes.Equal(t.lastFor, cells) && b.showsAll(t.last, old, b.content) {
		return nil, fmt.Errorf("%s %d may be what a program made of %s, or of another row like it, and the file lacks one of them: "+
			"put the exported values back in that %[1]s", b.Unit, t.last.line, origin.Describe(b.layout, old))
	}
	return nil, nil
}

// showsAll reports whether an added row has an old one's values in some columns, or respellings of them.
func (d *draft) showsAll(a *addedRow, old []value.Value, columns []int) bool {
	row, err := origin.Decode(d.layout, a.key, a.cells)
	if err != nil {
		d.err = err
		return false
	}
	return !slices.ContainsFunc(columns, func(i int) bool { return !d.shows(old[i], row[i], i, a.marks) })
}

// withRespelledKey returns the candidate whose key is a respelling of an old row's, or nil.
func (d *draft) withRespelledKey(candidates []*addedRow, old []value.Value) (found *addedRow, err error) {
	for _, a := range candidates {
		if !d.showsAll(a, old, d.layout.KeyColumns) {
			continue
		}
		if _, isTaken := d.rekeyed[string(a.key)]; isTaken {
			return nil, fmt.Errorf("%s %d has %s, which a program may have made of two keys in the table: put the right one back",
				d.Unit, a.line, d.layout.DescribeKey(a.key))
		}
		if found != nil {
			return nil, fmt.Errorf("%s %d has %s, and %[1]s %[4]d has %[5]s. A program may have made either of the key in %[6]s: put the right keys back",
				d.Unit, found.line, d.layout.DescribeKey(found.key), a.line, d.layout.DescribeKey(a.key), origin.Describe(d.layout, old))
		}
		found = a
	}
	if found == nil {
		return nil, nil
	}
	row, err := origin.Decode(d.layout, found.key, found.cells)
	if err != nil {
		return nil, err
	}
	for _, i := range d.layout.KeyColumns {
		if !old[i].Equal(row[i]) {
			d.overlay.noteRespelled(found.line, i, old[i], row[i])
		}
	}
	return found, nil
}

// loneKeyInDoubt reports whether the one row that was taken to have a respelled key may as well be a new row, in a file
// that was cut down to some of the rows.
func (d *draft) loneKeyInDoubt() bool {
	return d.respelledKeys == 1 && d.editedKeys == 1 && d.lacking > 0
}
