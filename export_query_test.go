package tabletrail_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/lab/apitest"
)

func TestOnlyAQuerysComputedColumnsAreAskedAbout(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		query, file string
		asks        bool
	}{
		{"SELECT * FROM t WHERE depth > 2", "id,note|1,x|2,y", false},
		{"SELECT id, depth * 100 AS depth, t.note FROM t", "id,note|1,x|2,y", false},
		{"SELECT id, depth * 100 AS depth, note FROM t", "id,depth|1,100|2,200", true},
		{"SELECT id, width AS depth, note FROM t", "id,depth|1,7|2,9", true},
		{"SELECT 3 - id AS id, depth, note FROM t", "id,depth|2,1|1,2", true},
	} {
		db := apitest.NewDB(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, depth REAL, width REAL, note TEXT); CREATE TABLE other (id INTEGER, note TEXT, n INTEGER);
			INSERT INTO t VALUES (1, 1, 7, 'a'), (2, 2, 9, 'b'), (3, 3, 4, 'c')`)
		dir := t.TempDir()
		must(db.ExportQuery(t.Context(), c.query, filepath.Join(dir, "query.csv"), tabletrail.ExportOptions{}))
		path := filepath.Join(dir, "typed.csv")
		check(os.WriteFile(path, []byte(strings.ReplaceAll(c.file, "|", "\n")), 0o600))
		_, err := db.Import(t.Context(), "t", path, tabletrail.ImportOptions{Mode: tabletrail.Update})
		if asks := err != nil && strings.Contains(err.Error(), "a query"); asks != c.asks || !asks && err != nil {
			t.Errorf("%s after %s gave %v", c.file, c.query, err)
		}
	}
}
