package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/bucket"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

const (
	origin = "origin"
	// longestCommand is how long a command may run before it counts as stuck. Faults end well before.
	longestCommand = 30 * time.Minute
)

// ErrKilled is what a command returns if its process died. Whatever it said after that, nobody heard.
var ErrKilled = errors.New("killed")

// A process is one command on one laptop.
type process struct {
	world  *World
	laptop *Laptop
	host   *host
	verb   string
	number int
	began  time.Time
	dice   dice
	fs     *crashfs.FS
	cancel func()
	repo   *repo.Repo

	drawing sync.Mutex
	random  *rand.ChaCha8
	// built is how many syncs it has been charged for building.
	built int

	// The world's lock guards the rest.
	pausedFrom, pausedUntil time.Time
	// landed is set once a swap has carried out a request of its, and notSaved if it has said that none ever will.
	landed, ended bool
	notSaved      error
	// upToDate is set once it has said so.
	upToDate bool
	// pledges are those that it has sent.
	pledges []string
	// deleting is the branch that it was asked to delete, as its user saw it.
	deleting move
}

func (p *process) String() string {
	if p == nil {
		return "nobody"
	}
	return fmt.Sprintf("%s.%d:%s", p.laptop.Name, p.number, p.verb)
}

// run opens the database in a new process, and calls do. Damage is never an excuse: the run fails on it.
func (l *Laptop) run(verb string, do func(context.Context, *process) error) error {
	w := l.world
	if w.ctx.Err() != nil {
		return ErrKilled
	}
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	p, timeout := l.startProcess(verb, cancel)
	if timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	defer p.watch()()
	err := p.open()
	if err == nil {
		err = do(ctx, p)
		_ = p.repo.Close() // it only drops what was not saved
		p.repo = nil
	}
	defer l.checkSecretsAfter(p)
	return p.end(err)
}

// startProcess returns a new process, which may be doomed to crash, and its time limit.
func (l *Laptop) startProcess(verb string, cancel func()) (*process, time.Duration) {
	w := l.world
	w.mu.Lock()
	defer w.mu.Unlock()
	l.commands++
	p := &process{world: w, laptop: l, host: w.home, verb: verb, cancel: cancel, number: l.commands, began: time.Now(), fs: l.disk.Process()}
	p.dice = dice(w.Seed).with(l.Name).plus(uint64(p.number))
	p.random = rand.NewChaCha8(chunk.Sum(fmt.Append(nil, p.dice)))
	l.running = append(l.running, p)
	if !w.calm && p.dice.with("crash").share() < l.crashes {
		l.crashAt = 1 + int(p.dice.with("point")%8)
	}
	if l.crashAt > 0 {
		p.fs.CrashAt(l.crashAt)
		l.crashAt = 0
	}
	w.logf(p.String(), "starts")
	return p, l.Timeout
}

// end takes the process off its laptop, and returns what its user hears.
func (p *process) end(err error) error {
	w, l := p.world, p.laptop
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.fs.Crashed() {
		err = ErrKilled
	}
	p.ended = true
	p.fs = w.gone
	l.running = slices.DeleteFunc(l.running, func(other *process) bool { return other == p })
	w.logf(p.String(), "ends: %v", err)
	w.note(p.verb+": "+describe(err), p.dice)
	p.refuseDamage(err)
	if describe(err) == "failed" && !excusable(err) {
		w.failf("%s: %v", p, err)
	}
	return err
}

func (p *process) open() (err error) {
	open := repo.Open
	if p.verb == "clone" || p.verb == "init" {
		open = repo.Create
	}
	p.repo, err = openDatabase(open, "/", repo.Options{FS: p.fs, Random: p, Signer: p.laptop.signer()})
	return err
}

// openDatabase opens or creates a database on a simulated disk. Sorts and imports spill to the real one.
func openDatabase(open func(string, repo.Options) (*repo.Repo, error), dir string, options repo.Options) (*repo.Repo, error) {
	r, err := open(dir, options)
	if err == nil {
		r.Env.TempDir = os.TempDir
	}
	return r, err
}

