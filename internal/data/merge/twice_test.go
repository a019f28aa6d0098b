package merge_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// doTwice does one thing on two laptops that start alike. Merging them must then change nothing. If it sets
// counts, those clash with equal values.
func doTwice(l *lab, start, what string, setsCounts bool, do func()) {
	l.Helper()
	l.Log(what)
	var tables []string
	for _, laptop := range []string{"first", "second"} {
		l.fork(laptop, start)
		do()
		tables = append(tables, l.dump())
	}
	if tables[0] != tables[1] {
		l.Fatalf("it gives different tables:\n%s\n\nand\n\n%s", tables[0], tables[1])
	}
	for _, pair := range [][2]string{{"first", "second"}, {"second", "first"}} {
		clashes := l.fork("lander", pair[0]).merge(pair[1])
		if setsCounts {
			clashes -= len(l.rows("SELECT 1 FROM trail_conflicts WHERE kind = 'cell' AND ours = theirs AND typeof(ours) = 'integer'"))
		}
		if clashes > 0 {
			l.Fatalf("the two clash: %s", l.rows("SELECT * FROM trail_conflicts"))
		}
		if l.dump() != tables[0] {
			l.Fatalf("merging the two changes the tables from\n%s\n\nto\n\n%s", tables[0], l.dump())
		}
	}
}

func TestRandomMigrationsDecidedOrUndoneTwice(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		l.exec(migrationBase).commit()
		for _, side := range []string{"ana", "ben", "caz"} {
			l.migrate(random, side)
		}
		for _, sources := range [][]string{{"ben"}, {"ben", "caz"}} {
			for _, take := range []string{"ours", "theirs", "base"} {
				doTwice(l, "ana", "taking "+take+" against "+strings.Join(sources, " and "), false, func() {
					l.merge(sources...)
					l.execUnlessRefused("UPDATE trail_conflicts SET take = '" + take + "'")
					finishWith(l, merge.Ours)
				})
			}
		}
		doTwice(l, "ana", "reverting", true, func() { l.ok(l.tryRevert("ana")) })
		doTwice(l, "ana", "restoring", true, func() {
			l.restoreFrom("main")
			if err := l.tryCommit(); !errors.Is(err, repo.ErrNothingToCommit) {
				l.ok(err)
			}
		})
	})
}
