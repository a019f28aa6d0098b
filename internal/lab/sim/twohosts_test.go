package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/bucket"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/hosts"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/laptop/syncing"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// A pair is a world whose survey has a standby. Its laptops run whole commands, as the program does, and either host may
// fail or be emptied. No auditor follows their logs: what counts is what a new clone has in the end.
type pair struct {
	*World
	first, second *provider
	encrypts      bool
	curator       *Laptop

	// The world's lock guards the rest. made are all visits, by key, and promised those that must outlive the run.
	made     map[int64]Visit
	promised map[int64]promise
	keys     members.Secret
	// lostUpTo is the number of the last laptop that has been lost with the home.
	lostUpTo int64
}

// A promise is what a sync has said of a visit.
type promise struct{ onFirst, onSecond bool }

// A provider is a host that may be down for some laptops or for all.
type provider struct {
	*host
	url     string
	failure func(*Laptop) Fault
}

func newPair(w *World, encrypts bool) *pair {
	p := &pair{World: w, encrypts: encrypts, made: map[int64]Visit{}, promised: map[int64]promise{}}
	provide := func(name string) *provider { return &provider{host: newHost(w, name), url: "simulated-" + name} }
	p.first, p.second = provide("first"), provide("second")
	p.curator = w.Init("curator")
	p.curator.curates = true
	p.must(p.curator, "remote add", func(_ context.Context, l *laptop.Laptop) error {
		return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
			n.Remotes[origin] = repo.Remote{URL: p.first.url, Encrypted: encrypts}
			return nil
		})
	})
	p.visit(p.curator, Visit{})
	p.mustSync(p.curator)
	if encrypts {
		p.must(p.curator, "invite", func(_ context.Context, l *laptop.Laptop) (err error) {
			p.keys, err = crypt.ForInvitation(l.Repo)
			return err
		})
	}
	return p
}

// fail has a host meet each request of some laptops with a fault, or with none if that is nil.
func (p *pair) fail(h *provider, failure func(*Laptop) Fault) {
	p.locked(func() {
		p.logf(h.name, "is down: %v", failure != nil)
		h.failure = failure
	})
}

// empty deletes all of a host's files. Nothing is promised any more of what only it had.
func (p *pair) empty(h *provider) {
	p.locked(func() {
		p.logf(h.name, "is emptied")
		h.host = newHost(p.World, h.name)
	})
}

// unreliable is a connection to a provider.
type unreliable struct {
	*connection
	pair *pair
	to   *provider
}

func (u unreliable) failure(ctx context.Context) error {
	fault := none
	u.pair.locked(func() {
		if u.to.failure != nil {
			fault = u.to.failure(u.laptop)
		}
	})
	switch fault {
	case Offline:
		async.Pause(ctx, u.laptop.Link.RoundTrip)
		return bucket.ErrNotSent
	case Refused:
		async.Pause(ctx, u.laptop.Link.RoundTrip)
		return errors.New("HTTP 500")
	case Stalled:
		async.Pause(ctx, 20*time.Second)
		return errBroken
	}
	return nil
}

func (u unreliable) Put(ctx context.Context, name string, data []byte) error {
	if err := u.failure(ctx); err != nil {
		return err
	}
	return u.connection.Put(ctx, name, data)
}

func (u unreliable) Delete(ctx context.Context, name string) error {
	if err := u.failure(ctx); err != nil {
		return err
	}
	return u.connection.Delete(ctx, name)
}

func (u unreliable) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	if err := u.failure(ctx); err != nil {
		return bucket.Object{}, err
	}
	return u.connection.Get(ctx, name, opt)
}

func (u unreliable) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	if err := u.failure(ctx); err != nil {
		return bucket.Listing{}, err
	}
	return u.connection.List(ctx, prefix)
}

func (u unreliable) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	if err := u.failure(ctx); err != nil {
		return "", err
	}
	return u.connection.Swap(ctx, name, expect, data)
}