func describe(err error) string {
	switch {
	case err == nil:
		return "done"
	case errors.Is(err, ErrKilled):
		return "killed"
	case errors.Is(err, remote.ErrNotFastForward):
		return "refused (exit 4)"
	case errors.Is(err, remote.ErrUnknown):
		return "unknown (exit 6)"
	case errors.Is(err, remote.ErrUnreachable):
		return "unreachable (exit 5)"
	default:
		return "failed"
	}
}

// The errors with no exit code of their own that the simulated people can earn. Some are known only by their words.
var (
	excusableErrors = []error{context.DeadlineExceeded, repo.ErrDirty, remote.ErrEmpty, crashfs.ErrFailed, errHeld, land.ErrClashes}
	excusableWords  = []string{"can't be deleted", "had no branch", "waits for review"}
)

func excusable(err error) bool {
	return slices.ContainsFunc(excusableErrors, func(other error) bool { return errors.Is(err, other) }) ||
		slices.ContainsFunc(excusableWords, func(words string) bool { return strings.Contains(err.Error(), words) })
}

// damageErrors are those that no fault of the network or crash can explain.
var damageErrors = []error{
	chunk.ErrCorrupt, chunk.ErrMissing,
	bucket.ErrNotFound, bucket.ErrUnsafeHost,
	remote.ErrRewound, remote.ErrOtherDatabase,
	crypt.ErrNoKey, crypt.ErrPlain,
}

// refuseDamage fails the run on any of damageErrors. The lock must be held.
func (p *process) refuseDamage(err error) {
	for _, damage := range damageErrors {
		if err != nil && strings.Contains(err.Error(), damage.Error()) { // an unknown outcome keeps only its cause's words
			p.world.failf("%s: %v", p, err)
		}
	}
}

// expect fails the run unless ok, provided that the process lives. It calls ok under the world's lock.
func (p *process) expect(ok func(*auditor) bool, format string, args ...any) {
	p.world.locked(func() {
		if !p.fs.Crashed() && p.world.result.Err == nil && !ok(p.host.audit) {
			p.world.failf("%s %s", p, fmt.Sprintf(format, args...))
		}
	})
}

// answered holds a command that may change the host to what it said: only "unknown" leaves its landing open.
func (p *process) answered(err error) error {
	if err != nil && !errors.Is(err, remote.ErrUnknown) {
		p.expect(func(*auditor) bool {
			p.notSaved = err
			return !p.landed
		}, "has landed, and said: %v", err)
	}
	return err
}

func (p *process) kill() {
	p.world.locked(p.die)
}

func (p *process) die() {
	p.fs.Kill()
	p.cancel()
}

// awake waits while the process is paused, and reports whether it may go on.
func (p *process) awake(ctx context.Context, d dice) bool {
	var wait time.Duration
	p.world.locked(func() {
		if p.fs.Crashed() {
			p.cancel()
		} else if time.Since(p.pausedFrom) >= 0 && time.Until(p.pausedUntil) > 0 {
			wait = time.Until(p.pausedUntil) + d.with("wake").moment()
		}
	})
	return async.Pause(ctx, wait)
}

// Read is the process's source of chance. It notes each id that is drawn, which tells whose a request is.
func (p *process) Read(b []byte) (int, error) {
	p.drawing.Lock()
	defer p.drawing.Unlock()
	n, err := p.random.Read(b)
	if n == len(id{}) {
		p.world.locked(func() { p.world.drawers[id(b)] = p })
	}
	if p.world.Encrypted {
		p.world.locked(func() { p.world.secrecy.noteDrawn(b) })
	}
	return n, err
}

