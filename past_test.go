package tabletrail_test

import (
	"fmt"
	"testing"

	"tabletrail"
)

// Each commit's answers are noted while it is the head, and asked for again once cleanup has dropped its tables.
func TestQueriesOfAnOldVersionAnswerAsTheyDidThen(t *testing.T) {
	queries := []string{
		"SELECT * FROM counts WHERE site = 3",
		"SELECT * FROM counts WHERE site = 3 ORDER BY species DESC",
		"SELECT * FROM counts WHERE site = '4' AND species = 2",
		"SELECT * FROM counts WHERE site IN (1, 5, 99) AND species > 1",
		"SELECT sum(n) FROM counts WHERE site = 0",
		"SELECT count(*) FROM counts",
		"SELECT site, species FROM counts WHERE n = 7 ORDER BY 1, 2",
		"SELECT * FROM named WHERE id = 2 ORDER BY species",
		"SELECT name, sum(n) FROM named GROUP BY name",
		"SELECT (SELECT count(*) FROM trail_history_sites WHERE id = 2), name FROM sites WHERE id = 2",
	}
	dir := t.TempDir()
	db := must(tabletrail.Init(t.Context(), dir))
	db.Author = "Ana <ana@example.org>"
	must(db.Exec(t.Context(), `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
		CREATE TABLE counts (site INTEGER REFERENCES sites, species INTEGER, n INTEGER, PRIMARY KEY (site, species));
		CREATE INDEX by_n ON counts (n);
		CREATE VIEW named AS SELECT id, name, species, n FROM sites JOIN counts ON site = id;
		INSERT INTO sites SELECT value, 'site ' || value FROM generate_series(0, 6);
		INSERT INTO counts SELECT 0, value, 1 FROM generate_series(10, 5000)`))
	const commits = 40
	var want [commits][]string
	for i := range commits {
		must(db.Exec(t.Context(), fmt.Sprintf(`REPLACE INTO counts (site, species, n) VALUES (%[1]d %% 7, %[1]d %% 4, %[1]d);
			DELETE FROM counts WHERE n = %[1]d - 15 AND species = 1;
			UPDATE sites SET name = 'name %[1]d' WHERE id = %[1]d %% 5`, i)))
		if i == 15 {
			must(db.Exec(t.Context(), "ALTER TABLE counts ADD COLUMN stage TEXT DEFAULT 'adult'"))
		}
		must(db.Commit(t.Context(), "Work"))
		want[i] = answersAt(t, db, "HEAD", queries...)
	}
	must(db.Clean(t.Context()))
	check(db.Close())
	for i := 2; i < commits; i += 6 {
		for n, query := range queries {
			db := must(tabletrail.Open(dir))
			if got := answersAt(t, db, fmt.Sprint("HEAD~", commits-1-i), query)[0]; got != want[i][n] {
				t.Errorf("at commit %d, %s gives\n%swant\n%s", i, query, got, want[i][n])
			}
			check(db.Close())
		}
	}
}

func answersAt(t *testing.T, db *tabletrail.DB, revision string, queries ...string) []string {
	session := db.Session(tabletrail.SessionOptions{At: revision})
	defer session.Close()
	answers := make([]string, len(queries))
	for i, query := range queries {
		must(session.Run(t.Context(), query, func(rows *tabletrail.Rows) error {
			for rows.Next() {
				answers[i] += fmt.Sprintln(rows.Values())
			}
			return rows.Err()
		}))
	}
	return answers
}
