package files

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// Counts say what an import does to a table's rows.
type Counts struct {
	// Rows is the number in the file.
	Rows    int64 `json:"rows"`
	Added   int64 `json:"added"`
	Changed int64 `json:"changed"`
	Deleted int64 `json:"deleted"`

	madeUp int64
}

func (c Counts) edits() int64 { return c.Added + c.Changed + c.Deleted }

// A pair is what the file and the table hold under one key. Its line is zero if the file has no such row, and old
// is nil if the table has none.
type pair struct {
	entry
	key, old []byte
}

// pairs yields the file's rows in key order and, if all is set, the old rows that it lacks too.
func (b *batch) pairs(old tree.Tree, all bool) iter.Seq2[*pair, error] {
	return func(yield func(*pair, error) bool) {
		w := &pairWalk{cursor: old.Cursor(), all: all, yield: yield}
		w.more = w.cursor.Seek(nil)
		for e, err := range b.sorter.Sorted() {
			if err != nil {
				yield(nil, err)
				return
			}
			if !w.passTo(e.Key) || !w.yieldEntry(e) {
				return
			}
		}
		w.passTo(nil)
	}
}

// A pairWalk moves through the old rows beside the file's. Its methods report whether to go on.
type pairWalk struct {
	pair
	cursor *tree.Cursor
	yield  func(*pair, error) bool
	// more says that the cursor is at a row, and matched that the file has had that.
	all, more, matched bool
}

// passTo moves the cursor to the first row that is not before key, or with nil to the end.
func (w *pairWalk) passTo(key []byte) bool {
	for w.more && w.all && (key == nil || bytes.Compare(w.cursor.Key(), key) < 0) {
		w.pair = pair{key: w.cursor.Key(), old: w.cursor.Value()}
		if !w.matched && !w.yield(&w.pair, nil) {
			return false
		}
		w.more, w.matched = w.cursor.Next(), false
	}
	if w.more && key != nil && bytes.Compare(w.cursor.Key(), key) < 0 {
		w.more = w.cursor.Seek(key)
	}
	if w.cursor.Err() != nil {
		w.yield(nil, w.cursor.Err())
	}
	return w.cursor.Err() == nil
}

func (w *pairWalk) yieldEntry(e tree.Edit) bool {
	w.pair = pair{entry: decodeEntry(e.Value), key: e.Key}
	if w.matched = w.more && bytes.Equal(w.cursor.Key(), e.Key); w.matched {
		w.old = w.cursor.Value()
	}
	return w.yield(&w.pair, nil)
}

// apply lays the file over the draft's base.
func (d *draft) apply(ctx context.Context) (err error) {
	task := progress.Start(ctx, "writing "+d.layout.Name, progress.Rows, 0)
	defer task.End()
	hasTaken := false
	d.rows, err = d.base.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		hasTaken = d.yieldEdits(ctx, task, yield)
	})
	if err == nil && hasTaken {
		return d.addTakenKeys()
	}
	return err
}

// yieldEdits passes over the rows whose keys are taken, and reports whether there were any.
func (d *draft) yieldEdits(ctx context.Context, task *progress.Task, yield func(tree.Edit, error) bool) (hasTaken bool) {
	var last []byte
	seen := 0
	for p, err := range d.pairs(d.base, d.deletes) {
		if err == nil && (bytes.Equal(p.key, last) || d.isTaken(p)) {
			hasTaken = true
			continue
		}
		seen++
		if seen%4096 == 0 {
			task.Add(4096)
		}
		var cells []byte
		if err == nil {
			cells, err = d.take(ctx, p)
		}
		if err != nil {
			yield(tree.Edit{}, err)
			break
		}
		last = append(last[:0], p.key...)
		if d.count(p, cells) && !yield(tree.Edit{Key: p.key, Value: cells, Delete: cells == nil}, nil) {
			break
		}
	}
	return hasTaken
}

// isTaken reports whether a row is meant to be new, and the base has its key.
func (d *draft) isTaken(p *pair) bool { return p.old != nil && (d.inserts || p.madeUp) }

// take returns the cells that a pair's row will have, or nil for no row.
func (d *draft) take(ctx context.Context, p *pair) ([]byte, error) {
	switch {
	case p.old == nil:
		d.noteAdded(ctx, p)
		return p.cells, nil
	case p.line == 0:
		return nil, nil
	}
	return d.overlay.cells(p)
}

// count counts a pair whose row will have these cells, and reports whether that is a change.
func (c *Counts) count(p *pair, cells []byte) bool {
	if p.line > 0 {
		c.Rows++
	}
	if p.madeUp {
		c.madeUp++
	}
	return c.countChange(p.old, cells)
}

func (c *Counts) countChange(was, is []byte) bool {
	switch {
	case is == nil:
		c.Deleted++
	case was == nil:
		c.Added++
	case bytes.Equal(was, is):
		return false
	default:
		c.Changed++
	}
	return true
}

// remark adds notes on what the user may not expect. reset says that rows lost their cells in the columns that the
// file lacks.
func (b *batch) remark(n Counts, reset bool) {
	var absent []string
	for i, c := range b.layout.Columns {
		if reset && !slices.Contains(b.places, i) && !b.layout.InKey(i) {
			absent = append(absent, c.Name)
		}
	}
	if len(absent) > 0 {
		b.Notes = append(b.Notes, setting.Messagef("the file has no %s, so %v empties that or sets its default; %v would keep it",
			some(absent), setting.Replace, setting.Update))
	}
	if n.madeUp > 0 && !b.layout.Keyless() {
		b.Notes = append(b.Notes, setting.Messagef("made up keys for %d rows: export the table again before you edit those", n.madeUp))
	}
}
