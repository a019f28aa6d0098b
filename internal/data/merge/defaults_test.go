package merge_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// The office adds a year, and then changes the table in ways that touch none of the old rows. Stale work must give what it
// would have given if it had been done before all that, except that a new row gets no default which was dropped. The only
// other question is over the name of a table that a new season has followed.
func TestStaleWorkEndsAsIfItHadComeFirst(t *testing.T) {
	const start = "CREATE TABLE t (plot TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('p1', 10), ('p2', 20), ('p3', 30)"
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 18))
			stale := someOf(random, "UPDATE t SET n = n + 2 WHERE plot = 'p1'", "UPDATE t SET n = 7 WHERE plot = 'p2'",
				"DELETE FROM t WHERE plot = 'p3'", "INSERT INTO t VALUES ('p4', 40)")
			l := newLab(t).exec(start).commit()
			l.on("stale").exec(strings.Join(stale, "; ")).commit()
			l.fork("first", "stale")
			l.fork("office", "main")
			changes := changesOfSeason(random)
			for _, sql := range changes {
				l.Log(sql)
				l.on("first").exec(sql).commit()
				l.on("office").exec(sql).commit()
			}
			checkStaleWork(t, l, strings.Join(stale, "; "), strings.Join(changes, "; "))
		})
	}
}

func checkStaleWork(t *testing.T, l *lab, stale, changes string) {
	t.Helper()
	name, questions := "t", map[string]int{}
	if strings.Contains(changes, "t_old") {
		name, questions = "t_old", map[string]int{"ours": 1, "theirs": 2} // while the old table is called t, the new one can't be
	}
	lacksYear := strings.Contains(stale, "INSERT") && strings.LastIndex(changes, "DROP DEFAULT") > strings.LastIndex(changes, "SET DEFAULT")
	lacksKey := lacksYear && strings.Contains(changes, "ADD PRIMARY KEY")
	if lacksYear && !lacksKey {
		l.on("first").exec("UPDATE " + name + " SET year = NULL WHERE plot = 'p4'").commit()
	}
	want := l.on("first").dump()
	if lacksKey { // the table clashes whole, and the office's side has none of the stale work
		want = l.on("office").dump()
		questions = map[string]int{"ours": 1, "theirs": max(1, questions["theirs"])}
	}
	for office, pair := range map[string][2]string{"ours": {"office", "stale"}, "theirs": {"stale", "office"}} {
		conflicts := l.fork("curator", pair[0]).merge(pair[1])
		if conflicts > 0 {
			l.exec("UPDATE trail_conflicts SET take = '" + office + "'").commit()
		}
		if int(conflicts) != questions[office] || l.dump() != want {
			t.Fatalf("after %q, %s had %d conflict rows and has\n%s\nbut should have\n%s", stale, pair[0], conflicts, l.dump(), want)
		}
	}
}

// someOf returns at least one of some statements, in their order.
func someOf(random *rand.Rand, all ...string) (some []string) {
	chosen := 1 + random.IntN(1<<len(all)-1)
	for i, sql := range all {
		if chosen&(1<<i) != 0 {
			some = append(some, sql)
		}
	}
	return some
}

func changesOfSeason(random *rand.Rand) []string {
	changes := someOf(random,
		"ALTER TABLE t ALTER year SET DEFAULT 2026",
		"ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (plot, year); INSERT INTO t VALUES ('p1', 1, 2026), ('p3', 3, 2026), ('p4', 4, 2026)",
		"ALTER TABLE t ALTER year SET DEFAULT 2027",
		"ALTER TABLE t ALTER year DROP DEFAULT",
		"ALTER TABLE t ALTER year TYPE TEXT",
		"ALTER TABLE t RENAME n TO cover")
	random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	if random.IntN(3) == 0 {
		changes = append(changes, `ALTER TABLE t RENAME TO t_old; CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, cover INT);
			INSERT INTO t (plot) SELECT DISTINCT plot FROM t_old WHERE plot < 'p3'`)
	}
	return append([]string{"ALTER TABLE t ADD year INT DEFAULT 2025"}, changes...)
}
