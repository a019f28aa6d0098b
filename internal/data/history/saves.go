package history

import (
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/wire"
)

// A Save says that an export came back to a table, with edits or without.
//
//	the import's ID | the export's ID | microseconds since 1970 | whether the commit hides some of its edits
type Save struct {
	Table          table.ID
	Import, Export string
	// At is when it was imported, by that laptop's clock.
	At int64
	// HidesEdits says that the commit's diff may not show one of the file's edits, since it was taken back before.
	HidesEdits bool
}

// Field returns the field that records the save.
func (s Save) Field() Field {
	var w wire.Writer
	w.Text(s.Import)
	w.Text(s.Export)
	w.Int(s.At)
	w.Bool(s.HidesEdits)
	return Field{Tag: TagSave, Table: s.Table, Bytes: w}
}

// Saves returns those that the fields record, in order.
func (fields Fields) Saves() (saves []Save, err error) {
	for _, f := range fields.Tagged(TagSave) {
		r := wire.NewReader(f.Bytes)
		saves = append(saves, Save{Table: f.Table, Import: r.Text(), Export: r.Text(), At: r.Int(), HidesEdits: r.Bool()})
		if err := r.End("the record of an export that came back"); err != nil {
			return nil, err
		}
	}
	return saves, nil
}

// MayPrecede reports whether another file may be a later save of this one.
func (s Save) MayPrecede(other Save) bool {
	return s.Table == other.Table && s.Export == other.Export && s.Import != other.Import && s.At <= other.At
}
