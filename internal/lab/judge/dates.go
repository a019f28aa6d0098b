package judge

import (
	"slices"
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
}

// wasOfferedBy reports whether a call that offered a commit to any host had begun by some moment.
func (j *judge) wasOfferedBy(commit string, moment time.Duration) bool {
	return slices.ContainsFunc(j.Calls, func(c *Call) bool {
		return c.offers() && c.Start <= moment && (j.has(c.Sent, commit) || j.has(c.Meanwhile, commit))
	})
}
