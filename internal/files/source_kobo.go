package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"regexp"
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
	koboUUID        = "_uuid"
	koboIndex       = "_index"
	koboParentIndex = "_parent_index"
	koboParentSheet = "_parent_table_name"
	koboSubmission  = "_submission__id"
)

// isKoboSheet reports whether some headings are those of a form or a repeat in Kobo's workbook.
func isKoboSheet(headings []string) bool {
	return slices.Contains(headings, koboIndex) && (slices.Contains(headings, koboID) || slices.Contains(headings, koboParentIndex))
}

// hasTypedFormulas is grid.Input's TypedFormulas. Kobo writes an answer that starts with = as a formula.
func (im *importer) hasTypedFormulas(headings []string) bool {
	return im.feed != nil && isKoboSheet(headings)
}

// isKoboForm reports whether they are those of the form itself, in any format.
func isKoboForm(headings []string) bool {
	return slices.Contains(headings, koboID) && (slices.Contains(headings, koboIndex) || slices.Contains(headings, koboUUID))
}

// rowNumbers returns those of some headings that Kobo works out again for each download, or copies from a submission.
func (f *feed) rowNumbers(headings []string) []string {
	if !isKoboSheet(headings) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(headings), func(heading string) bool {
		return !slices.Contains([]string{koboIndex, koboParentIndex, koboParentSheet}, heading) && (f.name == "" || !strings.HasPrefix(heading, "_submission_"))
	})
}

// koboSheetName returns what Kobo calls the sheet of a repeat.
func koboSheetName(repeat string) string {
	const longest, dots = 31, "..."
	if letters := []rune(repeat); len(letters) > longest {
		return string(letters[:longest-len(dots)]) + dots
	}
	return repeat
}

// numberedSheet matches the name that Kobo gives the second of two sheets whose names it has cut to the same. Which one that
// is depends on their rows.
var numberedSheet = regexp.MustCompile(`\.\.\. \(\d+\)$`)

// sharesName reports whether a sheet is one of those, among some sheets.
func sharesName(sheet string, all iter.Seq[string]) bool {
	for other := range all {
		if numberedSheet.MatchString(other) && strings.Contains(sheet, "...") && strings.HasPrefix(sheet, numberedSheet.ReplaceAllString(other, "")) {
			return true
		}
	}
	return false
}

// askSwappedSheets returns a Question if such a sheet does more than add rows, since it may be the other repeat's.
func (im *importer) askSwappedSheets(_ context.Context, d *draft) error {
	f := im.feed
	if f == nil || d.Changed+d.Deleted == 0 || f.source.hasAnswer(answerSameSheets) || !f.sharesName && !sharesName(f.name, maps.Keys(f.source.pasts)) {
		return nil
	}
	return &Question{
		Kind: AskRepeat,
		Why: "Kobo has cut the names of two repeats to one, and this sheet lacks rows that it had, so the two may have changed places: " +
			"if so, give those repeats shorter names in the form",
		Choices: []Choice{f.source.choice("Each sheet is the same repeat as before", answerSameSheets)},
	}
}

// openKobo returns the parts of Kobo's workbook, or nil for any other, and for a form that has never had a repeat.
func (j *sourceImport) openKobo(ctx context.Context, in grid.Input) ([]*part, error) {
	sheets, err := xlsx.Sheets(in)
	if err != nil || len(sheets) == 0 || len(sheets) < 2 && len(j.pasts) < 2 {
		return nil, err
	}
	form, _ := openKoboSheet(in, sheets[0]) // an error comes up again when it is opened as any other workbook
	if form == nil || !slices.Contains(form.Names, koboID) || !slices.Contains(form.Names, koboIndex) {
		return nil, nil
	}
	// keys has the key of each row by its repeat and its number.
	keys := map[string]map[string]string{"": {}}
	if err := eachText(ctx, form, []string{koboIndex, koboID}, func(_ int64, texts []string) { keys[""][texts[0]] = texts[1] }); err != nil {
		return nil, fmt.Errorf("the sheet %s: %w", sheets[0], err)
	}
	parts := []*part{{file: form, format: XLSX}}
	for _, sheet := range sheets[1:] {
		keys[sheet] = map[string]string{}
		parts = append(parts, &part{name: sheet, format: XLSX})
	}
	for _, p := range parts[1:] {
		if err := p.openRepeat(ctx, in, keys); err != nil {
			return nil, fmt.Errorf("the sheet %s: %w", p.name, err)
		}
	}
	return append(parts, j.missingRepeats(sheets[1:])...), nil
}

