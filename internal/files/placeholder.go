package files

import (
	"sync"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/xlsx"
)

// A placeholder stands in a workbook for a BLOB that no cell can hold. It is read back as the BLOB, wherever its row has gone.

type cellPlace struct {
	key    string
	column int
}

// placeholders returns a function that finds the exported BLOB which some text stands for, or else NULL.
func (s *sheet) placeholders() func(text []byte) (value.Value, error) {
	places := sync.OnceValues(s.readPlaceholders)
	return func(text []byte) (value.Value, error) {
		if s.format != XLSX || !xlsx.IsPlaceholder(text) {
			return value.Value{}, nil
		}
		all, err := places()
		at, ok := all[string(text)]
		if !ok {
			return value.Value{}, err
		}
		row, err := origin.Row(s.layout, s.exported, []byte(at.key))
		if err != nil {
			return value.Value{}, err
		}
		return row[at.column], nil
	}
}

func (s *sheet) readPlaceholders() (map[string]cellPlace, error) {
	places := map[string]cellPlace{}
	row := s.layout.NewRow()
	cursor := s.exported.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return nil, err
		}
		for i := range s.layout.Columns {
			if text, ok := xlsx.Placeholder(row.Column(i)); ok {
				places[text] = cellPlace{string(cursor.Key()), i}
			}
		}
	}
	return places, cursor.Err()
}
