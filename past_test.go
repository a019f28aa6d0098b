package tabletrail_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tabletrail/internal/lab/long"

	"tabletrail"
)

// Each commit's answers are noted while it is the head, and asked for again once cleanup has dropped its tables.
func TestQueriesOfAnOldVersionAnswerAsTheyDidThen(t *testing.T) {
	long.Only(t)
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

func TestOneOldTableIsReadWithoutBuildingTheOthers(t *testing.T) {
	dir := t.TempDir()
	db := must(tabletrail.Init(t.Context(), dir))
	db.Author = "Ana <ana@example.org>"
	for _, sql := range []string{
		`CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
		CREATE TABLE counts (id INTEGER PRIMARY KEY, jar BLOB);
		INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford');
		INSERT INTO counts SELECT value, randomblob(200) FROM generate_series(1, 10000)`,
		"INSERT INTO sites VALUES (3, 'Mill'); DELETE FROM counts WHERE id % 10 = 0",
		"UPDATE sites SET name = 'Old weir' WHERE id = 1; DELETE FROM counts WHERE id % 10 = 1",
	} {
		must(db.Exec(t.Context(), sql))
		must(db.Commit(t.Context(), "Work"))
	}
	hash := must(must(must(must(db.State()).At(t.Context(), "HEAD~1")).Table("sites")).Hash())
	must(db.Clean(t.Context()))
	check(db.Close())

	db = must(tabletrail.Open(dir))
	defer db.Close()
	db.Author = "Ana <ana@example.org>"
	before := bytesUnder(dir)
	outline := must(must(db.State()).Outline("HEAD~1"))
	if tables := must(outline.Tables(t.Context())); tables[0].Rows != 9000 || tables[1].Rows != 3 {
		t.Errorf("the tables had %d and %d rows", tables[0].Rows, tables[1].Rows)
	}
	if got := must(outline.TableHash(t.Context(), "sites")); got != hash {
		t.Errorf("the hash is %s, want %s", got, hash)
	}
	file := filepath.Join(t.TempDir(), "sites.csv")
	must(db.Export(t.Context(), "sites", file, tabletrail.ExportOptions{At: "HEAD~1"}))
	var printed bytes.Buffer
	must(db.ExportQueryTo(t.Context(), "SELECT name FROM sites WHERE id = 1", &printed, tabletrail.ExportOptions{At: "HEAD~1"}))
	if printed.String() != "name\nWeir\n" {
		t.Errorf("the query's export is %q", &printed)
	}
	if grown := bytesUnder(dir) - before; grown > 100_000 {
		t.Errorf("the folder grew by %d bytes", grown)
	}

	check(os.WriteFile(file, bytes.Replace(must(os.ReadFile(file)), []byte("Mill"), []byte("Dam"), 1), 0o600))
	must(db.Import(t.Context(), "sites", file, tabletrail.ImportOptions{Mode: tabletrail.Update}))
	must(db.Commit(t.Context(), "Rename the mill"))
	if got := answersAt(t, db, "HEAD", "SELECT count(*) FROM sites WHERE name IN ('Old weir', 'Ford', 'Dam')")[0]; got != "[3]\n" {
		t.Errorf("of the three names, the merge kept %s", got)
	}
}

func bytesUnder(dir string) (size int64) {
	check(filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	return size
}
