// Package fence judges the two rules that guard less than a table: locked columns, and frozen rows.
//
// It goes by what a merge does to the shared tables, and not by what a laptop did. So it need know nothing of how a
// merge follows keys, adds up counts or matches a rebuilt table:
//
//  1. The rules' text is a list of Terms (term.go), which give a Fence around one catalog (fence.go).
//  2. The shared tables before and after a trial merge show which rows have crossed it (crossing.go, frozen.go).
//  3. Each of those is traced back to the backlog's change that must wait (trace.go).
package fence

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// A Term is one item of a rule: a locked table, a locked column, or a table with the condition of its frozen rows.
type Term struct {
	Table, Column, Condition string
}

// ParseLock reads TABLE or TABLE.COLUMN. A name may have a dot in it, so the first catalog that has a fitting table
// decides. If none has, all of the text is taken for a table's name.
func ParseLock(text string, catalogs ...*table.Catalog) Term {
	for _, c := range catalogs {
		for end := len(text); end > 0; end = strings.LastIndexByte(text[:end], '.') {
			if c.Table(text[:end]) != nil && text[end:] != "." {
				return Term{Table: text[:end], Column: strings.TrimPrefix(text[end:], ".")}
			}
		}
	}
	return Term{Table: text}
}

// ParseFrozen reads a list of TABLE WHERE CONDITION, with semicolons between.
func ParseFrozen(text string) (terms []Term, err error) {
	for statement := range sqltext.Split(text) {
		r := sqltext.NewReader(statement.Text, sqltext.Tokens(statement.Text))
		t := Term{Table: r.Name()}
		r.Expect("WHERE")
		t.Condition = unqualified(r.Until(), t.Table)
		if err := r.End(); err != nil {
			return nil, err
		}
		if !slices.Contains(terms, t) {
			terms = append(terms, t)
		}
	}
	if len(terms) == 0 {
		return nil, errors.New("it names no table")
	}
	return terms, nil
}

// unqualified returns a condition without its table's name before any column, so that it outlasts a rename of the table.
func unqualified(condition, name string) string {
	var edits []sqltext.Edit
	tokens := sqltext.Tokens(condition)
	for i := 1; i < len(tokens); i++ {
		if before := tokens[i-1]; tokens[i].Is(".") && before.IsName() && table.Fold(before.Unquoted()) == table.Fold(name) && i+1 < len(tokens) {
			edits = append(edits, sqltext.Edit{From: before.Pos, To: tokens[i+1].Pos})
		}
	}
	return sqltext.Splice(condition, edits)
}

// String returns the term as a rule has it.
func (t Term) String() string {
	switch {
	case t.Condition != "":
		return sqltext.QuoteIfNeeded(t.Table) + " WHERE " + t.Condition
	case t.Column != "":
		return t.Table + "." + t.Column
	default:
		return t.Table
	}
}

// Checked returns a term with its names spelled as some tables have them, or says why it can't be set there.
func (t Term) Checked(data table.Snapshot) (Term, error) {
	found, err := data.Table(t.Table)
	if err != nil {
		return t, err
	}
	t.Table = found.Name
	switch at := found.Position(t.Column); {
	case t.Condition != "":
		if _, err = data.Env.Condition(found.Layout, t.Condition); err == nil && data.Env.VetCondition != nil {
			err = data.Env.VetCondition(found.Layout, t.Condition)
		}
	case t.Column == "":
	case at < 0:
		err = fmt.Errorf("no such column: %s", t.Column)
	case found.Columns[at].HasLateDefault():
		err = fmt.Errorf("others' new rows must have a locked column's default, and %s is not constant", found.Columns[at].Default)
	default:
		t.Column = found.Columns[at].Name
	}
	if err != nil {
		return t, fmt.Errorf("%s: %w", t, err)
	}
	return t, nil
}

// Renamed returns a term about one catalog in the names of another. It reports false if either lacks its table.
func (t Term) Renamed(from, to *table.Catalog) (_ Term, ok bool) {
	was := from.Table(t.Table)
	if was == nil {
		return t, false
	}
	at := slices.Index(table.MatchTables(from, to), from.Position(t.Table))
	if at < 0 {
		return t, false
	}
	return t.movedTo(was, to.Tables[at]), true
}

