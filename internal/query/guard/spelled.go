package guard

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// A spelledFrom is a FROM clause with ON in place of USING and NATURAL. The stars and the names that relied on those must
// then be written out too.
type spelledFrom struct {
	sources []spelledSource
	// origins are the columns that a star gives, and values their SQL.
	origins []origin
	values  []string
	// shared says which of them a join has made of two.
	shared map[int]bool
	// named has the ORDER BY terms that stand for a result, and for no source's column.
	named []*syntax.Expr
	// isPartial says that some columns are not known, so that no star can be written out.
	isPartial bool
	// hasBrackets says that one of the sources is a join.
	hasBrackets bool
}

type spelledSource struct {
	alias      string
	columns    []origin
	conditions []string
}

func (s spelledSource) value(o origin) string {
	return sqltext.Quote(s.alias) + "." + sqltext.Quote(o.name)
}

// spell reports false unless every column of the sources is known, and can be named by itself. Those of a source that
// comes after all the joins by USING or NATURAL need not be known.
func (p *guarding) spell(sources []*syntax.Source, scope *syntax.Scope) (from *spelledFrom, ok bool) {
	from = &spelledFrom{shared: map[int]bool{}}
	for at, s := range unbracketed(sources) {
		if s.Nested != nil && !p.isSpellable(s, sources, scope) {
			return nil, false
		}
		own := p.spellSource(s, at, scope)
		from.hasBrackets = from.hasBrackets || s.Nested != nil
		from.isPartial = from.isPartial || own.columns == nil
		if from.isPartial && sharesColumns(s) || from.has(own.alias) || !from.join(own, s) {
			return nil, false
		}
	}
	return from, true
}

// isSpellable is for a later join in brackets among some sources. It is left as it is, and needs a name. It is given one
// only for the sake of a star.
func (p *guarding) isSpellable(s *syntax.Source, sources []*syntax.Source, scope *syntax.Scope) bool {
	if s.Aliased {
		return p.joinedAsText(s.Nested, scope) == ""
	}
	return len(s.Nested) > 1 && p.joinedAsText(sources, scope) == ""
}

// spellStars is for a core whose joins stay as they are. It spells only the tables that its stars read, even within
// brackets, and returns nil if it can't.
func (p *guarding) spellStars(c *syntax.Core, scope *syntax.Scope) *spelledFrom {
	tables, joins := flattened(c.Sources)
	// USING and NATURAL change what a bare star gives. Beside a right join they change a table's star too.
	isShared := slices.ContainsFunc(joins, func(s *syntax.Source) bool { return s.Join.Natural || s.Using != nil })
	isRight := slices.ContainsFunc(joins, func(s *syntax.Source) bool { return s.Join.Right })
	isBare := hasStarOf(c, "")
	if isShared && (isBare || isRight) {
		return nil
	}
	from := &spelledFrom{hasBrackets: true}
	for at, s := range tables {
		if !isBare && !hasStarOf(c, s.Alias) {
			continue
		}
		own := p.spellSource(s, at, scope)
		if own.columns == nil || from.has(own.alias) || !from.join(own, &syntax.Source{}) {
			return nil
		}
		p.rewrite.Wrap(s.Span, "", own.naming(s))
	}
	if slices.ContainsFunc(c.Results, from.missesStar) {
		return nil
	}
	return from
}

// flattened returns the tables among some sources at any depth of brackets, and then those with the brackets.
func flattened(sources []*syntax.Source) (tables, all []*syntax.Source) {
	for _, s := range sources {
		innerTables, inner := flattened(s.Nested)
		if s.Nested == nil || s.Aliased && len(s.Nested) == 1 { // whose name hides that of its table
			innerTables = []*syntax.Source{s}
		}
		tables = append(tables, innerTables...)
		all = append(append(all, s), inner...)
	}
	return tables, all
}

func hasStarOf(c *syntax.Core, qualifier string) bool {
	return slices.ContainsFunc(c.Results, func(r *syntax.Result) bool { return isStar(r) && syntax.SameName(r.Table, qualifier) })
}

// spellSource gives a subquery or a join without a name one by its place.
func (p *guarding) spellSource(s *syntax.Source, at int, scope *syntax.Scope) spelledSource {
	own := spelledSource{alias: s.Alias, columns: p.source(s, scope)}
	if (s.Query != nil || s.Nested != nil) && !s.Aliased {
		own.alias = fmt.Sprint("trail_from_", at)
	}
	return own
}

// naming returns the clause that gives a source its new name, or "" if it keeps its own.
func (s spelledSource) naming(written *syntax.Source) string {
	if s.alias == written.Alias {
		return ""
	}
	return " AS " + sqltext.Quote(s.alias)
}

