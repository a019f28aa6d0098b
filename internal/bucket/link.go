package bucket

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	firstPatience = time.Second            // before anything has been measured
	firstOpening  = 20 * time.Second       // the same for a look-up or a handshake
	leastPatience = 200 * time.Millisecond // below this, silence is scheduling noise
	leastLatency  = 50 * time.Millisecond  // a nearer host says nothing about bandwidth
	// A longer time to the first byte counts as this. It may include a sleep of the laptop, and all patience follows from it.
	mostLatency = 5 * time.Second
	// Over this round trip, a new connection takes seconds. A spare request then costs far less than the wait for one.
	farTrip = 600 * time.Millisecond

	// TCP starts with about this much in flight, so nearly any link carries it
	// in a round trip. It stands in for a rate that hasn't been measured.
	bytesPerTrip = 16 << 10
	// The slowest uplink that is allowed for, in bytes a second. An upload that may be going this fast has not stalled.
	slowestUplink = 20_000
	// A working connection receives something before each of the other connections has received this many bytes.
	fairShare = 64 << 10
	// The most bytes of an upload that can sit in socket buffers, where its progress can't be seen.
	hiddenUpload = 4 << 20
	// The most that usually sit there, which is a minute's worth on the slowest uplink.
	usuallyHidden = 60 * slowestUplink
	// A request with a larger body is not hedged until the socket buffers have had time to drain.
	smallUpload = 64 << 10
	headerBytes = 512
)

// A link is what one Retry has learnt about the way to its host. It judges how
// long an attempt may stay silent, given everything else in flight.
type link struct {
	mu         sync.Mutex
	read       latency // small requests on an open connection
	write      latency // the same for those that wait for the host's disks
	list       latency // listings, which may be far slower than all else
	cold       latency // small requests that had to connect first
	uploadRate float64 // bytes a second that the last upload achieved
	quickest   quickest
	reached    bool // the host has answered something

	flying, hedges int
	uploads        map[*attemptState]bool // unanswered attempts that have a body

	moved    int64   // bytes received, ever
	recent   float64 // bytes received, fading by e every round trip
	recentAt time.Time
}

// attemptState is the link's record of one attempt.
type attemptState struct {
	write, list, hedge bool
	upload             int64
	cold, answered     bool
	crowded            bool // another call has uploaded beside it
	paused, done       bool
	opening            bool
	began, heard       time.Time // heard: its last sign of life
	connected          time.Time // when it got its connection
	movedThen          int64     // link.moved at that time
	ahead              int64     // the most that others have had to send before it
}

// A latency is a smoothed time to the first byte, kept as TCP keeps its own.
type latency struct{ mean, spread time.Duration }

func (e *latency) add(d time.Duration) {
	d = min(max(d, 1), mostLatency)
	if e.mean == 0 {
		e.mean = d
		e.spread = d / 4
		return
	}
	d = min(d, stallScale*max(e.limit(), leastPatience)) // or one short sleep would make all later stalls as long
	e.spread += ((d - e.mean).Abs() - e.spread) / 4
	e.mean += (d - e.mean) / 8
}

// limit is the time within which nearly every answer has begun, or 0 if unknown.
func (e latency) limit() time.Duration { return max(2*e.mean, e.mean+4*e.spread) }

// quickest has the least times to an answer, not counting that to connect, except in cold.
type quickest struct{ answer, write, cold time.Duration }

func (q *quickest) add(s *attemptState) {
	took := max(time.Since(s.connected), time.Microsecond)
	q.answer = min(cmp.Or(q.answer, mostLatency), took)
	if s.cold {
		q.cold = min(cmp.Or(q.cold, 3*mostLatency), time.Since(s.began))
	}
	if s.write && s.upload <= bytesPerTrip && !s.hedge && !s.crowded {
		q.write = min(cmp.Or(q.write, mostLatency), took)
	}
}

