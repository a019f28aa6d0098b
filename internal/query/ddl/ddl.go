// Package ddl carries out CREATE, ALTER and DROP on a snapshot, and writes schemas as SQL.
package ddl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/check"
	"tabletrail/internal/storage/chunk"
)

// An Engine runs the queries that definitions contain, on the snapshot that is being changed.
type Engine interface {
	// Try compiles a query.
	Try(query string) error
	// Describe returns a name and a type for each column of a query's result.
	Describe(query string) ([]table.Column, error)
	// Declare shows conn the built-in tables that some SQL names.
	Declare(conn *sqlite3.Conn, sql string) error
}

// An Outcome is a changed snapshot, and what its caller has left to do.
type Outcome struct {
	Data table.Snapshot
	// Unchecked are the foreign keys that every row must be checked against.
	Unchecked []*table.Link
	// Then is an INSERT or UPDATE that completes the change, if one is needed.
	Then string
}

// A change is one statement under way.
type change struct {
	*sqltext.Reader
	ctx    context.Context
	engine Engine
	before table.Snapshot
	tables []table.Table
	views  []table.View
	then   string
	// backfill says that Then sets a new column in every row, and so checks them all.
	backfill bool
}

// Apply carries out one statement. It checks all rows against new constraints, foreign keys aside.
func Apply(ctx context.Context, engine Engine, data table.Snapshot, sql string) (Outcome, error) {
	c := &change{Reader: sqltext.NewReader(sql, sqltext.Tokens(sql)), ctx: ctx, engine: engine,
		before: data, tables: data.Tables(), views: slices.Clone(data.Catalog.Views)}
	var err error
	switch {
	case c.Accept("CREATE"):
		err = c.create()
	case c.Accept("DROP"):
		err = c.drop()
	default:
		c.Expect("ALTER", "TABLE")
		err = c.alter()
	}
	if err != nil {
		return Outcome{}, err
	}
	after, err := data.Env.Assemble(c.tables, c.views)
	if err != nil {
		return Outcome{}, err
	}
	if !table.SameSchema(data.Catalog.Table(table.RulesTable), after.Catalog.Table(table.RulesTable)) {
		return Outcome{}, fmt.Errorf("%s holds the survey's rules, and can't be altered or dropped", table.RulesTable)
	}
	if !table.SameSchema(data.Catalog.Table(table.KeysTable), after.Catalog.Table(table.KeysTable)) {
		return Outcome{}, fmt.Errorf("%s holds the keys of the survey's members, and can't be altered or dropped", table.KeysTable)
	}
	if err := cmp.Or(data.Env.CheckNewPrivate(data.Catalog, after.Catalog), guardNewChecks(data.Catalog, after.Catalog)); err != nil {
		return Outcome{}, err
	}
	return Outcome{after, changedLinks(data.Catalog, after.Catalog), c.then}, validate(ctx, data.Catalog, after, c.backfill)
}

func same(a, b string) bool { return table.Fold(a) == table.Fold(b) }

func position(s *table.Schema, column string) int {
	return slices.IndexFunc(s.Columns, func(c table.Column) bool { return same(c.Name, column) })
}

func (c *change) view(name string) int {
	return slices.IndexFunc(c.views, func(v table.View) bool { return same(v.Name, name) })
}

// index returns the position of the table that has the named index and the index's among its own, or -1 twice.
func (c *change) index(name string) (at, n int) {
	for at, t := range c.tables {
		if n := slices.IndexFunc(t.Indexes, func(x table.Index) bool { return !x.Constraint && same(x.Name, name) }); n >= 0 {
			return at, n
		}
	}
	return -1, -1
}

// table returns the position of the named table, and a copy of its schema.
func (c *change) table(name string) (int, *table.Schema, error) {
	at := c.before.Catalog.Position(name)
	switch {
	case at < 0 && c.view(name) >= 0:
		return 0, nil, fmt.Errorf("%s is a view, not a table", name)
	case at < 0:
		return 0, nil, fmt.Errorf("%w: %s", table.ErrNoTable, name)
	}
	s := c.tables[at].Clone()
	return at, &s, nil
}

func compile(s *table.Schema) (*table.Layout, error) {
	l, err := table.Compile(*s)
	if err == nil && len(l.Checks) > 0 {
		_, err = check.Compile(l)
	}
	return l, err
}

// reshape gives a table another schema, and rewrites its rows if they need it.
func (c *change) reshape(at int, s *table.Schema) error {
	l, err := compile(s)
	if err != nil {
		return err
	}
	converter := table.NewConverter(c.tables[at].Layout, l)
	if !converter.SameKeys() && !s.Pinned {
		s.Pinned = true
		return c.reshape(at, s)
	}
	converter.Fit = func(t value.Type, v value.Value) (value.Value, error) { return c.before.Env.FitNew(c.ctx, t, v) }
	if err := c.before.Env.CheckFilesKept(c.ctx, converter, c.tables[at].Rows); err != nil {
		return err
	}
	rows, err := c.before.Env.Convert(c.ctx, converter, c.tables[at].Rows)
	c.tables[at] = table.Table{Layout: l, Rows: rows}
	return err
}

