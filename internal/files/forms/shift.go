package forms

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A Shift is how the keys of a download have changed their meaning since the last.
type Shift struct {
	// Moved describes the submissions that have other keys now, and Displaced those whose keys other submissions have.
	Moved, Displaced []string
	// Lacked counts the earlier submissions that the download doesn't have, under any key.
	Lacked int
	// IsStuck says that the rows can't follow. Either they are known only by their times, which two may share, or a displaced
	// one can't make room, as one with a positive whole number does by taking its negative.
	IsStuck bool

	// cells has the new values of the rows that are to change, by their old keys and by column.
	cells map[string]map[int]value.Value
	// prefixes has the new beginnings of their repeats' keys, by the old ones.
	prefixes map[string]string
}

// Downloads are two of one form, in the layout of its IDs.
type Downloads struct {
	// After has the rows of the new one, laid over Before. Has reports whether the new one itself has a key.
	Before, After tree.Tree
	Has           func(key []byte) bool
}

// Compare returns nil if each key still means the submission that it did.
func (ids *IDs) Compare(ctx context.Context, d Downloads) (*Shift, error) {
	if len(ids.naming)+len(ids.lasting) == 0 || d.Before.Root().IsZero() || d.Before.Root() == d.After.Root() {
		return nil, nil
	}
	goesByTime := len(ids.naming) == 0 && !slices.ContainsFunc(ids.counting, func(i int) bool { return !ids.InKey(i) })
	if goesByTime {
		byTime := *ids
		byTime.naming = ids.dating
		ids = &byTime
	}
	c := &comparison{IDs: ids, Downloads: d, keysOf: map[string][]string{}, found: map[string]bool{}, taken: map[string]bool{}, newPrefixes: map[string]bool{},
		Shift: Shift{cells: map[string]map[int]value.Value{}, prefixes: map[string]string{}}}
	if err := eachRow(ctx, ids.Layout, d.Before, c.index); err != nil {
		return nil, err
	}
	if err := c.placeAll(ctx); err != nil || len(c.cells)+len(c.taken)+len(c.newPrefixes) == 0 {
		return nil, err
	}
	c.IsStuck = goesByTime && len(c.Moved) > 0
	if err := eachRow(ctx, ids.Layout, d.Before, c.makeRoom); err != nil || len(c.Moved)+len(c.Displaced) == 0 {
		return nil, err
	}
	return &c.Shift, nil
}

type comparison struct {
	*IDs
	Downloads
	Shift
	// keysOf has the old keys by ID. A server may have been sent one submission twice.
	keysOf map[string][]string
	// found has the old keys whose submissions have others, and taken those that the download gives to another submission.
	found, taken map[string]bool
	// newPrefixes are those that it gives to other submissions than before, if they are no keys.
	newPrefixes map[string]bool
}

func (c *comparison) index(key, _ []byte, row []value.Value) error {
	for _, id := range texts(row, slices.Concat(c.naming, c.counting)) {
		c.keysOf[id] = append(c.keysOf[id], string(key))
	}
	return nil
}

