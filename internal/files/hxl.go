package files

import (
	"regexp"

	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

// hashtag matches a cell of the Humanitarian Exchange Language, such as #adm1+name.
var hashtag = regexp.MustCompile(`^\s*#[a-zA-Z]\w*(\s*\+\w+)*\s*$`)

// lastHashtagLine is as far down as that standard lets the row of hashtags be.
const lastHashtagLine = 25

// refuseHashtags refuses the row that describes the columns in a humanitarian export.
func (s *sheet) refuseHashtags(line int64, cells []grid.Cell) error {
	if line > lastHashtagLine || !s.isSpreadsheet() || s.takesHashtags {
		return nil
	}
	tags := 0
	for i := range cells {
		if hashtag.Match(cells[i].AppendText(nil)) {
			tags++
		} else if !cells[i].Blank() {
			return nil
		}
	}
	if tags < 2 {
		return nil
	}
	return setting.Errorf("%s %d has only hashtags, which in HXL describe the columns: leave it out with %v, or take it for a row with %v",
		s.Unit, line, setting.Skip.To(line), setting.Verbatim)
}
