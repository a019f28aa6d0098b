package merge_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
)

const passingBase = `
CREATE TABLE p (id INTEGER PRIMARY KEY, code INT UNIQUE, note INT);
CREATE TABLE q (p INT REFERENCES p ON UPDATE CASCADE ON DELETE CASCADE, id INT, ring INT UNIQUE, PRIMARY KEY (p, id));
CREATE TABLE r (id INTEGER PRIMARY KEY, code INT REFERENCES p (code) ON UPDATE CASCADE ON DELETE CASCADE, ring INT REFERENCES q (ring));
INSERT INTO p VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
INSERT INTO q VALUES (1, 1, 1), (2, 1, 2);
INSERT INTO r VALUES (1, 1, NULL), (2, 3, 2)`

// passKeys runs statements that make keys and codes pass from row to row. Many of them are refused.
func (l *lab) passKeys(random *rand.Rand, count int) {
	statements := []string{
		"INSERT INTO p VALUES (#, #, #)", "INSERT INTO q VALUES (#, #, #)", "INSERT INTO r VALUES (#, #, #)", "INSERT INTO r VALUES (#, #, NULL)",
		"DELETE FROM p WHERE id = #", "DELETE FROM q WHERE ring = #", "DELETE FROM r WHERE id = #", "UPDATE p SET note = # WHERE id = #",
		"UPDATE p SET id = # WHERE id = #", "UPDATE p SET code = # WHERE id = #", "UPDATE q SET p = # WHERE ring = #",
		"UPDATE q SET ring = # WHERE p = #", "UPDATE r SET id = # WHERE id = #", "UPDATE r SET code = #, ring = # WHERE id = #",
	}
	for range count {
		l.tryAndLog(regexp.MustCompile("#").ReplaceAllStringFunc(statements[random.IntN(len(statements))], func(string) string {
			return fmt.Sprint(1 + random.IntN(4))
		}))
	}
}

func (l *lab) tryAndLog(sql string) {
	if l.try(sql) == nil {
		l.Log(sql)
	}
}

func TestOursEndsAMergeWhateverWasDoneInIt(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		l.exec(passingBase).commit()
		for _, side := range []string{"ana", "ben"} {
			l.Log("on", side)
			l.fork(side, "main").passKeys(random, 12)
			l.exec("INSERT INTO p VALUES (NULL, NULL, NULL)").commit()
		}
		for range 8 {
			l.Log("in a merge")
			if l.fork("curator", "ana").merge("ben") == 0 {
				return
			}
			for range 3 {
				take := [...]string{"ours", "theirs", "theirs", "base"}[random.IntN(4)]
				l.tryAndLog(fmt.Sprintf("UPDATE trail_conflicts SET take = '%s' WHERE row_key LIKE '[%d%%'", take, 1+random.IntN(4)))
				l.passKeys(random, 6)
			}
			l.Log(l.dump(), l.rows("SELECT * FROM trail_conflicts"))
			finishWith(l, merge.Ours)
		}
	})
}