func (c *change) create() error {
	switch {
	case c.Accept("TABLE"):
		return c.createTable()
	case c.Accept("VIEW"):
		return c.createView()
	case c.Accept("UNIQUE", "INDEX"):
		return c.createIndex(true)
	case c.Accept("INDEX"):
		return c.createIndex(false)
	case c.Peek(0).Is("TRIGGER") || c.Peek(1).Is("TRIGGER"):
		return errors.New("triggers are not supported, since a merge could not run them")
	case c.Peek(0).Is("TEMP", "TEMPORARY"):
		return errors.New("temporary tables and views are not supported: use WITH, or an ordinary table that you drop before you commit")
	case c.Peek(0).Is("VIRTUAL"):
		return errors.New("virtual tables are not supported")
	}
	c.Unexpected()
	return c.End()
}

// claim reports whether something of this kind can be made under a name. If not, that is an error unless it is optional.
func (c *change) claim(kind, name string, optional bool) (bool, error) {
	holder := ""
	if at, _ := c.index(name); at >= 0 {
		holder = "index"
	} else if c.view(name) >= 0 {
		holder = "view"
	} else if c.before.Catalog.Position(name) >= 0 {
		holder = "table"
	}
	switch {
	case holder == "":
		return true, table.CheckName(name)
	case optional && (holder == "index") == (kind == "index"):
		return false, nil
	default:
		return false, fmt.Errorf("%s %s already exists", holder, name)
	}
}

func (c *change) createTable() error {
	optional := c.Accept("IF", "NOT", "EXISTS")
	s := &table.Schema{Name: c.TableName()}
	query := ""
	if c.Accept("AS") {
		query = c.Until()
	} else {
		definition{c.Reader, s}.body()
	}
	if err := c.End(); err != nil {
		return err
	}
	free, err := c.claim("table", s.Name, optional)
	if !free || err != nil {
		return err
	}
	if query != "" {
		if s.Columns, err = c.engine.Describe(query); err != nil {
			return err
		}
		c.then = "INSERT INTO " + sqltext.Quote(s.Name) + " " + query
	}
	l, err := compile(s)
	c.tables = append(c.tables, table.Table{Layout: l, Rows: c.before.Env.Trees.Open(chunk.Hash{})})
	return err
}

func (c *change) createView() error {
	optional := c.Accept("IF", "NOT", "EXISTS")
	name := c.TableName()
	columns := ""
	if c.Peek(0).Is("(") {
		columns = " " + sqltext.NameList(c.Names())
	}
	c.Expect("AS")
	query := c.Until()
	if err := c.End(); err != nil {
		return err
	}
	if free, err := c.claim("view", name, optional); !free || err != nil {
		return err
	}
	c.views = append(c.views, table.View{Name: name, SQL: "CREATE VIEW " + sqltext.QuoteIfNeeded(name) + columns + " AS " + query})
	return c.engine.Try("WITH trail_view" + columns + " AS (" + query + ") SELECT * FROM trail_view")
}

func (c *change) createIndex(unique bool) error {
	optional := c.Accept("IF", "NOT", "EXISTS")
	name := c.TableName()
	c.Expect("ON")
	at, s, missing := c.table(c.Name())
	if missing != nil {
		s = &table.Schema{}
	}
	columns := definition{c.Reader, s}.indexed(unique)
	if c.Peek(0).Is("WHERE") {
		return errors.New("partial indexes are not supported")
	}
	if err := cmp.Or(c.End(), missing); err != nil {
		return err
	}
	if free, err := c.claim("index", name, optional); !free || err != nil {
		return err
	}
	s.Indexes = append(s.Indexes, table.Index{Name: name, Columns: columns, Unique: unique})
	return c.reshape(at, s)
}

func (c *change) drop() error {
	kind := c.Next()
	optional := c.Accept("IF", "EXISTS")
	name := c.TableName()
	if err := c.End(); err != nil {
		return err
	}
	at := c.before.Catalog.Position(name)
	view := c.view(name)
	owner, n := c.index(name)
	switch {
	case !kind.Is("TABLE", "VIEW", "INDEX", "TRIGGER"):
		return fmt.Errorf("near %q: syntax error", kind.Text)
	case kind.Is("TABLE") && at >= 0:
		c.tables = slices.Delete(c.tables, at, at+1)
	case kind.Is("VIEW") && view >= 0:
		c.views = slices.Delete(c.views, view, view+1)
	case kind.Is("INDEX") && owner >= 0:
		s := c.tables[owner].Clone()
		s.Indexes = slices.Delete(s.Indexes, n, n+1)
		return c.reshape(owner, &s)
	case kind.Is("TABLE") && view >= 0:
		return fmt.Errorf("%s is a view: use DROP VIEW", name)
	case kind.Is("VIEW") && at >= 0:
		return fmt.Errorf("%s is a table: use DROP TABLE", name)
	case !optional:
		return fmt.Errorf("no such %s: %s", table.Fold(kind.Text), name)
	}
	return nil
}
