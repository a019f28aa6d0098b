package ddl

import (
	"errors"
	"fmt"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/check"
	"tabletrail/internal/query/lite"
)

// A definition reads columns and constraints into a schema.
type definition struct {
	*sqltext.Reader
	schema *table.Schema
}

// body reads the bracketed part of CREATE TABLE and the options after it, which change nothing here.
func (d definition) body() {
	d.Expect("(")
	for more := true; more && d.More(); more = d.Accept(",") || d.startsConstraint() {
		if d.startsConstraint() {
			d.constraint()
		} else {
			d.column()
		}
	}
	d.Expect(")")
	for more := d.More(); more; more = d.Accept(",") {
		if !d.Accept("STRICT") {
			d.Expect("WITHOUT", "ROWID")
		}
	}
}

func (d definition) startsConstraint() bool {
	return d.Peek(0).Is("CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN")
}

var afterType = []string{",", ")", "CONSTRAINT", "PRIMARY", "NOT", "NULL", "UNIQUE", "CHECK", "DEFAULT", "COLLATE", "REFERENCES", "GENERATED", "AS"}

// columnType reads the type of the named column.
func (d definition) columnType(name string) value.Type {
	if !d.More() || d.Peek(0).Is(afterType...) {
		d.Fail(fmt.Errorf("column %s needs a type, such as TEXT, INTEGER or REAL", name))
	}
	var words []string
	for token := range sqltext.Scan(d.Until(afterType...)) {
		words = append(words, token.Unquoted())
	}
	t, err := value.ParseType(strings.NewReplacer(" ( ", "(", " , ", ",", " )", ")").Replace(strings.Join(words, " ")))
	if err != nil {
		d.Fail(fmt.Errorf("column %s: %w", name, err))
	}
	return t
}

func (d definition) column() {
	c := table.Column{Name: d.Name()}
	if !d.Peek(0).Is("AS", "GENERATED") {
		c.Type = d.columnType(c.Name)
	}
	for d.More() && !d.Peek(0).Is(",", ")") {
		name := d.constraintName()
		own := []string{c.Name}
		switch {
		case d.Accept("PRIMARY", "KEY"):
			_ = d.Accept("ASC") || d.Accept("DESC")
			d.setKey(own)
			d.Accept("AUTOINCREMENT")
		case d.Accept("NOT", "NULL"):
			c.NotNull = true
			d.onConflict()
		case d.Accept("NULL"):
		case d.Accept("UNIQUE"):
			d.addUnique(name, own)
		case d.Accept("CHECK"):
			d.addCheck(name)
		case d.Accept("DEFAULT"):
			d.defaultValue(&c)
		case d.Accept("COLLATE"):
			c.Collate = d.collation()
		case d.Peek(0).Is("REFERENCES"):
			d.references(name, own)
		case d.Peek(0).Is("AS", "GENERATED"):
			d.Fail(fmt.Errorf("column %s: generated columns are not supported; a view can compute it", c.Name))
		default:
			d.Unexpected()
		}
	}
	d.schema.Columns = append(d.schema.Columns, c)
}

func (d definition) collation() table.Collation {
	if name := strings.ToUpper(d.Name()); name != string(lite.Binary) {
		return table.Collation(name)
	}
	return table.Binary
}

func (d definition) defaultValue(c *table.Column) {
	switch t := d.Peek(0); {
	case t.Is("("):
		c.Default = "(" + d.Bracketed() + ")"
	case t.Is("+", "-"):
		c.Default = d.Next().Text + d.Next().Text
	case t.IsName() && !t.Is("NULL", "TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"):
		c.Default = value.Text(d.Name()).String() // SQLite takes a name here as a string
	case d.Accept("NULL"):
		c.Default = ""
	default:
		c.Default = d.Next().Text
	}
	if err := setFill(c); err != nil {
		d.Fail(err)
	}
	if hasTextForBlob(c) {
		d.Fail(&value.MisfitError{Value: "the default " + c.Default, Type: c.Type, Why: "no text equals a blob, so give bytes, or CAST it AS BLOB"})
	}
}

func hasTextForBlob(c *table.Column) bool {
	return c.Type.Kind == value.KindBlob && strings.HasPrefix(strings.TrimLeft(c.Default, "( "), "'")
}

