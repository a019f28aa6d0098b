package judge

import (
	"path"
	"slices"
)

// A lane is one shared branch of one host.
type lane struct {
	remote string // "" is the home
	branch string
}

var surveysMain = lane{branch: Main}

func (c *Call) lane() lane { return lane{c.Remote, c.Branch} }

// lanes returns the survey's main, and every other branch that was synced.
func (r *Record) lanes() []lane {
	lanes := []lane{surveysMain}
	for _, c := range r.Calls {
		if c.Verb == "sync" && !slices.Contains(lanes, c.lane()) {
			lanes = append(lanes, c.lane())
		}
	}
	return lanes
}

// onLane returns a judge of one lane's calls.
func (j *judge) onLane(l lane) *judge {
	other := &judge{Record: j.Record, Graph: j.Graph, lane: l, verdict: j.verdict}
	for _, c := range j.Calls {
		if c.Seen != nil && c.Remote == l.remote {
			other.reads = append(other.reads, c)
		}
	}
	return other
}

// onEachLane makes a check of one lane into a check of all.
func onEachLane(check func(*judge)) func(*judge) {
	return func(j *judge) {
		for _, l := range j.lanes() {
			check(j.onLane(l))
		}
	}
}

// final is the branches of the lane's host, after every other call had ended.
func (j *judge) final() map[string]string {
	if j.remote == "" {
		return j.Final
	}
	return j.FinalCarriers[j.remote]
}

// splits reports whether work on a lane is split. Only main at home does that.
func (r *Record) splits(l lane) bool { return r.HoldsRows && l == surveysMain }

// isInReview reports whether a commit is on a branch that waits to be merged into the lane's.
func (j *judge) isInReview(branches map[string]string, commit string) bool {
	want := ReviewPrefix
	if j.branch != Main {
		want += j.branch + "/"
	}
	for name, head := range branches {
		if folder, _ := path.Split(name); folder == want && j.has(head, commit) {
			return true
		}
	}
	return false
}
