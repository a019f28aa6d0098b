package checks

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A Test is a check that is ready to be run on the tables of one catalog. It is safe for concurrent use.
type Test struct {
	// inputs are the different cells that it reads, and cells a table with a column for each.
	inputs []input
	cells  *table.Layout
	// own are the row's columns among them, and those by which it looks the others up.
	own []int
	// condition is over that table.
	condition string
	holds     table.Condition
}

// Compile returns the check's test, or says why it doesn't fit a catalog.
func (c Check) Compile(env *table.Env, catalog *table.Catalog) (*Test, error) {
	type job struct {
		catalog          chunk.Hash
		table, condition string
	}
	return table.Once(env, job{catalog.Hash(), c.Table, c.Condition}, func() (*Test, error) { return compile(env, catalog, c) })
}

// Fits reports whether the check can be compiled for a catalog.
func (c Check) Fits(env *table.Env, catalog *table.Catalog) bool {
	_, err := c.Compile(env, catalog)
	return err == nil
}

func compile(env *table.Env, catalog *table.Catalog, c Check) (*Test, error) {
	b, err := bind(c, catalog)
	if err != nil {
		return nil, err
	}
	t := &Test{}
	cells := table.Schema{ID: b.table.ID, Name: b.table.Name}
	var edits []sqltext.Edit
	for _, in := range b.inputs {
		if err := in.requirePlain(b.table); err != nil {
			return nil, err
		}
		at := slices.IndexFunc(t.inputs, in.is)
		if at < 0 {
			at = len(t.inputs)
			t.inputs = append(t.inputs, in)
			t.own = append(t.own, in.start()...)
			cells.Columns = append(cells.Columns, in.asColumn(cells, c.Condition[in.from:in.to]))
		}
		edits = append(edits, sqltext.Edit{From: in.from, To: in.to, Text: sqltext.Quote(cells.Columns[at].Name)})
	}
	if len(t.inputs) == 0 {
		return nil, fmt.Errorf("the condition reads no column of %s", b.table.Name)
	}
	t.condition = sqltext.Splice(c.Condition, edits)
	if t.cells, err = table.Compile(cells); err == nil {
		t.holds, err = env.Condition(t.cells, t.condition)
	}
	return t, err
}

// start returns the columns of the row itself that an input depends on.
func (in input) start() []int {
	if len(in.hops) > 0 {
		return in.hops[0].from
	}
	return []int{in.column}
}

func (in input) is(other input) bool {
	return in.column == other.column && slices.EqualFunc(in.hops, other.hops, func(a, b hop) bool {
		return a.goal == b.goal && slices.Equal(a.from, b.from)
	})
}

// requirePlain refuses an input that only some laptops can read. Its hops start in a table.
func (in input) requirePlain(at *table.Layout) error {
	var read []table.Column
	for _, h := range in.hops {
		for _, i := range h.from {
			read = append(read, at.Columns[i])
		}
		at = h.to
	}
	for _, column := range append(read, at.Columns[in.column]) {
		if column.Type.Kind == value.KindPrivate {
			return fmt.Errorf("%s is private, and every laptop must be able to read what a check does", column.Name)
		}
	}
	return nil
}

// asColumn returns a further column of some cells for an input. It is named as the condition spells that, for errors.
func (in input) asColumn(cells table.Schema, spelled string) table.Column {
	source := in.table.Columns[in.column]
	name := source.Name
	if len(in.hops) > 0 {
		name = strings.Join(strings.Fields(spelled), " ")
	}
	for slices.ContainsFunc(cells.Columns, func(c table.Column) bool { return table.Fold(c.Name) == table.Fold(name) }) {
		name += "'"
	}
	return table.Column{ID: table.ID(fmt.Sprint(len(cells.Columns))), Name: name, Type: source.Type, Collate: source.Collate}
}

// Vet refuses a new test that would not mean what it says, as a query would.
func (t *Test) Vet(env *table.Env) error {
	if env.VetCondition == nil {
		return nil
	}
	return env.VetCondition(t.cells, t.condition)
}

// Strangers returns the tables that the test reads other than by foreign keys.
func (t *Test) Strangers() (names []string) {
	for _, in := range t.inputs {
		if len(in.hops) > 0 && !in.hops[0].toParent {
			names = append(names, in.table.Name)
		}
	}
	return names
}

// A reader gives tests their inputs from one version of the tables. It is not safe for concurrent use.
type reader struct {
	tables *table.Editor
	// known has, by each hop's goal, the rows that have been looked up.
	known  map[string]map[string][]value.Value
	values []value.Value
	from   []value.Value
	key    []byte
}

// mostKnown bounds the rows that a reader keeps for one goal.
const mostKnown = 1 << 14

func newReader(tables *table.Editor) *reader {
	return &reader{tables: tables, known: map[string]map[string][]value.Value{}}
}

// inputs returns those of a test for a row. They are valid until the next call.
func (r *reader) inputs(ctx context.Context, t *Test, row *table.Row) (_ []value.Value, err error) {
	r.values = r.values[:0]
	for _, in := range t.inputs {
		cell := row.Column
		for i := range in.hops {
			found, err := r.follow(ctx, &in.hops[i], cell)
			if err != nil {
				return nil, err
			}
			cell = func(column int) value.Value {
				if found == nil {
					return value.Value{}
				}
				return found[column]
			}
		}
		r.values = append(r.values, cell(in.column))
	}
	return r.values, nil
}

// follow returns the row that a hop leads to from one with these cells, or nil.
func (r *reader) follow(ctx context.Context, h *hop, cell func(int) value.Value) ([]value.Value, error) {
	r.from, r.key = r.from[:0], r.key[:0]
	for n, i := range h.from {
		r.from = append(r.from, cell(i))
		r.key = value.AppendCell(r.key, r.from[n])
	}
	known := r.known[h.goal]
	if found, ok := known[string(r.key)]; ok {
		return found, nil
	}
	if known == nil || len(known) >= mostKnown {
		known = map[string][]value.Value{}
		r.known[h.goal] = known
	}
	found, err := r.find(ctx, h)
	known[string(r.key)] = found
	return found, err
}

func (r *reader) find(ctx context.Context, h *hop) ([]value.Value, error) {
	rows, err := r.tables.Table(h.to.Name)
	if err != nil {
		return nil, err
	}
	return rows.FindOne(ctx, h.key, r.from)
}

// meets reports whether a row makes a test's condition true, or makes it fail.
func (r *reader) meets(ctx context.Context, t *Test, row *table.Row) (bool, error) {
	inputs, err := r.inputs(ctx, t, row)
	if err != nil {
		return false, err
	}
	return t.holds(inputs)
}
