package schemaops

import (
	"errors"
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
		renamed.Check.Expr, ok = r.expression(old.Check.Expr, tableName)
	}
	return renamed, ok
}

// expression renames a table and its columns in an expression over it. It reports whether all the columns are still there.
func (r *Renaming) expression(text, tableName string) (renamed string, ok bool) {
	names := sqltext.Identifiers(text)
	ok = true
	renamed = sqltext.RenameIdentifiers(text, func(name string) string {
		t := names[0]
		names = names[1:]
		if sqltext.First(text[t.End():]).Is(".") {
			return r.table(name)
		}
		if isTypeName(text, t) {
			return name
		}
		name, kept := r.column(tableName, name)
		ok = ok && kept
		return name
	})
	return renamed, ok
}

// isTypeName reports whether a name in an expression follows the AS of a CAST.
func isTypeName(text string, t sqltext.Token) bool {
	before := sqltext.Tokens(text[:t.Pos])
	return len(before) > 0 && before[len(before)-1].Is("AS")
}

// View returns a view with the tables and columns that it reads renamed. One that can't follow them keeps its text.
func (r *Renaming) View(env *table.Env, v table.View) (table.View, error) {
	v, _, err := r.FollowView(env, v)
	return v, err
}

// FollowView is View, and reports whether the view could follow.
func (r *Renaming) FollowView(env *table.Env, v table.View) (_ table.View, followed bool, err error) {
	renamed := map[string]bool{}
	to := make([]table.Names, len(r.from.Tables))
	note := func(was, now string) string {
		renamed[table.Fold(was)] = renamed[table.Fold(was)] || was != now
		return now
	}
	for i, l := range r.from.Tables {
		to[i].Table = note(l.Name, r.table(l.Name))
		for _, c := range l.Columns {
			name, _ := r.column(l.Name, c.Name)
			to[i].Columns = append(to[i].Columns, note(c.Name, name))
		}
	}
	mentions := slices.ContainsFunc(sqltext.Tokens(v.SQL), func(t sqltext.Token) bool { return renamed[table.Fold(t.Unquoted())] })
	if !mentions || env.RenameInView == nil {
		return v, true, nil
	}
	sql, err := env.RenameInView(r.from, v, to)
	if errors.Is(err, table.ErrViewLeftBehind) {
		return v, false, nil
	}
	v.SQL = sql
	return v, true, err
}

// Mentions reports whether a name stands anywhere in a view.
func Mentions(v table.View, name string) bool {
	return slices.ContainsFunc(sqltext.Tokens(v.SQL), func(t sqltext.Token) bool { return table.Fold(t.Unquoted()) == table.Fold(name) })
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
