package guard

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// A Schema says what the names of tables mean.
type Schema interface {
	// Columns returns those that * gives for a stored or virtual table, or nil.
	Columns(name string) []table.Column
	// View returns the statement that defines a view, or "".
	View(name string) string
}

// An origin is the table's column that an expression's values come from. It is zero if none is known.
type origin struct {
	name      string
	kind      value.Kind
	collation lite.Collation
	// direct says that SQLite sees that column itself, with its affinity and collation.
	direct bool
	// isNull says that the expression is NULL itself, which fits any type.
	isNull bool
	// isQuoted says that it is text in quotes.
	isQuoted bool
	// isComputed says that a function or an operator gives it, with no collation.
	isComputed bool
	// isReturned says that a function or a CASE gives it, and so that it has no affinity.
	isReturned bool
	// plain is the kind of the values that a private column hides, if it has one.
	plain value.Kind
	// mayBeSealed says that it has the cells of any column, as trail_conflicts does.
	mayBeSealed bool
	// reals are the expressions of this statement that give its values, and may give a real with no affinity.
	reals []*syntax.Expr
}

func originOf(c table.Column) origin {
	o := origin{name: c.Name, kind: c.Type.Kind, collation: lite.CollationOf(c)}
	if o.isSealed() {
		o.plain = c.Type.Plain().Kind
	}
	return o
}

func (o origin) isText() bool { return o.direct && value.Type{Kind: o.kind}.Class() == value.ClassText }

// isPlainText is false for text with a collation, such as NOCASE or that of a type.
func (o origin) isPlainText() bool {
	return o.isQuoted || o.isComputed || o.kind == value.KindText && o.collation == lite.Binary
}

// A resolver finds origins, by SQLite's rules for names.
type resolver struct {
	schema  Schema
	queries map[*syntax.Query][]origin // nil while a query is being worked out, and for one whose columns aren't known
	views   map[string]*syntax.View
	tables  map[string][]origin
	// brackets has the columns of the joins in brackets.
	brackets map[*syntax.Source][]origin
}

func (r *resolver) origin(e *syntax.Expr, scope *syntax.Scope) (o origin) {
	if c, ok := lite.CalledColumn(e); ok {
		return originOf(c)
	}
	switch e.Kind {
	case syntax.Column:
		return r.column(e, scope)
	case syntax.Subquery:
		if results := r.results(e.Query, scope); len(results) == 1 {
			o = results[0]
		}
	case syntax.Operation:
		return origin{isComputed: (e.Op == "||" || e.Op == "->>") && !hasCollate(e), mayBeSealed: r.extractsSealed(e, scope)}
	case syntax.Cast: // which keeps its operand's collation
		operand := r.origin(e.Args[0], scope)
		return origin{isComputed: operand.isPlainText() || operand.collation.OfType()}
	case syntax.Literal:
		return origin{isNull: e.Token.Is("NULL"), isQuoted: e.IsString()}
	case syntax.Function, syntax.Case:
		o = r.returned(e, scope)
	}
	o.direct = false
	o.isNull = false
	o.isQuoted = false
	return o
}

// returned is origin for a function or a CASE.
func (r *resolver) returned(e *syntax.Expr, scope *syntax.Scope) (o origin) {
	if plain := r.revealedKind(e, scope); plain != 0 {
		return originOf(table.Column{Name: "the revealed value", Type: value.Type{Kind: plain}})
	}
	all := r.origins(passedThrough(e), scope)
	for _, passed := range all {
		if o.kind == 0 || passed.isSealed() {
			o = passed
		}
	}
	o = o.withPrivacyOf(all)
	o.mayBeSealed = o.mayBeSealed || r.extractsSealed(e, scope)
	o.isReturned = true
	o.isComputed = o.collation == "" && !hasCollate(e)
	return o
}

func (r *resolver) origins(exprs []*syntax.Expr, scope *syntax.Scope) (origins []origin) {
	for _, e := range exprs {
		origins = append(origins, r.origin(e, scope))
	}
	return origins
}

// passedThrough returns the arguments whose values a function or a CASE returns as they are.
func passedThrough(call *syntax.Expr) []*syntax.Expr {
	switch {
	case call.Kind == syntax.Case && call.Op == "OF":
		return branches(call.Args[1:])
	case call.Kind == syntax.Case:
		return branches(call.Args)
	}
	switch table.Fold(call.Name()) {
	case "min", "max", "coalesce", "ifnull":
		return call.Args
	case "iif", "if":
		return branches(call.Args)
	case "lag", "lead":
		if len(call.Args) == 3 {
			return []*syntax.Expr{call.Args[0], call.Args[2]}
		}
		fallthrough
	case "likely", "unlikely", "likelihood", "nullif", "first_value", "last_value", "nth_value":
		return call.Args[:min(1, len(call.Args))]
	}
	return nil
}

