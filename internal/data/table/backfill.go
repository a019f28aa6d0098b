package table

import (
	"encoding/hex"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// What ADD COLUMN puts in the rows that are there is nobody's edit. A merge must be able to tell that later, so it is
// the column's Fill, or its Backfill, or else a UUID that follows from the row's key.

// DerivedUUID returns a UUID that is the same on every machine for the same bytes.
func DerivedUUID(from []byte) value.Value {
	sum := chunk.Sum(from)
	sum[6] = sum[6]&0x0f | 0x80 // version 8, for UUIDs made in a way of one's own
	sum[8] = sum[8]&0x3f | 0x80
	id, _ := value.Type{Kind: value.KindUUID}.Coerce(value.Text(hex.EncodeToString(sum[:16]))) // 32 digits always fit
	return id
}

// BackfillUUID returns what ADD COLUMN gives the row with a key if the default is uuid().
func (c *Column) BackfillUUID(key []byte) value.Value {
	return DerivedUUID(append([]byte(c.ID), key...))
}

// IsBackfill reports whether v is what ADD COLUMN gave the row with a key, if that was not the present Fill.
func (c *Column) IsBackfill(key []byte, v value.Value) bool {
	is := func(given value.Value) bool {
		fitted, err := c.Type.Coerce(given)
		return err == nil && fitted.Equal(v)
	}
	var scratch []byte
	return len(c.Backfill) > 0 && value.CellSize(c.Backfill) == len(c.Backfill) && is(value.DecodeCell(c.Backfill, &scratch)) ||
		is(c.BackfillUUID(key))
}

// LateDefault returns the value of a default that is not constant, for a row that was written without knowing of the
// column. Chance is drawn from the row's key, and the clock stands where it did for ADD COLUMN.
func (env *Env) LateDefault(c *Column, key []byte) value.Value {
	if env.DrawDefault != nil {
		if v, err := env.DrawDefault(c, key); err == nil {
			return v
		}
	}
	if len(c.Backfill) == 0 {
		return value.Value{}
	}
	v, _ := c.Type.Coerce(value.DecodeCell(c.Backfill, new([]byte))) // what no longer fits the type is NULL
	return v
}
