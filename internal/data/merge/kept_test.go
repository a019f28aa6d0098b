package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/lab/long"
)

// Ann deletes a site, and an answer keeps it. Its samples must then be what everybody else's work makes them. Only one that
// somebody has deleted by hand may be asked about.
func TestAKeptSiteIsAsIfNeverDeleted(t *testing.T) {
	for seed := range uint64(long.Size(6, 60)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			steps := storyOfAKeptSite(rand.New(rand.NewPCG(seed, 0)))
			t.Log(strings.Join(steps, "\n"))
			playStory(newLab(t), steps)
		})
	}
}

func storyOfAKeptSite(random *rand.Rand) []string {
	steps := []string{`main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, depth REAL);
		CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE, n COUNTER);
		INSERT INTO sites VALUES (1, 'weir', 1); INSERT INTO samples VALUES (1, 1, 1), (2, 1, 2), (3, 1, 3), (4, 1, 4), (5, 1, 5)`}
	counts := map[int]int{1: 1, 2: 2, 3: 3, 4: 4, 5: 5}
	maybe := func(format string, args ...any) bool {
		happens := random.IntN(2) == 0
		if happens {
			steps = append(steps, fmt.Sprintf(format, args...))
		}
		return happens
	}
	if maybe("ours: UPDATE samples SET n = n + 10 WHERE id = 1") {
		counts[1] += 10
	}
	if maybe("ours: INSERT INTO samples VALUES (6, 1, 6)") {
		counts[6] = 6
	}
	byHand := "0"
	for i, who := range []string{"ours", "cy", "dee", "theirs"} {
		if maybe("%s: DELETE FROM samples WHERE id = %d", who, i+2) {
			byHand += fmt.Sprint(", ", i+2)
			delete(counts, i+2)
		}
	}
	if _, stays := counts[3]; !stays && maybe("cy reverts cy:") {
		counts[3] = 3
	}
	maybe("cy: DELETE FROM sites")
	steps = append(steps, "cy: INSERT INTO sites VALUES (2, 'ford', 2)", "ours: DELETE FROM sites", "ours merges cy:")
	steps = append(steps, "dee: INSERT INTO sites VALUES (3, 'pool', 3)", "theirs: UPDATE sites SET name = 'old weir'")
	if !maybe("conflicts of theirs dee: delete,sites,[1],-") {
		steps = append(steps, "ours merges dee:", "conflicts: delete,sites,[1],-")
	}
	var rows []string
	for _, id := range slices.Sorted(maps.Keys(counts)) {
		rows = append(rows, fmt.Sprintf("%d,%d", id, counts[id]))
	}
	_, isBack := counts[3]
	return append(steps, "do: UPDATE trail_conflicts SET take = '{theirs}'",
		"want: SELECT id FROM trail_conflicts_samples WHERE id NOT IN ("+byHand+") =>",
		fmt.Sprintf("do: UPDATE trail_conflicts_samples SET take = iif(id = 3 AND %t, '{theirs}', '{ours}')", isBack),
		"done:", "want: SELECT id, n FROM samples => "+strings.Join(rows, " / "))
}
