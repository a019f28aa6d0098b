package promises

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/lab/judge"
)

// clashChance is the share of field commits that set a cell which others set too.
const clashChance = 0.3

// The roles, with which the names of laptops start.
const (
	curator  = judge.CuratorPrefix
	field    = "field"
	crew     = "crew"
	pusher   = "pusher"
	cleaner  = "cleaner"
	verifier = "verifier"
	impostor = "impostor"
	leaver   = "leaver"
	mapper   = "mapper"
	loader   = "loader"
)

// hire returns all the laptops of a storm, which have no database yet. The first is a curator of main.
func (r *run) hire() (staff []*laptop) {
	add := func(n int, role, branch string, c *carrier) {
		for range n {
			l := r.newLaptop(role)
			l.branch = branch
			l.carrier = c
			staff = append(staff, l)
		}
	}
	add(3, curator, judge.Main, nil)
	add(r.Laptops, field, judge.Main, nil)
	if r.plays(Lab) {
		add(1, curator, lab, nil)
		add(2, field, lab, nil)
	}
	for _, c := range r.carriers {
		add(3, crew, judge.Main, c)
	}
	add(3, pusher, judge.Main, nil)
	add(3, cleaner, judge.Main, nil)
	add(1, verifier, judge.Main, nil)
	if r.Proved && !r.Encrypted {
		add(1, impostor, judge.Main, nil)
	}
	if r.Proved {
		add(1, leaver, judge.Main, nil)
	}
	if r.plays(Linked) {
		add(4, mapper, judge.Main, nil)
	}
	if r.plays(Large) {
		add(len(loads), loader, judge.Main, nil)
	}
	return staff
}

func withRole(staff []*laptop, role string) []*laptop {
	return slices.DeleteFunc(slices.Clone(staff), func(l *laptop) bool { return l.role != role })
}

// act plays the laptop's role until the storm ends.
func (l *laptop) act() {
	round := map[string]func(){
		curator:  l.curate,
		field:    l.fieldDay,
		crew:     l.crewDay,
		pusher:   l.pushSide,
		cleaner:  l.clean,
		verifier: l.verifyHost,
		impostor: l.forge,
		leaver:   l.forge,
		mapper:   l.mapDay,
		loader:   l.load,
	}[l.role]
	for !l.calm.Load() {
		l.upgradeIfDue()
		round()
	}
}

// fieldDay is one round of a field worker's: some commits, then one of the ways to share them.
func (l *laptop) fieldDay() {
	for range l.rng.IntN(3) {
		l.work(clashChance)
	}
	if l.plays(Lab) && (l.branch == lab && l.chance(0.3) || l.chance(0.03)) {
		l.mergeOtherBranch()
	}
	c := l.share()
	l.view("")
	if c != nil && !c.Answered() {
		l.reactTo(c)
	}
	if l.plays(Photos) {
		l.lookAtPhotos()
	}
	l.idle(time.Second)
}

// share does one thing that a field worker might, and returns the call that offered the work, if there was one.
func (l *laptop) share() *judge.Call {
	switch n := l.rng.IntN(100); {
	case n < 50:
		return l.sync()
	case n < 62 && l.branch == judge.Main: // or else the sync may open a merge
		return l.syncWhileEditing()
	case n < 70:
		return l.push(l.branch)
	case n < 78:
		l.pull(nil)
		return l.push(l.branch)
	case n < 84:
		l.pull(nil)
	case n < 92:
		l.call(l.online("fetch"))
	case n < 96:
		l.call(l.risky("gc", "--grace", "0s"))
	default:
		l.copyFolder()
	}
	return nil
}

// reactTo follows a call that failed: the laptop is lost, or tries again, or goes on as if nothing had happened.
func (l *laptop) reactTo(c *judge.Call) {
	switch {
	case l.chance(0.25) || c.Exit == judge.Unreachable && !c.Offline:
		l.replace()
	case l.chance(0.7):
		l.idle(2 * time.Second)
		l.again(c)
	}
}

// again repeats a sync or a push.
func (l *laptop) again(c *judge.Call) {
	if c.Verb == "sync" {
		l.sync()
	} else {
		l.push(c.Branch)
	}
}

func (l *laptop) planSync() *plan {
	p := l.online("sync")
	switch n := l.rng.IntN(10); {
	case l.calm.Load():
	case n == 0:
		p.Args = append(p.Args, "--timeout", between(l.rng, 50*time.Millisecond, 1500*time.Millisecond).String())
	case n == 1:
		p.Args = append(p.Args, "--timeout", "5s")
		p.link = l.ownLink()
		l.dieOnWin(p)
	}
	p.Branch = l.branch
	p.Sent = l.head
	p.Large = l.hasLarge
	return p
}

// sync settles on the laptop any clash with a side branch, and then syncs again.
func (l *laptop) sync() *judge.Call {
	c := l.call(l.planSync())
	if l.branch == judge.Main {
		return c
	}
	if c.ForReview {
		l.must(fmt.Errorf("%v waits for a side branch", c))
	}
	c.Tolerated = strings.Contains(c.Stderr, "conflict rows remain")
	c.Opened = c.Tolerated
	l.finishMerge(c, false)
	if c.Tolerated {
		return l.sync()
	}
	return c
}

