package cli

import (
	"context"
	"fmt"
	"strings"

	"tabletrail"
)

// diff prints a diff for people, row by row as it is read, and flushes.
func (p page) diff(ctx context.Context, d *tabletrail.Diff, stat bool) error {
	if stat {
		tables, err := d.Summarize(ctx)
		if err != nil {
			return err
		}
		p.summaries("", tables, d.Views)
		return p.Flush()
	}
	for _, t := range d.Tables {
		p.line("%s table %s", t.Kind, t.Schema.Name)
		for _, change := range t.SchemaChanges() {
			p.line("  %s", change)
		}
		for row, err := range t.Rows(ctx) {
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

func (p page) summaries(indent string, tables []tabletrail.Summary, views []tabletrail.ViewDiff) {
	for _, t := range tables {
		var parts []string
		if t.Kind != tabletrail.Changed {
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
func (p page) row(row *tabletrail.RowDiff) {
	start := func(text string) []byte { return append(p.AvailableBuffer(), text...) }
	schema := row.Schema
	switch row.Kind {
	case tabletrail.Added:
		p.endLine(appendAssignments(start("  + "), schema, row.New, true))
	case tabletrail.Deleted:
		p.endLine(appendAssignments(start("  - "), schema, row.Old, true))
	case tabletrail.Changed:
		p.endLine(appendAssignments(start("  ~ "), schema, row.Old, len(schema.Key) == 0))
		for _, i := range row.Columns {
			text := appendLiteral(append(append(start("      "), schema.Columns[i].Name...), ": "...), row.Old[i])
			p.endLine(appendLiteral(append(text, " -> "...), row.New[i]))
		}
	}
}

// appendLiteral appends a value as SQL spells it, or one word for a private cell that this laptop can't read.
func appendLiteral(dst []byte, v tabletrail.Value) []byte {
	if v.IsSealed() {
		return append(dst, "(private)"...)
	}
	return v.AppendLiteral(dst)
}

// appendAssignments writes a row's key as in a=1 b='x', and then, if whole, its other cells that are not NULL.
func appendAssignments(dst []byte, schema *tabletrail.Schema, row []tabletrail.Value, whole bool) []byte {
	empty := len(dst)
	assign := func(i int) {
		if len(dst) > empty {
			dst = append(dst, ' ')
		}
		dst = appendLiteral(append(append(dst, schema.Columns[i].Name...), '='), row[i])
	}
	for _, i := range schema.Key {
		assign(i)
	}
	for i, v := range row {
		if whole && !v.IsNull() && !schema.Columns[i].Key {
			assign(i)
		}
	}
	return dst
}

// diffJSON prints the fields of the struct head and then the diff, as one object, and flushes.
func (p page) diffJSON(ctx context.Context, head any, d *tabletrail.Diff, stat bool) error {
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

func (p page) tableJSON(ctx context.Context, t *tabletrail.TableDiff) error {
	summary := tabletrail.Summary{Table: t.Schema.Name, Kind: t.Kind, Schema: t.SchemaChanges()}
	p.raw(`{"rows":[`)
	n := 0
	for row, err := range t.Rows(ctx) {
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

func (p page) rowJSON(row *tabletrail.RowDiff) { _, _ = p.Write(row.AppendJSON(p.AvailableBuffer())) }
