package schemaops

import (
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// A Renaming says what the tables and columns of one catalog are called among other schemas.
type Renaming struct {
	from *table.Catalog
	// to holds what each table of from has become, or nil.
	to []*table.Schema
	// sources holds for each of those where its columns are in the table of from. Nil is as table.Match has it.
	sources [][]int
}

// BlankRenaming returns a renaming in which every table is gone, until Set says otherwise.
func BlankRenaming(from *table.Catalog) *Renaming {
	return &Renaming{from: from, to: make([]*table.Schema, len(from.Tables)), sources: make([][]int, len(from.Tables))}
}

// Set says what a table has become, and where each column of that is in the old table. With nil sources, the columns
// are matched by identity and name.
func (r *Renaming) Set(name string, to *table.Schema, sources []int) {
	i := r.from.Position(name)
	r.to[i] = to
	r.sources[i] = sources
}

// NewRenaming matches the tables and columns of a catalog with those of other schemas, by identity and then by name.
func NewRenaming(from *table.Catalog, to []table.Schema) *Renaming {
	r := BlankRenaming(from)
	for i, source := range table.Match(SchemasOf(from), to, func(s table.Schema) (table.ID, string) { return s.ID, s.Name }) {
		if source >= 0 {
			r.to[source] = &to[i]
		}
	}
	return r
}

// SchemasOf returns the schemas of a catalog's tables.
func SchemasOf(c *table.Catalog) []table.Schema {
	schemas := make([]table.Schema, len(c.Tables))
	for i, l := range c.Tables {
		schemas[i] = l.Schema
	}
	return schemas
}

// table returns a table's new name. One that wasn't renamed, or is gone, keeps its spelling.
func (r *Renaming) table(name string) string {
	if i := r.from.Position(name); i >= 0 && r.to[i] != nil && r.to[i].Name != r.from.Tables[i].Name {
		return r.to[i].Name
	}
	return name
}

// column returns a column's new name, and false if the table has lost it. Any other name stays as it is.
func (r *Renaming) column(tableName, name string) (string, bool) {
	t := r.from.Position(tableName)
	if t < 0 || r.to[t] == nil || r.from.Tables[t].Position(name) < 0 {
		return name, true
	}
	from := r.from.Tables[t]
	if r.sources[t] == nil {
		r.sources[t] = table.Match(from.Columns, r.to[t].Columns, IdentifyColumn)
	}
	i := slices.Index(r.sources[t], from.Position(name))
	if i < 0 || r.to[t].Columns[i].Name == from.Columns[from.Position(name)].Name {
		return name, i >= 0
	}
	return r.to[t].Columns[i].Name, true
}

// Columns returns the new names of a table's columns, and whether all are still there.
func (r *Renaming) Columns(tableName string, names []string) (renamed []string, ok bool) {
	ok = true
	for _, name := range names {
		name, kept := r.column(tableName, name)
		renamed = append(renamed, name)
		ok = ok && kept
	}
	return renamed, ok
}

// Rules returns a table's rules under the new names, without those that have lost a column.
func (r *Renaming) Rules(l *table.Layout) (rules []Rule) {
	if l == nil {
		return nil
	}
	for _, old := range RulesOf(l.Schema) {
		if renamed, ok := r.Rule(l.Name, old); ok {
			rules = append(rules, renamed)
		}
	}
	return rules
}

// DroppedConstraints describes the constraints that some tables have lost, though they keep the columns that those read.
func DroppedConstraints(from, to *table.Catalog) (dropped []string) {
	renaming := NewRenaming(from, SchemasOf(to))
	for i, source := range table.MatchTables(from, to) {
		if source < 0 {
			continue
		}
		was, now := from.Tables[source], to.Tables[i]
		for _, r := range renaming.Rules(was) {
			isSame := func(kept Rule) bool { return kept.Meaning() == r.Meaning() }
			if (r.Index == nil || r.Index.Unique) && !slices.ContainsFunc(RulesOf(now.Schema), isSame) {
				dropped = append(dropped, now.Name+": "+r.String())
			}
		}
		for n, own := range table.MatchColumns(was, now) {
			if own >= 0 && was.Columns[own].NotNull && !now.Columns[n].NotNull {
				dropped = append(dropped, now.Name+": "+now.Columns[n].Name+" NOT NULL")
			}
		}
	}
	return dropped
}

// Rule returns a table's rule under the new names, and whether all its columns are still there.
func (r *Renaming) Rule(tableName string, old Rule) (renamed Rule, ok bool) {
	switch {
	case old.Index != nil:
		renamed.Index = new(*old.Index)
		renamed.Index.Columns, ok = r.Columns(tableName, old.Index.Columns)
	case old.ForeignKey != nil:
		fk := *old.ForeignKey
		fk.Columns, ok = r.Columns(tableName, fk.Columns)
		fk.ParentColumns, _ = r.Columns(fk.Parent, fk.ParentColumns)
		fk.Parent = r.table(fk.Parent)
		renamed.ForeignKey = &fk
	default:
		renamed.Check = new(*old.Check)
		renamed.Check.Expr, ok = r.SQL(old.Check.Expr, tableName)
	}
	return renamed, ok
}

// SQL renames the tables and columns in an expression over a table or, without one, in a query. It reports whether
// all the columns are still there.
func (r *Renaming) SQL(text string, over ...string) (renamed string, ok bool) {
	s := &sqlScope{from: r.from, tokens: sqltext.Tokens(text), isQuery: len(over) == 0, tables: over, aliases: map[string]string{}}
	names := sqltext.Identifiers(text)
	s.findTables(names)
	ok = true
	renamed = sqltext.RenameIdentifiers(text, func(name string) string {
		t := names[0]
		names = names[1:]
		if s.isTable(t) {
			return r.table(name)
		}
		for _, owner := range s.ownersOf(t) {
			if l := r.from.Table(owner); l != nil && l.Position(name) >= 0 {
				name, kept := r.column(owner, name)
				ok = ok && kept
				return name
			}
		}
		return name
	})
	return renamed, ok
}

// A sqlScope tells what the names in an expression or a query stand for.
type sqlScope struct {
	from    *table.Catalog
	tokens  []sqltext.Token
	isQuery bool
	// tables are those that it reads, and aliases has them by their aliases.
	tables  []string
	aliases map[string]string
}

// near returns the token at some distance from another, or the zero token.
func (s *sqlScope) near(t sqltext.Token, offset int) sqltext.Token {
	i, _ := slices.BinarySearchFunc(s.tokens, t.Pos, func(t sqltext.Token, pos int) int { return t.Pos - pos })
	i += offset
	if i < 0 || i >= len(s.tokens) {
		return sqltext.Token{}
	}
	return s.tokens[i]
}

// isTable reports whether a name is a table's: it qualifies a column, or it is in a query's list of tables.
func (s *sqlScope) isTable(t sqltext.Token) bool {
	return s.from.Position(t.Unquoted()) >= 0 && (s.near(t, 1).Is(".") || s.isQuery && inFromList(s.tokens, t))
}

func (s *sqlScope) findTables(names []sqltext.Token) {
	for _, t := range names {
		if !s.isTable(t) || s.near(t, 1).Is(".") {
			continue
		}
		alias := s.near(t, 1)
		if alias.Is("AS") {
			alias = s.near(t, 2)
		}
		s.tables = append(s.tables, t.Unquoted())
		s.aliases[table.Fold(alias.Unquoted())] = t.Unquoted()
	}
}

// ownersOf returns the tables that a name may be a column of.
func (s *sqlScope) ownersOf(t sqltext.Token) []string {
	switch {
	case s.near(t, 1).Is(".") || s.near(t, -1).Is("AS", "VIEW"):
		return nil
	case s.near(t, -1).Is("."):
		qualifier := s.near(t, -2).Unquoted()
		return []string{s.aliases[table.Fold(qualifier)], qualifier}
	default:
		return s.tables
	}
}

// inFromList reports whether a token stands where a query names a table.
func inFromList(tokens []sqltext.Token, t sqltext.Token) bool {
	at := slices.Index(tokens, t)
	if at < 1 || !tokens[at-1].Is(",") {
		return at > 0 && tokens[at-1].Is("FROM", "JOIN")
	}
	depth := 0
	for _, before := range slices.Backward(tokens[:at]) {
		if depth += before.Nesting(); depth > 0 || depth == 0 && before.Is("FROM", "SELECT", "BY") {
			return before.Is("FROM")
		}
	}
	return false
}

// NormalSQL returns a text that is equal for SQL that differs only in spacing, quotes around names, and letter case.
func NormalSQL(text string) string {
	var out strings.Builder
	for t := range sqltext.Scan(text) {
		if t.IsName() {
			t.Text = table.Fold(t.Unquoted())
		}
		out.WriteString(t.Text + " ")
	}
	return out.String()
}

// IdentifyTable gives table.Match the identity and the name of a table.
func IdentifyTable(l *table.Layout) (table.ID, string) { return l.ID, l.Name }

// IdentifyColumn gives table.Match the identity and the name of a column.
func IdentifyColumn(c table.Column) (table.ID, string) { return c.ID, c.Name }

// SpareName is what a table or column is called while it waits for its name to be free.
func SpareName(id table.ID) string { return "moving " + string(id) }
