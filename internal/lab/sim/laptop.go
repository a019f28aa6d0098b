package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"time"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	hostlink "tabletrail/internal/host/link"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Laptop is a disk with a database, and a link. Each method is one command, in a process of its own, and several
// may run at once. The exported fields are read as a command starts, or as it makes a request.
type Laptop struct {
	Name string
	Link Link
	// Drops, if set, end when faults do. A kill comes that long after each command starts.
	Drops hostlink.Drops
	// linkAge is how long its link had worked when the world began, so that links need not drop together.
	linkAge time.Duration
	// Timeout, if set, limits each command.
	Timeout time.Duration
	// ClosesWhenSaved has it switched off the moment that a sync says so.
	ClosesWhenSaved bool
	// Lands has its syncs stand by for others, as those of an office machine do.
	Lands bool
	// Sabotage, if set, chooses each request's fault in place of the world's dice.
	Sabotage func(verb, name string) (Fault, bool)

	world  *World
	number int64
	// branch is the one that it works on, or empty if it does no work, and skew how wrong its clock is.
	branch string
	skew   time.Duration
	// crashes is the chance that a command dies in the middle of a write to disk.
	crashes  float64
	unhedged bool
	// curates says that its user is a curator, and inCrew that they share a stick.
	curates, inCrew bool

	// The world's lock guards the rest.
	disk                           *crashfs.FS
	running                        []*process
	commands, crashAt              int
	keys                           int64
	upFree, downFree, offlineUntil time.Time
	// hasInvitation is set once it has taken that of an encrypted survey.
	hasInvitation bool
	// built is how many syncs an office machine has been charged for building.
	built int
	// decided, if set, is called whenever the host gets a verdict on a request of its own.
	decided func()
	// traffic counts its requests, and may be shared with other laptops.
	traffic *Traffic
	// slicesToLive, if set, counts down to the slice whose upload kills its process.
	slicesToLive int
	// carried adds up the time that the link has been at work, both ways.
	carried time.Duration
	// visits are those that it has reported as stored.
	visits map[int64]bool
	// toCarry is the work that it has brought from the stick, and owes the home.
	toCarry []queued
	// broughtPhotos are the files that it has brought from there.
	broughtPhotos map[photoSum]bool
}

func (w *World) newLaptop(name string, disk *crashfs.FS) *Laptop {
	l := &Laptop{Name: name, Link: Field, world: w, branch: repo.MainBranch, disk: disk, visits: map[int64]bool{}, traffic: &Traffic{}}
	w.locked(func() {
		for w.names[l.Name] { // its chance follows from its name
			l.Name += "+"
		}
		w.names[l.Name] = true
		w.laptops = append(w.laptops, l)
		l.number = int64(len(w.laptops))
	})
	return l
}

// Init returns a laptop with a new database, which has not been pushed.
func (w *World) Init(name string) *Laptop {
	l := w.newLaptop(name, crashfs.New())
	w.Check(l.run("init", func(ctx context.Context, p *process) error {
		r := p.repo
		now := p.sign().Time
		first := must.Get(r.Graph.Write(ctx, history.Draft{Data: r.Env.Empty(), Time: now}))
		tables := w.firstTables(ctx, r.Env.Empty())
		head := must.Get(r.Graph.Write(ctx, history.Draft{Parents: []*history.Commit{first}, Data: tables, Time: now}))
		return errors.Join(addRemote(r, origin), r.Begin(ctx, head))
	}))
	return l
}

func addRemote(r *repo.Repo, name string) error {
	return r.ChangeMetadata(func(n *repo.Metadata) error {
		if _, ok := n.Remotes[name]; !ok {
			n.Remotes[name] = repo.Remote{}
		}
		return nil
	})
}

// Check fails the run on an error.
func (w *World) Check(err error) {
	if err != nil {
		w.Failf("%v", err)
	}
}

// Copy returns a laptop that was set up by copying this one's folder, even in the middle of a command.
func (l *Laptop) Copy(name string) *Laptop {
	var disk *crashfs.FS
	l.world.locked(func() { disk = l.disk.PowerCut(0) })
	c := l.world.newLaptop(name, disk)
	c.branch = l.branch
	// Uncommitted work that two people go on to commit is done twice, so the copy drops it.
	l.world.Check(c.edit("restore", func(ctx context.Context, _ *process, w *repo.Work, _ writes) error { return w.MoveTo(ctx, w.Head) }))
	return c
}

// Kill ends the laptop's processes.
func (l *Laptop) Kill() { l.world.locked(l.kill) }

func (l *Laptop) kill() {
	for _, p := range l.running {
		p.die()
	}
}

// CrashNextAt makes the next command die at its nth write to disk.
func (l *Laptop) CrashNextAt(n int) { l.world.locked(func() { l.crashAt = n }) }

// PowerCut is Kill that also loses what the disk has not synced: all of it for seed 0, and otherwise some.
func (l *Laptop) PowerCut(seed uint64) {
	l.world.locked(func() {
		l.kill()
		l.disk = l.disk.PowerCut(seed)
		l.world.note("power cuts", dice(seed))
		l.world.logf(l.Name, "loses power")
	})
}

