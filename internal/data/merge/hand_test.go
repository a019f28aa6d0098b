package merge_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
)

// renumberingStatement is reviewStatement, and now and then gives a row another key.
func renumberingStatement(random *rand.Rand, definitions bool) string {
	if random.IntN(5) > 0 {
		return reviewStatement(random, definitions)
	}
	name := []string{"sites", "samples", "counts"}[random.IntN(3)]
	return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", name, 1+random.IntN(4), 1+random.IntN(4))
}

// Whatever is edited by hand in a review, before or between its answers, ours ends it.
func TestOursEndsAReviewAfterAnyEditsByHand(t *testing.T) {
	eachSeed(t, func(l *lab, random *rand.Rand) {
		laptops := workApart(l, random, renumberingStatement)
		if l.fork("curator", "shared").merge(laptops[:1+random.IntN(len(laptops))]...) == 0 {
			return
		}
		for range 6 {
			sql := renumberingStatement(random, true)
			if random.IntN(4) == 0 {
				sql = "UPDATE trail_conflicts SET take = 'theirs' WHERE source = '" + laptops[random.IntN(len(laptops))] + "'"
			}
			l.Logf("%s: %v", sql, l.try(sql))
		}
		brokenByHand := len(brokenAt(l, "")) > 0
		l.resolve(merge.Ours) // which stops short of overturning an answer
		finishWith(l, merge.Ours)
		if !brokenByHand {
			checkDefinitions(l)
		}
	})
}

// In these tables nearly any two sides' values break a constraint together.
const tightBase = `
CREATE TABLE layers (id INTEGER PRIMARY KEY, tag TEXT NOT NULL, ring INT UNIQUE, top INT, foot INT, n COUNTER CHECK (n <= 100), CHECK (top <= foot));
CREATE TABLE finds (id INTEGER PRIMARY KEY, tag TEXT, layer INT REFERENCES layers ON UPDATE CASCADE);
INSERT INTO layers VALUES (1, 'a', 1, 0, 9, 50), (2, 'b', 2, 0, 9, 50), (3, 'c', 3, 0, 9, 50);
INSERT INTO finds VALUES (1, 'a', 1)`

// tightClashes are where each branch starts. Taking theirs or add in one of these cells breaks a constraint.
var tightClashes = map[string]string{
	"shared": "UPDATE layers SET top = 1, foot = 5, n = 80 WHERE id > 1; UPDATE finds SET layer = 2",
	"ana":    "UPDATE layers SET n = n + 40 WHERE id = 3; UPDATE finds SET layer = 3",
	"ben":    "UPDATE layers SET top = 7 WHERE id = 2",
}

// tightStatement returns a change to the tables of tightBase. It may well be refused.
func tightStatement(random *rand.Rand) string {
	one := func(options ...string) string { return options[random.IntN(len(options))] }
	statement := one(
		"UPDATE layers SET top = 7 $row", "UPDATE layers SET top = 1, foot = 5 $row", "UPDATE layers SET foot = $key + 4 $row",
		"UPDATE layers SET n = n + 40 $row", "UPDATE layers SET n = 80 $row", "UPDATE layers SET ring = $key $row",
		"UPDATE finds SET layer = $key", "DELETE FROM layers $row", "UPDATE layers SET id = $key $row",
		"INSERT INTO layers VALUES ($key, 'new', NULL, 0, 9, 0)")
	return strings.NewReplacer("$row", one("WHERE tag = 'b'", "WHERE tag = 'b'", "WHERE tag = 'c'"), "$key", one("2", "3", "4", "5")).Replace(statement)
}

// tightMove returns something that a curator may do in a review of those tables.
func tightMove(random *rand.Rand) string {
	one := func(options ...string) string { return options[random.IntN(len(options))] }
	switch random.IntN(8) {
	case 0, 1, 2:
		return "UPDATE trail_conflicts SET take = " + one("'theirs'", "'theirs'", "'add'", "'base'", "'both'") +
			" WHERE " + one("kind = 'cell'", "kind = 'cell'", "kind = 'delete'", "source = 'ana'", "source = 'ben'")
	case 3, 4, 5:
		return one("UPDATE layers SET id = id + 10", "UPDATE layers SET id = 6 WHERE tag = 'b'", "UPDATE finds SET id = id + 1",
			"UPDATE layers SET id = id + 10, top = 0, n = 0", "ALTER TABLE layers RENAME TO strata",
			"DROP TABLE finds; ALTER TABLE layers DROP PRIMARY KEY; ALTER TABLE layers ADD PRIMARY KEY (tag)")
	default:
		return tightStatement(random)
	}
}

// Answers that break a constraint are mixed with renumberings and other edits of the same rows. Ours ends the review all the same.
func TestOursEndsAReviewAfterAnswersAndEditsInOneRow(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		l.exec(tightBase).commit()
		for _, branch := range []string{"shared", "ana", "ben"} {
			l.on(branch).exec(tightClashes[branch])
			for range 2 {
				sql := tightStatement(random)
				l.Logf("%s: %s: %v", branch, sql, l.try(sql))
			}
			l.commit()
		}
		for range 6 {
			if l.fork("curator", "shared").merge("ana", "ben") == 0 {
				return
			}
			l.Log("a review begins")
			for range 5 {
				sql := tightMove(random)
				l.Logf("%s: %v", sql, l.try(sql))
			}
			l.resolve(merge.Ours) // which stops short of overturning an answer
			finishWith(l, merge.Ours)
		}
	})
}