// branches returns the results among pairs of a condition and a result, which one more result may follow.
func branches(args []*syntax.Expr) (results []*syntax.Expr) {
	for pair := range slices.Chunk(args, 2) {
		results = append(results, pair[len(pair)-1])
	}
	return results
}

func (r *resolver) column(e *syntax.Expr, scope *syntax.Scope) origin {
	for ; scope != nil && scope.Body == nil; scope = scope.Outer {
		if scope.Core == nil {
			continue
		}
		var columns []origin
		complete := r.visible(scope.Core.Sources, e.Table, scope.Outer, func(o origin) {
			if syntax.SameName(o.name, e.Name()) {
				columns = append(columns, o)
			}
		})
		// A name that a source of unknown columns had too would be ambiguous, but for USING.
		if len(columns) > 0 && (complete || !slices.ContainsFunc(scope.Core.Sources, sharesColumns)) {
			return common(columns)
		}
		if !complete {
			break
		}
		if aliased := alias(scope.Core, e); aliased != nil {
			return r.origin(aliased, scope)
		}
	}
	return origin{}
}

func sharesColumns(s *syntax.Source) bool { return s.Join.Natural || s.Using != nil || s.Nested != nil }

// common returns the origin of values that may come from any of several.
func common(origins []origin) origin {
	o := commonType(origins).withPrivacyOf(origins)
	o.reals = origins[0].reals
	for _, other := range origins[1:] {
		o.reals = slices.Concat(o.reals, other.reals)
	}
	return o
}

func commonType(origins []origin) origin {
	first := origins[0]
	if len(origins) > 1 && slices.ContainsFunc(origins, origin.isSealed) {
		return origin{name: first.name, kind: value.KindPrivate}
	}
	for _, o := range origins[1:] {
		if first.isNull {
			first = origin{name: first.name, kind: o.kind, collation: o.collation, isNull: o.isNull}
		}
		if o.isNull {
			first.direct = false
			continue
		}
		if o.kind != first.kind || o.collation != first.collation {
			return origin{name: first.name}
		}
		first.direct = first.direct && o.direct
		first.isComputed = (first.isComputed || first.isQuoted) && (o.isComputed || o.isQuoted)
		first.isQuoted = first.isQuoted && o.isQuoted
	}
	return first
}

// alias returns the result that a name stands for, or nil. The results can't use each other's aliases.
func alias(c *syntax.Core, e *syntax.Expr) *syntax.Expr {
	if e.Table != "" || slices.ContainsFunc(c.Results, func(r *syntax.Result) bool { return r.Expr != nil && e.From < r.Expr.To }) {
		return nil
	}
	for _, r := range c.Results {
		if r.Aliased && syntax.SameName(r.Alias, e.Name()) {
			return r.Expr
		}
	}
	return nil
}

// visible visits the columns of the sources that a qualifier, which may be empty, picks. It reports whether all are known.
func (r *resolver) visible(sources []*syntax.Source, qualifier string, scope *syntax.Scope, visit func(origin)) (complete bool) {
	complete = true
	for _, s := range sources {
		switch {
		case s.Nested != nil && s.Aliased && syntax.SameName(s.Alias, qualifier):
			complete = r.visible(s.Nested, "", scope, visit) && complete
		case s.Nested != nil:
			complete = r.visible(s.Nested, qualifier, scope, visit) && complete
		case qualifier == "" || syntax.SameName(s.Alias, qualifier):
			columns := r.source(s, scope)
			for _, o := range columns {
				visit(o)
			}
			complete = complete && columns != nil
		}
	}
	return complete
}

// source returns a source's columns, or nil if they aren't known.
func (r *resolver) source(s *syntax.Source, scope *syntax.Scope) []origin {
	if s.Query != nil {
		return r.results(s.Query, scope)
	}
	if s.Nested != nil {
		if _, isKnown := r.brackets[s]; !isKnown {
			r.brackets[s] = r.bracketed(s.Nested, scope)
		}
		return r.brackets[s]
	}
	if cte, inner := scope.CTE(s); cte != nil {
		return r.renamed(cte.Query, inner, cte.Columns)
	}
	if r.tables[s.Name] == nil {
		r.tables[s.Name] = r.stored(s.Name)
	}
	return r.tables[s.Name]
}

