package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// A viewRepairer puts a broken view as one side has it, and then as little as will do of what it reads.
type viewRepairer struct {
	*Open
	conflict *record.Conflict
	side     Side
	from     *versionReader
}

// repair takes ever larger steps, and stops as soon as the view works.
func (r *viewRepairer) repair(ctx context.Context) error {
	if err := r.requireUneditedNamed(ctx, r.conflict); r.side == Ours && errors.Is(err, errInTheWay) {
		r.noteUndoneIn(r.conflict.Subject)
	} else if err != nil {
		return err
	}
	views, tables := schemaops.ReadBy(r.from.data.Catalog, r.conflict.Subject)
	if len(views) == 0 {
		return r.dropView(ctx, r.conflict.Subject)
	}
	var steps []func() error
	for _, v := range views {
		steps = append(steps, func() error { return r.putView(ctx, v) })
	}
	for _, l := range tables {
		steps = append(steps, func() error { return r.putColumns(ctx, l) })
	}
	steps = append(steps, func() error { return r.dropExtraColumns(ctx, tables) })
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
		if broken, err := r.broken(r.editor.Catalog()); !broken || err != nil {
			return err
		}
	}
	return nil // a virtual base need not be valid
}

func (r *viewRepairer) broken(catalog *table.Catalog) (bool, error) {
	return r.conflict.BrokenIn(r.graph.Env, catalog)
}

// putView puts one of the side's views, under today's names. A table that has taken its name stays.
func (r *viewRepairer) putView(ctx context.Context, v table.View) error {
	if r.editor.Catalog().Table(v.Name) != nil {
		return nil
	}
	v, err := schemaops.NewRenaming(r.from.data.Catalog, schemaops.SchemasOf(r.editor.Catalog())).View(r.graph.Env, v)
	if err != nil {
		return err
	}
	if err := r.dropView(ctx, v.Name); err != nil {
		return err
	}
	return r.addView(ctx, v)
}

// putColumns brings back one of the side's tables, or else the columns that it has lost and the names of the others.
func (r *viewRepairer) putColumns(ctx context.Context, theirs *table.Layout) error {
	l := r.currentTable(theirs)
	if l == nil {
		l, err := r.putTable(ctx, r.from, theirs.Name, nil)
		if err != nil {
			return err
		}
		return r.nameTable(ctx, l, theirs.Name, r.side)
	}
	for n, column := range theirs.Columns {
		l = r.currentTable(l)
		i := slices.Index(table.MatchColumns(theirs, l), n)
		var err error
		if i >= 0 {
			err = r.nameColumn(ctx, l, l.Columns[i].ID, column.Name, r.side)
		} else if l.Position(column.Name) < 0 {
			_, err = r.insertColumn(ctx, l, min(n, len(l.Columns)), column, r.from)
		}
		if err != nil {
			return err
		}
		if broken, err := r.broken(r.editor.Catalog()); !broken || err != nil {
			return err
		}
	}
	return nil
}

// dropExtraColumns is for a view that the other side's new columns break, as when a name has become ambiguous. Those
// with which it works stay.
func (r *viewRepairer) dropExtraColumns(ctx context.Context, tables []*table.Layout) error {
	var extra []location
	for _, theirs := range tables {
		l := r.currentTable(theirs)
		for i, source := range table.MatchColumns(theirs, l) {
			if source < 0 && !l.InKey(i) {
				extra = append(extra, location{table: l.ID, column: l.Columns[i].ID})
			}
		}
	}
	for i := len(extra) - 1; i >= 0; i-- {
		others := slices.Delete(slices.Clone(extra), i, i+1)
		catalog, err := withoutColumns(r.editor.Catalog(), others)
		if err != nil {
			return err
		}
		if broken, err := r.broken(catalog); err != nil {
			return err
		} else if !broken {
			extra = others
		}
	}
	for _, at := range extra {
		tables := r.editor.Catalog().Tables
		l := tables[slices.IndexFunc(tables, func(l *table.Layout) bool { return l.ID == at.table })]
		i := slices.IndexFunc(l.Columns, func(c table.Column) bool { return c.ID == at.column })
		if err := r.refuseLoss(ctx, l, i); err != nil {
			return err
		}
		if err := r.dropColumn(ctx, l, i, r.side); err != nil {
			return err
		}
	}
	return nil
}

// refuseLoss returns an error if a column of ours holds values, which are worth more than the other side's view.
func (r *viewRepairer) refuseLoss(ctx context.Context, l *table.Layout, i int) error {
	if holds, err := r.holdsValues(ctx, l, i); !holds || r.side == Ours {
		return err
	}
	return refuse("the view %s can't work beside the column %s.%s, which holds values: make the view again, or take ours",
		r.conflict.Subject, l.Name, l.Columns[i].Name)
}

// withoutColumns returns a catalog for trying views on: it lacks these columns, and all rules.
func withoutColumns(catalog *table.Catalog, columns []location) (*table.Catalog, error) {
	var tables []*table.Layout
	for _, l := range catalog.Tables {
		schema := l.Clone()
		schema.Columns = slices.DeleteFunc(schema.Columns, func(c table.Column) bool {
			return slices.Contains(columns, location{table: l.ID, column: c.ID})
		})
		schemaops.SetRules(&schema, nil)
		bare, err := table.Compile(schema)
		if err != nil {
			return nil, err
		}
		tables = append(tables, bare)
	}
	return table.NewCatalog(tables, catalog.Views)
}
