package merge_test

import "testing"

func TestOneEditedChildHasNoOtherFollowerTracked(t *testing.T) {
	const species = `CREATE TABLE species (id INTEGER PRIMARY KEY, code INTEGER UNIQUE); CREATE TABLE notes (id INTEGER PRIMARY KEY);
		INSERT INTO species SELECT value, value FROM generate_series(1, 10);`
	const counts = "; INSERT INTO counts SELECT value, value % 10 + 1, 0 FROM generate_series(1, $N)"
	tables := []string{
		"CREATE TABLE counts (sample INTEGER, species INTEGER REFERENCES species ON UPDATE CASCADE, n INTEGER, PRIMARY KEY (sample, species))",
		"CREATE TABLE counts (sample INTEGER PRIMARY KEY, species INTEGER REFERENCES species ON UPDATE CASCADE, n INTEGER)",
		"CREATE TABLE counts (sample INTEGER PRIMARY KEY, species INTEGER REFERENCES species (code) ON UPDATE CASCADE, n INTEGER)",
	}
	renumberings := []string{
		"UPDATE species SET id = id + 1000, code = code + 1000",
		"UPDATE species SET id = -id, code = -code; UPDATE species SET id = 1 - id, code = 1 - code",
	}
	const mostForEach = 80 // a tracked row takes over 140
	const rows = 2000      // more would be merged in the other direction, as a revert never is
	for _, table := range tables {
		for _, all := range renumberings {
			story := line{species + table + counts, all, "UPDATE counts SET n = 1 WHERE sample <= 10"}
			n := allocationsToMerge(t, story, rows, "one", "all")
			if n > rows*mostForEach {
				t.Errorf("%s; %s: %d allocations for each count", table, all, n/rows)
			}
		}
	}
}
