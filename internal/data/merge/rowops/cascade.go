package rowops

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Cascades reports whether a foreign key's children follow their parent when it changes.
func Cascades(link *table.Link) bool { return link.OnUpdate == "CASCADE" && link.Broken == nil }

// TargetsOf returns the values by which a link refers to a row, before and after a change. Nil is for no row.
func TargetsOf(link *table.Link, parent Change) (was, now []value.Value, err error) {
	if was, err = targetOf(link, parent.Was); err != nil {
		return nil, nil, err
	}
	now, err = targetOf(link, parent.Now)
	return was, now, err
}

func targetOf(link *table.Link, parent Row) ([]value.Value, error) {
	row, err := Decode(link.Target, parent.Key, parent.Data)
	if row == nil {
		return nil, err
	}
	return Pick(row, link.TargetColumns), nil
}

// WithReference returns a child that refers to other values. If they don't fit it, it stays as it is.
func WithReference(link *table.Link, child Row, parent []value.Value) (Row, error) {
	values := make([]value.Value, len(parent))
	for n, i := range link.ChildColumns {
		fitted, mismatch := link.Child.Columns[i].Type.Coerce(parent[n])
		if fits := mismatch == nil && !fitted.IsNull(); !fits {
			return child, nil
		}
		values[n] = fitted
	}
	row := link.Child.NewRow()
	if err := row.Reset(child.Key, child.Data); err != nil {
		return child, err
	}
	key, cells := row.AppendChanged(nil, nil, link.ChildColumns, values)
	if len(key) > tree.MaxKeySize || len(cells) > table.MaxRowSize {
		return child, nil
	}
	return Row{key, cells}, nil
}

// A Change is a row before and after a change that may include its key.
type Change struct{ Was, Now Row }

// ParentKey returns the key of the parent that has these values in a link's columns, or nil if there can be none.
// The link must refer to all of the parent's key.
func ParentKey(link *table.Link, values []value.Value) (key []byte) {
	for _, i := range link.Target.KeyColumns {
		v, _ := link.Target.Columns[i].Type.Coerce(values[slices.Index(link.TargetColumns, i)]) // NULL if it doesn't fit
		if v.IsNull() {
			return nil
		}
		key = value.AppendKey(key, v)
	}
	return key
}
