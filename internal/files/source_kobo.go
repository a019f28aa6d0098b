package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/xlsx"
)

// Kobo numbers the rows of each download from 1, and a repeat's rows name their parents by those numbers. Only a
// submission's _id lasts.
const (
	koboID          = "_id"
	koboIndex       = "_index"
	koboParentIndex = "_parent_index"
	koboParentSheet = "_parent_table_name"
)

// rowNumbers returns those of some headings that Kobo works out again for each download, or copies from a submission.
func (f *feed) rowNumbers(headings []string) []string {
	if !slices.Contains(headings, koboIndex) || !slices.Contains(headings, koboID) && !slices.Contains(headings, koboParentIndex) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(headings), func(heading string) bool {
		return !slices.Contains([]string{koboIndex, koboParentIndex, koboParentSheet}, heading) && (f.name == "" || !strings.HasPrefix(heading, "_submission_"))
	})
}

// openKobo returns the sheets of Kobo's workbook, or nil for any other.
func openKobo(ctx context.Context, in grid.Input) (parts []*part, err error) {
	sheets, err := xlsx.Sheets(in)
	if err != nil || len(sheets) < 2 {
		return nil, err
	}
	// keys has the key of each row by its sheet and its number.
	keys := map[string]map[string]string{}
	for n, sheet := range sheets {
		in.Sheet = sheet
		p := &part{format: XLSX}
		p.file, err = xlsx.Open(in)
		switch {
		case n == 0 && (err != nil || !slices.Contains(p.file.Names, koboID) || !slices.Contains(p.file.Names, koboIndex)):
			return nil, nil
		case n == 0:
			keys[sheet] = map[string]string{}
			err = eachText(ctx, p.file, []string{koboIndex, koboID}, func(_ int64, texts []string) { keys[sheet][texts[0]] = texts[1] })
		case err == nil && !slices.Contains(p.file.Names, koboParentIndex):
			err = errors.New("it is no repeat of the form, since it has no " + koboParentIndex)
		case err == nil:
			p.name = sheet
			keys[sheet], err = p.addKeys(ctx, keys, sheets[0])
		}
		if err != nil {
			return nil, fmt.Errorf("the sheet %s: %w", sheet, err)
		}
		parts = append(parts, p)
	}
	return parts, nil
}

// addKeys gives a repeat two more columns, with keys such as ODK's. It returns the rows' own by their numbers.
func (p *part) addKeys(ctx context.Context, parents map[string]map[string]string, form string) (map[string]string, error) {
	own := map[string]string{}
	added := map[int64][]grid.Cell{}
	siblings := map[string]int{}
	var orphan int64
	err := eachText(ctx, p.file, []string{koboIndex, koboParentSheet, koboParentIndex}, func(line int64, texts []string) { // a workbook is read in order
		sheet := form // whose name is cut short
		if parents[texts[1]] != nil {
			sheet = texts[1]
		}
		parent, found := parents[sheet][texts[2]]
		if !found {
			orphan = cmp.Or(orphan, line)
		}
		siblings[parent]++
		own[texts[0]] = fmt.Sprintf("%s/%s[%d]", parent, p.name, siblings[parent])
		added[line] = []grid.Cell{{Value: value.Text(parent)}, {Value: value.Text(own[texts[0]])}}
	})
	if orphan > 0 {
		return nil, fmt.Errorf("row %d has a %s that no row has", orphan, koboParentIndex)
	}
	sheet := p.file
	p.file = &grid.File{Names: slices.Concat(sheet.Names, []string{parentHeading, keyHeading}), Unit: sheet.Unit, Notes: sheet.Notes}
	p.file.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		return sheet.Scan(ctx, func() grid.Visitor {
			visit := start()
			return func(line int64, cells []grid.Cell) error { return visit(line, slices.Concat(cells, added[line])) }
		})
	}
	return own, err
}
