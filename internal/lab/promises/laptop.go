package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
)

// A laptop is one database, and the user who works on it.
type laptop struct {
	*run
	machine *proc.Laptop
	role    string
	rng     *rand.Rand
	links   map[route]*link.Link
	// branch is the shared one that it works on, and carrier its crew's, if it has one.
	branch  string
	carrier *carrier

	// login names its user's home folder, which has their signing key, and person is the name on their commits. Both are
	// set only where names are proved. invited says that it joins with that person's invitation.
	login, person string
	invited       bool
	// shutOut is set once no more of its work may land.
	shutOut *atomic.Bool

	// linked is a mapper's file.
	linked *linkedFile
	// hasLarge is set while its syncs may offer a large entry.
	hasLarge bool
	// upgradesAfter is how long into the storm it keeps an earlier release.
	upgradesAfter time.Duration

	// What the last look found.
	head     string
	branches proc.Branches
}

// A route is a way to a host, with or without faults.
type route struct {
	to     *host
	faulty bool
}

// Laptops differ in their time zones and their cores, and results must not.
var timeZones = []string{"UTC", "Pacific/Auckland", "America/Lima", "Asia/Kathmandu"}

func (r *run) newLaptop(role string) *laptop {
	n := r.serial.Add(1)
	name := fmt.Sprint(role, n)
	l := &laptop{run: r, role: role, branch: judge.Main, shutOut: new(atomic.Bool), links: map[route]*link.Link{}, rng: rand.New(rand.NewPCG(r.Seed, n))}
	l.machine = &proc.Laptop{
		Name:    name,
		Program: r.Program,
		Dir:     filepath.Join(r.Dir, name),
		Key:     r.host.Key,
		Cores:   int(1 + n%3),
		Env:     []string{"TZ=" + timeZones[n%4], "TMPDIR=" + r.Dir},
		Trace:   r.log(name),
	}
	if r.Proved {
		l.logIn(name, name)
	}
	l.machine.Endpoint = l.linkTo(r.host, false).URL()
	l.linkTo(r.host, true) // two commands may want it at once
	return l
}

// linkTo returns the laptop's usual link to a host.
func (l *laptop) linkTo(h *host, faulty bool) *link.Link {
	r := route{h, faulty}
	if l.links[r] == nil {
		l.links[r] = l.openLink(r)
	}
	return l.links[r]
}

// openLink returns a new link that lasts to the end of the run, so that its late writes are all applied.
func (l *laptop) openLink(r route) *link.Link {
	s := link.Settings{Seed: l.rng.Uint64()}
	if r.faulty {
		s.RTT = between(l.rng, 5*time.Millisecond, 80*time.Millisecond)
		s.SetupTrips = 2
		s.Faults = 0.06
		s.Stalls = 0.01
		s.Late = 0.05
	}
	if r.faulty && l.plays(Drops) {
		s.UpBits, s.DownBits = 8e6, 16e6
		s.Drops = link.Drops{Every: 4 * time.Second, For: time.Second}
		s.Drops.Kind = []link.DropKind{link.Reset, link.Silence}[l.rng.IntN(2)]
	}
	var limits *link.Limits
	if r.faulty && r.to == l.host && l.Throttled {
		limits = l.limits
		s.ListDelay = listDelay
	}
	opened, err := link.Listen(r.to.Addrs, s, limits)
	l.must(err)
	if s.Drops.Kind != "" {
		l.fault("link that drops: " + string(s.Drops.Kind))
		l.atEnd(opened.Drop(nil))
	}
	l.atEnd(func() {
		opened.Close()
		if n := int(opened.Stats().Throttled); n > 0 {
			l.record.Faults["request throttled"] += n
		}
	})
	return opened
}

// ownLink returns a link with faults to the home, for one command alone.
func (l *laptop) ownLink() *link.Link { return l.openLink(route{l.host, true}) }

func (l *laptop) chance(p float64) bool { return l.rng.Float64() < p }

func (l *laptop) idle(most time.Duration) { l.sleep(between(l.rng, 0, most)) }

// query returns the rows of a script, in the working set unless more says otherwise.
func query[Row any](l *laptop, script string, more ...string) []Row {
	var answer struct{ Rows []Row }
	l.ask(&answer, append([]string{"sql", script}, more...)...)
	return answer.Rows
}

// look reads the laptop's branches, and adds their commits to the record.
func (l *laptop) look() {
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	branches, err := l.machine.Branches(ctx)
	l.must(err)
	l.head = branches.Current
	l.branches = branches
	commits, err := l.machine.History(ctx, branches.All, func(hash string) (known bool) {
		l.note(func(r *judge.Record) { _, known = r.Commits[hash] })
		return known
	})
	l.must(err)
	l.note(func(r *judge.Record) { maps.Copy(r.Commits, commits) })
}

// view records the data at a commit, or with "" the working set, which must then be that of the laptop's head.
func (l *laptop) view(commit string) {
	v := judge.View{Laptop: l.machine.Name, Commit: l.head}
	var at []string
	if commit != "" {
		v.Commit = commit
		at = []string{"--at", commit}
	}
	v.Contents = l.contents(at...)
	v.Hash = l.hash(at...)
	l.note(func(r *judge.Record) { r.Views = append(r.Views, v) })
}

func (l *laptop) hash(more ...string) string {
	var answer struct{ Hash string }
	l.ask(&answer, append([]string{"hash"}, more...)...)
	return answer.Hash
}

type status struct {
	Clean    bool
	Merging  []string
	Unsaved  *int
	Warnings []json.RawMessage
}

func (l *laptop) status() (s status) {
	l.ask(&s, "status")
	return s
}

// unfinished reports whether there are uncommitted changes or an open merge.
func (l *laptop) unfinished() bool {
	s := l.status()
	return !s.Clean || len(s.Merging) > 0
}

// setUp clones, and goes to the laptop's branch and crew.
func (l *laptop) setUp(more ...string) {
	l.clone(more...)
	if l.Proved && l.role == curator {
		l.enrol()
	}
	if l.branch != judge.Main {
		l.ask(nil, "switch", l.branch)
		l.look()
	}
	if l.carrier != nil {
		l.joinCrew(l.carrier)
	}
	if l.role == mapper {
		l.link()
	}
}

// clone makes the laptop's database, running the command again for as long as it is cut short.
func (l *laptop) clone(more ...string) {
	wasKilled := false
	var offline time.Duration // a call whose link is down from start to end can't succeed
	l.eventuallyApartFrom(&offline, "a clone", func() bool {
		p := l.online(append([]string{"clone", remoteURL, l.machine.Dir}, more...)...)
		if l.invited {
			p.Args[0], p.Args[1] = "join", l.invitation(l.person)
		}
		l.execute(p)
		// One that was killed at the very end has nothing left to resume.
		p.Tolerated = wasKilled && p.Exit == judge.Failed && strings.Contains(p.Stderr, "already")
		wasKilled = wasKilled || p.Exit == judge.Killed
		if p.Offline {
			offline += p.End - p.Start
		}
		if p.Exit == judge.Done || p.Tolerated {
			l.file(p.Call)
			return true
		}
		l.note(func(r *judge.Record) { r.Calls = append(r.Calls, p.Call) })
		return false
	})
	l.view("")
}
