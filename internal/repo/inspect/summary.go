package inspect

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
)

// A Summary is one table's changes in brief.
type Summary struct {
	Table string `json:"table"`
	Kind  Kind   `json:"change"`
	// Schema says in words what changed in the table's declaration.
	Schema []string `json:"schema"`
	Counts
}

// Counts are numbers of rows, and of the cells that differ in the changed ones.
type Counts struct {
	Added   int64 `json:"added"`
	Changed int64 `json:"changed"`
	Deleted int64 `json:"deleted"`
	Cells   int64 `json:"cells"`
}

// Count adds one row.
func (c *Counts) Count(row *RowDiff) {
	switch row.Kind() {
	case Added:
		c.Added++
	case Deleted:
		c.Deleted++
	case Changed:
		c.Changed++
		c.Cells += int64(len(row.Columns))
	}
}

// WithoutMoves returns a diff of the same tables that has only the rows which came or went: see table.WithoutMoves.
func (d *Diff) WithoutMoves() *Diff {
	narrow := *d
	narrow.Tables = slices.Clone(d.Tables)
	for i, t := range d.Tables {
		if t.whole == nil {
			narrow.Tables[i].Rows = table.WithoutMoves(t.Rows)
		}
	}
	return &narrow
}

// Summarize counts the changes of every table. It reads no row of a table that was added or deleted whole, or that was empty before.
func (d *Diff) Summarize(ctx context.Context) ([]Summary, error) {
	list := make([]Summary, len(d.Tables))
	return list, table.Each(ctx, len(list), func(ctx context.Context, i int) (err error) {
		t := d.Tables[i]
		list[i] = Summary{Table: t.Layout().Name, Kind: t.Kind(), Schema: t.SchemaChanges()}
		list[i].Counts, err = t.count(ctx)
		return err
	})
}

func (t TableDiff) count(ctx context.Context) (c Counts, err error) {
	if t.whole == nil {
		for row, err := range t.Each(ctx) {
			if err != nil {
				return c, err
			}
			c.Count(row)
		}
		return c, nil
	}
	data, err := t.whole()
	if err != nil {
		return c, err
	}
	n, err := data.At(data.Catalog.Position(t.Layout().Name)).Rows.Count()
	if t.gained {
		return Counts{Added: n}, err
	}
	return Counts{Deleted: n}, err
}

// SchemaChanges says in words how the table's declaration changed. It is empty for a table that was added or deleted.
func (t TableDiff) SchemaChanges() []string {
	lines := []string{}
	if t.Kind() != Changed || table.SameSchema(t.From, t.To) {
		return lines
	}
	if t.From.Name != t.To.Name {
		lines = append(lines, fmt.Sprintf("renamed table %s to %s", t.From.Name, t.To.Name))
	}
	lines = append(lines, t.columnChanges()...)
	before := constraintsOf(t.From.Schema)
	after := constraintsOf(t.To.Schema)
	for _, rule := range before {
		if !slices.Contains(after, rule) {
			lines = append(lines, "dropped "+rule)
		}
	}
	for _, rule := range after {
		if !slices.Contains(before, rule) {
			lines = append(lines, "added "+rule)
		}
	}
	if len(lines) == 0 && !reflect.DeepEqual(t.From.Columns, t.To.Columns) {
		lines = append(lines, "declared its columns anew")
	}
	return lines
}

func (t TableDiff) columnChanges() (lines []string) {
	sources := table.MatchColumns(t.From, t.To)
	for i, now := range t.To.Columns {
		if sources[i] < 0 {
			lines = append(lines, "added column "+now.Name+" "+declaration(now))
			continue
		}
		was := t.From.Columns[sources[i]]
		if was.Name != now.Name {
			lines = append(lines, fmt.Sprintf("renamed column %s to %s", was.Name, now.Name))
		}
		if declaration(was) != declaration(now) {
			lines = append(lines, fmt.Sprintf("changed column %s from %s to %s", now.Name, declaration(was), declaration(now)))
		}
	}
	for i, was := range t.From.Columns {
		if !slices.Contains(sources, i) {
			lines = append(lines, "dropped column "+was.Name)
		}
	}
	return lines
}

func declaration(c table.Column) string {
	text := c.Type.String()
	if c.NotNull {
		text += " NOT NULL"
	}
	return text + clause("DEFAULT", c.Default) + clause("COLLATE", string(c.Collate))
}

// rules describes a table's key, indexes and constraints, each in one line.
func constraintsOf(s table.Schema) (lines []string) {
	list := func(names []string) string { return "(" + strings.Join(names, ", ") + ")" }
	if len(s.Key) > 0 {
		lines = append(lines, "key "+list(s.Key))
	}
	for _, index := range s.Indexes {
		kind := "index"
		if index.Unique {
			kind = "unique index"
		}
		lines = append(lines, kind+clause("named", index.Name)+" on "+list(index.Columns))
	}
	for _, check := range s.Checks {
		lines = append(lines, "check"+clause("named", check.Name)+" ("+check.Expr+")")
	}
	for _, fk := range s.ForeignKeys {
		line := "foreign key" + clause("named", fk.Name) + " " + list(fk.Columns) + " to " + fk.Parent
		if len(fk.ParentColumns) > 0 {
			line += " " + list(fk.ParentColumns)
		}
		line += clause("ON DELETE", fk.OnDelete) + clause("ON UPDATE", fk.OnUpdate)
		if fk.Deferred {
			line += ", deferred"
		}
		lines = append(lines, line)
	}
	return lines
}

func clause(words, text string) string {
	if text == "" {
		return ""
	}
	return " " + words + " " + text
}
