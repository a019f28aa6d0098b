package promises

import (
	"path/filepath"
	"time"

	"tabletrail/internal/lab/judge"
)

// A carrier is a host that a crew syncs with, and that is not the survey's home.
type carrier struct {
	name, url string
	// server is nil for a folder.
	server *host
}

func (r *run) startCarriers() {
	if r.plays(Stick) {
		r.carriers = append(r.carriers, &carrier{name: "stick", url: filepath.Join(r.Dir, "stick")})
	}
	if r.plays(Crew) {
		server := r.startHost("crew", 1, r.host.Key)
		r.carriers = append(r.carriers, &carrier{name: "crew", url: "s3://promises/crew", server: server})
	}
}

func (l *laptop) joinCrew(c *carrier) {
	l.carrier = c
	l.ask(nil, "remote", "add", c.name, c.url)
}

// onlineWith is online for a command that names its remote, or for one that uses the home if c is nil.
func (l *laptop) onlineWith(c *carrier, verb string) *plan {
	if c == nil {
		return l.online(verb)
	}
	p := l.online(verb, c.name)
	p.Remote = c.name
	if c.server == nil {
		p.Offline = false
	} else {
		p.usesHome = false
		p.link = l.linkTo(c.server, !l.calm.Load())
	}
	return p
}

// syncWith syncs with a carrier, and asks status about the work.
func (l *laptop) syncWith(c *carrier) *judge.Call {
	p := l.onlineWith(c, "sync")
	p.Branch = l.branch
	p.Sent = l.head
	call := l.call(p)
	call.Unsaved = l.status().Unsaved
	return call
}

// crewDay is one round of a crew member's, who seldom gets to town.
func (l *laptop) crewDay() {
	if l.chance(0.25) {
		l.fieldDay()
		return
	}
	for range l.rng.IntN(3) {
		l.work(clashChance)
	}
	if l.syncWith(l.carrier).Report.WaitsWhole && l.chance(0.6) {
		l.pull(l.carrier)
		l.syncWith(l.carrier)
	}
	l.view("")
	l.idle(2 * time.Second)
}