// openKoboSheet leaves out the row of HXL hashtags that Kobo may write under the headings.
func openKoboSheet(in grid.Input, sheet string) (*grid.File, error) {
	in.Sheet = sheet
	file, err := xlsx.Open(in)
	if err != nil {
		return nil, err
	}
	isAnswer := func(cell grid.Cell) bool { return !cell.Blank() && !hashtag.Match(cell.Bytes()) }
	file.Scan = onlyRows(file, func(cells []grid.Cell) bool { return slices.ContainsFunc(cells, isAnswer) }).Scan
	return file, nil
}

func (p *part) openRepeat(ctx context.Context, in grid.Input, keys map[string]map[string]string) (err error) {
	if p.file, err = openKoboSheet(in, p.name); err != nil {
		return err
	}
	if !slices.Contains(p.file.Names, koboParentIndex) {
		return errors.New("it is no repeat of the form, since it has no " + koboParentIndex)
	}
	p.sharesName = sharesName(p.name, maps.Keys(keys))
	return p.addKeys(ctx, keys)
}

// missingRepeats returns an empty part for each repeat that only earlier downloads had a sheet for.
func (j *sourceImport) missingRepeats(sheets []string) (parts []*part) {
	for _, name := range slices.Sorted(maps.Keys(j.pasts)) {
		switch {
		case name == "" || slices.Contains(sheets, name):
		case j.isRetired(name):
			j.retired = append(j.retired, name)
		default:
			file := &grid.File{Names: []string{parentHeading, keyHeading}, Scan: func(context.Context, func() grid.Visitor) error { return nil }}
			parts = append(parts, &part{name: name, file: file, format: XLSX, isMissing: true})
		}
	}
	return parts
}

// askMissingRepeat returns a Question if a repeat has no rows any more, since it may have left the form or the export.
// That its submissions were edited too says nothing of which.
func (im *importer) askMissingRepeat(_ context.Context, d *draft) error {
	f := im.feed
	if f == nil || f.name == "" || !f.isEmpty || d.Deleted == 0 || f.source.hasAnswer(answerEmptied(f.name)) {
		return nil
	}
	rows := fmt.Sprintf("%d rows", d.Deleted)
	if d.Deleted == 1 {
		rows = "a row"
	}
	why := fmt.Sprintf("the download has no rows of %s any more, which had %s", f.name, rows)
	if f.isMissing {
		why = fmt.Sprintf("the workbook has no sheet %s any more, which had %s", f.name, rows)
	}
	return &Question{Kind: AskRepeat, Why: why, Choices: []Choice{
		f.source.choice("The repeat has left the form or the export, and its rows stay", answerRetired(f.name)),
		f.source.choice("Those rows were deleted", answerEmptied(f.name)),
	}}
}

// addKeys gives a repeat two more columns, with keys such as ODK's. It adds its rows' own to keys.
func (p *part) addKeys(ctx context.Context, keys map[string]map[string]string) error {
	added := map[int64][]grid.Cell{}
	siblings := map[string]int{}
	var orphan int64
	var parentSheet string
	headings := []string{koboIndex, koboParentSheet, koboParentIndex, koboSubmission}
	err := eachText(ctx, p.file, headings, func(line int64, texts []string) { // a workbook is read in order
		parentSheet = koboSheetName(texts[1])
		parents, isNested := keys[parentSheet]
		if !isNested {
			parents = keys[""]
		}
		parent, found := parents[texts[2]]
		if submission, _, _ := strings.Cut(parent, "/"); !found || texts[3] != "" && texts[3] != submission {
			orphan = cmp.Or(orphan, line)
		}
		siblings[parent]++
		key := fmt.Sprintf("%s/%s[%d]", parent, p.name, siblings[parent])
		keys[p.name][texts[0]] = key
		added[line] = []grid.Cell{{Value: value.Text(parent)}, {Value: value.Text(key)}}
	})
	if sharesName(parentSheet, maps.Keys(keys)) {
		return errors.New("its parent is one of two repeats whose names were cut to one: give those shorter names in the form")
	}
	if orphan > 0 {
		return fmt.Errorf("row %d has a %s that no row of its submission has", orphan, koboParentIndex)
	}
	sheet := p.file
	p.file = &grid.File{Names: slices.Concat(sheet.Names, []string{parentHeading, keyHeading}), Unit: sheet.Unit, Notes: sheet.Notes}
	p.file.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		return sheet.Scan(ctx, func() grid.Visitor {
			visit := start()
			return func(line int64, cells []grid.Cell) error { return visit(line, slices.Concat(cells, added[line])) }
		})
	}
	return err
}