// movedTo returns a term about one table in the names of another.
func (t Term) movedTo(was, now *table.Layout) Term {
	sources := table.MatchColumns(was, now)
	rename := func(name string) string {
		if i := was.Position(name); i >= 0 && slices.Contains(sources, i) {
			if renamed := now.Columns[slices.Index(sources, i)].Name; table.Fold(renamed) != table.Fold(name) {
				return renamed
			}
		}
		return name
	}
	return Term{Table: now.Name, Column: rename(t.Column), Condition: sqltext.RenameIdentifiers(t.Condition, rename)}
}

// Fits reports whether a catalog has all that a term names.
func (t Term) Fits(env *table.Env, c *table.Catalog) bool {
	l := c.Table(t.Table)
	if l == nil || t.Condition == "" {
		return l != nil && (t.Column == "" || l.Position(t.Column) >= 0)
	}
	_, err := env.Condition(l, t.Condition)
	return err == nil
}

// Readings returns what a term stands for in a catalog: what has its names, and what had them when it was written. Any
// that don't fit are left out, unless none does.
//
// writtenFor has the catalog of that time, and then those before each rename that the rule has followed. A name that
// was out of date already stayed as it was, so those are asked only while nothing fits.
func (t Term) Readings(env *table.Env, catalog *table.Catalog, writtenFor []*table.Catalog) []Term {
	all := []Term{t}
	fits := func(t Term) bool { return t.Fits(env, catalog) }
	for i, earlier := range writtenFor {
		if i > 0 {
			former, _ := t.Renamed(writtenFor[i-1], earlier)
			t.Table = former.Table
		}
		if renamed, ok := t.Renamed(earlier, catalog); ok && !slices.Contains(all, renamed) {
			all = append(all, renamed)
		}
		for _, kept := range catalog.Tables {
			if was := earlier.Table(t.Table); IsKeptFrom(kept, was, writtenFor) && !slices.Contains(all, t.movedTo(was, kept)) {
				all = append(all, t.movedTo(was, kept))
			}
		}
		if slices.ContainsFunc(all, fits) {
			return slices.DeleteFunc(all, func(t Term) bool { return !fits(t) })
		}
	}
	return all
}

// IsKeptFrom reports whether a table is an original that was kept when a guarded one was rebuilt, since its rule was set.
// The rows that the rule was set for may be there alone.
func IsKeptFrom(kept, guarded *table.Layout, writtenFor []*table.Catalog) bool {
	return guarded != nil && kept.ID != guarded.ID && !writtenFor[len(writtenFor)-1].Has(kept.ID) && kept.CopyOf(guarded)
}

// Heirs returns the tables of a catalog that may have what a term guarded, if a merge has dropped what it names. Following
// a copy would be a guess. So they are a locked column's table or, if the table has gone, all that may have its rows.
func (t Term) Heirs(env *table.Env, catalog *table.Catalog, writtenFor []*table.Catalog) (heirs []*table.Layout) {
	if t.Column == "" && (t.Condition == "" || catalog.Table(t.Table) != nil) {
		return nil
	}
	readings := t.Readings(env, catalog, writtenFor)
	written := slices.IndexFunc(writtenFor, func(c *table.Catalog) bool { return t.Fits(env, c) })
	if written < 0 || readings[0].Fits(env, catalog) {
		return nil
	}
	for _, reading := range readings {
		if l := catalog.Table(reading.Table); l != nil {
			heirs = append(heirs, l)
		}
	}
	if len(heirs) > 0 {
		return heirs
	}
	return t.mayHaveRows(env, writtenFor[written], catalog)
}

// mayHaveRows is for a term whose table has been dropped since a catalog. It returns the newer tables, and the older ones that
// have its columns. If none has those, the rows may be anywhere under other names, and it returns all.
func (t Term) mayHaveRows(env *table.Env, then, now *table.Catalog) (heirs []*table.Layout) {
	fits := func(l *table.Layout) bool {
		return Term{Table: l.Name, Column: t.Column, Condition: t.Condition}.Fits(env, now)
	}
	isLost := !slices.ContainsFunc(now.Tables, fits)
	for at, source := range table.MatchTables(then, now) {
		if l := now.Tables[at]; !l.IsReserved() && (source < 0 || isLost || fits(l)) {
			heirs = append(heirs, l)
		}
	}
	return heirs
}
