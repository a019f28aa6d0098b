package merge_test

import (
	"fmt"
	"testing"

	"tabletrail/internal/data/merge"
)

// readsToLand counts the chunks that a lander reads for a small backlog. Meanwhile main has edited some number of rows in
// each table, and has deleted, moved and replaced a few that the backlog has nothing to do with.
func readsToLand(t *testing.T, edited int) int64 {
	l := newLab(t).exec(`CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT, n COUNTER);
		CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, note TEXT);
		INSERT INTO sites SELECT value, NULL, 0 FROM generate_series(1, 8000);
		INSERT INTO samples SELECT id, id, NULL FROM sites`).commit()
	l.on("field").exec(`INSERT INTO sites VALUES (9001, 'new', 0), (9002, 'both', NULL); INSERT INTO samples VALUES (9001, 1, NULL), (9002, 9001, NULL);
		UPDATE sites SET n = n + 1 WHERE id = 2; UPDATE samples SET id = 9003 WHERE id = 3`).commit()
	l.on("main")
	for _, name := range []string{"sites", "samples"} {
		l.exec(fmt.Sprintf("UPDATE %s SET note = hex(randomblob(100)) WHERE id BETWEEN 100 AND 100 + %d", name, edited)).commit()
	}
	l.exec("DELETE FROM sites WHERE id = 10; UPDATE sites SET id = 9011 WHERE id = 11; REPLACE INTO samples VALUES (12, 13, 'other')").commit()
	l.exec("UPDATE sites SET n = n + 1 WHERE id = 2; INSERT INTO sites VALUES (9002, 'both', NULL)").commit()
	return readsToMergeField(t, l)
}

func readsToMergeField(t *testing.T, l *lab) int64 {
	b := &bench{Store: l.repo.Store, t: t}
	b.forget()
	m, err := merge.Start(t.Context(), b.graph, l.head("main"))
	b.ok(err)
	if clashes, err := m.TryAdd(t.Context(), l.head("field")); clashes > 0 || err != nil {
		t.Fatalf("%d clashes, and %v", clashes, err)
	}
	return b.reads.Load()
}

func TestOurChangesAreNotReadForMovesElsewhere(t *testing.T) {
	if few, many := readsToLand(t, 100), readsToLand(t, 7000); many > 2*few {
		t.Errorf("the lander read %d chunks beside 200 edits, and %d beside 14,000", few, many)
	}
}

func TestOurChangesAreNotReadForADigestThatMatchesByChance(t *testing.T) {
	reads := func(added string) int64 {
		l := newLab(t).exec(`CREATE TABLE sites (id TEXT PRIMARY KEY, note TEXT);
			INSERT INTO sites SELECT value, NULL FROM generate_series(1, 8000); INSERT INTO sites VALUES ('plumless', NULL)`).commit()
		l.on("field").exec(fmt.Sprintf("INSERT INTO sites VALUES ('%s', NULL)", added)).commit()
		l.on("main").exec("DELETE FROM sites WHERE id = 'plumless'").commit()
		l.exec("UPDATE sites SET note = hex(randomblob(100)) WHERE id < '4'").commit()
		return readsToMergeField(t, l)
	}
	if other, alike := reads("buckaroo"), reads("buckeroo"); alike > 3*other { // the second has the CRC-32 of the deleted key
		t.Errorf("the lander read %d chunks for a key with the digest of a deleted one, and %d for another", alike, other)
	}
}
