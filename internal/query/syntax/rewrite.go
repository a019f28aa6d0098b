package syntax

import (
	"cmp"
	"slices"

	"tabletrail/internal/data/sqltext"
)

// A Rewrite gathers changes to a statement's text. They may nest, but nothing within a replaced span may change.
type Rewrite struct{ edits []edit }

// An edit has a place among others at the same offset: what closes comes before what opens, and inner brackets
// close first and open last.
type edit struct {
	sqltext.Edit
	order int
}

// Empty reports whether nothing has been changed.
func (r *Rewrite) Empty() bool { return len(r.edits) == 0 }

// Add takes over another rewrite's changes.
func (r *Rewrite) Add(other *Rewrite) { r.edits = append(r.edits, other.edits...) }

// Replace puts text in the place of a span that is not empty.
func (r *Rewrite) Replace(s Span, text string) {
	r.edits = append(r.edits, edit{Edit: sqltext.Edit{From: s.From, To: s.To, Text: " " + text + " "}, order: replacing})
}

// The orders of edits. That of an opening or a closing also depends on the length of its span.
const (
	closing = 0
	naming  = 1 << 29
	// Openings lie between naming and replacing.
	replacing = 3 << 29
)

// Wrap puts texts around a span. Of two wraps of one span, the earlier is the outer.
func (r *Rewrite) Wrap(s Span, before, after string) {
	length := min(s.To-s.From, naming-1)
	r.insert(s.From, " "+before, replacing-1-length)
	r.insert(s.To, after+" ", closing+length)
}

func (r *Rewrite) insert(at int, text string, order int) {
	r.edits = append(r.edits, edit{sqltext.Edit{From: at, To: at, Text: text}, order})
}

// Apply returns sql with the changes.
func (r *Rewrite) Apply(sql string) string {
	if r.Empty() {
		return sql
	}
	edits := make([]sqltext.Edit, len(r.edits))
	for i, e := range r.sorted() {
		edits[i] = e.Edit
	}
	return sqltext.Splice(sql, edits)
}

func (r *Rewrite) sorted() []edit {
	// The sort is stable, so closings go in back to front.
	var closings, others []edit
	for _, e := range r.edits {
		if e.order < naming {
			closings = append(closings, e)
		} else {
			others = append(others, e)
		}
	}
	slices.Reverse(closings)
	edits := append(closings, others...)
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.order, b.order)) })
	return edits
}

// KeepNames gives each result column of q that has changed, and that has no alias, its old name as one.
// An outer query or a NATURAL JOIN may rely on it. Call it after the last change.
func (r *Rewrite) KeepNames(q *Query) {
	if r.Empty() {
		return
	}
	changes := r.sorted()
	changed := func(s Span) bool {
		next, _ := slices.BinarySearchFunc(changes, s.From, func(e edit, at int) int { return cmp.Compare(e.From, at) })
		return next < len(changes) && changes[next].From < s.To
	}
	Visitor{Core: func(q *Query, c *Core, _ *Scope) {
		for _, result := range c.Results {
			if result.Expr != nil && !result.Aliased && changed(result.Expr.Span) {
				r.insert(result.Expr.To, " AS "+sqltext.Quote(result.Name())+" ", naming)
				r.passOverAlias(q, result.Name())
			}
		}
	}}.WalkQuery(q, nil)
}

// passOverAlias keeps ORDER BY, which prefers an alias, to a table's column that is named as a new alias is.
// CREATE TABLE AS makes such names as "count(*)".
func (r *Rewrite) passOverAlias(q *Query, alias string) {
	for _, term := range q.OrderBy {
		if e := term.Uncollated(); len(q.Cores) == 1 && e.Kind == Column && SameName(e.Name(), alias) {
			r.Wrap(e.Span, "+", "")
		}
	}
}
