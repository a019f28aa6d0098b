package files

import (
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/respell"
)

// findWordColumns serves wordColumns. A row that can't be read proves nothing, so the search ends there.
func (s *sheet) findWordColumns() map[int]bool {
	columns := map[int]bool{}
	cursor := s.exported.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		row, err := origin.Decode(s.layout, cursor.Key(), cursor.Value())
		if err != nil {
			break
		}
		for i, v := range row {
			columns[i] = columns[i] || respell.IsNoNumber(v)
		}
	}
	return columns
}
