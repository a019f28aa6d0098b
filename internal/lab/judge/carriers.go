package judge

import (
	"slices"
	"strings"
)

// notYetInSurvey is what a sync with a carrier must say as it is saved.
const notYetInSurvey = "not yet in the survey"

// carriers checks that no sync takes a carrier for the survey, and that a laptop takes home all that it had from one.
func (j *judge) carriers() {
	for _, c := range j.Calls {
		if c.Verb != "sync" || c.Saved == 0 {
			continue
		}
		if c.Remote == "" {
			j.want(c.Report.Home == nil || *c.Report.Home, "%v doesn't know the home", c)
			j.carriesAll(c)
			continue
		}
		j.want(strings.Contains(c.SavedLine, notYetInSurvey) || j.wasOfferedHome(c), "%v said %q", c, c.SavedLine)
		j.want(!c.Answered() || c.Report.Home != nil && !*c.Report.Home, "%v takes a carrier for the home", c)
		j.want(c.Unsaved == nil || *c.Unsaved > 0 || j.wasOfferedHome(c), "after %v, status counts its work as saved", c)
	}
}

// wasOfferedHome reports whether the home may have had all of a call's work by the time that it ended.
func (j *judge) wasOfferedHome(c *Call) bool {
	return j.byCommit[c.offered()] == nil || slices.ContainsFunc(j.Calls, func(other *Call) bool {
		return other != c && other.offers() && other.Start < c.End && (j.has(other.Sent, c.offered()) || j.has(other.Meanwhile, c.offered()))
	})
}

// lastVisit returns the last call before one in which its laptop caught up with a carrier, or nil.
func (j *judge) lastVisit(home *Call) (visit *Call) {
	for _, c := range j.Calls {
		if c.Laptop == home.Laptop && c.Remote != "" && c.Seen != nil && c.End <= home.Start {
			visit = c
		}
	}
	return visit
}

// carriesAll checks a sync with the home against what was saved on a carrier before that laptop last caught up with it.
func (j *judge) carriesAll(home *Call) {
	visit := j.lastVisit(home)
	if visit == nil {
		return
	}
	for _, c := range j.Calls {
		if c.Remote != visit.Remote || c.Saved == 0 || !j.before(c.Saved, visit.Start) || landersMerge.MatchString(j.Commits[c.offered()].Message) {
			continue
		}
		there := &judge{Record: j.Record, Graph: j.Graph, lane: lane{branch: c.Branch}}
		for _, branches := range []map[string]string{j.Final, home.Seen} {
			arrived := branches == nil || j.has(branches[c.Branch], c.offered()) || there.isInReview(branches, c.offered())
			j.want(arrived, "%v didn't take home what %v had saved", home, c)
		}
	}
}
