package play

import (
	"fmt"
	"testing"

	"tabletrail/internal/lab/long"
)

// These stories are expected to fail. One that is mended moves to found.txt. Some show their bug only in one
// order of the review's branches, which goes by their hashes, so each may be played again.
func TestStoriesOfOpenBugs(t *testing.T) {
	const plays = 200
	stories := linesOf("testdata/open.txt")
	if len(stories) == 0 {
		t.Skip("no story is open")
	}
	for i, line := range stories[:min(long.Size(2, len(stories)), len(stories))] {
		t.Run(fmt.Sprint("line ", i+1), func(t *testing.T) {
			for range plays {
				if Play(t.Context(), QuickFolder(), parse(line), false).Failure != nil {
					return
				}
			}
			t.Errorf("the story no longer shows its bug: %s", line)
		})
	}
}
