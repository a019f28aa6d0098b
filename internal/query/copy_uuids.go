package query

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// newUUIDColumns returns the columns for derived.
func (c *copying) newUUIDColumns(sources []int) (columns []int) {
	for i, source := range table.MatchColumns(c.from, c.to) {
		if source < 0 && sources[i] < 0 && c.to.Columns[i].DefaultsToUUID() && !c.to.InKey(i) {
			columns = append(columns, i)
		}
	}
	return columns
}

// deriveUUIDs gives a row the UUIDs that ADD COLUMN would, which a merge can tell from edits. One whose key isn't known yet
// keeps its random ones.
func (c *copying) deriveUUIDs(row, source []value.Value) {
	if c == nil || len(c.derived) == 0 {
		return
	}
	key := c.keyFor(row, source)
	for n := 0; n < len(c.derived) && len(key) > 0; n++ {
		i := c.derived[n]
		row[i] = c.to.Columns[i].BackfillUUID(key)
	}
}

// keyFor returns the key that a row will have in the copy, or nil if that can't be told.
func (c *copying) keyFor(row, source []value.Value) []byte {
	if c.keepsKeys {
		return source[c.keyColumn].Bytes()
	}
	fitted := slices.Clone(row)
	for _, i := range c.to.KeyColumns {
		v, err := c.to.Columns[i].Type.Coerce(row[i])
		if err != nil || v.IsNull() {
			return nil
		}
		fitted[i] = v
	}
	if key, err := c.to.AppendKey(nil, fitted); err == nil && !c.to.Keyless() {
		return key
	}
	return nil
}
