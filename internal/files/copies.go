package files

import (
	"context"

	"tabletrail/internal/data/table"
	"tabletrail/internal/files/origin"
)

// An export that is imported under another name is a copy, like a query's. The commit says so, and a merge that asks
// whether to drop the original then asks about the copy with it.

// exportedTable returns the table of this database that the file says it was exported from, or nothing.
func (im *importer) exportedTable(ctx context.Context) (table.ID, error) {
	label, _, err := im.sheet.firstLabel(ctx)
	if err != nil {
		return "", err
	}
	var exported *origin.Record
	if labels, errLabel := origin.ReadLabel(label); errLabel == nil {
		exported, err = labels.Find(ctx, im.work, im.table.ID)
	} else if im.sheet.Origin.Export != "" {
		exported, err = im.findByProperties(ctx, im.sheet.Origin)
	}
	if exported == nil {
		return "", err
	}
	return exported.Layout.ID, err
}

func (im *importer) recordCopy() {
	filled := im.work.Data.Catalog.Table(im.result.Table)
	if im.original != "" && filled != nil && filled.ID != im.original {
		im.work.Facts = im.work.Facts.WithCopy(im.original, filled.ID)
	}
}
