package schemaops

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A Rule is an index, a foreign key or a check: exactly one is set.
type Rule struct {
	Index      *table.Index      `json:"index,omitempty"`
	ForeignKey *table.ForeignKey `json:"foreign_key,omitempty"`
	Check      *table.Check      `json:"check,omitempty"`
}

// RulesOf returns a schema's indexes, foreign keys and checks. They point into the schema.
func RulesOf(s table.Schema) (rules []Rule) {
	for i := range s.Indexes {
		rules = append(rules, Rule{Index: &s.Indexes[i]})
	}
	for i := range s.ForeignKeys {
		rules = append(rules, Rule{ForeignKey: &s.ForeignKeys[i]})
	}
	for i := range s.Checks {
		rules = append(rules, Rule{Check: &s.Checks[i]})
	}
	return rules
}

// SetRules gives a schema these rules in place of its own.
func SetRules(s *table.Schema, rules []Rule) {
	s.Indexes = nil
	s.ForeignKeys = nil
	s.Checks = nil
	for _, r := range rules {
		switch {
		case r.Index != nil:
			s.Indexes = append(s.Indexes, *r.Index)
		case r.ForeignKey != nil:
			s.ForeignKeys = append(s.ForeignKeys, *r.ForeignKey)
		case r.Check != nil:
			s.Checks = append(s.Checks, *r.Check)
		}
	}
}

// Name returns the rule's name, which may be empty.
func (r Rule) Name() string {
	switch {
	case r.Index != nil:
		return r.Index.Name
	case r.ForeignKey != nil:
		return r.ForeignKey.Name
	default:
		return r.Check.Name
	}
}

// SameName reports whether two rules have a name, and the same one.
func (r Rule) SameName(other Rule) bool {
	return r.Name() != "" && table.Fold(r.Name()) == table.Fold(other.Name())
}

// SameKind reports whether two rules are both indexes, both foreign keys or both checks.
func (r Rule) SameKind(other Rule) bool {
	return (r.Index == nil) == (other.Index == nil) && (r.Check == nil) == (other.Check == nil)
}

// IsGlobal reports whether the rule's name is shared with tables and views, and not its table's own.
func (r Rule) IsGlobal() bool { return r.Index != nil && !r.Index.Constraint }

// Meaning is equal for rules that say the same under the same name.
func (r Rule) Meaning() string { return NormalSQL(r.String()) }

// RefersFrom reports whether both rules are foreign keys, and from the same columns in any order.
func (r Rule) RefersFrom(other Rule) bool {
	sorted := func(fk *table.ForeignKey) (names []string) {
		for _, name := range fk.Columns {
			names = append(names, table.Fold(name))
		}
		slices.Sort(names)
		return names
	}
	return r.ForeignKey != nil && other.ForeignKey != nil && slices.Equal(sorted(r.ForeignKey), sorted(other.ForeignKey))
}

// Demand is equal for foreign keys that ask the same, whatever their names and the order of their columns. parentKey has
// the columns that one means if it names none.
func (r Rule) Demand(parentKey []string) string {
	fk := *r.ForeignKey
	targets := fk.ParentColumns
	if len(targets) == 0 {
		targets = parentKey
	}
	var pairs []string
	for i, name := range fk.Columns {
		if i < len(targets) {
			name += "\x00" + targets[i]
		}
		pairs = append(pairs, table.Fold(name))
	}
	slices.Sort(pairs)
	fk.Name = ""
	fk.Columns = pairs
	fk.ParentColumns = nil
	return Rule{ForeignKey: &fk}.Meaning()
}

// PrivateColumn returns the name of a private column that the rule reads, or nothing. No table can have such a rule.
func (r Rule) PrivateColumn(s table.Schema) string {
	for _, c := range s.Columns {
		isIt := func(name string) bool { return table.Fold(name) == table.Fold(c.Name) }
		if c.Type.Kind == value.KindPrivate && slices.ContainsFunc(r.names(), isIt) {
			return c.Name
		}
	}
	return ""
}

// names returns the words of the rule that may name its table's columns.
func (r Rule) names() (names []string) {
	switch {
	case r.Index != nil:
		names = r.Index.Columns
	case r.ForeignKey != nil:
		names = r.ForeignKey.Columns
	default:
		for _, t := range sqltext.Identifiers(r.Check.Expr) {
			names = append(names, t.Unquoted())
		}
	}
	return names
}

