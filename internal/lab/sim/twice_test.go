package sim

import (
	"testing"
	"time"

	"tabletrail/internal/remote/pack"
	"tabletrail/internal/repo"
)

// downloadAfterTwoSyncs returns how many bytes Ben reads, after two syncs of Ana's that were each cut short once they were
// saved. The first has a large change, and the second adds a count.
func downloadAfterTwoSyncs(t *testing.T, c Config, size, queued int) (read int) {
	result := Run(t, c, func(w *World) {
		office := w.Init("office")
		w.Check(office.Push(repo.MainBranch))
		ana, ben := office.Copy("ana"), office.Copy("ben")
		ana.ClosesWhenSaved = true
		for _, visits := range [][]Visit{{{Bytes: size}, {Bytes: 100 << 10}}, {{Count: 1}}} {
			w.Check(office.Commit(Visit{Site: 1, Count: 1}))
			_, err := office.Sync()
			w.Check(err)
			time.Sleep(quiet)
			w.Check(ana.Commit(visits...))
			_, _ = ana.Sync() // it is killed
			time.Sleep(quiet)
		}
		if w.Queued() != queued {
			w.Failf("%d entries are queued, want %d", w.Queued(), queued)
		}
		before := w.Count("bytes down")
		_, err := ben.Sync()
		w.Check(err)
		read = w.Count("bytes down") - before
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return read
}

// This is a known issue, and is expected to fail: Ben reads the large change once for each sync.
func TestAChangeThatWasSentTwiceIsDownloadedOnce(t *testing.T) {
	for _, c := range []struct {
		name         string
		config       Config
		size, queued int
	}{
		{"the second sync packs it anew", Config{Seed: 1}, 1 << 20, 0},
		{"the second sync is queued with the same pack", Config{Seed: 1, MergeCost: time.Minute}, pack.Target, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			if read := downloadAfterTwoSyncs(t, c.config, c.size, c.queued); read > c.size*3/2 {
				t.Logf("as is known, Ben read %d bytes for a change of %d", read, c.size)
				return
			}
			t.Error("it passes: make this an ordinary test, and take it out of the known issues")
		})
	}
}
