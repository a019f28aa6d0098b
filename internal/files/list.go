package files

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"tabletrail/internal/files/grid"
)

// A ListRow is the text of one row of a small sheet, by heading in lower case.
type ListRow struct {
	Line  int64
	Cells map[string]string
}

// ReadList reads a small sheet of any format as text, and stores none of it. It passes over blank rows.
func ReadList(ctx context.Context, name string, content []byte, mostRows int, tempDir string) ([]ListRow, error) {
	data := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	format, err := formatToRead("", name, data)
	if err != nil {
		return nil, err
	}
	file, done, err := format.open(ctx, grid.Input{Data: data, Path: name, TempDir: tempDir, Known: func(string) bool { return false }})
	if err != nil {
		return nil, err
	}
	defer done()
	var mu sync.Mutex
	rows := map[int64]ListRow{}
	visit := func(line int64, cells []grid.Cell) error {
		if grid.BlankRow(cells) {
			return nil
		}
		row := ListRow{Line: line, Cells: map[string]string{}}
		for i, cell := range cells {
			row.Cells[strings.ToLower(strings.TrimSpace(file.Names[i]))] = strings.TrimSpace(string(cell.AppendText(nil)))
		}
		mu.Lock()
		defer mu.Unlock()
		rows[line] = row
		if len(rows) > mostRows {
			return fmt.Errorf("the list has more than %d rows", mostRows)
		}
		return nil
	}
	if err := file.Scan(ctx, func() grid.Visitor { return visit }); err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Values(rows), func(a, b ListRow) int { return int(a.Line - b.Line) }), nil
}
