package judge

import "fmt"

// A Verdict is the result of one check.
type Verdict struct {
	Check  string
	Tried  int // how many things it looked at
	Broken []string
}

type judge struct {
	*Record
	*graph
	verdict *Verdict
}

// Check holds the record against every promise.
func Check(r *Record) []Verdict {
	j := &judge{Record: r, graph: newGraph(r)}
	checks := []struct {
		name string
		run  func()
	}{
		{"answers fit the documents", j.answers},
		{"writes and reads have one order", j.order},
		{"main only moves forward", j.forward},
		{"saved work is in every later fetch", j.savedStays},
		{"refused work never lands", j.refusedNeverLands},
		{"the call after a doubt says which", j.doubtsEnd},
		{"work in review truly clashes", j.reviewsClash},
		{"local commits survive", j.localCommits},
		{"rows, counts and cells are right", j.data},
		{"no side is picked silently", j.noSilentPick},
		{"a merge is the same everywhere", j.sameMerge},
	}
	verdicts := make([]Verdict, len(checks))
	for i, c := range checks {
		j.verdict = &verdicts[i]
		j.verdict.Check = c.name
		c.run()
	}
	return verdicts
}

// want counts one trial, and notes the message if it failed.
func (j *judge) want(ok bool, format string, args ...any) {
	j.verdict.Tried++
	if !ok {
		j.verdict.Broken = append(j.verdict.Broken, fmt.Sprintf(format, args...))
	}
}
