package merge_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// A line is a table of $N rows, each of which leads to the next, with a change to all of them and a change at one end.
type line struct{ start, all, one string }

const lineOfReaches = `CREATE TABLE reaches (id INTEGER PRIMARY KEY, below INTEGER REFERENCES reaches ON UPDATE CASCADE, name TEXT);
	INSERT INTO reaches SELECT value, nullif(value - 1, 0), NULL FROM generate_series(1, $N)`

var lines = map[string]line{
	"shifted codes": {
		`CREATE TABLE sites (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, name TEXT);
		CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (code) ON UPDATE CASCADE);
		INSERT INTO sites SELECT value, value, NULL FROM generate_series(1, $N); INSERT INTO samples SELECT id, code FROM sites`,
		"UPDATE sites SET code = -code; UPDATE sites SET code = 1 - code",
		"UPDATE sites SET name = 'weir' WHERE id = 5",
	},
	"deleted reaches":    {lineOfReaches, "DELETE FROM reaches WHERE id > 1", "INSERT INTO reaches VALUES ($N + 1, $N, NULL)"},
	"renumbered reaches": {lineOfReaches, "UPDATE reaches SET id = -id", "INSERT INTO reaches VALUES ($N + 1, $N, NULL)"},
}

// allocationsToMerge stands for the merge's work, which here reads few chunks.
func allocationsToMerge(t *testing.T, story line, rows int, ours, theirs string) uint64 {
	sized := strings.NewReplacer("$N", fmt.Sprint(rows)).Replace
	l := newLab(t)
	l.exec(sized(story.start)).commit()
	l.fork("all", "main").exec(sized(story.all)).commit()
	l.fork("one", "main").exec(sized(story.one)).commit()
	l.on(ours)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	l.merge(theirs)
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

func TestALineOfRowsCostsItsLength(t *testing.T) {
	for name, story := range lines {
		for ours, theirs := range map[string]string{"all": "one", "one": "all"} {
			short := allocationsToMerge(t, story, 100, ours, theirs)
			if long := allocationsToMerge(t, story, 800, ours, theirs); long > 16*short {
				t.Errorf("%s, merged into %s: %d allocations for 100 rows, and %d for 800", name, ours, short, long)
			}
		}
	}
}