func (c *comparison) placeAll(ctx context.Context) error {
	for change, err := range tree.Diff(c.Before, c.After) {
		if err == nil && change.New != nil {
			err = c.place(change)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// place finds out which submission a new or changed row is.
func (c *comparison) place(change tree.Change) error {
	was, wasErr := rowops.Decode(c.Layout, change.Key, change.Old)
	is, isErr := rowops.Decode(c.Layout, change.Key, change.New)
	if err := cmp.Or(wasErr, isErr); err != nil {
		return err
	}
	for _, columns := range [][]int{c.naming, c.counting} {
		if c.areOne(was, is, columns) {
			c.renumber(string(change.Key), was, is)
			return nil
		}
		from, old, err := c.findElsewhere(is, columns)
		if err != nil {
			return err
		}
		if old != nil {
			c.taken[string(change.Key)] = was != nil
			c.renumber(from, old, is)
			return nil
		}
	}
	if was != nil && c.differ(was, is) {
		c.taken[string(change.Key)] = true
	}
	c.noteNewPrefix(is)
	return nil
}

// areOne reports whether two rows are one submission, going by some columns. Another server counts from 1 again.
func (c *comparison) areOne(was, is []value.Value, columns []int) bool {
	return share(was, is, columns) && (share(was, is, c.naming) || !c.differ(was, is))
}

// findElsewhere returns the old row that is a new one's submission, and that the download no longer has under its key.
func (c *comparison) findElsewhere(is []value.Value, columns []int) (key string, was []value.Value, err error) {
	for _, id := range texts(is, columns) {
		for _, key := range c.keysOf[id] {
			was, wasErr := rowAt(c.Layout, c.Before, key)
			there, thereErr := rowAt(c.Layout, c.After, key)
			if err := cmp.Or(wasErr, thereErr); err != nil {
				return "", nil, err
			}
			isStillThere := c.Has([]byte(key)) && c.areOne(was, there, columns)
			if !c.found[key] && !isStillThere && c.areOne(was, is, columns) {
				return key, was, nil
			}
		}
	}
	return "", nil, nil
}

func (c *comparison) renumber(key string, was, is []value.Value) {
	for _, i := range c.numbering() {
		if is[i].IsNull() || was[i].IsNull() || c.Same(i, was[i], is[i]) {
			continue
		}
		if !c.found[key] {
			c.Moved = append(c.Moved, fmt.Sprintf("the submission with %s %s now has %s", c.Columns[i].Name, was[i], is[i]))
		}
		c.found[key] = true
		c.set(key, i, was[i], is[i])
		c.noteNewPrefix(is)
	}
}

func (c *comparison) set(key string, column int, was, is value.Value) {
	if c.cells[key] == nil {
		c.cells[key] = map[int]value.Value{}
	}
	c.cells[key][column] = is.Clone()
	if column == c.Prefix {
		c.prefixes[Text(was)] = Text(is)
	}
}

func (c *comparison) noteNewPrefix(row []value.Value) {
	if c.Prefix >= 0 && !c.InKey(c.Prefix) && !row[c.Prefix].IsNull() {
		c.newPrefixes[Text(row[c.Prefix])] = true
	}
}

// makeRoom is for each old row, once all new ones have been placed.
func (c *comparison) makeRoom(key, _ []byte, row []value.Value) error {
	if c.found[string(key)] || c.Has(key) && !c.taken[string(key)] {
		return nil
	}
	c.Lacked++
	var columns []int
	if c.taken[string(key)] {
		columns = append(columns, c.KeyColumns[0])
	}
	if c.Prefix >= 0 && c.newPrefixes[Text(row[c.Prefix])] {
		columns = append(columns, c.Prefix)
	}
	for n, i := range columns {
		if n == 0 {
			c.Displaced = append(c.Displaced, fmt.Sprintf("another submission now has %s %s", c.Columns[i].Name, row[i]))
		}
		if number, _ := strconv.ParseInt(Text(row[i]), 10, 64); number > 0 { // Kobo may write its numbers as texts
			c.set(string(key), i, row[i], value.Int(-number))
		} else {
			c.IsStuck = true
		}
	}
	return nil
}

func rowAt(l *table.Layout, rows tree.Tree, key string) ([]value.Value, error) {
	cells, _, err := rows.Get([]byte(key))
	if err != nil {
		return nil, err
	}
	return rowops.Decode(l, []byte(key), cells)
}

// eachRow visits rows that are valid only during the call.
func eachRow(ctx context.Context, l *table.Layout, rows tree.Tree, visit func(key, cells []byte, row []value.Value) error) error {
	cursor := rows.Cursor()
	for cursor.Next() {
		row, err := rowops.Decode(l, cursor.Key(), cursor.Value())
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = visit(cursor.Key(), cursor.Value(), row)
		}
		if err != nil {
			return err
		}
	}
	return cursor.Err()
}
