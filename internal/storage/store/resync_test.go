package store

import (
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/storage/chunk"
)

// A writer dies before it has synced, and the sync with which the next one makes up for that fails.
func TestNothingBuildsOnAnUpdateWhoseLateSyncFailed(t *testing.T) {
	start := prepare(t, growths(1, 1))
	for crash := 1; crash < 6; crash++ {
		for failure := 1; failure < 6; failure++ {
			fsys := start.PowerCut(0)
			s := openTiny(t, fsys, dir)
			fsys.CrashAt(crash)
			saved, trying, _, _ := run(s, []step{grow(0, 1, true)})
			next := fsys.Process()
			after := wantWhole(t, next, dir, saved, trying)
			next.FailAt(failure)
			_ = setRoot(after, after.Root())
			next.FailAt(0)
			wantWhole(t, next.Process(), dir, saved, trying)
			root := publishTree(after, 9000, 9001, after.Root())
			wantWhole(t, next.PowerCut(0), dir, root)
		}
	}
}

// A sync fails, and its process dies or fails again before it can react. What it wrote stays readable.
func TestNothingIsLostAfterAFailureAndAKill(t *testing.T) {
	start := prepare(t, growths(1, 1))
	for failure := 1; failure < 12; failure++ {
		for _, next := range [][]step{growths(1, 2), growths(2, 1), {keepRoot}} {
			fsys := start.PowerCut(0)
			s := openTiny(t, fsys, dir)
			fsys.FailAt(failure)
			fsys.CrashAt(failure + 1)
			saved, trying, _, _ := run(s, []step{grow(0, 1, true), keepRoot, grow(1, 2, true)})
			fsys.Kill()
			root, _, _, err := run(wantWhole(t, fsys.Process(), dir, saved, trying), next)
			must.Do(err)
			for seed := range uint64(4) {
				wantWhole(t, fsys.PowerCut(seed), dir, root)
			}
		}
	}
}

func keepRoot(s *Store, _ *chunk.Hash) error { return setRoot(s, s.Root()) }