// connect returns a process's client for a remote, by its address.
func (p *pair) connect(proc *process, name string) (*remote.Client, error) {
	n, err := proc.repo.Metadata()
	if err != nil {
		return nil, err
	}
	to := map[string]*provider{p.first.url: p.first, p.second.url: p.second}[n.Remotes[name].URL]
	if to == nil {
		return nil, fmt.Errorf("there is no remote %s", name)
	}
	serve := func(q request) (a answer) {
		p.locked(func() {
			a = p.apply(to.host, to.files, q)
			p.result.Counts["requests to the "+to.name]++
			p.logf(proc.String(), "%s: %s %s, %d bytes up, %d down: %v", to.name, q.verb, q.name, len(q.data), len(a.object.Data), a.err)
		})
		return a
	}
	link := unreliable{&connection{process: proc, sent: map[dice]uint64{}, other: serve}, p, to}
	b, err := crypt.Wrap(bucket.Retry(link, bucket.RetryOptions{Seed: uint64(proc.dice) | 1}), proc.repo, name, proc)
	if err != nil {
		return nil, err
	}
	trace := func(format string, args ...any) {
		p.locked(func() { p.logf(proc.String(), to.name+": "+format, args...) })
		async.Pause(p.ctx, proc.dice.at(time.Now()).moment()/1000)
	}
	return remote.New(proc.repo, name, b, remote.Options{Random: proc, Address: "s3://" + to.name, Author: proc.sign().Author, Trace: trace})
}

// command runs one on a laptop, and returns its error, which never fails the run by itself.
func (p *pair) command(l *Laptop, verb string, do func(context.Context, *process, *laptop.Laptop) error) (err error) {
	ended := l.run(verb, func(ctx context.Context, proc *process) error {
		if err = proc.keepInvitation(); err == nil {
			err = do(ctx, proc, &laptop.Laptop{
				Repo:    proc.repo,
				Sign:    func(*repo.Work) (repo.Authorship, error) { return proc.sign(), nil },
				Connect: func(_ context.Context, name string) (*remote.Client, error) { return p.connect(proc, name) },
			})
		}
		p.locked(func() { p.logf(proc.String(), "says: %v", err) })
		return nil
	})
	if ended != nil {
		return ended
	}
	return err
}

func (p *pair) must(l *Laptop, verb string, do func(context.Context, *laptop.Laptop) error) {
	if err := p.command(l, verb, func(ctx context.Context, _ *process, l *laptop.Laptop) error { return do(ctx, l) }); err != nil {
		p.Failf("%s: %s: %v", l.Name, verb, err)
	}
}

// join returns a new laptop, which has its copy from a host.
func (p *pair) join(name string, from *provider) *Laptop {
	l := p.newLaptop(name, crashfs.New())
	p.must(l, "clone", func(ctx context.Context, own *laptop.Laptop) error {
		err := own.Repo.ChangeMetadata(func(n *repo.Metadata) error {
			n.Remotes[origin] = repo.Remote{URL: from.url}
			return nil
		})
		if p.encrypts && err == nil {
			err = crypt.Keep(own.Repo, crypt.Invited{Keys: p.keys, Pass: members.Secret(fmt.Sprintf("%x", invitationKeys[l.number].Seed()))})
		}
		if err == nil {
			err = own.OnRemote(ctx, origin, func(client *remote.Client) error { return client.Clone(ctx) })
		}
		if err != nil {
			return err
		}
		return errors.Join(audit.Begin(ctx, own.Repo), standby.Learn(ctx, own))
	})
	return l
}

// visit commits one on a laptop. Each adds its own amount to its site's total, so that none can be lost or doubled unseen.
func (p *pair) visit(l *Laptop, v Visit) {
	key := l.newKey()
	v.Count = key*key%1_000_003 + 1
	p.locked(func() { p.made[key] = v })
	err := p.command(l, "edit", func(ctx context.Context, proc *process, own *laptop.Laptop) error {
		return own.Repo.Edit(ctx, func(w *repo.Work) error {
			if _, err := change(ctx, w, func(e *edit) { v.apply(e, key) }); err != nil {
				return err
			}
			return w.Commit(ctx, proc.sign(), fmt.Sprint("Visit ", key))
		})
	})
	if err == nil {
		p.locked(func() { l.visits[key] = true })
	}
}

