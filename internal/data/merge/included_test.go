package merge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tabletrail/internal/lab/long"
)

// Each branch changes one count by a bit of its own, so the count tells whose changes are in it. In whatever order the
// rows are answered, ours + theirs - base must add a change if and only if the count lacks it.
func TestRandomFormulasCountEachChangeOnce(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		l.exec("CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 64)").commit()
		l.on("shared").exec("UPDATE t SET n = n + 1").commit()
		branches := []string{"b2", "b4", "b8", "b16", "b32"}
		for _, name := range branches {
			from := []string{"n", "64"}[random.IntN(2)]
			l.Logf("%s starts from %s", name, from)
			l.on(name).exec(fmt.Sprintf("UPDATE t SET n = %s + %s", from, name[1:])).commit()
		}
		for range 4 {
			l.fork("curator", "shared").merge(branches...)
			answerCountInAnyOrder(l, random, branches)
		}
	})
}

func answerCountInAnyOrder(l *lab, random *rand.Rand, branches []string) {
	const formula, sources = "value = ours + theirs - base", "SELECT source FROM trail_conflicts"
	number := func(sql string) int {
		n, err := strconv.Atoi(l.rows(sql)[0])
		l.ok(err)
		return n
	}
	turnedDown := map[string]bool{}
	for open := l.rows(sources); len(open) > 0; open = l.rows(sources) {
		l.Log(l.rows("SELECT source, base, ours, theirs FROM trail_conflicts"))
		count := number("SELECT n FROM t")
		for i, name := range branches {
			bit := 2 << i
			if !slices.Contains(open, name) {
				turnedDown[name] = count&bit == 0
				continue
			}
			sum := number("SELECT ours + theirs - base FROM trail_conflicts WHERE source = '" + name + "'")
			if sum != count|bit && (sum != count || !turnedDown[name]) {
				l.Fatalf("the count is %d, and the row of %s adds up to %d", count, name, sum)
			}
		}
		answer := []string{formula, formula, formula, "take = 'theirs'", "take = 'ours'", "take = 'add'"}[random.IntN(6)]
		if random.IntN(5) > 0 {
			answer += " WHERE source = '" + open[random.IntN(len(open))] + "'"
		}
		l.Log(answer)
		l.exec("UPDATE trail_conflicts SET " + answer)
	}
	if !l.view().Merge.IsZero() {
		l.commit().audit()
	}
}
