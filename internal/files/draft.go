package files

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/respell"
	"tabletrail/internal/storage/tree"
)

// A draft is a file laid over its base: the rows as the file would have them if nobody else had worked since.
type draft struct {
	*batch
	Counts
	base, rows tree.Tree
	// current are the table's rows, with whatever was changed since the base.
	current tree.Tree
	// earlier is set if the file is a later save of one that was imported. base then has the edits of that.
	earlier *earlierSave
	// inserts says that a key which the base has is an error, and deletes that the rows which the file lacks go.
	inserts, deletes bool
	// isKnown says that the file began as its base.
	isKnown bool
	overlay *overlay

	// lacking is the number of the base's rows that the file lacks.
	lacking int64
	// madeUpKeys are those of the first rows that the file adds without a key.
	madeUpKeys [][]byte
	odd        *oddKeys
	// unread has, for each table of the file, the texts in the rows that could not be read.
	unread map[table.ID]map[string]bool
	following

	// seed, keys, omissions and err serve Holds and Omits.
	seed      maphash.Seed
	keys      []uint64
	omissions map[uint64]marks
	err       error
	// content and sums serve hasContent.
	content []int
	sums    []uint64
}

// draft loads the file, and lays it over its base. The caller closes the draft.
func (im *importer) draft(ctx context.Context, earlier *earlierSave) (*draft, error) {
	s := im.sheet
	s.exported = im.base.rows
	s.respells = im.mayBeExport() && !im.Verbatim
	s.hasOffsets = im.Verbatim
	s.isExport = s.respells && (im.base.record != nil || im.Base != "")
	if err := s.noteDecimals(ctx); err != nil {
		return nil, err
	}
	d, err := im.draftKeepingDecimals(ctx, earlier)
	if errors.Is(err, errFromR) {
		if err = im.noteTypedNA(ctx); err == nil {
			d, err = im.draftKeepingDecimals(ctx, earlier)
		}
	}
	if err != nil || !s.isExport || d.bad.any() {
		return d, err
	}
	isMisread, err := im.settleMissing(ctx, d)
	if err == nil && !isMisread {
		return d, nil
	}
	d.close()
	if err != nil {
		return nil, err
	}
	return im.draftOnce(ctx, earlier)
}

func (im *importer) draftOnce(ctx context.Context, earlier *earlierSave) (d *draft, err error) {
	d = &draft{base: im.base.rows, current: im.table.Rows, earlier: earlier, inserts: im.Mode == Insert && earlier == nil, seed: maphash.MakeSeed(),
		deletes: im.Mode == Replace || im.Removed == DeleteRemoved}
	if earlier != nil {
		d.base = earlier.rows
	}
	isKnown := im.base.record != nil
	d.isKnown = isKnown
	d.odd = newOddKeys(im.table.Layout)
	// An export may be older than a column.
	d.overlay = newOverlay(im.sheet, im.Mode != Replace || isKnown)
	if d.batch, err = im.sheet.load(ctx, im.work.Repo.Env, d.deletes || isKnown || earlier != nil); err != nil {
		return nil, err
	}
	err = d.match(ctx, d.base, d.deletes && d.layout.Keyless(), func(key []byte) bool { return d.deletes || d.wasMadeUp(key) })
	if err == nil {
		err = d.apply(ctx)
	}
	if err == nil && !d.bad.any() {
		err = d.follow(ctx, im.work.Data.Catalog)
	}
	if err := errors.Join(err, d.err); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *draft) close() {
	d.odd.wait()
	d.batch.close()
}

// wasMadeUp reports whether an earlier save of the file added the row with this key, and gave none.
func (d *draft) wasMadeUp(key []byte) bool {
	for s := range d.earlier.all() {
		_, before, beforeErr := s.before.Get(key)
		_, after, afterErr := s.after.Get(key)
		d.err = errors.Join(d.err, beforeErr, afterErr)
		if s.Unkeyed && after && !before {
			return true
		}
	}
	return false
}

// readKeys notes the keys that the file has, once something asks for them.
func (d *draft) readKeys() {
	if d.omissions != nil {
		return
	}
	d.omissions = map[uint64]marks{}
	for e, err := range d.sorter.Sorted() {
		if err != nil {
			d.err = err
			break
		}
		key := maphash.Bytes(d.seed, e.Key)
		if oldKey, ok := d.rekeyed[string(e.Key)]; ok {
			key = maphash.Bytes(d.seed, oldKey)
		}
		d.keys = append(d.keys, key)
		if m := decodeEntry(e.Value).marks; d.overlay.keeps && slices.Contains(m, omitted) {
			d.omissions[key] = slices.Clone(m)
		}
	}
	slices.Sort(d.keys)
}

// Holds reports whether the file has the row with this key.
func (d *draft) Holds(key []byte) bool {
	d.readKeys()
	_, found := slices.BinarySearch(d.keys, maphash.Bytes(d.seed, key))
	return found
}

// Omits reports whether the file's row with this key says nothing of a column.
func (d *draft) Omits(key []byte, column int) bool {
	d.readKeys()
	return d.omissions[maphash.Bytes(d.seed, key)].has(column, omitted)
}

// Shows reports whether a value in the file is another, or may be a respelling of it.
func (d *draft) Shows(was, is value.Value, column int) bool {
	return was.Equal(is) || d.respells && d.isRespelled(was, is, column, true)
}

// HasUnkeyed reports whether the file adds rows that have no key.
func (d *draft) HasUnkeyed() bool { return d.madeUp > 0 }

// Likeness compares a row with the nearest of those that the file adds without a key.
func (d *draft) Likeness(row []value.Value) origin.Likeness {
	switch best := d.nearestUnkeyed(row); {
	case best.row == nil:
	case best.agree == len(d.unkeyedIndex.columns):
		return origin.Equal
	case best.isClose(len(d.unkeyedIndex.columns)):
		return origin.Similar
	}
	return origin.Unlike
}

func (d *draft) nearestUnkeyed(row []value.Value) resemblance {
	x := d.indexUnkeyed()
	return x.nearest(x.hash(row), 0)
}

func (d *draft) indexUnkeyed() *rowIndex {
	if d.unkeyedIndex == nil {
		d.unkeyedIndex = d.indexAdded(func(a *addedRow) bool { return a.madeUp && d.rekeyed[string(a.key)] == nil })
	}
	return d.unkeyedIndex
}

// blur returns what a row's values in some columns have in common with their respellings.
func (d *draft) blur(dst []byte, row []value.Value, columns []int) []byte {
	for _, i := range columns {
		dst = respell.BlurAs(dst, row[i], d.layout.Columns[i].Type.Kind)
	}
	return dst
}