// A told is what a sync has said, and when.
type told struct {
	syncing.Report
	// saved is zero unless it said that the home or the standby has the work. copies is what it said then.
	saved  time.Duration
	copies int
	err    error
}

// sync runs one, and notes what it promises. With closes, the laptop is switched off the moment that its work is safe.
func (p *pair) sync(l *Laptop, closes bool) (t told) {
	began := time.Now()
	t.err = p.command(l, "sync", func(ctx context.Context, proc *process, own *laptop.Laptop) (err error) {
		promise := func(r syncing.Report) {
			n, err := own.Repo.Metadata()
			p.locked(func() {
				if err != nil || proc.fs.Crashed() {
					return
				}
				p.promise(l, r, n.Remotes[origin].URL == p.second.url)
				if t.saved == 0 {
					t.saved, t.copies = time.Since(began), r.Copies
				}
			})
		}
		safe := func(r syncing.Report) {
			promise(r)
			if closes {
				l.Kill()
			}
		}
		t.Report, err = syncing.Sync(ctx, own, syncing.Options{Land: l.Lands, Saved: safe, OnStandby: safe})
		if err == nil {
			promise(t.Report)
		}
		return err
	})
	p.locked(func() { p.result.Counts["syncs: "+t.String()]++ })
	return t
}

func (t told) String() string {
	switch {
	case errors.Is(t.err, ErrKilled) && t.saved > 0:
		return fmt.Sprint("closed when safe, copies: ", t.copies)
	case errors.Is(t.err, syncing.ErrOnStandby):
		return "on the standby"
	case describe(t.err) == "failed":
		return fmt.Sprintf("failed: %.130s", t.err)
	case t.err != nil:
		return describe(t.err)
	case t.Outcome == land.InReview:
		return fmt.Sprint("in review, whole: ", t.WaitsWhole)
	}
	return fmt.Sprint("saved, copies: ", t.copies)
}

// promise notes where a report says that all of a laptop's visits are. The lock must be held.
func (p *pair) promise(l *Laptop, r syncing.Report, hasFollowed bool) {
	for key := range l.visits {
		was := p.promised[key]
		was.onFirst = was.onFirst || r.AtHome && !hasFollowed
		was.onSecond = was.onSecond || r.Outcome == syncing.OnStandby || r.Copies == 2 || hasFollowed
		p.promised[key] = was
	}
}

func (p *pair) mustSync(l *Laptop) told {
	t := p.sync(l, false)
	if t.err != nil || t.Behind != nil {
		p.Failf("%s's sync: %v; %v", l.Name, t.err, t.Behind)
	}
	return t
}

// persist runs a curator's command until it has succeeded.
func (p *pair) persist(verb string, do func(context.Context, *laptop.Laptop) error) {
	var err error
	for range 20 {
		if err = p.command(p.curator, verb, func(ctx context.Context, _ *process, l *laptop.Laptop) error { return do(ctx, l) }); err == nil {
			return
		}
		async.Pause(p.ctx, 10*time.Second)
	}
	p.Failf("%s keeps failing: %v", verb, err)
}

func (p *pair) declare() {
	p.persist("remote standby", func(ctx context.Context, l *laptop.Laptop) error {
		_, err := standby.Declare(ctx, l, standby.Place{URL: p.second.url})
		return err
	})
}

func (p *pair) promote() {
	p.persist("remote home", func(ctx context.Context, l *laptop.Laptop) error {
		n, err := l.Repo.Metadata()
		if err != nil || n.StandbyRemote() == "" { // an earlier try has got that far
			return err
		}
		if err = standby.Promote(ctx, l, n.StandbyRemote(), standby.Move{Force: true}); errors.Is(err, hosts.ErrUnfinished) {
			return nil
		}
		return err
	})
}

// drawFailure returns one that lasts, for all laptops or for about half.
func drawFailure(r *rand.Rand, mayBePartial bool) func(*Laptop) Fault {
	fault := pick(r, Offline, Refused, Stalled)
	isPartial, side := mayBePartial && r.IntN(2) == 0, r.Int64N(2)
	return func(l *Laptop) Fault {
		if isPartial && l.number%2 == side {
			return none
		}
		return fault
	}
}