func (r *resolver) stored(name string) (columns []origin) {
	if view := r.view(name); view != nil {
		columns = slices.Clone(r.renamed(view.Query, nil, view.Columns))
		for i := range columns {
			columns[i].reals = nil
		}
		return columns
	}
	for _, c := range r.schema.Columns(name) {
		o := originOf(c)
		o.direct = o.kind != 0
		o.mayBeSealed = o.kind == 0 && holdsAnyCell(c.Name)
		columns = append(columns, o)
	}
	if columns != nil {
		return columns
	}
	for column := range strings.FieldsSeq(builtInColumns[table.Fold(name)]) {
		columns = append(columns, origin{name: column, mayBeSealed: holdsAnyCell(column)})
	}
	return columns
}

const jsonColumns = "key value type atom id parent fullkey path"

// builtInColumns has what a star gives for SQLite's own table-valued functions.
var builtInColumns = map[string]string{
	"json_each":       jsonColumns,
	"json_tree":       jsonColumns,
	"jsonb_each":      jsonColumns,
	"jsonb_tree":      jsonColumns,
	"generate_series": "value",
}

func (r *resolver) view(name string) *syntax.View {
	sql := r.schema.View(name)
	if sql != "" && r.views[sql] == nil {
		r.views[sql], _ = syntax.ParseView(sql) // one that doesn't parse is refused when it is declared
	}
	return r.views[sql]
}

// renamed returns a query's columns under the names that a view or a WITH clause may list for them.
func (r *resolver) renamed(q *syntax.Query, scope *syntax.Scope, names []string) []origin {
	results := r.results(q, scope)
	if names == nil {
		return results
	}
	columns := make([]origin, len(names))
	if len(results) == len(names) {
		copy(columns, results)
	}
	for i, name := range names {
		columns[i].name = name
	}
	for _, row := range q.Cores[0].Rows {
		for i := range min(len(row), len(columns)) {
			columns[i].reals = append(columns[i].reals, realsAmong(row[i])...)
		}
	}
	nameApart(columns)
	return columns
}

// nameApart gives a subquery's columns the names that SQLite does. TRUE and FALSE become columnN, and a repeated name
// gets a number. SQLite draws those above 4 at random, so such a name stays repeated.
func nameApart(columns []origin) {
	const lastNumber = 4
	taken := map[string]bool{}
	for i := range columns {
		name := columns[i].name
		if syntax.SameName(name, "true") || syntax.SameName(name, "false") {
			name = fmt.Sprint("column", i+1)
		}
		for n := 1; n <= lastNumber && taken[table.Fold(name)]; n++ {
			if stem, isNumbered := strings.CutSuffix(strings.TrimRight(name, "0123456789"), ":"); isNumbered {
				name = stem
			}
			name = fmt.Sprint(name, ":", n)
		}
		taken[table.Fold(name)] = true
		columns[i].name = name
	}
}

// results returns a query's columns, or nil if they aren't known.
func (r *resolver) results(q *syntax.Query, scope *syntax.Scope) []origin {
	if known, seen := r.queries[q]; seen {
		return known
	}
	r.queries[q] = nil
	scope = scope.Enter(q)
	columns := r.coreResults(q.Cores[0], scope)
	all := slices.Collect(slices.Chunk(slices.Clone(columns), 1))
	for _, c := range q.Cores[1:] {
		others := r.coreResults(c, scope)
		if len(others) != len(columns) {
			others = make([]origin, len(columns))
		}
		for i := range columns {
			columns[i] = common([]origin{columns[i], others[i]})
			all[i] = append(all[i], others[i])
		}
	}
	for i := range columns {
		if len(q.Cores) > 1 && q.OrderBy != nil { // whose terms must match the results as they are written
			columns[i].reals = nil
		}
		typed := slices.IndexFunc(all[i], func(o origin) bool { return o.collation.OfType() })
		if typed > 0 && all[i][0].isPlainText() {
			columns[i] = origin{name: columns[i].name, collation: all[i][typed].collation}
		}
	}
	if !hasStarInBrackets(q.Cores[0]) {
		nameApart(columns)
	}
	r.queries[q] = columns
	return columns
}

