package files

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/setting"
)

// A file may end a row and give its key to another. No foreign key is broken then, though the children of the first would
// pass to the second.

// refuseAdoptions refuses a file that would do so to a child among some tables, unless the file edits that child's table
// and had the child.
func (g group) refuseAdoptions(ctx context.Context, data table.Snapshot) error {
	for _, link := range data.Catalog.Links() {
		at := slices.IndexFunc(g, func(im *importer) bool { return link.Target != nil && im.table.ID == link.Target.ID })
		if at < 0 || link.Broken != nil || len(g[at].laid.replaced) == 0 {
			continue
		}
		editor := data.Edit()
		for _, key := range g[at].laid.replaced {
			if err := g.refuseChildren(ctx, editor, link, g[at], key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g group) refuseChildren(ctx context.Context, editor *table.Editor, link *table.Link, parent *importer, key []byte) error {
	ended, _, endedErr := parent.laid.base.Get(key)
	other, _, otherErr := parent.laid.rows.Get(key)
	was, now, err := rowops.TargetsOf(link, rowops.Change{Was: rowops.Row{Key: key, Data: ended}, Now: rowops.Row{Key: key, Data: other}})
	if err := errors.Join(endedErr, otherErr, err); err != nil || !rowops.EqualValues(was, now) || slices.ContainsFunc(was, value.Value.IsNull) {
		return err
	}
	at := slices.IndexFunc(g, func(im *importer) bool {
		return im.table.ID == link.Child.ID && (im.laid.edits() > 0 || im.feed != nil)
	})
	for child, err := range editor.Children(ctx, link, was) {
		isWritten := false
		if err == nil && at >= 0 {
			_, isWritten, err = g[at].laid.base.Get(child)
		}
		if !isWritten {
			return cmp.Or(err, parent.adoption(link, key))
		}
	}
	return nil
}

func (im *importer) adoption(link *table.Link, key []byte) error {
	remedy := setting.Messagef("give the other row another key, or keep the first one's trail_row if it is the same")
	switch {
	case im.feed != nil:
		remedy = setting.Messagef("give %v if the rows of the repeat have kept their places", setting.ExactKeys)
	case im.sheet.labelAt < 0:
		remedy = setting.Messagef("give the other row another key, or correct the first with UPDATE in a new export")
	}
	return setting.Errorf("the file puts another row in the place of %s in %s, and rows of %s that refer to the first would pass to it: "+
		"move or delete those rows first, or %v", im.table.DescribeKey(key), im.table.Name, link.Child.Name, remedy)
}
