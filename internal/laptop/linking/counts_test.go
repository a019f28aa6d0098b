package linking_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// recounts are ways to write the count at the weir.
var recounts = map[string]string{
	"an update": "UPDATE visits SET seen = %d WHERE site = 1",
	"an upsert": "INSERT INTO visits (site, day, seen) VALUES (1, '2026-03-01', %d) ON CONFLICT DO UPDATE SET seen = excluded.seen",
	"a frame":   rewrite("visits", "SELECT site, day, depth, at, iif(site = 1, %d, seen) AS seen FROM visits"),
}

// A script adds 1 to what it last read, and Ben adds 1 too. Whoever is asked knows the true count.
func TestNoAdditionIsLostUnasked(t *testing.T) {
	for name, script := range recounts {
		t.Run(name, func(t *testing.T) {
			inBoth(t, func(o *office) {
				dice := rand.New(rand.NewPCG(1, 2))
				count := 5
				for range 6 {
					read := count
					for range dice.IntN(3) {
						o.ben.Exec("UPDATE visits SET seen = seen + 1 WHERE site = 1")
						o.share()
						count++
					}
					o.edit(fmt.Sprintf(script, read+1))
					count++
					_, err := o.ana.DB.Commit(o.Context(), "Count")
					if errors.Is(err, tabletrail.ErrConflicts) {
						o.ana.Commit(fmt.Sprint("UPDATE trail_conflicts SET value = ", count))
					} else if !errors.Is(err, tabletrail.ErrNothingToCommit) {
						must.Do(err)
					}
					o.share()
					o.want(o.ben, "seen", "visits WHERE site = 1", fmt.Sprint(count))
				}
			})
		})
	}
}

func TestAnEqualCountIsAskedAboutOnceAndOnlyIfItWasWritten(t *testing.T) {
	for name, script := range recounts {
		t.Run(name, func(t *testing.T) {
			inBoth(t, func(o *office) {
				o.ben.Exec("UPDATE visits SET seen = seen + 1 WHERE site = 1")
				o.share()
				o.edit("UPDATE visits SET depth = 9")
				o.share()
				o.edit(fmt.Sprintf(script, 6))
				o.wantClash(`cell visits [1,"2026-03-01"] seen`, "ours")
				o.edit(fmt.Sprintf(script, 6))
				o.share()
			})
		})
	}
}
