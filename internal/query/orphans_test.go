package query_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

// Many of these steps give the rows of seen other keys, while a check of their foreign key is deferred.
var stepsNearOrphans = []string{
	"DELETE FROM seen",
	"DELETE FROM seen WHERE n = 10",
	"INSERT INTO seen SELECT * FROM kept",
	"DELETE FROM seen; INSERT INTO seen SELECT * FROM kept",
	"DELETE FROM seen; INSERT INTO seen SELECT * FROM kept ORDER BY n DESC",
	"INSERT INTO seen VALUES (3, 30)",
	"DELETE FROM sites WHERE id = 1",
	"INSERT OR IGNORE INTO sites VALUES (1), (3)",
	"UPDATE seen SET n = n + 1",
	"ALTER TABLE seen ADD PRIMARY KEY (n)",
	"ALTER TABLE seen DROP PRIMARY KEY",
	"ALTER TABLE seen ADD PRIMARY KEY (n); ALTER TABLE seen DROP PRIMARY KEY",
	"CREATE TABLE fresh (site INTEGER REFERENCES sites, n INTEGER); INSERT INTO fresh SELECT * FROM seen; DROP TABLE seen; ALTER TABLE fresh RENAME TO seen",
}

func TestATransactionEndsJustIfItLeavesNoOrphan(t *testing.T) {
	r := newRepo(t)
	s := newSession(t, r)
	expect(t, s, `CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1), (2);
		CREATE TABLE seen (site INTEGER REFERENCES sites, n INTEGER); INSERT INTO seen VALUES (1, 10), (2, 20);
		CREATE TABLE kept AS SELECT * FROM seen`, "")
	commit(t, r)
	g := &generator{Rand: rand.New(rand.NewPCG(1, 5))}
	for range 300 {
		expect(t, s, "BEGIN; PRAGMA defer_foreign_keys = ON", "")
		var done []string
		for range 4 {
			step := pick(g, stepsNearOrphans...)
			if _, err := s.Exec(t.Context(), step); err == nil {
				done = append(done, step)
			}
		}
		orphans := must.Get(lines(t, s, "SELECT * FROM seen WHERE site NOT IN (SELECT id FROM sites)"))
		_, err := s.Exec(t.Context(), "COMMIT; SELECT unsaved") // the last statement fails, so nothing is saved
		if isRefused := !strings.Contains(err.Error(), "unsaved"); isRefused != (len(orphans) > 0) {
			t.Errorf("%s leaves the orphans %v, and gives %v", strings.Join(done, "; "), orphans, err)
		}
		s.Rollback()
	}
}