// Columns returns the columns of a table that the rule reads.
func (r Rule) Columns(l *table.Layout) (columns []int) {
	for _, name := range r.names() {
		if i := l.Position(name); i >= 0 && !slices.Contains(columns, i) {
			columns = append(columns, i)
		}
	}
	return columns
}

// IsBrokenBy reports whether this is the rule of a violation.
func (r Rule) IsBrokenBy(v *table.Violation) bool {
	switch {
	case r.Check != nil:
		return v.Check != nil && NormalSQL(r.Check.Expr) == NormalSQL(v.Check.Expr)
	case r.ForeignKey != nil:
		return v.Link != nil && table.Fold(r.ForeignKey.Parent) == table.Fold(v.Link.Parent) && slices.Equal(r.Columns(v.Table), v.Columns)
	default:
		return v.Kind == table.UniqueViolation && r.Index.Unique && slices.Equal(r.Columns(v.Table), v.Columns)
	}
}

// InvolvedColumns returns the columns that a broken constraint reads.
func InvolvedColumns(v *table.Violation) []int {
	if v.Check != nil {
		return Rule{Check: v.Check}.Columns(v.Table)
	}
	return v.Columns
}

// SameNotNull reports whether two versions of a table agree on NOT NULL in the columns that both have.
func SameNotNull(a, b *table.Layout) bool {
	for i, source := range table.MatchColumns(a, b) {
		if source >= 0 && a.Columns[source].NotNull != b.Columns[i].NotNull {
			return false
		}
	}
	return true
}

// SameConstraints reports whether two versions of a table have the same rules, and agree on NOT NULL.
func SameConstraints(a, b *table.Layout) bool { return SameNotNull(a, b) && SameRules(a, b) }

// SameRules reports whether two versions of a table have the same indexes, foreign keys and checks.
func SameRules(a, b *table.Layout) bool {
	meanings := func(l *table.Layout) (all []string) {
		for _, r := range RulesOf(l.Schema) {
			all = append(all, r.Meaning())
		}
		slices.Sort(all)
		return all
	}
	return slices.Equal(meanings(a), meanings(b))
}

// TakenNames are those of tables, views and indexes.
type TakenNames map[string]bool

// Add takes a name.
func (t TakenNames) Add(name string) { t[table.Fold(name)] = true }

// Admit returns a rule under a name that is free. An index gives way, since nothing refers to it by name.
func (t TakenNames) Admit(r Rule) Rule {
	if r.IsGlobal() {
		for r.Index = new(*r.Index); t[table.Fold(r.Index.Name)]; {
			r.Index.Name += "_index"
		}
		t.Add(r.Index.Name)
	}
	return r
}

// guarantees lists what a table's constraints promise. Rows that were valid under one list are under any part of it.
func guarantees(catalog *table.Catalog, l *table.Layout) (all []string) {
	typed := func(l *table.Layout, columns []int) (text string) {
		for _, i := range columns {
			text += fmt.Sprintf("%s %s %s,", l.Columns[i].ID, l.Columns[i].Type, l.Columns[i].Collate)
		}
		return text
	}
	for _, c := range l.Columns {
		if c.NotNull {
			all = append(all, "not null "+string(c.ID))
		}
	}
	for _, p := range l.Paths[1:] {
		if p.Unique {
			all = append(all, "unique "+typed(l, p.Columns))
		}
	}
	for i := range l.Checks {
		r := Rule{Check: &l.Checks[i]}
		all = append(all, r.Meaning()+typed(l, r.Columns(l)))
	}
	for _, link := range catalog.Links() {
		if link.Child == l {
			all = append(all, "refers "+typed(l, link.ChildColumns)+" to "+typed(link.Target, link.TargetColumns))
		}
	}
	return all
}

// StricterTables returns the tables of to that promise something which they didn't in from.
func StricterTables(from, to *table.Catalog) (tables []*table.Layout) {
	if from.Hash() == to.Hash() {
		return nil
	}
	for i, source := range table.MatchTables(from, to) {
		var had []string
		if source >= 0 {
			had = guarantees(from, from.Tables[source])
		}
		if slices.ContainsFunc(guarantees(to, to.Tables[i]), func(g string) bool { return !slices.Contains(had, g) }) {
			tables = append(tables, to.Tables[i])
		}
	}
	return tables
}
