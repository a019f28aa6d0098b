package conflict

import (
	"bytes"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A Withheld is a new row of theirs that waits in a delete conflict, because it looks like the row that they removed. It
// may be another row altogether. The tables never had it, so FatesBetween can't see it go.
type Withheld struct{ conflict *record.Conflict }

// Withheld returns the row that waits in a conflict row, if one does. Call it before Settle.
func (o *Open) Withheld(id []byte) (_ Withheld, ok bool, err error) {
	if !record.MayBeDelete(id[:max(0, len(id)-digestSize)]) {
		return Withheld{}, false, nil
	}
	c, err := o.byPublicID(id)
	if c == nil || c.Kind != record.Delete || c.OverTrackedRow() || c.Sides[Ours].Equal(c.Sides[Base]) {
		return Withheld{}, false, err
	}
	key := c.Sides[Theirs].Key
	return Withheld{c}, key != nil && !bytes.Equal(key, c.Key) && !bytes.Equal(key, c.Sides[Ours].Key), nil
}

// Dropped names those of some withheld rows that are now neither in the tables nor in a conflict row.
func (o *Open) Dropped(withheld []Withheld, data table.Snapshot) (names []RowName, err error) {
	converters := rowops.NewConverters(data.Catalog)
	for _, w := range withheld {
		open, err := o.conflicts.Get(w.conflict.ID)
		if err != nil {
			return nil, err
		}
		c, ok := w.conflict.In(converters)
		if open != nil || !ok {
			continue
		}
		_, kept, err := data.At(data.Catalog.Position(c.Table.Name)).Rows.Get(c.Sides[Theirs].Key)
		if err != nil {
			return nil, err
		}
		if kept {
			continue
		}
		key, _, err := rowops.KeyAsJSON(c.Table, c.Sides[Theirs].Key)
		if err != nil {
			return nil, err
		}
		names = append(names, RowName{c.Table.Name, key})
	}
	return names, nil
}