func (f *spelledFrom) has(alias string) bool {
	return slices.ContainsFunc(f.sources, func(s spelledSource) bool { return syntax.SameName(s.alias, alias) })
}

func (f *spelledFrom) join(own spelledSource, s *syntax.Source) (ok bool) {
	for n, o := range own.columns {
		if indexOf(own.columns, o.name) != n {
			return false
		}
		right := own.value(o)
		at := sharedWith(f.origins, o.name, s)
		if at < 0 {
			f.values = append(f.values, right)
			continue
		}
		left := f.values[at]
		own.conditions = append(own.conditions, equality(left, right, f.origins[at], o))
		f.shared[at] = true
		if s.Join.Right && s.Join.Left {
			f.values[at] = "coalesce(" + left + ", " + right + ")"
		} else if s.Join.Right {
			f.values[at] = right
		}
	}
	f.origins = joinColumns(f.origins, own.columns, s)
	f.sources = append(f.sources, own)
	return s.Join.Natural && s.On == nil && s.Using == nil || !s.Join.Natural && len(own.conditions) == len(s.Using)
}

func collate(c lite.Collation) string {
	if c == "" {
		return ""
	}
	return " COLLATE " + string(c)
}

// writeOut puts a spelledFrom in the place of a core's own.
func (p *guarding) writeOut(q *syntax.Query, c *syntax.Core, from *spelledFrom) {
	for at, s := range unbracketed(c.Sources) {
		own := from.sources[at]
		end := own.naming(s)
		if own.conditions != nil {
			end += " ON " + strings.Join(own.conditions, " AND ")
		}
		p.rewrite.Wrap(s.Span, "", end)
		if s.Join.Natural || s.Using != nil {
			p.rewrite.Replace(s.Join.Sharing, "")
		}
	}
	for _, term := range q.OrderBy {
		e := term.Uncollated()
		isAlias := func(r *syntax.Result) bool { return r.Aliased && syntax.SameName(r.Alias, e.Name()) }
		if len(q.Cores) > 1 || slices.ContainsFunc(c.Results, isAlias) {
			from.named = append(from.named, e)
		}
	}
	if p.spelled == nil {
		p.spelled = map[*syntax.Core]*spelledFrom{}
	}
	p.spelled[c] = from
}

// writeResults writes out a core's stars, and gives its results their collations. There may be none of those.
func (p *guarding) writeResults(c *syntax.Core, from *spelledFrom, collations []lite.Collation) {
	next := func() (clause string) {
		if len(collations) > 0 {
			clause, collations = collate(collations[0]), collations[1:]
		}
		return clause
	}
	for _, r := range c.Results {
		if !isStar(r) {
			if clause := next(); clause != "" && !hasCollate(r.Expr) {
				p.rewrite.Wrap(r.Expr.Span, "(", ")"+clause)
			}
			continue
		}
		origins, values := from.star(r.Table)
		results := make([]string, len(values))
		for i := range values {
			results[i] = values[i] + next() + " AS " + sqltext.Quote(origins[i].name)
		}
		if len(results) > 0 { // or else SQLite says that there is no such table
			p.rewrite.Replace(r.Star, strings.Join(results, ", "))
		}
	}
}

// missesStar reports whether a result may be the star of a table within brackets, which can't be written out.
func (f *spelledFrom) missesStar(r *syntax.Result) bool {
	origins, _ := f.star(r.Table)
	return f.hasBrackets && isStar(r) && origins == nil
}

func (f *spelledFrom) star(qualifier string) (origins []origin, values []string) {
	if qualifier == "" {
		return f.origins, f.values
	}
	for _, s := range f.sources {
		if syntax.SameName(s.alias, qualifier) {
			origins = s.columns
			for _, o := range origins {
				values = append(values, s.value(o))
			}
		}
	}
	return origins, values
}

// qualify writes out the name of a column that a join shared. One that can't be followed to its join stays, and SQLite
// then refuses it as ambiguous.
func (p *guarding) qualify(e *syntax.Expr, scope *syntax.Scope) {
	for ; scope != nil && scope.Body == nil; scope = scope.Outer {
		if scope.Core == nil {
			continue
		}
		if from := p.spelled[scope.Core]; from != nil {
			at := indexOf(from.origins, e.Name())
			if from.shared[at] && indexOf(from.origins[at+1:], e.Name()) < 0 && !slices.Contains(from.named, e) {
				p.rewrite.Replace(syntax.Span{From: e.Token.Pos, To: e.Token.End()}, from.values[at])
			}
		}
		isFound := alias(scope.Core, e) != nil
		complete := p.visible(scope.Core.Sources, "", scope.Outer, func(o origin) { isFound = isFound || syntax.SameName(o.name, e.Name()) })
		if isFound || !complete {
			return
		}
	}
}
