package play

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
)

// A Search plays many stories, and gathers their failures.
type Search struct {
	// Dir is where they are played. A folder in memory is several times as quick as one on a disk.
	Dir  string
	Jobs int
	// Examples is how many failures of each kind are shrunk and kept.
	Examples int
	// Release is that of every story.
	Release string
	// Notify, if set, hears of each finding at once, so that nobody need wait for the end of a long search.
	Notify func(Finding)

	mu sync.Mutex
	// Stories, Steps, Answers and Holds count what has been played, and Failed the failures of each kind.
	Stories, Steps, Answers, Holds int
	Failed                         map[string]int
	Found                          []Finding
	Shares                         Shares
	// Excesses are the shares that the caller has found too high.
	Excesses []string
}

// A Finding is a short story that fails.
type Finding struct {
	// Name says where it came from.
	Name  string
	Story Story
	Failure
}

// String gives the story, and on a second line how it fails.
func (f Finding) String() string {
	detail, _, _ := strings.Cut(f.Detail, "\n")
	return fmt.Sprintf("  %s\n      %s, %.200s", f.Story, f.Name, detail)
}

// each calls do for the numbers below n, on all of the search's jobs.
func (s *Search) each(ctx context.Context, n int, do func(i int)) {
	next := make(chan int)
	var jobs sync.WaitGroup
	for range s.Jobs {
		jobs.Go(func() {
			for i := range next {
				do(i)
			}
		})
	}
	for i := 0; i < n && ctx.Err() == nil; i++ {
		next <- i
	}
	close(next)
	jobs.Wait()
}

// Sweep plays the stories of some seeds.
func (s *Search) Sweep(ctx context.Context, first uint64, seeds int, invent func(seed uint64) Story) {
	s.each(ctx, seeds, func(i int) {
		seed := first + uint64(i)
		s.Play(ctx, fmt.Sprint("seed ", seed), invent(seed))
	})
}

// Play plays one story, and counts it.
func (s *Search) Play(ctx context.Context, name string, story Story) Result {
	story.Release = s.Release
	result := Play(ctx, s.Dir, story, false)
	if ctx.Err() != nil || !s.count(result) {
		return result
	}
	found := Finding{name, story, *result.Failure}
	if mustNotClash[name] == "" { // a part of such a story may rightly clash
		found.Story = Shrink(ctx, s.Dir, story, *result.Failure)
	}
	if again := Play(ctx, s.Dir, found.Story, false).Failure; again != nil {
		found.Failure = *again
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Found = append(s.Found, found)
	if s.Notify != nil {
		s.Notify(found)
	}
	return result
}

// count reports whether a result is a failure to be kept.
func (s *Search) count(result Result) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Stories == 0 {
		s.Shares = Shares{}
	}
	s.Stories++
	for measure, share := range result.Shares {
		s.Shares.add(measure, share)
	}
	s.Answers += result.Answers
	s.Holds += result.Holds
	for _, taken := range result.Taken {
		if taken {
			s.Steps++
		}
	}
	if result.Failure == nil {
		return false
	}
	if s.Failed == nil {
		s.Failed = map[string]int{}
	}
	s.Failed[result.Failure.Kind]++
	return s.Failed[result.Failure.Kind] <= s.Examples
}

// verbs returns those that a story uses, apart from sync. Stories that fail alike with the same ones mostly share a cause.
func (s Story) verbs() string {
	used := map[string]bool{}
	for _, step := range s.Steps {
		for word := range strings.FieldsSeq(step.What) {
			if word != "sync" && (verbs[word] != nil || isEdit(word)) {
				used[word] = true
			}
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(used)), " ")
}

// Report writes the totals, and for each kind of failure the shortest story with each set of verbs.
func (s *Search) Report(w io.Writer) {
	slices.SortFunc(s.Found, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(len(a.Story.Steps), len(b.Story.Steps)), cmp.Compare(len(a.Story.String()), len(b.Story.String())))
	})
	failed := 0
	for _, kind := range slices.Sorted(maps.Keys(s.Failed)) {
		failed += s.Failed[kind]
		fmt.Fprintf(w, "%s: %d\n", kind, s.Failed[kind])
		shown := map[string]bool{}
		for _, f := range s.Found {
			if f.Kind == kind && !shown[f.Story.verbs()] {
				shown[f.Story.verbs()] = true
				fmt.Fprintln(w, f)
			}
		}
	}
	s.Shares.Report(w)
	for _, excess := range s.Excesses {
		fmt.Fprintln(w, excess)
	}
	fmt.Fprintf(w, "%d stories, with %d steps, %d holds and %d answers: %d failed\n", s.Stories, s.Steps, s.Holds, s.Answers, failed)
}

// QuickFolder returns a folder in memory if the system has one, and otherwise that for temporary files.
func QuickFolder() string {
	const shared = "/dev/shm"
	if info, err := os.Stat(shared); err == nil && info.IsDir() && os.Getenv("TMPDIR") == "" {
		return shared
	}
	return os.TempDir()
}
