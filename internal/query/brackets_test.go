package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// Whatever brackets a star reads through, the BOOLEAN is known at the place where SQLite puts it, and at no other.
func TestAStarOverBracketsKeepsEachTypeInItsPlace(t *testing.T) {
	const tables = 4
	s := newSession(t, newRepo(t))
	for n := range tables {
		kind := []string{"BOOLEAN", "INTEGER"}[min(n, 1)]
		create := fmt.Sprintf("CREATE TABLE t%d (own%[1]d %[2]s, k INTEGER); INSERT INTO t%[1]d VALUES (%[3]d, 9)", n, kind, n+1)
		if _, err := s.Exec(t.Context(), create); err != nil {
			t.Fatal(err)
		}
	}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 13))
		from := randomJoin(random, random.Perm(tables))
		rows, err := lines(t, s, "SELECT * FROM "+from)
		if err != nil {
			t.Fatalf("%s: %v", from, err)
		}
		for at, cell := range strings.Split(rows[0], ",") {
			_, err := lines(t, s, fmt.Sprintf("WITH j (c0, c1, c2, c3, c4) AS (SELECT * FROM %s) SELECT 1 FROM j WHERE c%d = 'true'", from, at))
			if isRefused := err != nil && strings.Contains(err.Error(), "BOOLEAN"); isRefused != (cell == "1") {
				t.Errorf("column %d of %s is %s, and gave %v", at, from, cell, err)
			}
		}
	}
}

func randomJoin(random *rand.Rand, tables []int) string {
	if len(tables) == 1 {
		return fmt.Sprint("t", tables[0])
	}
	cut := 1 + random.IntN(len(tables)-1)
	alias := []string{"", fmt.Sprintf(" AS j%d_%d", tables[0], len(tables))}[random.IntN(2)]
	return "(" + randomJoin(random, tables[:cut]) + " JOIN " + randomJoin(random, tables[cut:]) + " USING (k))" + alias
}