// hasStarInBrackets reports whether a core has the star of a table within later brackets. SQLite has then numbered the
// repeated names already, by their order in those.
func hasStarInBrackets(c *syntax.Core) bool {
	for _, s := range unbracketed(c.Sources) {
		tables, _ := flattened(s.Nested)
		if slices.ContainsFunc(tables, func(t *syntax.Source) bool { return t.Alias != "" && hasStarOf(c, t.Alias) }) {
			return true
		}
	}
	return false
}

func (r *resolver) coreResults(c *syntax.Core, scope *syntax.Scope) (columns []origin) {
	const mostColumns = 2000 // SQLite's limit
	for _, result := range c.Results {
		if result.Expr != nil {
			o := r.origin(result.Expr, &syntax.Scope{Outer: scope, Core: c})
			o.name = result.Name()
			if reals := realsAmong(result.Expr); reals != nil {
				o.reals = reals
			}
			columns = append(columns, o)
			continue
		}
		starred, complete := r.starred(c.Sources, result.Table, scope)
		if columns = append(columns, starred...); !complete || len(columns) > mostColumns {
			return nil
		}
	}
	return columns
}

// starred returns the columns that a star gives, and reports whether all are known. Without a qualifier, a column that
// a join shares by USING or NATURAL comes once.
func (r *resolver) starred(sources []*syntax.Source, qualifier string, scope *syntax.Scope) (columns []origin, complete bool) {
	if qualifier != "" {
		complete = r.visible(sources, qualifier, scope, func(o origin) { columns = append(columns, o) })
		return columns, complete && columns != nil
	}
	for _, s := range unbracketed(sources) {
		own := r.source(s, scope)
		if own == nil {
			return nil, false
		}
		columns = joinColumns(columns, own, s)
	}
	return columns, true
}

// unbracketed returns sources without the brackets around the first few, which SQLite drops.
func unbracketed(sources []*syntax.Source) []*syntax.Source {
	if len(sources) == 0 || sources[0].Nested == nil || sources[0].Aliased {
		return sources
	}
	return slices.Concat(unbracketed(sources[0].Nested), sources[1:])
}

// bracketed returns the columns of a join that SQLite makes a subquery of, or nil if they aren't known. The columns that
// a table shares with those before it come just before those of the last of them.
func (r *resolver) bracketed(sources []*syntax.Source, scope *syntax.Scope) (columns []origin) {
	sources = unbracketed(sources)
	all, complete := r.starred(sources, "", scope)
	if !complete || !slices.ContainsFunc(sources, sharesColumns) {
		return all
	}
	var left []origin
	var places []int
	for at, s := range sources {
		before := len(left)
		left = joinColumns(left, r.source(s, scope), s)
		if at+1 < len(sources) {
			places = append(places, r.sharedPlaces(left, sources[at+1], scope)...)
		}
		for i := before; i < len(left); i++ {
			places = append(places, i)
		}
	}
	for n, i := range places {
		if slices.Index(places, i) == n {
			columns = append(columns, all[i])
		}
	}
	return columns
}

// sharedPlaces returns the places of the columns that a source is joined by, among those before it.
func (r *resolver) sharedPlaces(left []origin, s *syntax.Source, scope *syntax.Scope) (places []int) {
	names := s.Using
	if s.Join.Natural {
		names = nil
		for _, o := range r.source(s, scope) {
			names = append(names, o.name)
		}
	}
	for _, name := range names {
		if at := indexOf(left, name); at >= 0 {
			places = append(places, at)
		}
	}
	return places
}

func indexOf(columns []origin, name string) int {
	return slices.IndexFunc(columns, func(o origin) bool { return syntax.SameName(o.name, name) })
}

// sharedWith returns the place of the column to the left of a source that it joins its column of this name to, or -1.
func sharedWith(left []origin, name string, s *syntax.Source) int {
	if !s.Join.Natural && !slices.ContainsFunc(s.Using, func(using string) bool { return syntax.SameName(using, name) }) {
		return -1
	}
	return indexOf(left, name)
}

// joinColumns returns the columns of a join, given those before a source and its own.
func joinColumns(left, own []origin, s *syntax.Source) []origin {
	before := len(left)
	for _, o := range own {
		switch at := sharedWith(left[:before], o.name, s); {
		case at < 0:
			left = append(left, o)
		case s.Join.Right: // it has the values of either
			left[at] = common([]origin{left[at], o})
			left[at].direct = false
		}
	}
	return left
}
