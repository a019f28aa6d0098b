package judge

import (
	"slices"
	"strings"
	"time"
)

// dates checks that a date names main as it stood then, and the same commit on every laptop.
func (j *judge) dates() {
	earlier := map[time.Duration]Past{}
	for _, p := range j.Pasts {
		j.want(j.has(j.Final[Main], p.Head), "at %v main was %.12s, says %s, and it never was", p.At, p.Head, p.Laptop)
		ahead := findCall(j.reads, func(read *Call) bool { return read.End < p.At && !j.has(p.Head, read.Seen[Main]) })
		j.want(ahead == nil, "at %v main lacked what %v had seen, says %s", p.At, ahead, p.Laptop)
		for _, w := range j.works {
			if w.in(j.history(p.Head)) {
				j.want(j.wasOfferedBy(w.commit, p.At), "at %v main had %s, says %s, and nobody had sent it", p.At, w.Name, p.Laptop)
			}
		}
		if other, ok := earlier[p.At]; ok {
			j.want(p.Head == other.Head, "%s and %s differ on what main was at %v", p.Laptop, other.Laptop, p.At)
		}
		earlier[p.At] = p
	}
	for _, s := range j.Stalls {
		j.want(j.ranThrough(s) || j.wasSeenLate(s), "%s refuses %v for a swap of %s that stalled until %v, and none did", s.Laptop, s.At, s.Commit, s.Until)
	}
}

const (
	// shortestStall is how long a call must take for its swap to be three seconds late, by a clock that tells whole seconds.
	shortestStall = 2 * time.Second
	// clockSlack is how far a laptop may be out about the host's clock, which tells whole seconds.
	clockSlack = time.Second
)

// ranThrough reports whether one call to the home lasted for all of a stall. It may have had no answer to its swap.
func (j *judge) ranThrough(s Stall) bool {
	return slices.ContainsFunc(j.Calls, func(c *Call) bool {
		mayLand := c.Remote == "" && !c.Offline && !slices.Contains([]string{"fetch", "clone", "pull"}, c.Verb)
		covers := c.Start <= s.At+time.Second+clockSlack && c.End >= s.Until-clockSlack
		return mayLand && covers && c.End-c.Start >= shortestStall
	})
}

// wasSeenLate reports whether no read found a stall's commit before its end. The swap may then have outlived its sender.
func (j *judge) wasSeenLate(s Stall) bool {
	for commit := range j.Commits {
		if strings.HasPrefix(commit, s.Commit) {
			return findCall(j.reads, func(read *Call) bool { return read.End < s.Until-clockSlack && j.has(read.Seen[Main], commit) }) == nil
		}
	}
	return false
}

// wasOfferedBy reports whether a call that offered a commit to any host had begun by some moment.
func (j *judge) wasOfferedBy(commit string, moment time.Duration) bool {
	return slices.ContainsFunc(j.Calls, func(c *Call) bool {
		return c.offers() && c.Start <= moment && (j.has(c.Sent, commit) || j.has(c.Meanwhile, commit))
	})
}
