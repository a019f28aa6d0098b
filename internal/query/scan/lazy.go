package scan

import (
	"context"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Lazy is tables that are built only as far as they are read.
type Lazy interface {
	// Table builds all of one, after which IsWhole is true of it.
	Table(ctx context.Context, name string) (*table.Rows, error)
	IsWhole(l *table.Layout) bool
	// Rows returns at least the rows whose keys start with some whole columns.
	Rows(ctx context.Context, l *table.Layout, prefix []byte) (tree.Tree, error)
	// Size guesses how many rows a table has.
	Size(ctx context.Context, l *table.Layout) (int64, error)
}

func (r *Registry) table(name string) (*table.Rows, error) {
	if r.Lazy != nil {
		return r.Lazy.Table(r.ctx, name)
	}
	return r.editor.Table(name)
}

// openRange makes the cursors for the range that is to be visited, unless those that there are will do.
func (c *cursor) openRange() error {
	r := c.table.registry
	if c.walked == c.toVisit.path {
		return nil
	}
	if r.Lazy == nil || !c.toVisit.path.Primary() || len(c.toVisit.prefix) == 0 || r.Lazy.IsWhole(c.table.Layout) {
		return c.open()
	}
	rows, err := r.Lazy.Rows(r.ctx, c.table.Layout, c.toVisit.prefix)
	if err != nil {
		return err
	}
	c.walked = nil
	c.walk = rows.Cursor()
	c.reader = c.table.newReader()
	return nil
}
