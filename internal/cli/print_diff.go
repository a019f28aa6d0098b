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
			p.row(row)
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
func (p page) row(row *inspect.RowDiff) {
	switch l := row.Layout; row.Kind() {
	case inspect.Added:
		p.line("  + %s", assignments(l, row.New, true))
	case inspect.Deleted:
		p.line("  - %s", assignments(l, row.Old, true))
	case inspect.Changed:
		p.line("  ~ %s", assignments(l, row.Old, l.Keyless()))
		for _, i := range row.Columns {
			p.line("      %s: %s -> %s", l.Columns[i].Name, row.Old[i], row.New[i])
		}
	}
}

// assignments writes a row's key as in a=1 b='x', and then, if whole, its other cells that are not NULL.
func assignments(l *table.Layout, row []value.Value, whole bool) string {
	var parts []string
	for _, i := range l.KeyColumns {
		parts = append(parts, l.Columns[i].Name+"="+row[i].String())
	}
	for i, v := range row {
		if whole && !v.IsNull() && !l.InKey(i) {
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
		p.rowJSON(row)
		summary.Count(row)
		n++
	}
	p.raw("]," + strings.TrimPrefix(toJSON(summary), "{"))
	return nil
}

func (p page) rowJSON(row *inspect.RowDiff) {
	text := append(append(p.AvailableBuffer(), `{"change":"`...), row.Kind()...)
	text = value.AppendJSONArray(append(text, `","key":`...), row.Key)
	text = row.AppendJSON(append(text, `,"old":`...), row.Old)
	text = row.AppendJSON(append(text, `,"new":`...), row.New)
	_, _ = p.Write(append(text, '}'))
}