// edit is run for a command that changes the working set. It first checks that, and gives do what is uncommitted.
func (l *Laptop) edit(verb string, do func(context.Context, *process, *repo.Work, writes) error) error {
	return l.run(verb, func(ctx context.Context, p *process) error {
		if err := p.keepInvitation(); err != nil {
			return err
		}
		return p.repo.Edit(ctx, func(w *repo.Work) error {
			uncommitted, err := p.checkWork(w)
			if err != nil {
				return err
			}
			return do(ctx, p, w, uncommitted)
		})
	})
}

// newKey returns a key that no laptop has used.
func (l *Laptop) newKey() int64 {
	l.world.mu.Lock()
	defer l.world.mu.Unlock()
	l.keys++
	return l.number*10_000 + l.keys
}

// Commit makes these visits, and commits them with whatever is uncommitted.
func (l *Laptop) Commit(visits ...Visit) error { return l.work(visits, true) }

// Edit makes these visits, and leaves them uncommitted.
func (l *Laptop) Edit(visits ...Visit) error { return l.work(visits, false) }

func (l *Laptop) work(visits []Visit, commit bool) error {
	made := map[int64]bool{}
	err := l.edit("edit", func(ctx context.Context, p *process, w *repo.Work, uncommitted writes) (err error) {
		for _, v := range visits {
			key := l.newKey()
			made[key] = true
			written, err := change(ctx, w, func(e *edit) { v.apply(e, key) })
			if err != nil {
				return err
			}
			l.world.locked(func() {
				l.world.visits[key] = written
				l.world.notePhoto(key, v)
			})
			uncommitted.join(written)
		}
		if !commit || !w.Dirty() {
			return nil
		}
		return w.Commit(ctx, p.sign(), p.describe("Visits", ledger.Deed{Writes: uncommitted}))
	})
	if err == nil {
		l.world.locked(func() { maps.Copy(l.visits, made) })
	}
	return err
}

// bump commits an addition to the tally. With nothing uncommitted it does so just as any other laptop would on the same
// head, at any time. On another head the amount differs, so that no lost addition hides behind an equal one.
func (l *Laptop) bump() error {
	return l.edit("edit", func(ctx context.Context, p *process, w *repo.Work, uncommitted writes) (err error) {
		who := repo.Authorship{Author: "field", Time: time.Unix(0, 0).UTC()}
		n := 1 + int64(binary.BigEndian.Uint32(w.Head.Hash[:])>>8)
		message := bumpPrefix + number(n)
		written, err := change(ctx, w, func(e *edit) { e.write(tallyTable, 0, "n", ledger.Adds, n) })
		if err != nil {
			return err
		}
		l.world.locked(func() { l.world.deeds[message] = ledger.Deed{Writes: written} })
		if len(uncommitted) > 0 || l.world.Proved {
			uncommitted.join(written)
			who, message = p.sign(), p.describe("Visits", ledger.Deed{Writes: uncommitted})
		}
		if err := w.Commit(ctx, who, message); err != nil {
			return err
		}
		p.expect(func(*auditor) bool {
			isNew := !l.world.bumps[w.Head.Hash]
			l.world.bumps[w.Head.Hash] = true
			return isNew
		}, "made the same commit as another bump, so the two count once")
		return nil
	})
}

// Load commits a new table with this many rows.
func (l *Laptop) Load(rows int) error {
	return l.edit("edit", func(ctx context.Context, p *process, w *repo.Work, uncommitted writes) (err error) {
		name := fmt.Sprint(loadPrefix, l.newKey())
		if w.Data, err = addTable(ctx, w.Data, name, rows); err != nil {
			return err
		}
		uncommitted[placeOfLoad(name)] = ledger.Write{Value: must.Get(w.Data.Table(name)).Rows.Root().String(), Defines: true}
		return w.Commit(ctx, p.sign(), p.describe("Load", ledger.Deed{Writes: uncommitted}))
	})
}

// Switch moves the laptop's work to a new branch, which starts at the home's branch of that name if it has fetched one.
func (l *Laptop) Switch(branch string) error {
	err := l.edit("switch", func(ctx context.Context, p *process, w *repo.Work, _ writes) error {
		_, shared, err := p.sources(w, origin, func(name string) bool { return name == branch })
		start := w.Head
		if len(shared) > 0 {
			start = shared[0].Commit
		}
		return errors.Join(err, w.AddBranch(branch, start), w.Switch(ctx, branch))
	})
	if err == nil {
		l.branch = branch
	}
	return err
}

// Head returns the head of the laptop's branch, and checks its working set.
func (l *Laptop) Head() (head chunk.Hash) {
	_ = l.run("status", func(_ context.Context, p *process) error { // with an error there is no head
		w, err := p.repo.View()
		if err == nil {
			head = w.Head.Hash
			_, err = p.checkWork(w)
		}
		return err
	})
	return head
}

// Collect is the laptop's own cleanup.
func (l *Laptop) Collect() error {
	return l.run("local gc", func(ctx context.Context, p *process) error {
		_, err := p.repo.Store.Collect(ctx)
		return err
	})
}
