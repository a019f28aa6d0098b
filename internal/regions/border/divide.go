package border

import (
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// CanDivide reports whether the rows of the tables that two versions have in common keep their keys and their chains.
// Otherwise the later must be cut afresh. A map may be nil.
func CanDivide(before, after *Map, from, to *table.Catalog) bool {
	if before == nil || after == nil {
		return false
	}
	for i, source := range table.MatchTables(from, to) {
		if source >= 0 && before.course(from.Tables[source]) != after.course(to.Tables[i]) {
			return false
		}
	}
	return true
}

// Divide splits the change between two routers' versions, of which CanDivide is true. A row that enters or leaves a
// region takes all beneath it along.
func Divide(ctx context.Context, before, after *Router, change table.Delta) (_ *Shares, err error) {
	d := &divider{before: before, after: after, earlier: map[*table.Layout]*table.Layout{}, followed: map[rowName]bool{}}
	d.Shares = &Shares{Map: after.Map, env: after.env, catalog: after.catalog, edits: map[string]share{}}
	for i, source := range table.MatchTables(before.catalog, after.catalog) {
		if source >= 0 {
			d.earlier[after.catalog.Tables[i]] = before.catalog.Tables[source]
		}
	}
	for _, t := range change.Tables {
		if t.To == nil {
			continue
		}
		if err := d.placeChanges(ctx, after.catalog.Table(t.To.Name), t); err != nil {
			return nil, err
		}
	}
	for ; len(d.beneath) > 0 && err == nil; d.beneath = d.beneath[1:] {
		err = d.placeChild(ctx, d.beneath[0])
	}
	return d.Shares, err
}

type divider struct {
	*Shares
	before, after *Router
	// earlier has the layout that each table had before.
	earlier map[*table.Layout]*table.Layout
	// beneath are the rows whose parents have changed region, and followed all that have been put there.
	beneath  []rowName
	followed map[rowName]bool
}

type rowName struct {
	table *table.Layout
	key   string
}

func (d *divider) placeChanges(ctx context.Context, l *table.Layout, t table.TableDelta) error {
	if listsMembers(l) {
		return d.placeMembers(ctx, l, t)
	}
	if d.IsShared(l) {
		d.TouchShared = true
		return nil
	}
	converted := !table.SameSchema(t.From, t.To)
	for c, err := range t.Rows {
		if converted && c.Old != nil && err == nil { // the earlier router reads the earlier layout
			c.Old, err = d.before.Cells(ctx, d.earlier[l], c.Key)
		}
		if err == nil {
			err = d.place(ctx, l, c, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *divider) placeChild(ctx context.Context, row rowName) (err error) {
	c := tree.Change{Key: []byte(row.key)}
	if earlier := d.earlier[row.table]; earlier != nil {
		c.Old, err = d.before.Cells(ctx, earlier, c.Key)
	}
	if err == nil {
		c.New, err = d.after.Cells(ctx, row.table, c.Key)
	}
	if err != nil {
		return err
	}
	return d.place(ctx, row.table, c, false)
}

// place gives a row to its region if it has changed or is new there, and takes it from the one that it has left.
func (d *divider) place(ctx context.Context, l *table.Layout, c tree.Change, changed bool) error {
	was, err := d.before.Of(ctx, d.earlier[l], c.Key, c.Old)
	if err != nil {
		return err
	}
	is, err := d.after.Of(ctx, l, c.Key, c.New)
	if err != nil || was == is && !changed {
		return err
	}
	d.add(is, l, c.Key, c.New)
	if was != is {
		d.add(was, l, c.Key, nil)
	}
	for _, link := range d.after.down[l] {
		// Under a new key, all children are among the changes. Other unique values may have passed from row to row.
		byKey := slices.Equal(link.TargetColumns, l.KeyColumns)
		if c.New == nil || byKey && (was == is || c.Old == nil) {
			continue
		}
		if err := d.noteChildren(ctx, link, c); err != nil {
			return err
		}
	}
	return nil
}

func (d *divider) noteChildren(ctx context.Context, link *table.Link, parent tree.Change) error {
	row := link.Target.NewRow()
	if err := row.Reset(parent.Key, parent.New); err != nil {
		return err
	}
	values := row.Pick(link.TargetColumns)
	if slices.ContainsFunc(values, value.Value.IsNull) {
		return nil
	}
	tables, err := d.after.tables(ctx)
	if err != nil {
		return err
	}
	for key, err := range tables.Children(ctx, link, values) {
		if err != nil {
			return err
		}
		if child := (rowName{link.Child, string(key)}); !d.followed[child] {
			d.followed[child] = true
			d.beneath = append(d.beneath, child)
		}
	}
	return nil
}
