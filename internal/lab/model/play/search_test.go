package play

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

// search runs one, and fails with its report if it finds anything.
func search(t *testing.T, run func(*Search)) *Search {
	t.Helper()
	s := &Search{Dir: QuickFolder(), Jobs: runtime.GOMAXPROCS(0), Examples: 2}
	run(s)
	if len(s.Failed) > 0 {
		var report strings.Builder
		s.Report(&report)
		t.Errorf("`go run ./cmd/lab model play STORY` shows more:\n%s", &report)
	}
	return s
}

func TestWhatMustNotClash(t *testing.T) {
	long.Only(t)
	s := search(t, func(s *Search) { s.PlayCalm(t.Context()) })
	for name, text := range mustNotClash {
		story := parse(text)
		for i, taken := range Play(t.Context(), s.Dir, story, false).Taken {
			if !taken && !strings.HasPrefix(story.Steps[i].What, "import") {
				t.Errorf("%s: %s does nothing", name, story.Steps[i])
			}
		}
	}
}

// Each line of the file is a story that a search has once found to fail. The newest are last.
func TestStoriesThatOnceFailed(t *testing.T) {
	stories := linesOf("testdata/found.txt")
	first := len(stories) - long.Size(10, len(stories))
	search(t, func(s *Search) {
		s.each(t.Context(), len(stories)-first, func(i int) { s.Play(t.Context(), fmt.Sprint("line ", first+i+1), parse(stories[first+i])) })
	})
}

func linesOf(path string) []string {
	return slices.Collect(strings.Lines(string(must.Get(os.ReadFile(path)))))
}

func TestEverySmallStory(t *testing.T) {
	long.Only(t)
	for _, space := range Spaces {
		t.Run(space.Name, func(t *testing.T) {
			if s := search(t, func(s *Search) { s.Exhaust(t.Context(), space, space.Depth-2) }); s.Stories == 0 {
				t.Error("there was nothing to play")
			}
		})
	}
}

func TestRandomStories(t *testing.T) {
	s := search(t, func(s *Search) {
		s.Sweep(t.Context(), 1, long.Size(15, 200), func(seed uint64) Story { return Invent(seed, Features()) })
	})
	if s.Holds == 0 || s.Answers == 0 {
		t.Errorf("the stories had %d holds and %d answers", s.Holds, s.Answers)
	}
}
