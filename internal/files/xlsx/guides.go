package xlsx

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf16"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/files/grid"
)

// listsSheet is hidden, and has a column of choices for each reference that offers some.
const listsSheet = "trail_lists"

// addGuides has a column show its description while a cell of it is selected, and offer its choices. It refuses nothing that is
// typed, since the import does that by the tables as they are then.
func addGuides(file *excelize.File, sheet string, guides []grid.Guide) error {
	const longestPrompt = 255
	for i, guide := range guides {
		choices := slices.DeleteFunc(slices.Clone(guide.Choices), func(code string) bool { // a spreadsheet would run such a one when it is picked
			return code == "" || len(code) > longestPrompt || strings.ContainsAny(code[:1], "=+-@")
		})
		if guide.Text == "" && len(choices) == 0 {
			continue
		}
		letters := columnName(i)
		v := excelize.NewDataValidation(true)
		v.Sqref = fmt.Sprintf("%s1:%[1]s%d", letters, excelize.TotalRows)
		if units := utf16.Encode([]rune(guide.Text)); len(units) > 0 {
			v.SetInput("", string(utf16.Decode(units[:min(len(units), longestPrompt)])))
		}
		if len(choices) > 0 {
			if err := addList(file, letters, choices); err != nil {
				return err
			}
			v.SetSqrefDropList(fmt.Sprintf("%s!$%s$1:$%[2]s$%d", listsSheet, letters, len(choices)))
		}
		if err := file.AddDataValidation(sheet, v); err != nil {
			return err
		}
	}
	return nil
}

func addList(file *excelize.File, letters string, choices []string) error {
	if _, err := file.NewSheet(listsSheet); err != nil { // it may be there
		return err
	}
	if err := file.SetSheetCol(listsSheet, letters+"1", &choices); err != nil {
		return err
	}
	return file.SetSheetVisible(listsSheet, false)
}
