package promises

import (
	"fmt"
	"strconv"
	"strings"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
)

// The survey has these tables:
//
//	samples  new rows of each work, which never clash
//	tallies  COUNTERs that are only added to
//	cells    a plain cell and a COUNTER in each row, so a clash of one holds the other too
//	species  locked, under rules
//	stock    blocks of rows that are only ever deleted whole, and new rows
const (
	tallies = 4
	cells   = 6
	blocks  = 80
	// mostRows is more than a sync can overwrite in the other tables.
	mostRows = 20
)

// lab is the second shared branch.
const lab = "lab"

func blockName(block int64) string { return fmt.Sprint("block-", block) }

// blockSize gives blocks that most-rows holds, and blocks of which it lets one through.
func blockSize(block int64) int { return []int{mostRows + 1, mostRows - 8}[block%2] }

// found makes the database, and puts it on the home and then on the carriers.
func (l *laptop) found(staff []*laptop) {
	l.ask(nil, "init", l.machine.Dir)
	l.ask(nil, "sql", fmt.Sprintf(`
		CREATE TABLE tallies (k INTEGER PRIMARY KEY, n COUNTER NOT NULL);
		CREATE TABLE cells (k INTEGER PRIMARY KEY, v TEXT, n COUNTER NOT NULL);
		CREATE TABLE samples (id INTEGER PRIMARY KEY, work TEXT NOT NULL, weight INTEGER NOT NULL, tally INTEGER REFERENCES tallies, photo BLOB);
		CREATE TABLE species (id INTEGER PRIMARY KEY, work TEXT NOT NULL);
		CREATE TABLE stock (id INTEGER PRIMARY KEY, work TEXT NOT NULL);
		CREATE INDEX by_work ON samples (work);
		INSERT INTO tallies SELECT i, 0 FROM %s;
		INSERT INTO cells SELECT i, NULL, 0 FROM %s;
		INSERT INTO stock (work) SELECT 'block-' || b.i FROM %s b, %s r WHERE r.i <= iif(b.i %% 2, %d, %d)`,
		upTo(tallies), upTo(cells), upTo(blocks), upTo(mostRows+1), blockSize(1), blockSize(0)))
	if l.plays(Photos) {
		l.ask(nil, "sql", "ALTER TABLE samples ADD COLUMN file FILE")
	}
	l.setRules(withRole(staff, curator))
	l.ask(nil, "commit", "-m", "Begin the survey")
	add := []string{"remote", "add", "origin", remoteURL}
	if l.Encrypted {
		add = append(add, "--encrypt")
	}
	l.ask(nil, add...)
	l.look()
	l.eventually("the first push", func() bool { return l.push(judge.Main).Exit == judge.Done })
	if l.Proved {
		l.inviteAll(staff)
		l.eventually("the push of the invitations", func() bool { return l.push(judge.Main).Exit == judge.Done })
	}
	if l.plays(Lab) {
		l.onBranch(lab, l.head, func() {
			l.eventually("the first push of lab", func() bool { return l.push(lab).Exit == judge.Done })
		})
	}
	for _, c := range l.carriers {
		l.joinCrew(c)
		l.eventually("the first sync with a carrier", func() bool { return l.syncWith(c).Exit == judge.Done })
	}
}

func (l *laptop) setRules(curators []*laptop) {
	if l.HoldBacklog {
		l.ask(nil, "rule", "hold", "backlog")
	}
	if !l.plays(Rules) {
		return
	}
	var addresses []string
	for _, c := range append(curators, l) {
		addresses = append(addresses, address(c.machine.Name))
	}
	l.ask(nil, "rule", "curators", strings.Join(addresses, ","))
	l.ask(nil, "rule", "locked", "species")
	l.ask(nil, "rule", "most-rows", strconv.Itoa(mostRows))
	rules := ledger.Rules{Locked: "species", MostRows: mostRows, NewRows: ledger.Must}
	if l.From != "" {
		rules.NewRows = ledger.May
	}
	l.note(func(r *judge.Record) { r.Rules = rules })
}

// upTo is a subquery whose column i counts from 1 to n.
func upTo(n int64) string {
	return fmt.Sprintf("(WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < %d) SELECT i FROM s)", n)
}

// summary sums up all of the data.
const summary = `SELECT 'samples' AS "table", count(*) AS "rows", coalesce(sum(weight), 0) AS "sum" FROM samples;
	SELECT 'tallies' AS "table", k || '' AS "row", 'n' AS "column", n || '' AS "value" FROM tallies WHERE n <> 0
	UNION ALL SELECT 'cells', k || '', 'n', n || '' FROM cells WHERE n <> 0
	UNION ALL SELECT 'cells', k || '', 'v', v FROM cells WHERE v IS NOT NULL;
	SELECT 'species' AS "table", work AS "row", count(*) AS "rows" FROM species GROUP BY work
	UNION ALL SELECT 'stock', work, count(*) FROM stock GROUP BY work`

type summaryRow struct {
	Table, Row, Column, Value string
	Rows, Sum                 int64
}

// contents reads all of the data.
func (l *laptop) contents(more ...string) *judge.Contents {
	return contentsOf(query[summaryRow](l, summary, more...))
}

func contentsOf(rows []summaryRow) *judge.Contents {
	found := &judge.Contents{Values: ledger.Values{}}
	sizes := map[ledger.Place]int{}
	for block := int64(1); block <= blocks; block++ {
		p := ledger.Place{Table: "stock", Row: blockName(block)}
		sizes[p] = blockSize(block)
		found.Values[p] = deleted
	}
	for _, row := range rows {
		switch p := (ledger.Place{Table: row.Table, Row: row.Row, Column: row.Column}); {
		case row.Table == judge.Samples:
			found.Rows, found.Sum = row.Rows, row.Sum
		case row.Column != "":
			found.Values[p] = row.Value
		case int(row.Rows) == sizes[p]:
			delete(found.Values, p)
		case row.Rows == 1 && sizes[p] == 0:
			found.Values[p] = present
		default:
			found.Values[p] = fmt.Sprint(row.Rows, " rows")
		}
	}
	return found
}
