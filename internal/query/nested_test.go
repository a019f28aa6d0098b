package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/query"
)

// SQLite answers from tables without any key or index, so that it takes no shortcut of its own.
func TestNestedQueriesAgreeWithSQLite(t *testing.T) {
	long.Only(t)
	var mutex sync.Mutex
	var taken []query.Stats
	t.Run("seed", func(t *testing.T) {
		for seed := range *seeds / 5 {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				stats := playNested(t, uint64(seed))
				mutex.Lock()
				defer mutex.Unlock()
				taken = append(taken, stats)
			})
		}
	})
	for name, count := range map[string]func(query.Stats) int64{
		"counted rows":        func(s query.Stats) int64 { return s.Counted },
		"restated a query":    func(s query.Stats) int64 { return s.Restated },
		"pre-aggregated rows": func(s query.Stats) int64 { return s.Summarized },
		"read ahead":          func(s query.Stats) int64 { return s.ReadAhead },
		"built a hash join":   func(s query.Stats) int64 { return s.Hashed },
	} {
		var total int64
		for _, stats := range taken {
			total += count(stats)
		}
		t.Logf("%s %d times", name, total)
		if total == 0 {
			t.Errorf("nothing %s", name)
		}
	}
}

func playNested(t *testing.T, seed uint64) query.Stats {
	n := &nester{generator: &generator{Rand: rand.New(rand.NewPCG(seed, 3))}, costs: map[string]int{}}
	p := newPair(t)
	p.theirsAlone("PRAGMA automatic_index = OFF")
	p.both("BEGIN", false)
	for _, rows := range []int{4000, 25, 8} {
		n.spread = pick(n.generator, 8, 8, 64, 8000)
		n.addTable(p, rows)
	}
	n.spread = 8
	for i := range 80 {
		s := setting{budget: fullBudget, depth: 2}
		switch {
		case i < 3:
			name := n.name("v")
			view := n.define(name, setting{budget: fullBudget / 10, depth: 1}, 2)
			p.both("CREATE VIEW "+name+" AS "+view.sql, false)
			n.named = append(n.named, relation{name, view.columns, view.rows})
		case i%10 == 0:
			p.both(n.naturalJoin(setting{budget: fullBudget}), false)
		case i%10 == 1:
			at := n.IntN(len(n.tables))
			p.both("SAVEPOINT before", false)
			p.both(n.write(n.tables[at], n.named[at]), false)
			p.both("SELECT * FROM "+n.tables[at].name, false)
			p.both("ROLLBACK TO before", false)
		case i%20 == 2:
			q := n.query(s, 1)
			copied := n.name("copy")
			p.both("CREATE TABLE "+copied+" AS SELECT quote("+q.columns[0].name+") AS a FROM ("+q.sql+")", false)
			q = n.query(s, 1)
			p.both("INSERT INTO "+copied+" SELECT quote("+q.columns[0].name+") FROM ("+q.sql+")", false)
			p.both("SELECT * FROM "+copied, false)
		case i%40 == 3:
			p.both("SELECT count(*) FROM "+pick(n.generator, n.named...).sql, false)
		default:
			p.both(n.query(s, 1+n.IntN(3)).sql, false)
		}
	}
	return p.ours.TakeStats()
}

// addTable fills a new table on both sides, and then takes the key from SQLite's.
func (n *nester) addTable(p *pair, rows int) {
	create := n.createTable(false)
	table := n.tables[len(n.tables)-1]
	filled := table.columns
	if table.key != nil && rows > 100 { // or few rows would differ in their keys
		create = strings.Replace(create, ", PRIMARY KEY ("+names(table.key), ", serial INT NOT NULL, PRIMARY KEY ("+names(table.key)+", serial", 1)
		filled = append(slices.Clone(filled), madeColumn{name: "serial", kind: serial})
	}
	p.both(create, false)
	p.both("INSERT OR IGNORE"+table.into(n.generator, filled, rows), false)
	p.log = slices.DeleteFunc(p.log, func(sql string) bool { return len(sql) > 3000 })
	if columns, _, keyed := strings.Cut(create, ", PRIMARY KEY"); keyed {
		p.theirsAlone(fmt.Sprintf("ALTER TABLE %s RENAME TO keyed; %s); INSERT INTO %[1]s SELECT * FROM keyed; DROP TABLE keyed", table.name, columns))
	}
	for range n.IntN(3) {
		index := "CREATE INDEX " + n.name("i") + " ON " + table.name + " (" + names(n.some(table.columns, 3)) + ")"
		expect(p, p.ours, index, "")
		p.log = append(p.log, index)
	}
	n.named = append(n.named, relation{table.name, table.columns, rows})
}

func (p *pair) theirsAlone(sql string) {
	if err := p.theirs.Exec(sql); err != nil {
		p.Fatal(sql, err)
	}
}