func (p *process) connect(ctx context.Context) (_ *remote.Client, err error) {
	b := bucket.Retry(&connection{process: p, sent: map[dice]uint64{}}, bucket.RetryOptions{Seed: uint64(p.dice) | 1, Local: p.laptop.unhedged})
	if p.world.Encrypted {
		if b, err = p.encrypted(b); err != nil {
			return nil, err
		}
	}
	return remote.New(p.repo, p.host.name, b, remote.Options{
		Random:       p,
		JoinAfter:    p.world.JoinAfter,
		LargeRows:    p.world.LargeRows,
		LargestSlice: p.world.LargestSlice,
		Trace:        func(format string, args ...any) { p.compute(ctx, format, args) },
	})
}

// compute logs a step of the protocol, and takes the time for the work that it reports. A pass of catching up always
// takes some, so that whether it has ended never depends on which goroutine ran first.
func (p *process) compute(ctx context.Context, format string, args []any) {
	w := p.world
	cost := time.Duration(0)
	w.locked(func() {
		w.logf(p.String(), format, args...)
		p.built = max(p.built, p.laptop.built)
		switch {
		case strings.HasPrefix(format, "doing without "):
			w.result.Counts["joined files done without"]++
		case strings.HasPrefix(format, "going on with "):
			w.result.Counts["drops: uploads that went on"]++
		case strings.HasPrefix(format, "merging a large entry afresh"):
			w.result.Counts["large entries: merged afresh"]++
			cost = w.LargeCost + p.dice.at(time.Now()).moment()
		case strings.HasPrefix(format, "catching up with what landed") && args[0] == nil:
			w.result.Counts["large entries: caught up"]++
			cost = w.LargeCost/4 + p.dice.at(time.Now()).moment()
		case strings.HasPrefix(format, "holding %d more rows"):
			w.result.Counts["large entries: split again"]++
		case strings.HasPrefix(format, "taking over a batch") && args[1] == nil:
			w.result.Counts["rehearsals: batches taken over"]++
		case strings.HasPrefix(format, "decided "):
			requests := args[0].(int)
			cost = w.MergeCost * time.Duration(requests)
			p.built += requests
		case strings.HasPrefix(format, "caught up "):
			cost = p.dice.at(time.Now()).moment()
			generation := min(int(args[0].(uint64)), len(p.host.audit.syncs)-1)
			hasBuilt := args[2].(bool)
			if syncs := p.host.audit.syncs[generation]; hasBuilt && syncs > p.built {
				cost += w.BuildCost * time.Duration(syncs-p.built)
				p.built = syncs
			}
		}
		if p.laptop.Lands { // its next sync goes on from here
			p.laptop.built = p.built
		}
	})
	async.Pause(ctx, cost)
}

func (p *process) sign() repo.Authorship {
	author := p.laptop.Name
	if p.laptop.curates || p.world.Proved {
		author += " <" + members.Address(invitee(p.laptop.number, p.laptop.curates)) + ">"
	}
	return repo.Authorship{Author: author, Time: time.Now().Add(p.laptop.skew).UTC()}
}

// watch fails the run if the process takes longestCommand, beyond the time that it has by then spent carrying data.
func (p *process) watch() (stop func()) {
	w := p.world
	var carried time.Duration
	w.locked(func() { carried = p.laptop.carried })
	ctx, stop := context.WithCancel(w.ctx)
	go func() {
		if async.Pause(ctx, longestCommand) && async.Pause(ctx, p.laptop.timeCarrying(carried)) {
			w.Failf("%s has not ended after %v", p, longestCommand)
		}
	}()
	return stop
}

// timeCarrying returns how long the link has really been at work, less before, but no more than for all that the host holds.
func (l *Laptop) timeCarrying(before time.Duration) time.Duration {
	var stored int64
	for _, f := range l.world.serve(nil, request{verb: "list", name: packsFolder}).listing.Files {
		stored += f.Size
	}
	carrying := time.Duration(float64(stored) * 8e9 / l.Link.Up)
	l.world.locked(func() { carrying = min(carrying, l.carried-before) })
	return carrying
}
