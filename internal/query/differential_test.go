package query_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/query"
	"tabletrail/internal/query/lite"
)

var seeds = flag.Int("seeds", 40, "how many random databases to compare with SQLite's own tables")

// A pair runs each statement here and on SQLite's own tables.
type pair struct {
	*testing.T
	ours   *query.Session
	theirs *sqlite3.Conn
	log    []string // the statements that changed something
}

func newPair(t *testing.T) *pair {
	conn, err := lite.Open()
	if err == nil {
		err = errors.Join(lite.ReplaceDecimals(conn), conn.Exec("PRAGMA foreign_keys = ON"))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { lite.Close(conn) })
	return &pair{T: t, ours: newSession(t, newRepo(t)), theirs: conn}
}

func (p *pair) reference(sql string) (rows []string, err error) {
	// SQLite loses the unmatched rows of an outer join if it turns a LIKE into a range of an index.
	stmt, err := lite.Prepare(p.theirs, strings.ReplaceAll(sql, " LIKE ", " || '' LIKE "))
	if err != nil {
		p.Fatalf("SQLite refuses %s: %v", sql, err)
	}
	for stmt.Step() {
		rows = append(rows, line(lite.AppendRow(nil, stmt)))
	}
	return rows, stmt.Close()
}

// both compares the rows of a statement, and whether it failed.
func (p *pair) both(sql string, ordered bool) (ok bool) {
	p.Helper()
	got, err := lines(p, p.ours, sql)
	want, wantErr := p.reference(sql)
	if !ordered {
		slices.Sort(got)
		slices.Sort(want)
	}
	if (err == nil) != (wantErr == nil) || err == nil && !slices.Equal(got, want) {
		for len(got) > 0 && len(want) > 0 && got[0] == want[0] {
			got, want = got[1:], want[1:]
		}
		p.Fatalf("after\n%.9000s;\n%s;\nfrom the first row that differs,\ngot  %.600s (%v)\nwant %.600s (%v)", strings.Join(p.log, ";\n"), sql, strings.Join(got, " "), err, strings.Join(want, " "), wantErr)
	}
	if err == nil && !sqltext.First(sql).Is("SELECT", "WITH") {
		p.log = append(p.log, sql)
	}
	return err == nil
}

// SQLite's own table loses this row, through its index.
func TestOuterJoinKeepsARowThatNoLikeMatches(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE l (s TEXT COLLATE NOCASE); CREATE INDEX by_s ON l (s); INSERT INTO l VALUES ('z')", "")
	for _, term := range []string{"s LIKE 'a%'", "s LIKE 'a%' ESCAPE '!'", "s COLLATE NOCASE LIKE 'a%'", "s COLLATE BINARY GLOB 'a*'"} {
		expect(t, s, "SELECT * FROM (SELECT 1) LEFT JOIN l ON "+term, "1,NULL")
	}
}

func TestRandomSQLAgreesWithSQLite(t *testing.T) {
	long.Only(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), spread: 8}
			p := newPair(t)
			p.both("BEGIN", false)
			for range 3 {
				p.both(g.createTable(true), false)
				p.both(g.createIndex(), false)
			}
			for range 300 {
				switch n := g.IntN(100); {
				case n < 40:
					if p.both(g.write(), false) {
						p.both("SELECT changes()", false)
					}
					for _, table := range g.tables {
						p.both("SELECT * FROM "+table.name, false)
					}
				case n < 42:
					p.both(pick(g, "SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a", "ROLLBACK TO b", "RELEASE a"), false)
				case n < 44:
					p.both("COMMIT", false)
					p.both(g.alter(), false)
					p.both("BEGIN", false)
				case n < 75:
					p.both(g.singleQuery(pick(g, g.tables...)))
				default:
					p.both(g.joinQuery(), false)
				}
			}
		})
	}
}

// Tables of this size are read ahead, grouped and sorted on other cores.
func TestRandomQueriesOnLargeTablesAgreeWithSQLite(t *testing.T) {
	long.Only(t)
	for seed := range *seeds / 10 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 2)), spread: 1 << (6 + seed%4*3)}
			p := newPair(t)
			p.both("BEGIN", false)
			for g.tables == nil || len(g.tables[0].key) == 1 { // with a key of one column there may be few rows
				g.tables = nil
				p.log = []string{g.createTable(false)}
			}
			table := g.tables[0]
			p.both(p.log[0], false)
			p.both(g.createIndex(), false)
			p.both(g.createIndex(), false)
			p.both("INSERT OR IGNORE"+table.into(g, table.columns, 20_000), false)
			p.log = p.log[1:4]
			p.both(g.createTable(false), false)
			p.both("INSERT OR IGNORE"+g.tables[1].into(g, g.tables[1].columns, 20), false)
			for n := range 60 {
				if n%20 == 19 {
					p.both(g.write(), false)
				}
				if n%4 == 0 {
					p.both(g.summedJoin(), false)
				}
				p.both(g.singleQuery(table))
			}
		})
	}
}
