package files

import (
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

// REDCap tells the rows of a record apart by two columns, and leaves both empty in the record's own row. It numbers the
// others from 1.
var redcapOwnRow = map[string]grid.Cell{
	"redcap_repeat_instrument": {Value: value.Text(""), Form: grid.Quoted},
	"redcap_repeat_instance":   {Value: value.Text("0")},
}

// fillRedcapKeys gives such cells values, if they are part of the key.
func (im *importer) fillRedcapKeys(headings []string, names dictionary) {
	s := im.sheet
	fills := map[int]grid.Cell{}
	for at, heading := range headings {
		fill, isRedcaps := redcapOwnRow[heading]
		if !isRedcaps {
			continue
		}
		if s.fresh && findHeading(im.Key, s.Names[at]) >= 0 || !s.fresh && slices.Contains(im.table.KeyColumns, names.find(s.Names[at])) {
			fills[at] = fill
		}
	}
	if len(fills) == 0 {
		return
	}
	if s.fresh {
		s.Notes = append(s.Notes, setting.Messagef("a record's own row gets the instrument '' and the instance 0, since no part of a key can be NULL"))
	}
	s.Scan = withCells(s.File, func(cells []grid.Cell) {
		for at, fill := range fills {
			if at < len(cells) && cells[at].Blank() {
				cells[at] = fill
			}
		}
	}).Scan
}