// syncWhileEditing edits during a sync, and commits either during it or afterwards. Local cleanup may run beside it too.
func (l *laptop) syncWhileEditing() *judge.Call {
	p := l.planSync()
	p.Before = l.head
	p.Editing = true
	var w *judge.Work
	during := l.chance(0.5)
	l.together(func() { l.execute(p) }, func() {
		l.idle(500 * time.Millisecond)
		w = l.edit(2*clashChance, l.local)
		if during {
			var made judge.Report
			l.ask(&made, "commit", "-m", w.Name)
			p.Meanwhile = made.Commit
		}
		if l.chance(0.5) {
			l.ask(nil, "gc", "--grace", "0s")
		}
	})
	p.Tolerated = strings.Contains(p.Stderr, "uncommitted")
	l.file(p.Call)
	if !during {
		l.commit(w)
	}
	return p.Call
}

// refusals are what a push says of work that a sync would hold.
var refusals = []string{"curator", "would take back"}

func (l *laptop) push(branch string) *judge.Call {
	p := l.online("push", "origin", branch)
	p.Branch = branch
	p.Sent = l.head
	l.swap(p)
	p.Tolerated = slices.ContainsFunc(refusals, func(words string) bool { return strings.Contains(p.Stderr, words) })
	return p.Call
}

// swap runs a push or a deletion on a link of its own, which tells at the end whether it ever sent a swap.
// It returns what the command printed.
func (l *laptop) swap(p *plan) []byte {
	if p.link == l.linkTo(l.host, true) {
		p.link = l.ownLink()
		l.atEnd(func() { p.Swaps, p.Wins = p.link.Stats().SwapsTried, p.link.Stats().SwapsWon })
		if l.minuteLeft() && l.chance(0.05) { // it takes that long to give up
			l.dieOnWin(p)
		}
	}
	p.Before = l.head
	out := l.execute(p)
	l.file(p.Call)
	return out
}

// dieOnWin cuts the command's own link for good at the worst moment: a swap has won, and the answer is on its way.
func (l *laptop) dieOnWin(p *plan) {
	p.Offline = false
	p.mishap = mishap{}
	p.asLander = mishap{}
	p.link.OnSwap(func() {
		l.fault("link lost as its swap won")
		p.link.Cut(true)
	})
}

// replace gives up the laptop with whatever it had not saved, so that the host must never show that, and clones another.
func (l *laptop) replace() {
	l.fault("laptop lost after a failed call")
	l.call(l.local("verify"))
	old := *l
	*l = *l.newLaptop(l.role)
	l.branch = old.branch
	l.carrier = old.carrier
	if l.Proved {
		l.takeOver(&old)
	}
	if l.chance(0.5) {
		l.setUp("--seed", old.machine.Dir)
	} else {
		l.setUp()
	}
	l.must(os.RemoveAll(old.machine.Dir))
}

// copyFolder has a colleague copy the folder, unsaved commits and all. Both add rows, and sync at the same time.
func (l *laptop) copyFolder() {
	l.fault("folder copied")
	twin := l.newLaptop("twin")
	if l.Proved {
		twin.logIn(l.login, l.person)
		l.note(func(r *judge.Record) { r.Copies[twin.machine.Name] = judge.Copy{Of: l.machine.Name, At: l.now()} })
	}
	l.must(os.CopyFS(twin.machine.Dir, os.DirFS(l.machine.Dir)))
	twin.machine.Program = l.machine.Program
	twin.branch = l.branch
	twin.look()
	day := func(l *laptop) func() {
		return func() {
			if l.chance(0.8) {
				l.work(clashChance)
			}
			l.sync()
			l.view("")
		}
	}
	l.together(day(l), day(twin))
	l.must(os.RemoveAll(twin.machine.Dir))
}

// pushSide adds to one of two branches that all pushers share, or deletes it. Work that isn't saved is abandoned.
func (l *laptop) pushSide() {
	branch := fmt.Sprint("side-", l.rng.IntN(2))
	if l.chance(0.7) {
		l.call(l.online("fetch"))
	}
	from := l.branches.Remote[branch]
	if from != "" && l.chance(0.2) {
		p := l.online("push", "--delete", branch)
		p.Verb = "delete"
		p.Branch = branch
		p.Sent = from
		l.swap(p)
		return
	}
	if from == "" {
		from = l.branches.Remote[judge.Main]
	}
	l.onBranch(branch, from, func() {
		l.work(0.5)
		if c := l.push(branch); c.Exit != judge.Done && l.chance(0.5) {
			l.again(c)
		}
		l.view("")
	})
	l.idle(time.Second)
}

// onBranch calls f on a new branch at the commit, and then deletes that branch.
func (l *laptop) onBranch(name, commit string, f func()) {
	l.ask(nil, "branch", name, commit)
	l.ask(nil, "switch", name)
	l.look()
	f()
	l.ask(nil, "switch", l.branch)
	l.ask(nil, "branch", "-D", name)
	l.look()
}

func (l *laptop) clean() {
	args := []string{"gc", "--remote", "--grace", "0s"}
	if l.chance(0.15) {
		args = append(args, "--snapshot")
	}
	l.call(l.online(args...))
	l.idle(300 * time.Millisecond)
}

// verifyHost rebuilds the history from the host's files while they are being written and cleaned.
func (l *laptop) verifyHost() {
	l.call(l.online("verify", "--remote"))
	l.idle(4 * time.Second)
}
