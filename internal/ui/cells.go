package ui

import (
	"encoding/hex"
	"fmt"
	"unicode/utf8"

	"tabletrail"
)

// A cell is a value as a file would hold it, or nil for NULL.
type cell = *string

// How many bytes of a value are sent for a grid, and for a closer look.
const (
	gridBytes   = 240
	detailBytes = 20_000
)

func cellOf(v tabletrail.Value) cell {
	if v.IsNull() {
		return nil
	}
	return new(v.Text())
}

// clip is cellOf, but ends a value of more than limit bytes with an ellipsis.
func clip(v tabletrail.Value, limit int) cell {
	switch {
	case !tooLong(v, limit):
		return cellOf(v)
	case v.Class() == tabletrail.ClassBlob:
		return new(hex.EncodeToString(v.Bytes()[:limit]) + "…")
	default:
		return clipText(v.Bytes(), limit)
	}
}

func clipText(text []byte, limit int) cell {
	if len(text) <= limit {
		return new(string(text))
	}
	for limit > 0 && !utf8.RuneStart(text[limit]) {
		limit--
	}
	return new(string(text[:limit]) + "…")
}

func hasBytes(v tabletrail.Value) bool {
	return v.Class() == tabletrail.ClassText || v.Class() == tabletrail.ClassBlob
}

// tooLong is false for a FILE cell, which the page must have whole to show its file, and for a sealed one.
func tooLong(v tabletrail.Value, limit int) bool {
	const longestFileCell = 1000
	if !hasBytes(v) || len(v.Bytes()) <= limit || v.IsSealed() {
		return false
	}
	if len(v.Bytes()) > longestFileCell {
		return true
	}
	_, isFile := v.File()
	return !isFile
}

func clipAll(values []tabletrail.Value, limit int) (cells []cell) {
	for _, v := range values {
		cells = append(cells, clip(v, limit))
	}
	return cells
}

func sameCell(a, b cell) bool { return a == b || a != nil && b != nil && *a == *b }

// A column is what the page knows of one.
type column struct {
	// ID stays through renames. Only a grid's columns have one.
	ID   string `json:"id,omitempty"`
	Name string `json:"name"`
	Type string `json:"type"`
	Key  bool   `json:"key"`
	// Required means that it can't be NULL, and Default says what a new row gets if it is left out.
	Required bool   `json:"required"`
	Default  string `json:"default"`
	Indexed  bool   `json:"indexed"`
	// Choices are the only values that it may have, if a CHECK lists them.
	Choices     []string `json:"choices,omitempty"`
	Description string   `json:"description,omitempty"`
	Unit        string   `json:"unit,omitempty"`
	Hidden      bool     `json:"hidden,omitempty"`
}

func columnsOf(declared []tabletrail.Column) (columns []column) {
	for _, c := range declared {
		if c.AutoKey && c.Default == "" {
			c.Default = "a new number"
		}
		columns = append(columns, column{Name: c.Name, Type: c.Type, Key: c.Key, Required: c.NotNull, Default: c.Default, Indexed: c.Indexed,
			Description: c.Description, Unit: c.Unit, Hidden: c.Hidden})
	}
	return columns
}

// A rowRef names a row by its ID, which the page calls its key.
type rowRef struct {
	Table string
	Key   tabletrail.RowID
}

// find returns the row in the working set, and its table. The error wraps ErrStale if it is gone.
func (ref rowRef) find(state *tabletrail.State) (*tabletrail.Table, *tabletrail.Row, error) {
	t, err := state.Working().Table(ref.Table)
	if err != nil {
		return nil, nil, err
	}
	row, err := t.Row(ref.Key)
	if err == nil && row == nil {
		err = fmt.Errorf("the row was deleted or given another key meanwhile, so %w", tabletrail.ErrStale)
	}
	return t, row, err
}
