package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// A row that a file adds may be one that it lacks: with its key respelled or corrected, or edited in a table that has
// no key. Such a row takes its old key again if that is certain enough. Otherwise it is recorded as having moved, so
// that anyone else's change to the old row clashes with it.

// mostHeld bounds the bytes of the added rows that are held for pairing, and again those of the lacked ones. A row is
// counted with rowOverhead more.
const (
	mostHeld    = 192 << 20
	rowOverhead = 100
)

// mostHeldOfPlain is how many rows without a key are held of a file that only adds. They tell whether it was imported before.
const mostHeldOfPlain = 1000

// following is what a draft knows of the rows that its file adds.
type following struct {
	added     []*addedRow
	addedSize int
	// rekeyed maps the key that a row has in the file to the old key that it has taken again.
	rekeyed map[string][]byte
	moves   []table.KeyChange
	// respelledKeys counts the rows whose keys were respelled, and editedKeys those of them that were edited too.
	respelledKeys, editedKeys int
	// twins counts the moved rows that differ only in one column of their keys. unpaired says that none was looked for.
	twins        int
	unpaired     bool
	unkeyedIndex *rowIndex
}

type addedRow struct {
	entry
	key []byte
	// taken says, while rows are being paired, that it has its pair.
	taken bool
}

type lackedRow struct {
	key, cells []byte
	hashes     []uint32
	place      int
	best       resemblance
	// contested says that another lacked row is as like its best one.
	paired, contested bool
}

func (d *draft) noteAdded(ctx context.Context, p *pair) {
	if p.madeUp {
		d.noteMadeUp(p.key)
	} else {
		d.odd.noteAdded(ctx, p.key, p.cells, d.current)
	}
	if isPlain := d.inserts || d.base.Root().IsZero() && !d.isKnown; isPlain && (!p.madeUp || len(d.added) == mostHeldOfPlain) {
		return
	}
	d.addedSize += len(p.key) + len(p.cells) + rowOverhead
	if d.addedSize <= mostHeld {
		e := entry{line: p.line, madeUp: p.madeUp, marks: slices.Clone(p.marks), cells: slices.Clone(p.cells)}
		d.added = append(d.added, &addedRow{entry: e, key: slices.Clone(p.key)})
	}
}

// follow pairs the rows that the file adds with those that it lacks.
func (d *draft) follow(ctx context.Context, catalog *table.Catalog) error {
	count, err := d.base.Count()
	d.lacking = count - (d.Rows - d.Added)
	d.unpaired = !d.isKnown && !d.deletes && d.earlier == nil && d.lacking > max(history.Bulk, d.Rows)
	if err != nil || len(d.added) == 0 || d.lacking == 0 || d.unpaired || d.inserts {
		return err
	}
	d.rekeyed = map[string][]byte{}
	editor := d.rows.Edit()
	lacked, err := d.followRespelled(ctx, editor)
	if err != nil {
		return err
	}
	if d.addedSize > mostHeld && len(d.rekeyed) > 0 {
		return fmt.Errorf("%s, and too many rows are like that to put right: save the file again, with every column as text", d.overlay.example)
	}
	p := &pairing{draft: d, editor: editor, isRelated: d.isKnown || d.Rows > d.Added, exact: cascades(catalog, d.layout)}
	if err := p.pairAll(lacked); err != nil {
		return err
	}
	for _, a := range d.added {
		a.taken = false
	}
	d.rows, err = editor.Flush(ctx)
	return err
}

// cascades reports whether another row would follow one of the table's that moves.
func cascades(catalog *table.Catalog, l *table.Layout) bool {
	return slices.ContainsFunc(catalog.Links(), func(link *table.Link) bool {
		return link.Target != nil && link.Target.ID == l.ID && link.OnUpdate != ""
	})
}

// lacked yields the rows of the base that the file lacks, each as a Change's Key and Old.
func (d *draft) lacked() tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		if d.deletes {
			for change, err := range tree.Diff(d.base, d.rows) {
				if change.New == nil && !yield(change, err) {
					return
				}
			}
			return
		}
		for p, err := range d.pairs(d.base, true) {
			if err != nil {
				yield(tree.Change{}, err)
				return
			}
			if p.line == 0 && !yield(tree.Change{Key: p.key, Old: p.old}, nil) {
				return
			}
		}
	}
}

