package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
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
	// doubted has the rows without a key that may be others, whatever their cells say. It maps each old key to the new one.
	doubted map[string][]byte
	// corrected has those that have lost a value, and are the old ones all the same.
	corrected map[string]bool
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
	// hasPlace says that its pair has taken its key.
	hasPlace bool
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
	if err != nil || count == 0 || d.unpaired || d.inserts {
		return err
	}
	d.rekeyed = map[string][]byte{}
	d.doubted = map[string][]byte{}
	editor := d.rows.Edit()
	lacked, err := d.followRespelled(ctx, editor)
	if err != nil {
		return err
	}
	if d.addedSize > mostHeld && len(d.rekeyed) > 0 {
		return fmt.Errorf("%s, and too many rows are like that to put right: save the file again, with every column as text", d.overlay.example)
	}
	p := &pairing{draft: d, editor: editor, isRelated: d.isKnown || d.Rows > d.Added, exact: cascades(catalog, d.layout)}
	return p.finish(ctx, lacked)
}

// finish pairs the rows that are no mere respellings, and gives the draft its rows.
func (p *pairing) finish(ctx context.Context, lacked []*lackedRow) (err error) {
	if p.layout.Keyless() {
		if p.order, err = newOrder(p.draft); err != nil {
			return err
		}
	}
	if err := p.pairAll(lacked); err != nil {
		return err
	}
	for _, a := range p.added {
		a.taken = false
	}
	if p.rows, err = p.editor.Flush(ctx); err != nil || p.order == nil {
		return err
	}
	if err := p.order.findCorrections(); err != nil {
		return err
	}
	return p.order.arrange(ctx)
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
