package cli

import (
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/inspect"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// diff prints a diff for people, row by row as it is read, and flushes.
func (p page) diff(ctx context.Context, d *inspect.Diff, stat bool) error {
	if stat {
		tables, err := d.Summarize(ctx)
		if err != nil {
			return err
		}
		p.summaries("", tables, d.Views)
		return p.Flush()
	}
	for _, t := range d.Tables {
		p.line("%s table %s", t.Kind(), t.Layout().Name)
		for _, change := range t.SchemaChanges() {
			p.line("  %s", change)
		}
		for row, err := range t.Each(ctx) {
			if err == nil {
				err = p.err()
			}
			if err != nil {
				return err
			}
			p.row(t.Layout(), row)
		}
	}
	p.summaries("", nil, d.Views)
	return p.Flush()
}

func (p page) summaries(indent string, tables []inspect.Summary, views []inspect.ViewDiff) {
	for _, t := range tables {
		var parts []string
		if t.Kind != inspect.Changed {
			parts = append(parts, string(t.Kind)+" table")
		}
		parts = append(parts, t.Schema...)
		if t.Added > 0 {
			parts = append(parts, plural(t.Added, "row")+" added")
		}
		if t.Changed > 0 {
			parts = append(parts, fmt.Sprintf("%s changed (%s)", plural(t.Changed, "row"), plural(t.Cells, "cell")))
		}
		if t.Deleted > 0 {
			parts = append(parts, plural(t.Deleted, "row")+" deleted")
		}
		if len(parts) == 0 {
			parts = append(parts, "made again as it was")
		}
		p.line("%s%s: %s", indent, t.Table, strings.Join(parts, ", "))
	}
	for _, v := range views {
		p.line("%s%s: %s view", indent, v.Name, v.Kind)
	}
}

// row prints an added or deleted row on one line, and a changed one with a line for each cell.
func (p page) row(l *table.Layout, row inspect.RowDiff) {
	switch row.Kind() {
	case inspect.Added:
		p.line("  + %s", assignments(l, row.New, true))
	case inspect.Deleted:
		p.line("  - %s", assignments(l, row.Old, true))
	case inspect.Changed:
		p.line("  ~ %s", assignments(l, row.Old, l.Keyless()))
		for _, i := range row.Columns {
			p.line("      %s: %s -> %s", l.Columns[i].Name, row.Old.Column(i), row.New.Column(i))
		}
	}
}

// assignments writes a row's key as in a=1 b='x', and then, if whole, its other cells that are not NULL.
func assignments(l *table.Layout, row *table.Row, whole bool) string {
	var parts []string
	for _, i := range l.KeyColumns {
		parts = append(parts, l.Columns[i].Name+"="+row.Column(i).String())
	}
	for i := 0; whole && i < len(l.Columns); i++ {
		if v := row.Column(i); !v.IsNull() && !l.InKey(i) {
			parts = append(parts, l.Columns[i].Name+"="+v.String())
		}
	}
	return strings.Join(parts, " ")
}

// diffJSON prints the fields of the struct head and then the diff, as one object, and flushes.
func (p page) diffJSON(ctx context.Context, head any, d *inspect.Diff, stat bool) error {
	p.open(head, "tables")
	if stat {
		tables, err := d.Summarize(ctx)
		if err != nil {
			return err
		}
		p.json(tables)
	} else {
		p.raw("[")
		for i, t := range d.Tables {
			p.comma(i)
			if err := p.tableJSON(ctx, t); err != nil {
				return err
			}
		}
		p.raw("]")
	}
	p.raw(`,"views":` + toJSON(d.Views) + "}\n")
	return p.Flush()
}

func (p page) tableJSON(ctx context.Context, t inspect.TableDiff) error {
	summary := inspect.Summary{Table: t.Layout().Name, Kind: t.Kind(), Schema: t.SchemaChanges()}
	p.raw(`{"rows":[`)
	n := 0
	for row, err := range t.Each(ctx) {
		if err == nil {
			err = p.err()
		}
		if err != nil {
			return err
		}
		p.comma(n)
		p.raw("\n")
		p.rowJSON(t.Layout(), row)
		summary.Count(row)
		n++
	}
	p.raw("]," + strings.TrimPrefix(toJSON(summary), "{"))
	return nil
}

// rowJSON prints a row's key and its old and new cells: all of them if it was added or deleted, else those that differ.
func (p page) rowJSON(l *table.Layout, row inspect.RowDiff) {
	p.raw(`{"change":"` + string(row.Kind()) + `","key":[`)
	for i, v := range row.Row().KeyValues() {
		p.comma(i)
		p.value(v)
	}
	p.raw(`],"old":`)
	p.cellsJSON(l, row.Old, row.Columns)
	p.raw(`,"new":`)
	p.cellsJSON(l, row.New, row.Columns)
	p.raw("}")
}

// cellsJSON prints these columns of a row as an object, or all of them if none is given.
func (p page) cellsJSON(l *table.Layout, row *table.Row, columns []int) {
	if row == nil {
		p.raw("null")
		return
	}
	cell := func(n, i int) {
		p.comma(n)
		p.value(value.Text(l.Columns[i].Name))
		p.raw(":")
		p.value(row.Column(i))
	}
	p.raw("{")
	for n, i := range columns {
		cell(n, i)
	}
	for i := 0; len(columns) == 0 && i < len(l.Columns); i++ {
		cell(i, i)
	}
	p.raw("}")
}