// setFill checks that a column's default fits it, and works out the default if it is the same everywhere and always.
func setFill(c *table.Column) error {
	c.Fill = nil
	if c.Default == "" {
		return nil
	}
	next, err := lite.Default(*c)
	if err != nil {
		return err
	}
	v, err := next()
	if err == nil && !v.IsNull() && check.Constant(c.Default) {
		c.Fill = value.AppendCell(nil, v)
	}
	return err
}

func (d definition) constraintName() string {
	if d.Accept("CONSTRAINT") {
		return d.Name()
	}
	return ""
}

// constraint reads a constraint that stands by itself.
func (d definition) constraint() {
	name := d.constraintName()
	switch {
	case d.Accept("PRIMARY", "KEY"):
		d.setKey(d.indexed(true))
	case d.Accept("UNIQUE"):
		d.addUnique(name, d.indexed(true))
	case d.Accept("CHECK"):
		d.addCheck(name)
	default:
		d.Expect("FOREIGN", "KEY")
		d.references(name, d.Names())
	}
}

// indexed reads the columns of a key or an index. Every index can be read both ways, so ASC and DESC change nothing.
func (d definition) indexed(unique bool) (columns []string) {
	d.Expect("(")
	for more := true; more; more = d.Accept(",") {
		if !d.Peek(1).Is(",", ")", "COLLATE", "ASC", "DESC", "AUTOINCREMENT") && d.Peek(1).Kind != 0 {
			d.Fail(errors.New("an index on an expression is not supported: name columns only"))
		}
		name := d.Name()
		if d.Accept("COLLATE") {
			if i, collation := position(d.schema, name), d.collation(); unique && i >= 0 && collation != d.schema.Columns[i].Collate {
				d.Fail(fmt.Errorf("an index compares as its columns do: give the COLLATE to column %s itself", name))
			}
		}
		_ = d.Accept("ASC") || d.Accept("DESC")
		d.Accept("AUTOINCREMENT")
		columns = append(columns, name)
	}
	d.Expect(")")
	return columns
}

func (d definition) onConflict() {
	if d.Accept("ON", "CONFLICT") && !d.Next().Is("ABORT", "FAIL", "ROLLBACK") {
		d.Fail(errors.New("ON CONFLICT in a table's definition is not supported: use INSERT OR IGNORE, INSERT OR REPLACE or an upsert"))
	}
}

func (d definition) setKey(columns []string) {
	d.onConflict()
	if len(d.schema.Key) > 0 {
		d.Fail(fmt.Errorf("table %s has more than one primary key", d.schema.Name))
	}
	d.schema.Key = columns
}

func (d definition) addUnique(name string, columns []string) {
	d.onConflict()
	d.schema.Indexes = append(d.schema.Indexes, table.Index{Name: name, Columns: columns, Unique: true, Constraint: true})
}

func (d definition) addCheck(name string) {
	d.schema.Checks = append(d.schema.Checks, table.Check{Name: name, Expr: d.Bracketed()})
}

func (d definition) references(name string, columns []string) {
	d.Expect("REFERENCES")
	fk := table.ForeignKey{Name: name, Columns: columns, Parent: d.Name()}
	if d.Peek(0).Is("(") {
		if fk.ParentColumns = d.Names(); len(fk.ParentColumns) != len(columns) {
			d.Fail(fmt.Errorf("the foreign key to %s has %d columns here and %d there", fk.Parent, len(columns), len(fk.ParentColumns)))
		}
	}
	for {
		switch {
		case d.Accept("ON", "DELETE"):
			fk.OnDelete = d.action()
		case d.Accept("ON", "UPDATE"):
			fk.OnUpdate = d.action()
		case d.Accept("DEFERRABLE", "INITIALLY", "DEFERRED"):
			fk.Deferred = true
		case d.Accept("MATCH", "SIMPLE"), d.Accept("DEFERRABLE"), d.Accept("NOT", "DEFERRABLE"), d.Accept("INITIALLY", "IMMEDIATE"):
		default:
			d.schema.ForeignKeys = append(d.schema.ForeignKeys, fk)
			return
		}
	}
}

func (d definition) action() string {
	for _, action := range []string{"CASCADE", "RESTRICT", "SET NULL", "SET DEFAULT"} {
		if d.Accept(strings.Fields(action)...) {
			return action
		}
	}
	d.Expect("NO", "ACTION")
	return ""
}
