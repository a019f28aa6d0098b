package merge_test

import (
	"runtime/metrics"
	"testing"
	"time"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/repo"
)

// peakHeap returns the most megabytes that were in use at any collection of garbage while do ran.
func peakHeap(do func()) float64 {
	done := make(chan bool)
	go func() {
		defer close(done)
		do()
	}()
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var peak uint64
	for {
		select {
		case <-done:
			return float64(peak) / 1e6
		case <-time.After(10 * time.Millisecond):
			metrics.Read(sample)
			peak = max(peak, sample[0].Value.Uint64())
		}
	}
}

// BenchmarkLargeRows merges changes to 200 rows of 3 MB, and takes their side.
func BenchmarkLargeRows(b *testing.B) {
	const edit = "UPDATE photos SET note = 'ours'"
	for name, sides := range map[string][2]string{
		"deleted": {edit, "DELETE FROM photos"},
		"moved":   {edit, "UPDATE photos SET id = id + 1000"},
		"alike":   {"UPDATE photos SET id = id + 1000", "UPDATE photos SET id = id + 1000, note = 'theirs'"},
		"shifted": {edit + " WHERE id = 5", "UPDATE photos SET id = id + 1000; UPDATE photos SET id = id - 999"},
	} {
		b.Run(name, func(b *testing.B) {
			r, err := repo.Init(b.Context(), b.TempDir(), repo.Authorship{Author: "init"}, repo.Options{})
			if err != nil {
				b.Fatal(err)
			}
			l := labOn(b, r).exec(`CREATE TABLE photos (id INTEGER PRIMARY KEY, note TEXT, photo BLOB);
				WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 200)
				INSERT INTO photos SELECT i, NULL, randomblob(3000000) FROM s`).commit()
			l.on("ours").exec(sides[0]).commit()
			l.on("theirs").exec(sides[1]).commit()
			for b.Loop() {
				b.ReportMetric(peakHeap(func() { l.fork("curator", "ours").merge("theirs") }), "merge-MB")
				b.ReportMetric(peakHeap(func() {
					if !l.view().Merge.IsZero() {
						l.resolve(merge.Theirs)
					}
				}), "answer-MB")
			}
		})
	}
}
