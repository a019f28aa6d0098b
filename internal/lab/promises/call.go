package promises

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
)

// patience is how long a command may run before it counts as hung. The documents' longest wait is a minute without progress.
const patience = 3 * time.Minute

// rejectedNews matches the line that tells of a rejection, whose message is the name of a work.
var rejectedNews = regexp.MustCompile(`^rejected: .* said: (work-\d+)\.`)

// A mishap is what befalls a running command.
type mishap struct {
	kind         string // empty for none
	after, lasts time.Duration
}

// The kinds of mishap.
const (
	killed = "killed"
	paused = "paused"
	cutOff = "cut off"
)

// A plan is one command, and what will be done to it.
type plan struct {
	*judge.Call
	usesHome bool
	stdin    string
	link     *link.Link
	mishap   mishap
	asLander mishap // counted from when it says that it lands others' work
	// onceMerged is counted from when it says that its own work is merged.
	onceMerged mishap
	// leftFileBehind is set once it has said that it had no time to refresh a linked file.
	leftFileBehind bool
}

// draw gives a mishap with the given chance, which strikes within the given time.
func (l *laptop) draw(chance float64, within time.Duration, kinds ...string) mishap {
	if l.calm.Load() || l.rng.Float64() >= chance {
		return mishap{}
	}
	// The lesser of two draws, since most commands end early.
	after := min(between(l.rng, 0, within), between(l.rng, 0, within))
	m := mishap{kind: kinds[l.rng.IntN(len(kinds))], after: after}
	m.lasts = between(l.rng, 300*time.Millisecond, 6*time.Second)
	if m.kind == paused && l.chance(0.2) { // long enough for its ticket to expire, and its upload to be cleaned away
		m.lasts = max(m.lasts, min(between(l.rng, 10*time.Second, 35*time.Second), l.For-l.now()))
	}
	return m
}

// local plans a command that needs no host, and meets no mishap.
func (l *laptop) local(args ...string) *plan {
	return &plan{Call: &judge.Call{Verb: args[0], Args: args}, link: l.linkTo(l.host, true)}
}

// risky plans a local command that may be killed.
func (l *laptop) risky(args ...string) *plan {
	p := l.local(args...)
	p.mishap = l.draw(0.2, 60*time.Millisecond, killed)
	return p
}

// online plans a command that uses the host, to which anything may happen.
func (l *laptop) online(args ...string) *plan {
	p := l.local(args...)
	p.usesHome = true
	if l.calm.Load() {
		p.link = l.linkTo(l.host, false)
		return p
	}
	p.Offline = l.chance(0.04)
	p.mishap = l.draw(0.35, 1500*time.Millisecond, killed, killed, paused, cutOff)
	p.asLander = l.draw(0.5, 2*time.Second, killed, paused, cutOff)
	return p
}

// execute runs the plan, fills in its call, and returns what it printed.
func (l *laptop) execute(p *plan) []byte {
	running, end := context.WithTimeout(l.ctx, patience)
	defer end()
	var process *proc.Process
	var mishaps sync.WaitGroup
	command := proc.Command{
		Stdin:    p.stdin,
		Outside:  p.Verb == "clone" || p.Verb == "init",
		Endpoint: l.endpointOf(p),
		OnStart: func(started *proc.Process) {
			process = started
			context.AfterFunc(running, process.Quit) // so that the trace shows where it stood
			mishaps.Go(func() { l.strike(running, p, process, p.mishap, p.Verb) })
		},
		OnLine: func(line string) {
			if told := rejectedNews.FindStringSubmatch(line); told != nil {
				l.note(func(r *judge.Record) { r.Told[l.machine.Name] = append(r.Told[l.machine.Name], told[1]) })
			}
			if strings.Contains(line, "now landing others' work") {
				mishaps.Go(func() { l.strike(running, p, process, p.asLander, "lander") })
			}
			p.leftFileBehind = p.leftFileBehind || strings.Contains(line, "not refreshed: the time ran out")
			if strings.HasPrefix(line, "merged") {
				mishaps.Go(func() { l.strike(running, p, process, p.onceMerged, "merged sync") })
			}
		},
	}
	if p.usesHome && !command.Outside {
		l.machine.NameAddress(running, p.link.URL())
	}
	if p.Offline {
		l.fault("link down from the start")
		p.link.Cut(true)
		defer p.link.Cut(false)
	}
	p.Old = l.isOld()
	stdout, err := l.machine.Record(context.WithoutCancel(running), l.began, p.Call, command)
	if running.Err() != nil {
		p.Exit = judge.Hung
	}
	end()
	mishaps.Wait()
	l.must(context.Cause(l.ctx))
	l.must(err)
	return []byte(stdout)
}

// endpointOf spares the end of the storm a long wait: a link that hangs up on every connection is tried for a minute,
// and one that takes none for seconds. A link that drops would come back up by itself.
func (l *laptop) endpointOf(p *plan) string {
	if p.Offline && (!l.minuteLeft() || l.plays(Drops)) {
		return l.deadEnd
	}
	return p.link.URL()
}

// strike brings about the mishap, unless the command ends first, which ends ctx.
func (l *laptop) strike(ctx context.Context, p *plan, process *proc.Process, m mishap, who string) {
	if m.kind == "" || p.Offline || !async.Pause(ctx, m.after) {
		return
	}
	l.fault(who + " " + m.kind)
	l.machine.Tracef("=== %s", m.kind)
	switch m.kind {
	case killed:
		process.Kill()
	case paused:
		process.Pause()
		async.Pause(ctx, m.lasts)
		process.Resume()
	case cutOff:
		p.link.Cut(true)
		async.Pause(ctx, m.lasts)
		p.link.Cut(false)
	}
}

// ask runs a local command that has to succeed, and decodes its report into answer unless that is nil.
func (l *laptop) ask(answer any, args ...string) {
	p := l.local(args...)
	out := l.execute(p)
	if p.Exit != judge.Done {
		l.must(fmt.Errorf("%v: %s", p.Call, p.Stderr))
	}
	if answer != nil {
		l.must(json.Unmarshal(out, answer))
	}
}

// call runs the plan and records it, with the laptop's state on both sides.
func (l *laptop) call(p *plan) *judge.Call {
	p.Before = l.head
	l.execute(p)
	return l.file(p.Call)
}

// file records a call that has ended.
func (l *laptop) file(c *judge.Call) *judge.Call {
	l.look()
	c.After = l.head
	fetches := slices.Contains([]string{"fetch", "pull", "review", "clone"}, c.Verb)
	if fetches && c.Answered() || c.ReadItsHost() {
		c.Seen = l.branches.Of(cmp.Or(c.Remote, "origin"))
	}
	l.note(func(r *judge.Record) { r.Calls = append(r.Calls, c) })
	return c
}
