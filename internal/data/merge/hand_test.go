package merge_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tabletrail/internal/data/merge"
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
