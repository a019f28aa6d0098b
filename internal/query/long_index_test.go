package query_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/long"
)

// Values around and far past the longest key of a tree, many of them alike for all but their last bytes.
func TestIndexesOfLongValuesAgreeWithSQLite(t *testing.T) {
	for seed := range *seeds / 10 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 3))
			p := newPair(t)
			fill := func(sql string) string {
				return regexp.MustCompile(`\$.`).ReplaceAllStringFunc(sql, func(blank string) string {
					if blank == "$n" {
						return fmt.Sprint(random.IntN(40))
					}
					lengths := []int{1, 9000, table.EntryHead - 8 + random.IntN(14), 17_000, 17_000, 40_000}
					return fmt.Sprintf("(printf('%%.*c', %d, 'z') || '%d')", lengths[random.IntN(len(lengths))], random.IntN(3))
				})
			}
			p.both("CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT UNIQUE)", false)
			p.both("CREATE TABLE c (id INTEGER PRIMARY KEY, a TEXT, b TEXT, p TEXT REFERENCES p (name) ON DELETE CASCADE)", false)
			for step := range 150 {
				if step == 30 {
					p.both("CREATE INDEX by_both ON c (a, b)", false)
				}
				writes := []string{"INSERT INTO p VALUES ($n, $v)", "INSERT INTO c VALUES ($n, $v, $v, NULL)", "INSERT INTO c VALUES ($n, $v, $v, $v)",
					"UPDATE c SET a = $v WHERE id < $n AND b = $v", "UPDATE c SET p = $v WHERE id = $n", "DELETE FROM p WHERE name = $v", "DELETE FROM c WHERE id = $n"}
				p.both(fill(writes[random.IntN(len(writes))]), false)
				queries := []string{"SELECT id FROM c WHERE a = $v ORDER BY b, id", "SELECT id FROM c WHERE a > $v AND a <= $v ORDER BY a DESC, b DESC, id DESC",
					"SELECT length(a), substr(a, -1), count(*) FROM c GROUP BY a", "SELECT id FROM c WHERE a = $v AND b < $v ORDER BY id",
					"SELECT length(max(name)), substr(max(name), -1) FROM p", "SELECT c.id, p.id FROM c JOIN p ON p.name = c.a ORDER BY 1, 2"}
				p.both(fill(queries[random.IntN(len(queries))]), true)
			}
			p.both("CREATE UNIQUE INDEX once ON c (b)", false)
			p.both("CREATE UNIQUE INDEX each_row ON c (b, id)", false)
		})
	}
}
