package merge_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

const migrationBase = `
CREATE TABLE p (id INTEGER PRIMARY KEY, a INT UNIQUE, b TEXT, c COUNTER CHECK (c < 6));
CREATE TABLE q (id INTEGER PRIMARY KEY, a INT REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE, b TEXT NOT NULL DEFAULT '1', c INT, CHECK (a <= c + 3));
CREATE TABLE r (a INT REFERENCES q ON DELETE SET NULL, b TEXT, c REAL);
CREATE TABLE s (a INT REFERENCES q ON DELETE CASCADE, b TEXT, c INT, PRIMARY KEY (a, b));
CREATE VIEW v AS SELECT b FROM p;
INSERT INTO p VALUES (1, 1, '1', 1), (2, 2, '2', 2), (3, NULL, NULL, 3);
INSERT INTO q VALUES (1, 1, '1', 1), (2, 1, '2', 2), (3, 2, '3', NULL);
INSERT INTO r VALUES (1, '1', 1), (1, '1', 1), (2, NULL, 2.5);
INSERT INTO s VALUES (1, '1', 1), (2, '1', 1), (2, '2', 2)`

// randomStatement returns SQL of any kind. It often breaks a constraint, and is then simply refused.
func randomStatement(random *rand.Rand, catalog *table.Catalog) string {
	if len(catalog.Tables) == 0 {
		return "CREATE TABLE p (id INTEGER PRIMARY KEY, a INT)"
	}
	one := func(options ...string) string { return options[random.IntN(len(options))] }
	l := catalog.Tables[random.IntN(len(catalog.Tables))]
	var columns, plain []string
	for _, c := range l.Columns {
		columns = append(columns, c.Name)
		plain = append(plain, c.Name+" "+c.Type.String())
	}
	statement := one("UPDATE $t SET $c = $v WHERE $c = $v", "UPDATE $t SET $c = $v WHERE "+columns[0]+" = $v", "UPDATE $t SET $c = $v WHERE "+columns[0]+" = $v",
		"DELETE FROM $t WHERE $c = $v", "INSERT INTO $t VALUES ($v"+strings.Repeat(", $v", len(columns)-1)+")")
	if random.IntN(4) == 0 {
		key := ""
		if !l.Keyless() {
			key = ", PRIMARY KEY (" + one(strings.Join(l.Key, ", "), strings.Join(l.Key, ", "), "$c") + ")"
		}
		statement = one("ALTER TABLE $t ADD $n $y", "ALTER TABLE $t ADD $n $y NOT NULL DEFAULT $v", "ALTER TABLE $t ADD $n INT REFERENCES $T",
			"ALTER TABLE $t DROP $c", "ALTER TABLE $t RENAME $c TO $n", "ALTER TABLE $t RENAME TO $T", "ALTER TABLE $t ALTER COLUMN $c TYPE $y",
			"ALTER TABLE $t ADD CONSTRAINT $i CHECK ($c <> $v)", "ALTER TABLE $t ADD CONSTRAINT $i FOREIGN KEY ($c) REFERENCES $T",
			"CREATE UNIQUE INDEX $i ON $t ($c)", "CREATE INDEX $i ON $t ($c)", "DROP TABLE $t", "DROP VIEW v", "CREATE VIEW $T AS SELECT $c FROM $t",
			"ALTER TABLE $t DROP PRIMARY KEY", "ALTER TABLE $t ADD CONSTRAINT $i PRIMARY KEY ($c)",
			"CREATE TABLE x (k INTEGER PRIMARY KEY, "+strings.Join(plain, ", ")+"); INSERT INTO x SELECT NULL, * FROM $t; DROP TABLE $t; ALTER TABLE x RENAME TO $t",
			"CREATE TABLE $T (id INTEGER PRIMARY KEY, $n $y)",
			"PRAGMA defer_foreign_keys = ON; CREATE TABLE x ("+strings.Join(plain, ", ")+one("", " NOT NULL", " COLLATE NOCASE UNIQUE")+key+
				"); INSERT INTO x SELECT * FROM $t; DROP TABLE $t; ALTER TABLE x RENAME TO $t")
	}
	choices := map[string][]string{"$t": {l.Name}, "$c": columns, "$n": {"a", "b", "d", "e"}, "$T": {"p", "q", "t", "u"}, "$i": {"i", "j"},
		"$v": {"1", "1", "2", "2", "3", "3", "4", "5", "NULL", "'x'", "'X'", "'01'", "1.5"}, "$y": {"INT", "TEXT", "REAL", "COUNTER", "VARCHAR(1)"}}
	return regexp.MustCompile(`\$.`).ReplaceAllStringFunc(statement, func(blank string) string { return one(choices[blank]...) })
}

func (l *lab) migrate(random *rand.Rand, branch string) {
	l.on(branch)
	for done := random.IntN(6); done < 6; {
		before := l.view().Data
		if sql := randomStatement(random, before.Catalog); l.try(sql) == nil && l.view().Data.Hash() != before.Hash() {
			l.Logf("%s: %s", branch, sql)
			done++
		}
	}
	if err := l.tryCommit(); !errors.Is(err, repo.ErrNothingToCommit) {
		l.ok(err)
	}
}

// Whatever two sides do to rows, definitions and constraints: the directions agree on whether they clash, a clean
// merge is valid and the same both ways, and taking either side throughout ends with valid tables.
func TestRandomMigrationsAlwaysEndValid(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		l.exec(migrationBase).commit()
		sides := []string{"ana", "ben", "caz"}
		for range 2 {
			for _, side := range sides {
				l.migrate(random, side)
			}
			checkDirections(l, "ana", "ben")
			l.Log("all at once")
			l.fork("curator", "caz").merge("ana", "ben")
			finishWith(l, merge.Ours)
			l.Log("back to the base")
			l.fork("curator", "ana").merge("ben")
			if err := l.try("UPDATE trail_conflicts SET take = 'base'"); err != nil && !strings.Contains(err.Error(), "no one base") && !errors.Is(err, conflict.ErrFinal) {
				l.Fatal(err)
			}
			finishWith(l, merge.Theirs)
			l.fork("mark", "ana")
			for _, pair := range [][2]string{{"ana", "ben"}, {"ben", "mark"}} {
				l.Logf("%s merges %s", pair[0], pair[1])
				l.on(pair[0]).merge(pair[1])
				for round := 0; round < 3 && !l.view().Merge.IsZero(); round++ {
					l.execUnlessRefused(fmt.Sprintf("UPDATE trail_conflicts SET take = iif(length(table_name || ifnull(row_key, '') || kind) %% 2 = %d, 'ours', 'theirs')", random.IntN(2)))
				}
				finishWith(l, merge.Ours)
			}
		}
	})
}

func checkDirections(l *lab, a, b string) {
	var outcomes []string
	for _, pair := range [][2]string{{a, b}, {b, a}} {
		for _, side := range []merge.Side{merge.Ours, merge.Theirs} {
			l.Logf("merging %s into %s, taking %s", pair[1], pair[0], side)
			outcome := "clash"
			if l.fork("curator", pair[0]).merge(pair[1]) == 0 {
				outcome = l.view().Data.Hash().String() + "\n" + l.dump()
			}
			if l.clashesOnTrial(pair[0], pair[1]) != (outcome == "clash") {
				l.Fatal("a trial disagrees on whether they clash")
			}
			outcomes = append(outcomes, outcome)
			finishWith(l, side)
		}
	}
	if outcomes = slices.Compact(outcomes); len(outcomes) > 1 {
		l.Fatalf("the two directions differ:\n%s", strings.Join(outcomes, "\n\n"))
	}
}
