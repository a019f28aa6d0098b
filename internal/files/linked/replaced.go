package linked

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/storage/tree"
)

// Nothing shows when a program read what it writes. So the file remembers the spots that refreshes have replaced, and an
// edit of such a spot has no known base: it clashes unless it agrees. A spot is a hash, and holds no value.
const (
	replacedTable  = "trail_replaced"
	replacedIndex  = replacedTable + "_tables"
	createReplaced = "CREATE TABLE IF NOT EXISTS " + replacedTable + " (at INTEGER, tbl TEXT, spots BLOB)"
	// memory is how long a spot is remembered once no editor has the file open.
	memory = 30 * 24 * time.Hour
	// mostSpots is how many go in one row.
	mostSpots = 1 << 16
)

// A spot is a cell of a row, or one of the events below.
type spot uint64

const (
	rowCame   = "came"   // a row with this first key was added
	keyFreed  = "freed"  // a row left this key
	keyFilled = "filled" // a row came to this key
)

func spotOf[K ~string | ~[]byte](key K, what table.ID) spot {
	sum := fnv.New64a()
	sum.Write([]byte(what))
	sum.Write([]byte(key))
	return spot(sum.Sum64())
}

// A comparer finds the columns in which two versions of a row differ.
type comparer struct {
	*table.Layout
	was, now *table.Row
	columns  []int
}

func newComparer(l *table.Layout) *comparer {
	return &comparer{Layout: l, was: l.NewRow(), now: l.NewRow()}
}

// changed returns columns that are valid until the next call. If the row begins or ends, they are all.
func (c *comparer) changed(change table.RowChange) (_ []int, err error) {
	c.columns = c.columns[:0]
	isEdit := change.Old != nil && change.New != nil
	if isEdit {
		err = errors.Join(c.was.Reset(change.OldKey, change.Old), c.now.Reset(change.NewKey, change.New))
	}
	for i := 0; i < len(c.Columns) && err == nil; i++ {
		if !isEdit || !bytes.Equal(c.was.Raw(i), c.now.Raw(i)) {
			c.columns = append(c.columns, i)
		}
	}
	return c.columns, err
}

// spotsOf returns those that some changes replace.
func spotsOf(ctx context.Context, l *table.Layout, changes tree.Changes) (spots []spot, err error) {
	comparer := newComparer(l)
	for c, err := range table.DiffByID(changes) {
		columns, readErr := comparer.changed(c)
		if err := errors.Join(err, readErr, ctx.Err()); err != nil {
			return nil, err
		}
		first := c.ID().First
		switch {
		case c.New == nil:
			spots = append(spots, spotOf(c.OldKey, keyFreed))
			continue
		case c.Old == nil:
			spots = append(spots, spotOf(first, rowCame))
			continue
		case c.Moved():
			spots = append(spots, spotOf(c.OldKey, keyFreed), spotOf(c.NewKey, keyFilled))
		}
		for _, i := range columns {
			spots = append(spots, spotOf(first, l.Columns[i].ID))
		}
	}
	return spots, nil
}

func packSpots(spots []spot) value.Value {
	var packed []byte
	for _, s := range spots {
		packed = binary.LittleEndian.AppendUint64(packed, uint64(s))
	}
	return value.Blob(packed)
}

func remember(conn *sqlite3.Conn, id table.ID, spots []spot) error {
	for some := range slices.Chunk(spots, mostSpots) {
		err := sqlitefile.Run(conn, "INSERT INTO "+replacedTable+" (at, tbl, spots) VALUES (?, ?, ?)",
			value.Int(time.Now().Unix()), value.Text(string(id)), packSpots(some))
		if err != nil {
			return err
		}
	}
	return nil
}

// recall returns a table's spots, by the row that has them.
func (s *sheet) recall() (map[int64][]spot, error) {
	all := map[int64][]spot{}
	if s.file.objects.table(replacedTable) == nil {
		return all, nil
	}
	return all, sqlitefile.Each(s.file.conn, "SELECT _rowid_, spots FROM "+replacedTable+" WHERE tbl = "+value.Text(string(s.ID)).String(), func(stmt *sqlite3.Stmt) error {
		var spots []spot
		for packed := stmt.ColumnRawBlob(1); len(packed) >= 8; packed = packed[8:] {
			spots = append(spots, spot(binary.LittleEndian.Uint64(packed)))
		}
		all[stmt.ColumnInt64(0)] = spots
		return nil
	})
}

