package linking_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

// BenchmarkLink times refreshes alone, and then a commit of edits, on a table of 100,000 rows. As a long test it has 10 million.
func BenchmarkLink(b *testing.B) {
	rows := long.Size(100_000, 10_000_000)
	ctx, path := b.Context(), filepath.Join(b.TempDir(), "survey.gpkg")
	db := must.Get(tabletrail.Init(ctx, b.TempDir()))
	defer db.Close()
	commit := func(script string) {
		must.Get(db.Exec(ctx, script))
		must.Get(db.Commit(ctx, "Work"))
	}
	const insert = `INSERT INTO counts SELECT value / 10 + (SELECT ifnull(max(sample) + 1, 0) FROM counts), 'species ' || (value %% 10), value %% 97, value %% 1000 / 8.0
		FROM generate_series(0, %d)`
	commit("CREATE TABLE counts (sample INTEGER, species TEXT, n INTEGER, mass REAL, PRIMARY KEY (sample, species));" + fmt.Sprintf(insert, rows-1))
	must.Get(db.Link(ctx, path, tabletrail.LinkOptions{}))
	for _, c := range []struct{ name, script string }{
		{"8 changed", fmt.Sprintf("UPDATE counts SET n = n + 1 WHERE species = 'species 1' AND sample IN (SELECT value * %d FROM generate_series(0, 7))", rows/80)},
		{"6% changed", "UPDATE counts SET n = n + 1 WHERE species = 'species 1' AND sample % 5 < 3"},
		{"6% added", fmt.Sprintf(insert, rows*6/100-1)},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				must.Do(os.Rename(path, path+".away"))
				commit(c.script)
				must.Do(os.Rename(path+".away", path))
				b.StartTimer()
				b.ReportMetric(float64(must.Get(db.Link(ctx, path, tabletrail.LinkOptions{})).Written), "rows")
			}
		})
	}
	b.Run("6% edited in the file", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			edit(path, fmt.Sprint("UPDATE counts SET mass = mass + 1 WHERE species = 'species 2' AND sample % 5 < 3 AND sample < ", rows/10))
			b.StartTimer()
			b.ReportMetric(float64(must.Get(db.Commit(ctx, "Work")).Rows.Changed), "rows")
		}
	})
}
