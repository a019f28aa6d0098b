package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

func (c *change) alter() error {
	at, s, err := c.table(c.TableName())
	if err != nil {
		if !c.More() {
			return cmp.Or(c.End(), err)
		}
		return err
	}
	d := definition{c.Reader, s}
	switch {
	case c.Accept("RENAME", "TO"):
		return c.renameTable(at, s)
	case c.Accept("RENAME"):
		return c.renameColumn(at, s)
	case c.Accept("ADD"):
		if !d.startsConstraint() {
			c.Accept("COLUMN")
			return c.addColumn(at, d)
		}
		d.constraint()
	case c.Accept("DROP", "CONSTRAINT"):
		c.dropConstraint(s)
	case c.Accept("DROP", "PRIMARY", "KEY"):
		c.dropKey(c.tables[at].Layout, s)
	case c.Accept("DROP"):
		c.dropColumn(s)
	default:
		c.Expect("ALTER")
		c.alterColumn(d)
	}
	if err := cmp.Or(c.End(), distinctConstraints(s)); err != nil {
		return err
	}
	return c.reshape(at, s)
}

// dropKey refuses to leave a foreign key without its target, even if no row uses it: another laptop's may.
func (c *change) dropKey(l *table.Layout, s *table.Schema) {
	s.Key = nil
	for _, link := range c.before.Catalog.Links() {
		staysUnique := len(link.ParentColumns) > 0 && slices.ContainsFunc(l.Paths[1:], func(p *table.Path) bool {
			return p.Unique && slices.Equal(slices.Sorted(slices.Values(p.Columns)), slices.Sorted(slices.Values(link.TargetColumns)))
		})
		if link.Target == l && !staysUnique {
			c.Fail(fmt.Errorf("can't drop the primary key of %s: a foreign key of %s refers to it", l.Name, link.Child.Name))
		}
	}
}

// column reads a column's name, and returns its position. After a failure that is 0.
func (c *change) column(s *table.Schema) int {
	c.Accept("COLUMN")
	name := c.Name()
	i := position(s, name)
	if i < 0 {
		c.Fail(fmt.Errorf("table %s has no column named %s", s.Name, name))
	}
	return max(i, 0)
}

func (c *change) alterColumn(d definition) {
	column := &d.schema.Columns[c.column(d.schema)]
	switch {
	case c.Accept("SET", "NOT", "NULL"):
		column.NotNull = true
	case c.Accept("DROP", "NOT", "NULL"):
		column.NotNull = false
	case c.Accept("SET", "DEFAULT"):
		was := *column
		d.defaultValue(column)
		column.KeepBackfill(was)
	case c.Accept("DROP", "DEFAULT"):
		was := *column
		column.Default = ""
		column.Fill = nil
		column.KeepBackfill(was)
	default:
		c.Accept("SET", "DATA")
		c.Expect("TYPE")
		if err := retype(column, d.columnType(column.Name)); err != nil {
			c.Fail(err)
		}
		if c.Accept("COLLATE") {
			column.Collate = d.collation()
		}
		if err := setFill(column); err != nil {
			c.Fail(err)
		}
	}
}

// retype gives a column another type. One that becomes private keeps the type of its values, unless another is named.
func retype(column *table.Column, to value.Type) (err error) {
	switch from := column.Type; {
	case from.Kind == value.KindFile && to.Kind == value.KindBlob:
		return fmt.Errorf("column %s has only the names and hashes of its files, so it can't become a BLOB", column.Name)
	case from.Kind == value.KindPrivate && to != from:
		return fmt.Errorf("column %s is private, so it keeps its type: add another column, and have a reader fill that with reveal(%[1]s)", column.Name)
	case to.Kind == value.KindPrivate && to.Plain().Kind == 0 && from != value.Type{Kind: value.KindText}:
		if to, err = value.Private(to.Group(), from.Plain()); err != nil {
			return fmt.Errorf("column %s: %w", column.Name, err)
		}
	}
	column.Type = to
	return nil
}

// constraintNames returns the names that a table's constraints have, in lower case.
func constraintNames(s *table.Schema) (names []string) {
	for _, x := range s.Indexes {
		names = append(names, table.Fold(when(x.Constraint, x.Name)))
	}
	for _, x := range s.Checks {
		names = append(names, table.Fold(x.Name))
	}
	for _, x := range s.ForeignKeys {
		names = append(names, table.Fold(x.Name))
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func distinctConstraints(s *table.Schema) error {
	names := constraintNames(s)
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("table %s already has a constraint named %s", s.Name, name)
		}
	}
	return nil
}

func (c *change) dropConstraint(s *table.Schema) {
	optional := c.Accept("IF", "EXISTS")
	name := c.Name()
	if !slices.Contains(constraintNames(s), table.Fold(name)) {
		if !optional {
			c.Fail(fmt.Errorf("table %s has no constraint named %s", s.Name, name))
		}
		return
	}
	s.Indexes = slices.DeleteFunc(s.Indexes, func(x table.Index) bool { return x.Constraint && same(x.Name, name) })
	s.Checks = slices.DeleteFunc(s.Checks, func(x table.Check) bool { return same(x.Name, name) })
	s.ForeignKeys = slices.DeleteFunc(s.ForeignKeys, func(x table.ForeignKey) bool { return same(x.Name, name) })
}

// dropColumn also drops the constraints that concern that column alone. Anything else that uses it is an error.
func (c *change) dropColumn(s *table.Schema) {
	i := c.column(s)
	name := s.Columns[i].Name
	isIt := func(column string) bool { return same(column, name) }
	goes := func(columns []string, what string) bool {
		if slices.ContainsFunc(columns, isIt) && slices.ContainsFunc(columns, func(other string) bool { return !isIt(other) }) {
			c.Fail(fmt.Errorf("can't drop column %s: %s uses it", name, what))
		}
		return slices.ContainsFunc(columns, isIt)
	}
	if slices.ContainsFunc(s.Key, isIt) {
		c.Fail(fmt.Errorf("can't drop column %s: it is part of the primary key", name))
	}
	s.Indexes = slices.DeleteFunc(s.Indexes, func(x table.Index) bool {
		if !x.Constraint && slices.ContainsFunc(x.Columns, isIt) {
			c.Fail(fmt.Errorf("can't drop column %s: index %s uses it", name, x.Name))
		}
		return goes(x.Columns, "UNIQUE "+sqltext.NameList(x.Columns))
	})
	s.ForeignKeys = slices.DeleteFunc(s.ForeignKeys, func(x table.ForeignKey) bool { return goes(x.Columns, "the foreign key to "+x.Parent) })
	s.Checks = slices.DeleteFunc(s.Checks, func(x table.Check) bool {
		var columns []string
		for _, t := range sqltext.Identifiers(x.Expr) {
			if position(s, t.Unquoted()) >= 0 {
				columns = append(columns, t.Unquoted())
			}
		}
		return goes(columns, "CHECK ("+x.Expr+")")
	})
	for _, link := range c.before.Catalog.Links() {
		if same(link.Parent, s.Name) && slices.ContainsFunc(link.ParentColumns, isIt) {
			c.Fail(fmt.Errorf("can't drop column %s: table %s refers to it", name, link.Child.Name))
		}
	}
	if users, err := c.viewsUsing(s.Name, name); err != nil {
		c.Fail(err)
	} else if len(users) > 0 {
		c.Fail(fmt.Errorf("can't drop column %s: view %s uses it", name, strings.Join(users, ", ")))
	}
	s.Columns = slices.Delete(s.Columns, i, i+1)
}
