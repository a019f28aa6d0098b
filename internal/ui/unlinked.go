package ui

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail"
)

// requireLinksKept refuses an edit of one row that made other rows lose their reference to it, by ON UPDATE SET NULL or
// SET DEFAULT. The grid shows no preview, and its undo would not bring those references back.
func requireLinksKept(ctx context.Context, before, after *tabletrail.Snapshot, edited *tabletrail.Table) error {
	var children []string
	for _, fk := range before.ForeignKeys() {
		if fk.Parent == edited.Name && strings.HasPrefix(fk.OnUpdate, "SET") {
			children = append(children, fk.Table)
		}
	}
	if len(children) == 0 {
		return nil
	}
	diff, err := before.Diff(ctx, after)
	if err != nil {
		return err
	}
	tables, err := diff.Summarize(ctx)
	if err != nil {
		return err
	}
	for _, t := range tables {
		others := t.Changed
		if t.Table == edited.Name && t.Added == 0 {
			others-- // the row itself, unless its key has changed
		}
		if others > 0 && slices.Contains(children, t.Table) {
			return fmt.Errorf("rows of %s would lose their reference to this row. If you mean that, change it with SQL, which shows a preview", t.Table)
		}
	}
	return nil
}
