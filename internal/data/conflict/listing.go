package conflict

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A Row is a conflict row as people see it.
type Row struct {
	// ID names it to Settle.
	ID []byte
	// Values has an entry for each of record.Columns.
	Values []value.Value
	// Key holds the values of the table's key. It is nil if the table has none, or the conflict is not about a row.
	Key []value.Value
	// Absent says, for each Side, that it has no such row or definition. Values shows that as it shows a cell of NULL.
	Absent [3]bool
	// NoOneBase says that the base has no one value there, which Values shows as NULL. It is then no answer.
	NoOneBase bool
	// FromFile says that theirs is what a file has.
	FromFile bool
	// Revised says that another decision has caused it, or changed our side of it.
	Revised bool
	// Overtaken says that the tables no longer have the ours that clashed. Values has what stands in its place.
	Overtaken bool
	// Adding says whether TakeAdd answers it, and Sum is what the cell would then hold. For a corrected key, it is the row.
	Adding record.Adding
	Sum    value.Value
	// InDoubt says that it is over a child which may or may not have gone with a parent that was kept.
	InDoubt bool
	// Left says that the row which a side lacks, or the parent of an orphan, has only left the region.
	Left bool
	// Before is what a count was when theirs began, if Adding is record.Included. Values then has theirs as the base.
	Before value.Value
	// Rule is the name of the rule, in a conflict of that kind.
	Rule string
}

// Row returns the conflict row with an ID, and reports whether there is one.
func (o *Open) Row(ctx context.Context, catalog *table.Catalog, id []byte) (Row, bool, error) {
	c, err := o.byPublicID(id)
	if c == nil || err != nil {
		return Row{}, false, err
	}
	c, _ = c.In(rowops.NewConverters(catalog))
	row, err := o.list(ctx, c)
	return row, err == nil && bytes.Equal(row.ID, id), err
}

// Rows yields the conflict rows in order of table and key, under the names that catalog has. With a table's name it
// yields only those of that table, and with an encoded key too, at least those of that row.
func (o *Open) Rows(ctx context.Context, catalog *table.Catalog, tableName string, key []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		converters := rowops.NewConverters(catalog)
		for c, err := range o.conflicts.All(o.prefixFor(catalog, tableName, key)) {
			if err != nil {
				yield(Row{}, err)
				return
			}
			c, _ = c.In(converters)
			if tableName != "" && table.Fold(c.TableName()) != table.Fold(tableName) {
				continue
			}
			if row, err := o.list(ctx, c); !yield(row, err) || err != nil {
				return
			}
		}
	}
}

// IDs yields what Rows does for all tables, but with only the ID and the source of each row.
func (o *Open) IDs() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for c, err := range o.conflicts.All(nil) {
			var row Row
			if err == nil {
				row = Row{ID: publicID(c), Values: []value.Value{value.Text(o.Sources[c.Source].Name)}}
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// prefixFor narrows a listing, as long as no definition has changed since the conflicts got their IDs.
func (o *Open) prefixFor(catalog *table.Catalog, tableName string, key []byte) []byte {
	for _, l := range o.conflicts.Layouts() {
		if now := catalog.Table(l.Name); !table.SameSchema(now, l) {
			return nil
		}
	}
	switch {
	case tableName == "":
		return nil
	case key == nil:
		return record.TablePlace(tableName)
	default:
		return record.RowPlace(tableName, key)
	}
}

// MayFollow reports whether a conflict row is of a kind that a decision can cause: a broken constraint or definition.
func (o *Open) MayFollow(id []byte) (bool, error) {
	c, err := o.byPublicID(id)
	return c != nil && mayFollow(c), err
}

// IsAboutWork reports whether a conflict row has a cell or a row that somebody wrote, and no constraint or definition.
func (o *Open) IsAboutWork(id []byte) (bool, error) {
	c, err := o.byPublicID(id)
	return c != nil && (c.Kind == record.Cell || c.Kind == record.Delete || c.Kind == record.Tangle), err
}

// ComesFromEdit reports whether a conflict row is there because of an edit by hand, so that no source has a side in it.
func (o *Open) ComesFromEdit(id []byte) (bool, error) {
	c, err := o.byPublicID(id)
	return c != nil && o.comesFromEdit(c), err
}

func mayFollow(c *record.Conflict) bool {
	return c.Kind.IsConstraint() || c.Aspects&record.OfDependency != 0
}

// WasOverturned reports whether a conflict row had another answer than ours, and asks again because of the answers that
// were given since the merge was loaded. So does one whose unseen answer would have undone another.
func (o *Open) WasOverturned(id []byte) (bool, error) {
	if len(o.overturned) == 0 {
		return false, nil
	}
	c, err := o.byPublicID(id)
	return c != nil && o.overturned[c.Stamp.Identity], err
}

// digestSize is the length of what a public ID adds to that of its conflict.
const digestSize = 4

// byPublicID returns the conflict that has or had this ID, or nil.
func (o *Open) byPublicID(id []byte) (*record.Conflict, error) {
	return o.conflicts.Get(id[:max(0, len(id)-digestSize)])
}

// publicID tells a conflict from what it was while it showed other sides. So an answer by ID is to what was shown.
func publicID(c *record.Conflict) []byte {
	var digest uint32
	for _, own := range c.Sides {
		digest = crc32.Update(digest+1, crc32.IEEETable, own.Key)
		digest = crc32.Update(digest+1, crc32.IEEETable, own.Data)
	}
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, len(c.ID)+digestSize), c.ID...), digest)
}

