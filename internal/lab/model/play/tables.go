package play

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// The survey's tables. Jars are the children of samples, and always follow them. Notes have no key, and labels nothing else.
// Tallies and entries have checks of their own: see [tally] and [typing].
const (
	sites   = "sites"
	samples = "samples"
	jars    = "jars"
	notes   = "notes"
	labels  = "labels"
	tallies = "tallies"
	entries = "entries"
)

// hasNames reports whether the rows of a table have names, and so are facts of the model.
func hasNames(table string) bool { return table != tallies && table != entries }

// letters start the names of each table's rows.
var letters = map[string]string{sites: "S", samples: "C", jars: "J", notes: "N", labels: "L"}

// tableOf returns the table whose letter starts a row's name.
func tableOf(row string) string {
	for table, letter := range letters {
		if strings.HasPrefix(row, letter) {
			return table
		}
	}
	return ""
}

// ofSample is the column in which a jar has its sample's id.
const ofSample = "sample"

// The column and the value by which a table's own row says that v must be filled in.
const (
	ruleOfV = model.Definition + "v rule"
	notNull = "NOT NULL"
)

// stem returns the first name of a table or a column. A new name is always that, an underscore and more.
func stem(name string) string {
	first, _, _ := strings.Cut(name, "_")
	return first
}

// A table is one that has been read whole.
type table struct {
	name    string
	columns []tabletrail.Column
	key     []string
	// rows have their cells by the columns' stems, in the order of their names.
	rows []model.Row
	// ids has the product's own for each name. A file has none.
	ids map[string]tabletrail.Identity
}

// column returns the present name of the column with a stem, or nothing.
func (t *table) column(first string) string {
	for _, c := range t.columns {
		if stem(c.Name) == first {
			return c.Name
		}
	}
	return ""
}

// where returns the first row with a value in a column, or nil. Only codes can differ by case alone, and then they are equal.
func (t *table) where(column, value string) model.Row {
	for _, row := range t.rows {
		if strings.EqualFold(row[column], value) {
			return row
		}
	}
	return nil
}

func (t *table) keyOf(row model.Row) string {
	var cells []string
	for _, column := range t.key {
		cells = append(cells, row[column])
	}
	return strings.ToLower(strings.Join(cells, ","))
}

// add appends a row, given as text for each column.
func (t *table) add(cells []string) {
	row := model.Row{}
	for i, cell := range cells {
		if cell != "" {
			row[stem(t.columns[i].Name)] = cell
		}
	}
	t.rows = append(t.rows, row)
}

// tables is one version of the survey.
type tables struct {
	byStem map[string]*table
	model.Version
}

// table returns the one with a stem, which is empty if it was dropped.
func (ts tables) table(first string) *table { return cmp.Or(ts.byStem[first], &table{}) }

// namesAt returns the name of the row with a key, if there is one.
func (ts tables) namesAt(table string, key []tabletrail.Value) (names []string) {
	t := ts.table(stem(table))
	for _, row := range t.rows {
		if len(key) > 0 && strings.EqualFold(t.keyOf(row), strings.Join(texts(key), ",")) {
			names = append(names, row[model.Name])
		}
	}
	return names
}

// newTables works out the facts. Samples refer to this column of the sites.
func newTables(all []*table, referred string) tables {
	ts := tables{byStem: map[string]*table{}}
	for _, t := range all {
		slices.SortStableFunc(t.rows, func(a, b model.Row) int { return cmp.Compare(a[model.Name], b[model.Name]) })
		ts.byStem[stem(t.name)] = t
	}
	var rows []model.Row
	for _, t := range all {
		if !hasNames(t.name) {
			continue
		}
		definition := model.Row{model.Name: stem(t.name), model.Titled: t.name, model.Keyed: "(" + strings.Join(t.key, ", ") + ")"}
		for _, c := range t.columns {
			definition[model.Definition+stem(c.Name)] = c.Name
			definition[model.Definition+stem(c.Name)+" type"] = c.Type
			if c.NotNull && stem(c.Name) == "v" {
				definition[ruleOfV] = notNull
			}
		}
		rows = append(rows, definition)
		for _, row := range t.rows {
			rows = append(rows, t.withoutDefaults(ts.withParent(row, referred)))
		}
	}
	ts.Version = model.NewVersion(rows)
	return ts
}

