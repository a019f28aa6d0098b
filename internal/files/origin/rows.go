package origin

import (
	"fmt"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Decode returns the values of a stored row, which share its memory, or nil for no cells.
func Decode(l *table.Layout, key, cells []byte) ([]value.Value, error) {
	if cells == nil {
		return nil, nil
	}
	row := l.NewRow()
	if err := row.Reset(key, cells); err != nil {
		return nil, err
	}
	return row.AppendValues(make([]value.Value, 0, len(l.Columns))), nil
}

// Row returns the values of the row with this key, or nil if there is none.
func Row(l *table.Layout, rows tree.Tree, key []byte) ([]value.Value, error) {
	cells, _, err := rows.Get(key)
	if err != nil {
		return nil, err
	}
	return Decode(l, key, cells)
}

// Describe writes a row's first cells for a message.
func Describe(l *table.Layout, row []value.Value) string {
	const most = 6
	var cells []string
	for i, v := range row[:min(len(row), most)] {
		cells = append(cells, l.Columns[i].Name+"="+Show(v))
	}
	if len(row) > most {
		cells = append(cells, "...")
	}
	return "(" + strings.Join(cells, " ") + ")"
}

// Show writes a value for a message, cut short if it is long.
func Show(v value.Value) string {
	const most = 40
	text := value.SpellOut(v.String(), "")
	if len(text) > most {
		return strings.ToValidUTF8(text[:most], "") + "..."
	}
	return text
}

// Credit says who made a commit and when, with the first line of its message.
func Credit(c *history.Commit) string {
	line, _, _ := strings.Cut(c.Message, "\n")
	return fmt.Sprintf("by %s on %s, in %.60q", c.Author, When(c.Time), line)
}
