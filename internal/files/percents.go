package files

import (
	"context"
	"math"

	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

// refusePercents refuses a column that has per cents beside plain numbers above 1. A spreadsheet keeps a typed 45% as 0.45.
func (im *importer) refusePercents(ctx context.Context, d *draft) error {
	if !d.HasPercents || im.Verbatim {
		return nil
	}
	percents := make([]int64, len(d.places))
	plain := make([]int64, len(d.places))
	return d.scan(ctx, func() grid.Visitor { // a workbook is read by one goroutine
		return func(line int64, cells []grid.Cell) error {
			for at, i := range d.places {
				switch cell := &cells[at]; {
				case i < 0 || cell.Form != grid.Native || d.isNull(cell, false):
				case cell.IsPercent:
					percents[at] = line
				case math.Abs(number(cell.Value)) > 1:
					plain[at] = line
				}
				if percents[at] > 0 && plain[at] > 0 {
					return setting.Errorf("row %d, column %s is shown with %%, and holds a hundredth of what it shows, while row %d is a plain number: "+
						"give them one format and type it again, or take the hundredth with %v", percents[at], d.Names[at], plain[at], setting.Verbatim)
				}
			}
			return nil
		}
	})
}
