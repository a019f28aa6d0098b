package files

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/cascade"
)

// A row whose key a file changes takes its children along, as it does in SQL. The exception is a table that the file edits
// too: its references stand as they are written.

// cascade returns some tables, which have the drafts' rows, with the children of their moved rows in step.
func (g group) cascade(ctx context.Context, data table.Snapshot) (table.Snapshot, error) {
	for _, im := range g {
		d := im.laid
		var moved []rowops.Change
		for _, move := range d.moves {
			was, _, wasErr := d.base.Get(move.From)
			now, _, nowErr := d.rows.Get(move.To)
			if err := errors.Join(wasErr, nowErr); err != nil {
				return data, err
			}
			moved = append(moved, rowops.Change{Was: rowops.Row{Key: move.From, Data: was}, Now: rowops.Row{Key: move.To, Data: now}})
		}
		var err error
		if data, err = cascade.Follow(ctx, data, d.layout.ID, moved, g.edits); err != nil {
			return data, err
		}
	}
	return data, nil
}

// edits reports whether the file edits the table of a link's children.
func (g group) edits(link *table.Link, _ []byte) bool {
	return slices.ContainsFunc(g, func(im *importer) bool { return im.table.ID == link.Child.ID && im.laid.edits() > 0 })
}
