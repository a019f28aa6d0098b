package history

import (
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/wire"
)

// A Save says that an export came back to a table with edits.
//
//	the import's ID | whether the commit hides some of its edits | 1, only if it has other work
type Save struct {
	Table  table.ID
	Import string
	// HidesEdits says that the commit's diff may not show one of the file's edits, since it was taken back before.
	HidesEdits bool
	// HasOtherWork says that the commit's diff of the table may have more than the file's edits.
	HasOtherWork bool
}

// Field returns the field that records the save.
func (s Save) Field() Field {
	var w wire.Writer
	w.Text(s.Import)
	w.Bool(s.HidesEdits)
	if s.HasOtherWork {
		w.Bool(true)
	}
	return Field{Tag: TagSave, Table: s.Table, Bytes: w}
}

// Saves returns those that the fields record, in order.
func (fields Fields) Saves() (saves []Save, err error) {
	for _, f := range fields.Tagged(TagSave) {
		r := wire.NewReader(f.Bytes)
		saves = append(saves, Save{Table: f.Table, Import: r.Text(), HidesEdits: r.Bool(), HasOtherWork: r.More() && r.Bool()})
		if err := r.End("the record of an export that came back"); err != nil {
			return nil, err
		}
	}
	return saves, nil
}