// begin records a new attempt. It returns nil for a hedge if too many are out.
func (l *link) begin(s attemptState, detour int) *Trace {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.hedge {
		if l.hedges >= l.mostHedges() {
			return nil
		}
		l.hedges++
	}
	l.flying++
	s.began = time.Now()
	s.heard = s.began
	s.connected = s.began
	s.movedThen = l.moved
	t := &Trace{link: l, detour: detour, state: s}
	for other := range l.uploads {
		if s.write && !s.hedge && !other.hedge {
			other.crowded = true
			t.state.crowded = true
		}
	}
	if s.upload > 0 {
		l.uploads[&t.state] = true
	}
	return t
}

func (l *link) mostHedges() int {
	most := 4 + l.flying/16
	if l.isFar() { // the earlier hedges of each call may have fallen into the same drop
		return (mostFarRivals - 1) * most
	}
	return most
}

// end records that an attempt is over. A back end that doesn't trace is first
// heard from here, if the host answered.
func (l *link) end(t *Trace, answered bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &t.state
	if answered {
		l.answer(s)
	}
	delete(l.uploads, s)
	if s.hedge {
		l.hedges--
	}
	l.flying--
	s.done = true
}

func (l *link) pause(t *Trace, paused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	t.state.paused = paused
	t.state.began = now
	t.state.heard = now
}

func (l *link) dialing(t *Trace) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t.state.cold = true
}

// opening records a look-up or a handshake. That matters only until the whole set-up of a connection has been timed.
func (l *link) opening(t *Trace, begun bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.state.opening && !begun {
		t.state.heard = time.Now()
	}
	t.state.opening = begun && l.cold.mean == 0
}

func (l *link) connected(t *Trace) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t.state.connected = time.Now()
}

func (l *link) sent(t *Trace) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.state.upload > smallUpload { // a small body vanishes into a buffer at once
		t.state.heard = time.Now()
		t.state.movedThen = l.moved
	}
}

func (l *link) received(t *Trace, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.state.done {
		return
	}
	l.answer(&t.state)
	now := time.Now()
	l.recent = l.recentBytes(now) + float64(n)
	l.recentAt = now
	l.moved += int64(n)
	t.state.heard = now
	t.state.movedThen = l.moved
}

// answer learns from the first byte of an answer.
func (l *link) answer(s *attemptState) {
	if s.answered {
		return
	}
	s.answered = true
	l.reached = true
	delete(l.uploads, s)
	l.quickest.add(s)
	took := time.Since(s.began)
	if s.upload > bytesPerTrip/4 {
		l.uploadRate = float64(s.upload) / max(took, time.Millisecond).Seconds()
	}
	switch {
	case s.upload > smallUpload:
	case s.list:
		l.list.add(took)
	case s.cold:
		l.cold.add(took)
	case s.write:
		l.write.add(took)
	default:
		l.read.add(took)
	}
}

// trip is the best guess at a round trip.
func (l *link) trip() time.Duration {
	for _, d := range []time.Duration{l.read.mean, l.write.mean, l.cold.mean / 2} {
		if d > 0 {
			return max(d, leastLatency)
		}
	}
	return firstPatience / 2
}

// leastTrip is the quickest answer. The first ones may hide the set-up of their connection, since a proxy accepts at once.
func (l *link) leastTrip() time.Duration {
	if l.read.mean == 0 && l.quickest.cold > 0 {
		return min(l.quickest.answer, l.quickest.cold/3)
	}
	return l.quickest.answer
}

func (l *link) isFar() bool { return l.leastTrip() > farTrip }

func (l *link) recentBytes(now time.Time) float64 {
	return l.recent * math.Exp(-now.Sub(l.recentAt).Seconds()/l.trip().Seconds())
}