// list is show for a conflict that is still open. If its table clashes whole, each side says that its rows go with it.
// A dropped column shows the values that would go with it.
func (o *Open) list(ctx context.Context, c *record.Conflict) (Row, error) {
	stands, overtaken, errStands := o.asItStands(ctx, c)
	kept, err := o.asChecked().asKept(ctx, c)
	left, errLeft := o.isOverRowThatLeft(c)
	if err := errors.Join(errStands, errLeft, err); err != nil {
		return Row{}, err
	}
	if overtaken {
		stands.Sides[Theirs] = kept.Sides[Theirs]
	} else if kept != c {
		stands = kept
	}
	shown, err := o.withAdditionsByHand(ctx, stands)
	if err != nil {
		return Row{}, err
	}
	row, err := o.show(shown)
	row.Sum, row.Adding = sumOf(stands) // ours has the additions already
	row.Overtaken = overtaken
	row.Left = left
	if row.Adding == record.Included {
		row.Before = cellsOf(c)[Base]
	}
	if !overtaken && moverOf(stands) != Base && stands.Table.HasCounter() && err == nil {
		row.Sum, row.Adding, err = o.showMovedSum(ctx, stands)
	}
	for side, own := range c.Sides {
		if count, known := c.RowsAtStake(Side(side)); known && err == nil {
			text := fmt.Sprintf("%s -- with its own rows (%d) in place of all others", own.Data, count)
			row.Values[record.KindColumn+1+side] = value.Text(text)
		}
	}
	if err == nil {
		err = o.showDrop(ctx, c, row)
	}
	return row, err
}

// showDrop adds to the side that has what the other has dropped: whether it lacks work, and a column's new values.
func (o *Open) showDrop(ctx context.Context, c *record.Conflict, row Row) error {
	var notes string
	line, err := o.dropsHeldWork(ctx, c)
	if line != nil {
		notes = withoutHeldWork
	}
	if keeperOfColumn(c) != Base && err == nil {
		var stake string
		stake, err = o.asChecked().describeStake(ctx, c)
		notes += stake
	}
	if notes != "" {
		keeper := keeperOf(c.Sides)
		row.Values[record.KindColumn+1+int(keeper)] = value.Text(string(c.Sides[keeper].Data) + notes)
	}
	return err
}

func (o *Open) isOverRowThatLeft(c *record.Conflict) (bool, error) {
	if c.Kind != record.Delete && c.Kind != record.ForeignKey || len(o.Parents) == 0 || o.Sources[c.Source].Theirs.Commit.IsZero() {
		return false, nil
	}
	if o.left[c.Source] == nil {
		sides, err := o.graph.LoadAll([]chunk.Hash{o.Parents[0], o.Sources[c.Source].Theirs.Commit})
		if err != nil {
			return false, err
		}
		bases, err := o.graph.Ancestry(sides[0]).Bases(sides[1])
		if err != nil {
			return false, err
		}
		o.left = maps.Collect(maps.All(o.left))
		o.left[c.Source] = o.graph.LeftRows(bases, sides...)
	}
	return c.IsOverRowThatLeft(o.left[c.Source], o.asChecked().editor)
}

// show returns a conflict as people see it.
func (o *Open) show(c *record.Conflict) (row Row, err error) {
	var rowKey, column value.Value
	if c.Key != nil {
		text, key, err := rowops.KeyAsJSON(c.Table, c.Key)
		if err != nil {
			return row, err
		}
		rowKey = value.TextBytes(text)
		if !c.Table.Keyless() {
			row.Key = key
		}
	}
	if c.Column >= 0 {
		column = value.Text(c.Table.Columns[c.Column].Name)
	}
	row.ID = publicID(c)
	row.Revised = c.Revision > 0
	row.InDoubt = c.Aspects&record.OfDoubt != 0
	row.NoOneBase = hasUnknownBase(c)
	src := o.Sources[c.Source]
	row.FromFile = len(o.Parents) == 0 && src.Theirs.Commit == src.Base.Commit
	row.Sum, row.Adding = sumOf(c)
	if c.Kind == record.Rule {
		row.Rule = string(c.Sides[Theirs].Key)
	}
	row.Values = append(make([]value.Value, 0, 16), value.Text(o.Sources[c.Source].Name), value.Text(c.TableName()), rowKey, column, value.Text(c.Kind.String()))
	for side, own := range c.Sides {
		row.Absent[side] = own.Data == nil
		v, err := display(c, own)
		if err != nil {
			return row, err
		}
		row.Values = append(row.Values, v)
	}
	row.Values = append(row.Values, optionalText(c.Authors[Ours]), optionalText(c.Authors[Theirs]))
	return row, nil
}

func optionalText(text string) value.Value {
	if text == "" {
		return value.Value{}
	}
	return value.Text(text)
}

// display returns what one side holds: a cell in its own type, a row as a JSON object, or a definition as SQL.
func display(c *record.Conflict, h rowops.Row) (value.Value, error) {
	switch {
	case h.Data == nil:
		return value.Value{}, nil
	case c.Key == nil || c.Kind == record.Tangle:
		return value.TextBytes(h.Data), nil
	case c.InCell():
		return rowops.NullIfUnknown(rowops.DecodeCell(h.Data)), nil
	}
	row, err := rowops.Decode(c.Table, h.Key, h.Data)
	if err != nil {
		return value.Value{}, err
	}
	if c.Column >= 0 {
		return rowops.NullIfUnknown(row[c.Column]), nil
	}
	return value.TextBytes(rowops.RowAsJSON(c.Table, row)), nil
}
