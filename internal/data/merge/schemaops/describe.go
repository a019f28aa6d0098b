package schemaops

import (
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// The definitions that schema conflicts show are SQL, for people to read.

// clause returns words followed by text, if there is any text.
func clause(words, text string) string {
	if text == "" {
		return ""
	}
	return words + text
}

func flag(set bool, words string) string {
	if set {
		return words
	}
	return ""
}

// DescribeColumn returns a column's definition.
func DescribeColumn(c *table.Column) string {
	return sqltext.QuoteIfNeeded(c.Name) + " " + c.Type.String() + flag(c.NotNull, " NOT NULL") +
		clause(" DEFAULT ", c.Default) + clause(" COLLATE ", string(c.Collate))
}

// DescribeTable returns a table's name, columns, key and rules.
func DescribeTable(l *table.Layout) string {
	var parts []string
	for i := range l.Columns {
		parts = append(parts, DescribeColumn(&l.Columns[i]))
	}
	if !l.Keyless() {
		parts = append(parts, "PRIMARY KEY "+sqltext.NameList(l.Key))
	}
	for _, r := range RulesOf(l.Schema) {
		parts = append(parts, r.String())
	}
	return sqltext.QuoteIfNeeded(l.Name) + " (" + strings.Join(parts, ", ") + ")"
}

func (r Rule) String() string {
	name := flag(r.Name() != "", "CONSTRAINT "+sqltext.QuoteIfNeeded(r.Name())+" ")
	switch fk := r.ForeignKey; {
	case r.IsGlobal():
		return flag(r.Index.Unique, "UNIQUE ") + "INDEX " + sqltext.QuoteIfNeeded(r.Name()) + " " + sqltext.NameList(r.Index.Columns)
	case r.Index != nil:
		return name + "UNIQUE " + sqltext.NameList(r.Index.Columns)
	case fk != nil:
		return name + "FOREIGN KEY " + sqltext.NameList(fk.Columns) + " REFERENCES " + sqltext.QuoteIfNeeded(fk.Parent) +
			flag(len(fk.ParentColumns) > 0, " "+sqltext.NameList(fk.ParentColumns)) +
			clause(" ON DELETE ", fk.OnDelete) + clause(" ON UPDATE ", fk.OnUpdate) + flag(fk.Deferred, " DEFERRABLE INITIALLY DEFERRED")
	default:
		return name + "CHECK (" + r.Check.Expr + ")"
	}
}

// DescribeView returns a view and all that it reads as SQL, or nothing if the catalog lacks it.
func DescribeView(catalog *table.Catalog, name string) string {
	var parts []string
	views, tables := ReadBy(catalog, name)
	for _, v := range views {
		parts = append(parts, v.SQL)
	}
	for _, l := range tables {
		parts = append(parts, "TABLE "+DescribeTable(l))
	}
	return strings.Join(parts, "; ")
}