// withoutDefaults returns a row in which a default is no value, and a NULL in its place is one.
func (t *table) withoutDefaults(row model.Row) model.Row {
	row = maps.Clone(row)
	for column := range defaults {
		switch {
		case row[column] == usual:
			delete(row, column)
		case row[column] == "" && t.column(column) != "":
			row[column] = model.Null(stem(t.name), row[model.Name])
		}
	}
	return row
}

// unwritten returns the parents that children have got since an earlier version, without a change of their references.
func (ts tables) unwritten(before tables) (parents []model.Fact) {
	for f, truth := range model.Changes(before.Version, ts.Version) {
		for first, t := range ts.byStem {
			was, is := before.table(first).where(model.Name, f.Row), t.where(model.Name, f.Row)
			if truth && f.Column == model.Parent && was != nil && was[model.Parent] == is[model.Parent] && was[ofSample] == is[ofSample] {
				parents = append(parents, f)
			}
		}
	}
	return parents
}

// withParent returns a row with its parent's name in place of its reference.
func (ts tables) withParent(row model.Row, referred string) model.Row {
	var parent model.Row
	switch {
	case row[ofSample] != "":
		for _, sample := range ts.table(samples).rows {
			if sample[model.Key] == row[ofSample] && (row[model.Parent] == "" || strings.EqualFold(row[model.Parent], sample[model.Parent])) {
				parent = sample
			}
		}
	case row[model.Parent] != "":
		parent = ts.table(sites).where(referred, row[model.Parent])
	default:
		return row
	}
	row = maps.Clone(row)
	delete(row, ofSample)
	row[model.Parent] = cmp.Or(parent[model.Name], "nothing")
	return row
}

func readTables(ctx context.Context, snapshot *tabletrail.Snapshot, referred string) tables {
	var all []*table
	for _, stored := range snapshot.Tables() {
		t := &table{name: stored.Name, columns: stored.Columns, ids: map[string]tabletrail.Identity{}}
		for _, i := range stored.Key {
			t.key = append(t.key, stem(t.columns[i].Name))
		}
		for _, row := range must.Get(stored.Find(ctx, tabletrail.Search{Limit: 1000}, time.Hour)).Rows {
			t.add(texts(row.Values))
			t.ids[t.rows[len(t.rows)-1][model.Name]] = row.Identity
		}
		all = append(all, t)
	}
	return newTables(all, referred)
}

func texts(values []tabletrail.Value) (cells []string) {
	for _, v := range values {
		cells = append(cells, v.Text())
	}
	return cells
}

// String shows each row on a line.
func (ts tables) String() string {
	var text strings.Builder
	for _, first := range slices.Sorted(maps.Keys(ts.byStem)) {
		text.WriteString(ts.byStem[first].String())
	}
	return strings.TrimSpace(text.String())
}

func (t *table) String() string {
	var text strings.Builder
	for _, row := range t.rows {
		text.WriteString(t.name)
		for _, c := range t.columns {
			fmt.Fprintf(&text, " %s=%s", c.Name, spell(stem(c.Name), row[stem(c.Name)]))
		}
		text.WriteString("\n")
	}
	return text.String()
}

// spell shows a count as the sum of its sightings, if it is one.
func spell(column, cell string) string {
	if values, ok := valuesIn(column, cell); ok && len(values) > 0 {
		return strings.Join(values, "+")
	}
	return cmp.Or(cell, "NULL")
}

// valuesIn returns a cell's value or, for a count, its sightings.
func valuesIn(column, cell string) (values []string, ok bool) {
	if cell == "" || cell == usual {
		return nil, true
	}
	facts, ok := model.Row{column: cell}.Facts()
	for _, f := range facts {
		values = append(values, f.Value)
	}
	return values, ok
}
