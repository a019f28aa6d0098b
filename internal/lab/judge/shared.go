package judge

import (
	"math/big"
	"time"

	"github.com/anishathalye/porcupine"
)

// shared is the state of a shared branch: the set of works that it holds, since no caller knows the merge commit that a lander
// will make. Beside it, passed marks the deadlines whose operations have had their turn.
type shared struct{ works, passed *big.Int }

// A condition is true or false of the works that the branch holds.
type condition func(works *big.Int) bool

func not(c condition) condition { return func(works *big.Int) bool { return !c(works) } }

func holding(these *big.Int) condition {
	return func(works *big.Int) bool { return subset(these, works) }
}

func within(these *big.Int) condition {
	return func(works *big.Int) bool { return subset(works, these) }
}

// An effect is what one call needs of the branch, and does to it, at some moment between from and to.
type effect struct {
	from, to time.Duration
	needs    condition // nil if it needs nothing
	adds     *big.Int  // nil if it adds nothing

	// deadline, if set, tells that the works have become too many for needs ever to hold. The set only grows, so an
	// order that misses a deadline is a dead end. Saying so at once changes no verdict, and keeps the search linear.
	deadline condition
}

type sharedModel struct {
	timeline[shared]
	deadlines []condition
	// told is the commits by which states are told apart: the works, and the tips that waited whole.
	told *big.Int
}

func (m *sharedModel) addEffect(e effect) {
	own := len(m.deadlines)
	if e.deadline != nil {
		m.deadlines = append(m.deadlines, e.deadline)
	}
	m.add(e.from, e.to, func(s shared) (shared, bool) {
		if e.needs != nil && !e.needs(s.works) {
			return s, false
		}
		if e.deadline != nil {
			s.passed = new(big.Int).SetBit(s.passed, own, 1)
		}
		if e.adds == nil || subset(e.adds, s.works) {
			return s, true
		}
		s.works = new(big.Int).Or(s.works, e.adds)
		return s, !m.missesDeadline(s)
	})
}

func (m *sharedModel) missesDeadline(s shared) bool {
	for i, isMissed := range m.deadlines {
		if s.passed.Bit(i) == 0 && isMissed(s.works) {
			return true
		}
	}
	return false
}

// workSet is the set of the works in head's history.
func (j *judge) workSet(m *sharedModel, head string) *big.Int {
	return new(big.Int).And(j.history(head), m.told)
}

func (j *judge) orderOfShared() (porcupine.CheckResult, int) {
	m := &sharedModel{timeline: timeline[shared]{skew: j.Skew}, told: new(big.Int).Set(j.workMask)}
	for _, c := range j.Calls {
		if number, known := j.number[c.offered()]; known && c.lane() == j.lane && j.waitsWhole(c) {
			m.told.SetBit(m.told, number, 1)
		}
	}
	for _, read := range j.reads {
		seen := j.workSet(m, read.Seen[j.branch])
		isExactly := func(works *big.Int) bool { return works.Cmp(seen) == 0 }
		m.addEffect(effect{from: read.Start, to: read.End, needs: isExactly, deadline: not(within(seen))})
	}
	for _, c := range j.Calls {
		if c.lane() == j.lane {
			j.addWrite(m, c)
		} else if c.Remote != "" && j.remote == "" && c.Branch == j.branch {
			j.addCarried(m, c)
		}
	}
	start := shared{works: new(big.Int), passed: new(big.Int)}
	for _, w := range j.works {
		if w.Earlier {
			start.works.SetBit(start.works, w.number, 1)
		}
	}
	return m.check(start, func(a, b shared) bool { return a.works.Cmp(b.works) == 0 })
}

// addWrite adds what the answer of a sync or a push says about the branch.
func (j *judge) addWrite(m *sharedModel, c *Call) {
	offered := j.workSet(m, c.offered())
	isThere := holding(offered)
	isFastForward := within(offered)
	mayHaveTakenMore := c.Meanwhile != "" && c.cutShort()
	if mayHaveTakenMore {
		j.addPerhaps(m, c, j.workSet(m, c.Meanwhile), nil)
	}
	_, acknowledged := c.acknowledged()
	decidedAt, _ := c.decided()
	switch {
	case c.Verb == "sync" && j.leavesOpen(c):
		j.addPerhaps(m, c, offered, nil)
	case c.doubtful():
		j.addPerhaps(m, c, offered, func(works *big.Int) bool { return isFastForward(works) || isThere(works) })
	case !acknowledged, j.waitsWhole(c) && mayHaveTakenMore:
	case j.waitsWhole(c):
		m.addEffect(effect{from: c.Start, to: decidedAt, needs: not(isThere), deadline: isThere})
	case c.Report.Outcome == NothingToSave, c.Verb == "push" && !c.Report.Moved:
		m.addEffect(effect{from: c.Start, to: decidedAt, needs: isThere})
	case c.Verb == "push":
		m.addEffect(effect{from: c.Start, to: decidedAt, needs: isFastForward, deadline: not(isFastForward), adds: offered})
	default:
		m.addEffect(effect{from: c.Start, to: decidedAt, adds: offered})
	}
}

// leavesOpen reports whether a sync ended without saying if its work is on the branch.
func (j *judge) leavesOpen(c *Call) bool {
	_, decided := c.decided()
	return c.doubtful() || c.Saved > 0 && !decided || j.mayWaitWhole(c) && !j.waitsWhole(c)
}

// addCarried adds what a carrier may have saved, which anybody may take home at any time.
func (j *judge) addCarried(m *sharedModel, c *Call) {
	if c.Saved == 0 && !c.doubtful() {
		return
	}
	j.addPerhaps(m, c, j.workSet(m, c.offered()), nil)
	if c.Meanwhile != "" && c.cutShort() {
		j.addPerhaps(m, c, j.workSet(m, c.Meanwhile), nil)
	}
}

// addPerhaps adds a write that may happen at any time, or never. It can matter only until its works are first seen.
func (j *judge) addPerhaps(m *sharedModel, c *Call, works *big.Int, needs condition) {
	firstSeen := forever
	for _, read := range j.reads {
		if read.End < firstSeen && subset(works, j.history(read.Seen[j.branch])) {
			firstSeen = read.End
		}
	}
	if firstSeen != forever && firstSeen+j.Skew > c.Start {
		m.addEffect(effect{from: c.Start, to: firstSeen, needs: needs, adds: works})
	}
}
