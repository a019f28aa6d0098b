package xlsx

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

// A candidate is a sheet that is not empty, with its first rows.
type candidate struct {
	sheetEntry
	rows   []grid.Row
	header int
	err    error
}

// Open finds the sheet to read, and its header. That is the sheet that Hints.Sheet names, the one named like the
// table, the only one with the table's columns, or the only one that holds a table at all.
func Open(in grid.Input) (*grid.File, error) {
	w, err := openWorkbook(in.Data)
	if err != nil {
		return nil, err
	}
	c, err := w.choose(in)
	if err != nil {
		return nil, err
	}
	header := c.rows[c.header]
	f := &grid.File{Names: header.Names(), Unit: "row", Notes: grid.SkippedNote(c.rows, c.header, "row")}
	if w.label != "" { // in an export, the spaces around a name are part of it
		for i, cell := range header.Cells {
			f.Names[i] = string(cell.AppendText(nil))
		}
	}
	if len(w.sheets) > 1 && in.Sheet == "" {
		f.Notes = append(f.Notes, setting.Messagef("read the sheet %q; %v chooses another", c.name, setting.Sheet))
	}
	f.ReadLabel(w.label)
	w.hasTypedFormulas = in.TypedFormulas != nil && in.TypedFormulas(f.Names)
	f.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		task := progress.Start(ctx, "reading "+in.Table, progress.Rows, 0)
		defer task.End()
		defer func() { f.Sums = w.sums }()
		visit := start()
		return w.scan(c.part, header.Line, func(line int64, cells []grid.Cell) error {
			if len(cells) > len(f.Names) {
				return fmt.Errorf("cell %s%d holds something, but its column has no heading", columnName(len(cells)-1), line)
			}
			cells = append(cells, make([]grid.Cell, len(f.Names)-len(cells))...)
			grid.ClearNullRow(cells)
			f.HasPercents = f.HasPercents || slices.ContainsFunc(cells, func(c grid.Cell) bool { return c.IsPercent })
			task.Add(1)
			return errors.Join(visit(line, cells), ctx.Err())
		})
	}
	in.Bound(f)
	return f, nil
}

// Sheets returns the names of a workbook's sheets, in order.
func Sheets(in grid.Input) ([]string, error) {
	w, err := openWorkbook(in.Data)
	if err != nil {
		return nil, err
	}
	return w.sheetNames(), nil
}

func (w *workbook) sheetNames() (names []string) {
	for _, s := range w.sheets {
		names = append(names, s.name)
	}
	return names
}

func (w *workbook) choose(in grid.Input) (*candidate, error) {
	names := w.sheetNames()
	if at := in.NamedSheet(names); at >= 0 {
		c := w.sample(in, w.sheets[at])
		return c, c.err
	}
	var best *candidate
	most, ties := 0, 0
	for _, s := range w.sheets {
		if !s.visible || in.Sheet != "" {
			continue
		}
		c := w.sample(in, s)
		if score := c.score(in); score > most {
			best, most = c, score
			ties = 0
		} else if score == most {
			ties++
		}
	}
	if best != nil && ties == 0 {
		return best, best.err
	}
	if best == nil && in.Sheet == "" {
		names = nil
	}
	return nil, in.WhichSheet("sheets", names)
}

// score ranks a sheet with the table's columns over any other table, that over notes, and those over nothing.
func (c *candidate) score(in grid.Input) int {
	switch {
	case errors.Is(c.err, grid.ErrEmpty):
		return 0
	case c.header >= len(c.rows):
		return 2
	case in.Matches(c.rows[c.header]) > 0:
		return 3
	case c.rows[c.header].Filled() > 1:
		return 2
	default:
		return 1
	}
}

func (w *workbook) sample(in grid.Input, s sheetEntry) *candidate {
	c := &candidate{sheetEntry: s}
	enough := errors.New("enough")
	var size int
	c.err = w.scan(s.part, -1, func(line int64, cells []grid.Cell) error {
		if line >= in.HeaderLine {
			c.rows = append(c.rows, grid.Clone(line, cells))
			for i := range cells {
				size += len(cells[i].Bytes())
			}
		}
		if len(c.rows) == grid.SampleRows || size > maxPart {
			return enough
		}
		return nil
	})
	if c.err == nil || errors.Is(c.err, enough) {
		padRows(c.rows)
		c.header, c.err = in.FindHeader(c.rows, "row")
	}
	return c
}

// padRows makes all rows as wide as the widest, as they are on the screen.
func padRows(rows []grid.Row) {
	width := 0
	for _, r := range rows {
		width = max(width, len(r.Cells))
	}
	for i, r := range rows {
		rows[i].Cells = append(r.Cells, make([]grid.Cell, width-len(r.Cells))...)
	}
}
