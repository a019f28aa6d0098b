package history

import (
	"bytes"

	"tabletrail/internal/data/table"
)

// WithCascade returns the fields with a record that the deletion of a parent has written in a link's child.
func (fields Fields) WithCascade(link *table.Link) Fields {
	return fields.WithOnce(Field{Tag: TagCascaded, Table: link.Child.ID, Bytes: []byte(link.OnDelete)})
}

// OnlyDeletes reports whether such a record is of CASCADE, and not of SET NULL or SET DEFAULT. In format 4 more follows the action.
func (f Field) OnlyDeletes() bool { return bytes.HasPrefix(f.Bytes, []byte("CASCADE")) }