// patience is how long the attempt may be silent on an idle link.
func (l *link) patience(s *attemptState) time.Duration {
	d := l.read.limit()
	if s.write {
		d = max(d, l.write.limit())
	}
	if s.list {
		d = max(d, l.list.limit())
	}
	switch {
	case s.answered && !s.write && !s.list: // the host has begun, and another attempt would go on from there
		d = l.leastTrip()
	case s.cold && !s.answered && l.cold.mean == 0:
		d *= 3
	case s.cold && !s.answered, d == 0:
		d = max(d, l.cold.limit())
	}
	if d == 0 {
		return firstPatience
	}
	return max(d, leastPatience)
}

// farHedgeAfter bounds the wait before a small request to a far host is hedged. When several calls are silent, the link has
// dropped, and their hedges may have left before it was back. The next ones then don't wait for those to connect.
func (l *link) farHedgeAfter(s *attemptState) time.Duration {
	wait := 2 * l.leastTrip()
	if s.hedge && l.hedges > 1 {
		return wait
	}
	if l.read.mean > 0 {
		wait = l.patience(&attemptState{write: s.write, list: s.list})
	}
	if s.cold {
		wait = max(wait, l.cold.mean+l.leastTrip())
	}
	return wait + l.sendTime(s, true)
}

// sendTime is how long the attempt's request may take to go up. Small uploads
// show no progress, and an uplink that is wrongly taken for stalled only gets
// fuller, so it counts on the worst rate for all but a lone small request.
func (l *link) sendTime(s *attemptState, hedging bool) time.Duration {
	own := min(s.upload, hiddenUpload)
	ahead := int64(0)
	for other := range l.uploads {
		if other != s { // connections take turns, so a long upload is only partly ahead
			ahead += min(other.upload, own+bytesPerTrip)
		}
	}
	s.ahead = max(s.ahead, ahead)
	likely, worst := int64(l.flying)*headerBytes, s.ahead
	if hedging && s.upload > smallUpload {
		return time.Duration(usuallyHidden+s.ahead) * time.Second / slowestUplink
	} else if hedging {
		likely += own
	} else {
		worst += own
	}
	worstRate := max(slowestUplink, min(l.uploadRate/3, hiddenUpload))
	if l.read.mean > 0 { // a host in the same building is not behind a modem
		worstRate = max(worstRate, min(headerBytes/l.read.mean.Seconds(), hiddenUpload))
	}
	return time.Duration((float64(likely)/bytesPerTrip*l.trip().Seconds() + float64(worst)/worstRate) * float64(time.Second))
}

// overdue returns how much longer to wait before the attempt counts as stalled,
// or 0 if it does now. It is allowed its patience times scale, and at least
// floor, which is 0 for hedging, but no more than most, if that is set. To that
// is added the time to send it. While the downlink is busy it may merely be
// queued, and is given until the others have had their turns.
func (l *link) overdue(t *Trace, scale int, floor, most time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &t.state
	now := time.Now()
	patience := l.patience(s)
	if s.paused {
		return patience
	}
	allowed := max(patience*time.Duration(scale), floor)
	if s.opening && floor > 0 {
		allowed = max(allowed, firstOpening)
	}
	if most > 0 {
		allowed = min(allowed, most)
	}
	if !s.answered {
		allowed += l.sendTime(s, floor == 0) * time.Duration(max(scale/stallScale, 1))
	}
	if floor == 0 && l.isFar() && s.upload < bytesPerTrip {
		allowed = min(allowed, l.farHedgeAfter(s)*time.Duration(max(scale-1, 1)))
	}
	if left := s.heard.Add(allowed).Sub(now); left > 0 {
		return min(left, patience) // look again, since the estimates may fall
	}
	if l.recentBytes(now) > bytesPerTrip/4 && l.moved-s.movedThen < int64(l.flying*scale)*fairShare {
		return l.trip() / 2
	}
	return 0
}

func (l *link) hasAnswer(t *Trace) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return t.state.answered
}

func (l *link) leadsFar() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isFar()
}

func (l *link) wasReached() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reached
}
