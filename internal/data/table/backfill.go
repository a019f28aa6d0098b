package table

import (
	"bytes"
	"encoding/hex"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// What ADD COLUMN puts in the rows that are there is nobody's edit. A merge must be able to work it out later, so it is
// the column's Fill, or its Backfill, or else it follows from the row's ID.

// DerivedUUID returns a UUID that is the same on every machine for the same bytes.
func DerivedUUID(from []byte) value.Value {
	sum := chunk.Sum(from)
	sum[6] = sum[6]&0x0f | 0x80 // version 8, for UUIDs made in a way of one's own
	sum[8] = sum[8]&0x3f | 0x80
	id, _ := value.Type{Kind: value.KindUUID}.Coerce(value.Text(hex.EncodeToString(sum[:16]))) // 32 digits always fit
	return id
}

// IsDerivedUUID reports whether a value is of the version that DerivedUUID makes, and uuid() doesn't.
func IsDerivedUUID(v value.Value) bool {
	id, err := value.Type{Kind: value.KindUUID}.Coerce(v)
	return err == nil && !id.IsNull() && id.AppendText(nil)[len("00000000-0000-")] == '8'
}

// BackfillUUID returns what ADD COLUMN gives a row if the default is uuid(). Of its cells, only the mark counts.
func (c *Column) BackfillUUID(key, cells []byte) value.Value {
	return DerivedUUID(append([]byte(c.ID), seedOf(key, cells)...))
}

// seedOf returns a row's ID as bytes. For a row without a mark that is its key, from which earlier releases drew.
func seedOf(key, cells []byte) []byte {
	id := IDOf(key, cells)
	return id.Birth.AppendMark([]byte(id.First))
}

// HasLateDefault reports whether the column's default is not constant.
func (c *Column) HasLateDefault() bool { return c.Default != "" && len(c.Fill) == 0 }

// DefaultsToUUID reports whether the column's default is uuid() and no more.
func (c *Column) DefaultsToUUID() bool {
	return strings.EqualFold(strings.Trim(c.Default, "() "), "uuid")
}

// LateDefault returns a row's value in a column that its version lacks, where that may not be the Fill. Chance is drawn from
// the row's ID, the clock stands where it did for ADD COLUMN, and a constant is the one that the column was added with.
func (env *Env) LateDefault(c *Column, key, cells []byte) value.Value {
	if c.DefaultsToUUID() {
		v, _ := c.Type.Coerce(c.BackfillUUID(key, cells)) // what doesn't fit the type is NULL
		return v
	}
	if env.DrawDefault != nil && c.HasLateDefault() {
		if v, err := env.DrawDefault(c, seedOf(key, cells)); err == nil {
			return v
		}
	}
	return c.Backfilled()
}

// Backfilled returns what ADD COLUMN gave the rows that were there, unless it drew their values by chance.
func (c *Column) Backfilled() value.Value {
	v, _ := c.Type.Coerce(value.DecodeCell(c.backfillCell(), new([]byte))) // what no longer fits the type is NULL
	return v
}

// KeepBackfill is for a column that has been given another default. It keeps what ADD COLUMN gave the rows.
func (c *Column) KeepBackfill(was Column) {
	if c.Backfill = was.backfillCell(); bytes.Equal(c.Backfill, c.fillCell()) {
		c.Backfill = nil
	}
}

func (c *Column) backfillCell() []byte {
	if len(c.Backfill) == 0 {
		return c.fillCell()
	}
	return c.Backfill
}

func (c *Column) fillCell() []byte {
	if len(c.Fill) == 0 {
		return []byte(value.NullCell)
	}
	return c.Fill
}
