package merge_test

import (
	"fmt"
	"slices"
	"testing"

	"tabletrail/internal/data/merge"
)

// A season that a query copies from the last one merges just as it would have if somebody had typed it.
func TestRowsThatAQueryOnlyAddsMergeLikeTypedOnes(t *testing.T) {
	const season = "the new season"
	entries := [2]string{
		"INSERT INTO plots VALUES (11, 2026, 1, NULL), (12, 2026, 2, NULL), (13, 2026, 3, NULL)",
		"INSERT INTO plots SELECT id + 10, 2026, plot, NULL FROM template",
	}
	works := [][]string{
		{season, "COMMIT", "UPDATE plots SET cover = 40 WHERE year = 2026", "COMMIT", "DELETE FROM plots WHERE id = 3"},
		{season, "DELETE FROM plots WHERE id = 3"},
		{"DELETE FROM plots WHERE id = 3", season},
		{season, "COMMIT", "DELETE FROM plots WHERE year = 2025"},
		{season, "COMMIT", "DELETE FROM plots WHERE id = 13"},
		{"DELETE FROM plots; INSERT INTO plots SELECT * FROM template; CREATE TABLE notes (note TEXT)", "COMMIT", season, "DELETE FROM plots WHERE id = 3"},
	}
	stale := []string{"UPDATE plots SET cover = 31 WHERE id = 3", "DELETE FROM plots WHERE id = 3", "INSERT INTO plots VALUES (13, 2026, 3, 5)"}
	for _, key := range []string{", PRIMARY KEY (year, plot)", ", PRIMARY KEY (id)", ""} {
		for n, work := range works {
			for _, theirs := range stale {
				t.Run(fmt.Sprint(key, n, theirs), func(t *testing.T) {
					t.Parallel()
					var outcomes [2][]string
					for i, entry := range entries {
						l := newLab(t).on("main")
						l.exec("CREATE TABLE plots (id INTEGER, year INTEGER, plot INTEGER, cover INTEGER" + key + ")")
						l.exec("INSERT INTO plots VALUES (1, 2025, 1, 10), (2, 2025, 2, 20), (3, 2025, 3, 30)")
						l.exec("CREATE TABLE template AS SELECT * FROM plots").commit()
						l.on("theirs").exec(theirs).commit().on("ours")
						for _, step := range append(slices.Clone(work), "COMMIT") {
							switch step {
							case season:
								l.exec(entry)
							case "COMMIT":
								l.commit()
							default:
								l.exec(step)
							}
						}
						l.fork("curator", "ours").merge("theirs")
						outcomes[i] = l.rows("SELECT kind FROM trail_conflicts")
						finishWith(l, merge.Theirs)
						outcomes[i] = append(outcomes[i], l.rows("SELECT * FROM plots ORDER BY 1, 4")...)
					}
					if !slices.Equal(outcomes[0], outcomes[1]) {
						t.Errorf("typed rows give %v, and a query's give %v", outcomes[0], outcomes[1])
					}
				})
			}
		}
	}
}

func TestARefillWaitsWholeIfOneOfItsRowsClashes(t *testing.T) {
	fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')", "ana")
	fleet["curator"].sync("INSERT INTO t VALUES (11, 'bay')", "landed")
	fleet["ana"].sync("CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT id + 10, upper(name) FROM keep", "in-review")
	fleet["ana"].want("SELECT * FROM t", "1,weir / 2,ford / 11,bay")
}