// forgetEdited drops the spots that the file has itself written since. Whoever did that has been asked.
func (s *sheet) forgetEdited(ctx context.Context) error {
	edited, err := spotsOf(ctx, s.Layout, tree.Diff(s.Rows, s.held))
	if len(edited) == 0 {
		return err
	}
	for c, err := range tree.Diff(s.Rows, s.held) {
		if err != nil {
			return err
		}
		edited = append(edited, spotOf(c.Key, keyFreed))
	}
	slices.Sort(edited)
	all, err := s.recall()
	for id, spots := range all {
		if left := slices.DeleteFunc(spots, spotSet(edited).has); len(left) < len(spots) && err == nil {
			err = sqlitefile.Run(s.file.conn, "UPDATE "+replacedTable+" SET spots = ? WHERE _rowid_ = ?", packSpots(left), value.Int(id))
		}
	}
	return err
}

// A spotSet is in order.
type spotSet []spot

func (set spotSet) has(s spot) bool {
	_, found := slices.BinarySearch(set, s)
	return found
}

// hasPassed reports whether a key has gone from one row to another.
func (set spotSet) hasPassed(key []byte) bool {
	return set.has(spotOf(key, keyFreed)) && (set.has(spotOf(key, keyFilled)) || set.has(spotOf(key, rowCame)))
}

// A doubter finds the edits that may have been made on what a refresh has replaced.
type doubter struct {
	*reading
	spots map[table.ID]spotSet
	links []*table.Link
}

func (r *reading) newDoubter() (doubter, error) {
	d := doubter{reading: r, spots: map[table.ID]spotSet{}, links: r.base.Catalog.Links()}
	for _, s := range r.sheets {
		all, err := s.recall()
		if err != nil {
			return d, err
		}
		for _, spots := range all {
			d.spots[s.ID] = append(d.spots[s.ID], spots...)
		}
		slices.Sort(d.spots[s.ID])
	}
	return d, nil
}

// mark makes the base unknown at those of a sheet.
func (d doubter) mark(ctx context.Context, s *sheet, marker *bases.Marker) error {
	if len(d.spots) == 0 {
		return nil
	}
	mayBeSwept, err := d.mayBeSwept(s)
	if err != nil {
		return err
	}
	comparer := newComparer(s.Layout)
	for c, err := range table.DiffByID(tree.Diff(s.taken, s.held)) {
		columns, readErr := comparer.changed(c)
		if err := errors.Join(err, readErr); err != nil {
			return err
		}
		doubt := bases.Doubt{Name: s.Name, Table: s.Layout, Keys: [][]byte{c.OldKey}}
		if c.Old == nil {
			doubt = bases.Doubt{Name: s.Name, Table: s.Layout, Keys: [][]byte{c.NewKey}, Cells: c.New, Existence: true}
		}
		for _, doubt.Column = range d.doubted(s, c, columns, mayBeSwept) {
			if err := marker.Mark(ctx, doubt); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayBeSwept reports whether a table may have lost rows that its writer never saw: it was emptied or filled again, or a
// deletion may have cascaded to it.
func (r *reading) mayBeSwept(s *sheet) (bool, error) {
	if s.watcher == nil || s.adds || s.held.Root().IsZero() {
		return true, nil
	}
	for _, parent := range r.parentsOf(s) {
		if n, err := Count(tree.Diff(parent.taken, parent.held)); n.Deleted > 0 || err != nil {
			return true, err
		}
	}
	return false, nil
}

// doubted returns those of a change's columns that are in doubt, or -1 for all the row.
func (d doubter) doubted(s *sheet, c table.RowChange, columns []int, mayBeSwept bool) []int {
	spots, first := d.spots[s.ID], c.ID().First
	switch {
	case c.Old == nil && spots.has(spotOf(c.NewKey, keyFreed)),
		c.Old != nil && spots.hasPassed(c.OldKey),
		c.New == nil && mayBeSwept && spots.has(spotOf(first, rowCame)),
		d.namesPassedKey(s, c, columns):
		return []int{-1}
	}
	return slices.DeleteFunc(columns, func(i int) bool { return !spots.has(spotOf(first, s.Columns[i].ID)) })
}

// namesPassedKey reports whether a change puts a row under a parent whose key was another's.
func (d doubter) namesPassedKey(s *sheet, c table.RowChange, columns []int) bool {
	return slices.ContainsFunc(d.links, func(link *table.Link) bool {
		if link.Child.ID != s.ID || link.Broken != nil || len(d.spots[link.Target.ID]) == 0 || !overlap(link.ChildColumns, columns) {
			return false
		}
		row, _ := rowops.Decode(s.Layout, c.NewKey, c.New) // which this program has just encoded
		isToKey := !slices.ContainsFunc(link.Target.KeyColumns, func(i int) bool { return !slices.Contains(link.TargetColumns, i) })
		return row != nil && isToKey && d.spots[link.Target.ID].hasPassed(rowops.ParentKey(link, pick(row, link.ChildColumns)))
	})
}

func overlap(a, b []int) bool {
	return slices.ContainsFunc(a, func(i int) bool { return slices.Contains(b, i) })
}
