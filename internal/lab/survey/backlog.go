package survey

import (
	"fmt"
	"strings"
)

// An Op is a kind of change.
type Op int

// The kinds of change.
const (
	Insert Op = iota
	Update
	Delete
	Add // adds Value to a COUNTER
)

// A Change is one row inserted or deleted, or one cell changed.
type Change struct {
	Op     Op
	Table  *Table
	Row    Row    // as inserted, or else as it stands in the survey
	Column int    // for Update and Add
	Value  string // for Update and Add
}

// RowID names the row that changes.
func (c Change) RowID() string { return c.Table.RowID(c.Row) }

// A Role says how a backlog reaches the host.
type Role int

// The roles.
const (
	Earlier Role = iota // synced before the run, and clashes with nothing
	Syncer              // synced in the run
	Pusher              // pushed in the run to a branch named as the backlog is
	Curator             // a bulk change, synced in the middle of the run
)

// A Backlog is the work that one laptop has done offline.
type Backlog struct {
	Name    string
	Region  string // of its laptop, unless that has a full copy
	Role    Role
	Commits [][]Change // no cell but a COUNTER changes twice
	Bulk    *Bulk      // a Curator's one commit
}

// Changes returns the changes of all commits, in order.
func (b *Backlog) Changes() []Change {
	var all []Change
	for _, commit := range b.Commits {
		all = append(all, commit...)
	}
	return all
}

// Listed is Changes, but for a bulk change it returns those that may clash.
func (b *Backlog) Listed() []Change {
	if b.Bulk != nil {
		return b.Bulk.Contested
	}
	return b.Changes()
}

// IsLarge reports whether the backlog changes so many rows that no other sync need wait for it.
func (b *Backlog) IsLarge() bool { return b.Bulk != nil && b.Bulk.Rows > 100_000 }

// Witness returns a change that no other backlog makes, from as late a commit
// as has one: a database that holds it has this backlog. A Curator has none.
func (b *Backlog) Witness() (Change, bool) {
	for i := len(b.Commits) - 1; i >= 0; i-- {
		if first := b.Commits[i][0]; first.Op == Insert || i == 0 {
			return first, true
		}
	}
	return Change{}, false
}

// Scripts returns the SQL of each commit.
func (b *Backlog) Scripts() []string {
	if b.Bulk != nil {
		return []string{b.Bulk.SQL}
	}
	scripts := make([]string, len(b.Commits))
	for i, commit := range b.Commits {
		var sql strings.Builder
		for len(commit) > 0 {
			commit = commit[writeStatement(&sql, commit):]
		}
		scripts[i] = sql.String()
	}
	return scripts
}

// writeStatement writes one statement, and returns how many of the changes it makes.
func writeStatement(sql *strings.Builder, changes []Change) int {
	c, t := changes[0], changes[0].Table
	column := t.Columns[c.Column]
	switch c.Op {
	case Insert:
		var tuples []string
		for _, next := range changes {
			if next.Op != Insert || next.Table != t {
				break
			}
			tuples = append(tuples, "("+strings.Join(t.literals(next.Row), ", ")+")")
		}
		fmt.Fprintf(sql, "INSERT INTO %s (%s) VALUES\n  %s;\n", t.Name, strings.Join(t.Names(), ", "), strings.Join(tuples, ",\n  "))
		return len(tuples)
	case Update:
		fmt.Fprintf(sql, "UPDATE %s SET %s = %s", t.Name, column.Name, column.Literal(c.Value))
	case Add:
		fmt.Fprintf(sql, "UPDATE %s SET %s = %[2]s + %s", t.Name, column.Name, c.Value)
	case Delete:
		fmt.Fprintf(sql, "DELETE FROM %s", t.Name)
	}
	terms := t.literals(c.Row[:t.KeyLen])
	for i := range terms {
		terms[i] = t.Columns[i].Name + " = " + terms[i]
	}
	fmt.Fprintf(sql, " WHERE %s;\n", strings.Join(terms, " AND "))
	return 1
}

func (t *Table) literals(row Row) []string {
	out := make([]string, len(row))
	for i, v := range row {
		out[i] = t.Columns[i].Literal(v)
	}
	return out
}
