package judge

import (
	"testing"
	"time"
)

// The tenth second is refused, since b may not have landed until the sixteenth.
func TestARefusedDateNeedsAStall(t *testing.T) {
	call := func(verb string, start, end int) *Call {
		return &Call{Verb: verb, Branch: Main, Start: time.Duration(start) * time.Second, End: time.Duration(end) * time.Second}
	}
	for name, c := range map[string]struct {
		other   *Call
		seenAt  int
		excused bool
	}{
		"a sync ran all the while":      {call("sync", 9, 17), 12, true},
		"the commit was seen only then": {call("sync", 9, 11), 17, true},
		"the sync had ended":            {call("sync", 9, 13), 12, false},
		"the sync began later":          {call("sync", 13, 17), 12, false},
		"only a fetch was slow":         {call("fetch", 9, 17), 12, false},
	} {
		read := call("fetch", c.seenAt-1, c.seenAt)
		read.Seen = map[string]string{Main: "b"}
		j := judgeOf([]*Call{c.other, read})
		j.verdict = &Verdict{}
		j.Stalls = []Stall{{Commit: "b", At: 10 * time.Second, Until: 16 * time.Second}}
		j.dates()
		if excused := len(j.verdict.Broken) == 0; excused != c.excused {
			t.Errorf("%s: the judge says %q", name, j.verdict.Broken)
		}
	}
}
