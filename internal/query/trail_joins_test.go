package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

// A listed table is a trail_ table, with those of its columns that the joins use.
type listed struct {
	name    string
	columns []string
}

// SQLite has a plain copy of each trail_ table. Some of their rows are equal, and some end in NULL.
func TestJoinsWithTrailTablesAgreeWithSQLite(t *testing.T) {
	r := newRepo(t)
	p := newPair(t)
	p.ours = newSession(t, r)
	p.both("CREATE TABLE words (word TEXT)", false)
	p.both("INSERT INTO words VALUES ('heron'), ('otter'), ('added'), ('deleted'), ('seen'), ('Ann'), ('main'), ('none'), (NULL)", false)
	for _, sql := range []string{
		"CREATE TABLE seen (species TEXT, site TEXT); INSERT INTO seen VALUES ('heron', NULL), ('heron', NULL), ('heron', NULL), ('otter', 'main')",
		"INSERT INTO seen VALUES ('otter', 'main'), ('otter', 'main'), ('coot', 'weir')",
	} {
		expect(t, p.ours, sql, "")
		commit(t, r)
	}
	expect(t, p.ours, "DELETE FROM seen WHERE species <> 'coot'; INSERT INTO seen VALUES ('snipe', NULL), ('snipe', NULL)", "")
	tables := []listed{
		{"words", []string{"word"}},
		{"trail_diff", []string{"table_name", "change", "old_value", "new_value"}},
		{"trail_history_seen", []string{"species", "site", "commit_change", "commit_hash"}},
		{"trail_log", []string{"commit_hash", "author", "message", "standing"}},
		{"trail_branches", []string{"name", "remote", "commit_hash"}},
	}
	for _, table := range tables[1:] {
		columns := strings.Join(table.columns, ", ")
		rows := must.Get(lines(t, p.ours, "SELECT "+columns+" FROM "+table.name))
		p.theirsAlone(fmt.Sprintf("CREATE TABLE %s (%s); INSERT INTO %[1]s VALUES (%[3]s)", table.name, columns, strings.Join(rows, "), (")))
	}
	g := &generator{Rand: rand.New(rand.NewPCG(1, 4))}
	for range 400 {
		a, b := pick(g, tables...), pick(g, tables...)
		on := func() string {
			return "a." + pick(g, a.columns...) + pick(g, " = ", " IS ") + "b." + pick(g, b.columns...)
		}
		columns := "a." + strings.Join(a.columns, ", a.") + ", b." + strings.Join(b.columns, ", b.")
		join := pick(g, "", " LEFT", " RIGHT", " FULL") + " JOIN "
		p.both("SELECT "+columns+" FROM "+a.name+" a"+join+b.name+" b ON "+on()+g.maybe(2, " OR "+on()), false)
	}
}