// mayTake reports whether a row without a key may be an edit of the old row with this key. Where the file has keys,
// a row without one is new, unless an earlier save added it.
func (d *draft) mayTake(key []byte) bool { return d.deletes && d.layout.Keyless() || d.wasMadeUp(key) }

// followRespelled finds the rows that differ from old ones only by respelling: in their keys or, if they have none,
// in their cells. It returns the first of the other rows that the file lacks.
func (d *draft) followRespelled(ctx context.Context, editor *tree.Editor) (lacked []*lackedRow, err error) {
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
	keyed, unkeyed map[string][]*addedRow
	content        []int
	form           []byte
}

// blurAdded returns nil if nothing may have been respelled.
func (d *draft) blurAdded() (*blurredRows, error) {
	if !d.respells {
		return nil, nil
	}
	b := &blurredRows{draft: d, keyed: map[string][]*addedRow{}, unkeyed: map[string][]*addedRow{}, content: d.contentColumns()}
	for _, a := range d.added {
		row, err := origin.Decode(d.layout, a.key, a.cells)
		if err != nil {
			return nil, err
		}
		rows, columns := b.keyed, d.layout.KeyColumns
		if a.madeUp {
			rows, columns = b.unkeyed, b.content
		}
		form := string(blur(nil, row, columns))
		rows[form] = append(rows[form], a)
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
		b.form = blur(b.form[:0], old, b.layout.KeyColumns)
		if found, err := b.withRespelledKey(b.keyed[string(b.form)], old); found != nil || err != nil {
			return found, err
		}
	}
	if len(b.unkeyed) == 0 || !b.deletes && !b.wasMadeUp(lacked.Key) {
		return nil, nil
	}
	b.form = blur(b.form[:0], old, b.content)
	twins := b.unkeyed[string(b.form)]
	if len(twins) == 0 {
		return nil, nil
	}
	b.unkeyed[string(b.form)] = twins[1:]
	return twins[0], nil
}

// withRespelledKey returns the candidate whose key is a respelling of an old row's, or nil.
func (d *draft) withRespelledKey(candidates []*addedRow, old []value.Value) (*addedRow, error) {
	for _, a := range candidates {
		row, err := origin.Decode(d.layout, a.key, a.cells)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(d.layout.KeyColumns, func(i int) bool { return !d.shows(old[i], row[i], i, a.marks) }) {
			continue
		}
		if _, isTaken := d.rekeyed[string(a.key)]; isTaken {
			return nil, fmt.Errorf("%s %d has %s, which a program may have made of two keys in the table: put the right one back",
				d.Unit, a.line, d.layout.DescribeKey(a.key))
		}
		for _, i := range d.layout.KeyColumns {
			if !old[i].Equal(row[i]) {
				d.overlay.noteRespelled(a.line, i, old[i], row[i])
			}
		}
		return a, nil
	}
	return nil, nil
}

// rekey makes an added row an edit of an old one.
func (d *draft) rekey(editor *tree.Editor, a *addedRow, key, old []byte) error {
	cells, err := d.overlay.cells(&pair{entry: a.entry, key: key, old: old})
	if err != nil {
		return err
	}
	a.taken = true
	d.rekeyed[string(a.key)] = slices.Clone(key)
	d.lacking--
	d.Added--
	if d.deletes {
		d.Deleted--
	}
	isEdited := d.countChange(old, cells)
	if a.madeUp {
		d.madeUp--
	} else {
		d.respelledKeys++
		if isEdited {
			d.editedKeys++
		}
	}
	return errors.Join(editor.Delete(a.key), editor.Put(key, cells))
}

// loneKeyInDoubt reports whether the one row that was taken to have a respelled key may as well be a new row, in a file
// that was cut down to some of the rows.
func (d *draft) loneKeyInDoubt() bool {
	return d.respelledKeys == 1 && d.editedKeys == 1 && d.lacking > 0
}
