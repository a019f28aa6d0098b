package rowops

import (
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/table"
)

// Resemblances returns texts, the most telling first, one of which two rows share if they are equal outside one key
// column. In a table without a key they share one if they are equal, or equal outside any one column.
func Resemblances(l *table.Layout, row *table.Row) (texts []string) {
	columns := l.KeyColumns
	if l.Keyless() {
		texts = append(texts, textWithout(row, len(l.Columns), len(l.Columns)))
		if len(l.Columns) > 1 {
			columns = CellColumns(l)
		}
	}
	for _, left := range slices.Backward(columns) {
		texts = append(texts, textWithout(row, len(l.Columns), left))
	}
	return texts
}

func textWithout(row *table.Row, columns, left int) string {
	text := binary.AppendUvarint(nil, uint64(left)+1)
	for i := range columns {
		if i != left {
			text = append(binary.AppendUvarint(text, uint64(len(row.Raw(i)))), row.Raw(i)...)
		}
	}
	return string(text)
}
