package counts

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A commit has a field of history.TagAdded for each column that it added to. Its bytes are the column's ID, and its
// tree holds, by the key of each row, the amount as a varint. Amounts wrap around, as does every sum of them.
// An amount may be 0. Where the commit both added to a count and set it, the tree has setMark, and so tells no amount.
// The mark of the row follows, if it has one, so that the addition is known to be that row's under any later key.

// setMark is the amount 0, and one more byte.
var setMark = []byte{0, 1}

// A Recorder notes additions for a working set's fields. Its zero value has none.
type Recorder struct{ columns []recordedColumn }

type recordedColumn struct {
	table, column table.ID
	amounts       *tree.Editor
}

func (c recordedColumn) isIn(f history.Field) bool {
	return isAdded(f) && f.Table == c.table && table.ID(f.Bytes) == c.column
}

func isAdded(f history.Field) bool { return f.Tag == history.TagAdded && len(f.Trees) == 1 }

// Clone returns an independent copy.
func (r Recorder) Clone() Recorder {
	clone := Recorder{slices.Clone(r.columns)}
	for i, c := range clone.columns {
		clone.columns[i].amounts = c.amounts.Clone()
	}
	return clone
}

// Note records that an amount was added to column i of a row, on top of the additions in the working set's fields.
func (r *Recorder) Note(env *table.Env, fields history.Fields, l *table.Layout, i int, key []byte, amount int64) error {
	amounts := r.amountsOf(env, fields, l, i)
	earlier, _, err := amounts.Get(key)
	if err != nil || isSet(earlier) {
		return err
	}
	return amounts.Put(key, binary.AppendVarint(nil, amountIn(earlier)+amount))
}

// NoteStart is Note for an addition that found no whole number: a NULL, a REAL, a DECIMAL or no row. That sets the count.
func (r *Recorder) NoteStart(env *table.Env, fields history.Fields, l *table.Layout, i int, key []byte) error {
	return r.amountsOf(env, fields, l, i).Put(key, setMark)
}

// noteStarts is NoteStart for each count that a field of additions names.
func (r *Recorder) noteStarts(env *table.Env, fields history.Fields, f history.Field, catalog *table.Catalog) error {
	l, i := columnOf(f, catalog)
	if l == nil {
		return nil
	}
	keys := env.Trees.Open(f.Trees[0]).Cursor()
	for keys.Next() {
		if err := r.NoteStart(env, fields, l, i, keys.Key()); err != nil {
			return err
		}
	}
	return keys.Err()
}

func (r *Recorder) amountsOf(env *table.Env, fields history.Fields, l *table.Layout, i int) *tree.Editor {
	at := slices.IndexFunc(r.columns, func(c recordedColumn) bool { return c.table == l.ID && c.column == l.Columns[i].ID })
	if at < 0 {
		at = len(r.columns)
		r.columns = append(r.columns, recordedColumn{l.ID, l.Columns[i].ID, amountsIn(env, fields, l, i).Edit()})
	}
	return r.columns[at].amounts
}

// amountsIn returns the tree that some fields have for column i of a table, which may be empty.
func amountsIn(env *table.Env, fields history.Fields, l *table.Layout, i int) tree.Tree {
	at := slices.IndexFunc(fields, recordedColumn{table: l.ID, column: l.Columns[i].ID}.isIn)
	if at < 0 {
		return rowops.EmptyTree(env)
	}
	return env.Trees.Open(fields[at].Trees[0])
}

// AddedTo reports whether some fields record an addition to column i of a row, and that is a COUNTER.
func AddedTo(env *table.Env, fields history.Fields, l *table.Layout, i int, key []byte) (bool, error) {
	_, added, err := amountsIn(env, fields, l, i).Get(key)
	return added && isCounter(l, i), err
}

// AmountAdded returns what some fields record as added to column i of a row that has had these keys.
func AmountAdded(env *table.Env, fields history.Fields, l *table.Layout, i int, keys ...[]byte) (sum int64, err error) {
	amounts := amountsIn(env, fields, l, i)
	for _, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal) {
		stored, _, err := amounts.Get(key)
		if err != nil {
			return 0, err
		}
		sum += amountIn(stored)
	}
	return sum, nil
}

// OnlyAddedTo is AddedTo for a count that was not set as well.
func OnlyAddedTo(env *table.Env, fields history.Fields, l *table.Layout, i int, key []byte) (bool, error) {
	amount, added, err := amountsIn(env, fields, l, i).Get(key)
	return added && isCounter(l, i) && !isSet(amount), err
}

// amountIn reads a value of a tree of amounts. Nil is zero.
func amountIn(stored []byte) int64 {
	amount, _ := binary.Varint(stored)
	return amount
}

func isSet(stored []byte) bool { return bytes.HasPrefix(stored, setMark) }

// splitAmount returns the two parts of a value of a tree of amounts.
func splitAmount(stored []byte) (amount, mark []byte) {
	_, size := binary.Varint(stored)
	if isSet(stored) {
		size = len(setMark)
	}
	return stored[:max(size, 0)], stored[max(size, 0):]
}

// AddTo returns fields with the additions that were noted.
func (r Recorder) AddTo(ctx context.Context, fields history.Fields) (history.Fields, error) {
	for _, c := range r.columns {
		amounts, err := c.amounts.Flush(ctx)
		if err != nil {
			return nil, err
		}
		field := history.Field{Tag: history.TagAdded, Table: c.table, Bytes: []byte(c.column), Trees: []chunk.Hash{amounts.Root()}}
		fields = fields.Without(c.isIn).With(field)
	}
	return fields, nil
}

// Disown returns fields in which each field of additions only says that another copy of the folder may have those too.
// They then set their counts, and a clash over one can't be added up. The field names those counts until Confirm.
func Disown(fields history.Fields) history.Fields {
	fields = slices.Clone(fields)
	for i, f := range fields {
		if isAdded(f) {
			fields[i] = history.Field{Tag: history.TagCopied, Table: f.Table, Bytes: f.Bytes, Trees: f.Trees}
		}
	}
	return fields
}

// Only returns the additions among some fields.
func Only(fields history.Fields) history.Fields {
	return fields.Without(func(f history.Field) bool { return !isAdded(f) && f.Tag != history.TagCopied })
}

// Recorded reports whether fields have any additions.
func Recorded(fields history.Fields) bool { return slices.ContainsFunc(fields, namesCounts) }

// namesCounts reports whether a field has additions, though they may be disowned.
func namesCounts(f history.Field) bool {
	return isAdded(f) || f.Tag == history.TagCopied && len(f.Trees) == 1
}

// columnOf returns the column that a field has additions to, or nil if it has none or a catalog lacks that column.
func columnOf(f history.Field, catalog *table.Catalog) (*table.Layout, int) {
	if !isAdded(f) {
		return nil, -1
	}
	for _, l := range catalog.Tables {
		i := slices.IndexFunc(l.Columns, func(c table.Column) bool { return c.ID == table.ID(f.Bytes) })
		if l.ID == f.Table && i >= 0 {
			return l, i
		}
	}
	return nil, -1
}

func isCounter(l *table.Layout, i int) bool { return l.Columns[i].Type.Kind == value.KindCounter }

func isNumber(v value.Value) bool { return v.Class() == value.ClassInt }

// differsBy reports whether two values are numbers, and the second is the first with an amount added.
func differsBy(was, now value.Value, amount int64) bool {
	return isNumber(was) && isNumber(now) && was.Int()+amount == now.Int()
}
