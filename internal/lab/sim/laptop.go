package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Laptop is a disk with a database, and a link. Each method is one command, in a process of its own, and several
// may run at once. The exported fields are read as a command starts, or as it makes a request.
type Laptop struct {
	Name string
	Link Link
	// Timeout, if set, limits each command.
	Timeout time.Duration
	// ClosesWhenSaved has it switched off the moment that a sync says so.
	ClosesWhenSaved bool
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

	// The world's lock guards the rest.
	disk                           *crashfs.FS
	running                        []*process
	commands, crashAt              int
	keys                           int64
	upFree, downFree, offlineUntil time.Time
	// carried adds up the time that the link has been at work, both ways.
	carried time.Duration
	// visits are those that it has reported as stored.
	visits map[int64]bool
}

func (w *World) newLaptop(name string, disk *crashfs.FS) *Laptop {
	l := &Laptop{Name: name, Link: Field, world: w, branch: repo.MainBranch, disk: disk, visits: map[int64]bool{}}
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
		tables := firstTables(ctx, r.Env.Empty(), w.Sites)
		if w.HoldBacklog {
			tables = must.Get(rules.Set(ctx, tables, rules.Hold, "backlog"))
		}
		head := must.Get(r.Graph.Write(ctx, history.Draft{Parents: []*history.Commit{first}, Data: tables, Time: now}))
		return errors.Join(addOrigin(r), r.Begin(ctx, head))
	}))
	return l
}

func addOrigin(r *repo.Repo) error {
	return r.ChangeMetadata(func(n *repo.Metadata) error {
		if _, ok := n.Remotes[origin]; !ok {
			n.Remotes[origin] = repo.Remote{}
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
	l.world.Check(c.edit("restore", func(ctx context.Context, _ *process, w *repo.Work) error { return w.MoveTo(ctx, w.Head) }))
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

// edit is run for a command that changes the working set. It first checks that no stored work has gone.
func (l *Laptop) edit(verb string, change func(context.Context, *process, *repo.Work) error) error {
	return l.run(verb, func(ctx context.Context, p *process) error { return p.edit(ctx, change) })
}

func (p *process) edit(ctx context.Context, change func(context.Context, *process, *repo.Work) error) error {
	return p.repo.Edit(ctx, func(w *repo.Work) error {
		p.checkWork(w)
		return change(ctx, p, w)
	})
}

func (p *process) checkWork(w *repo.Work) {
	var got *contents
	held, err := p.held(w)
	if err == nil {
		got, err = readChecked(w.Data, held)
	}
	p.expect(func(*auditor) bool { return err == nil }, "found in its working set: %v", err)
	if err == nil {
		p.expect(func(*auditor) bool { return got.lacks(p.laptop.visits) == 0 }, "has lost a visit that it had stored")
	}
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
	err := l.edit("edit", func(ctx context.Context, p *process, w *repo.Work) error {
		if err := p.visit(ctx, w, visits, made); err != nil {
			return err
		}
		if !commit || !w.Dirty() {
			return nil
		}
		return w.Commit(ctx, p.sign(), "Visits")
	})
	if err == nil {
		l.world.locked(func() { maps.Copy(l.visits, made) })
	}
	return err
}

// visit makes visits in the working set, and adds their keys to made.
func (p *process) visit(ctx context.Context, w *repo.Work, visits []Visit, made map[int64]bool) error {
	before, err := p.readVisits(w)
	if err != nil {
		return err
	}
	editor := w.Data.Edit()
	for _, v := range visits {
		key := p.laptop.newKey()
		made[key] = true
		if err := v.apply(editor, key, before.unseen[v.Site]); err != nil {
			return err
		}
		if err := noteAddition(ctx, w, "sites", v.Site, v.Count); err != nil {
			return err
		}
		if v.SetStatus {
			before.unseen[v.Site] = []int64{key}
		}
	}
	w.Data, err = editor.Snapshot(ctx)
	return err
}

func (p *process) readVisits(w *repo.Work) (*contents, error) {
	held, err := p.held(w)
	if err != nil {
		return nil, err
	}
	return readVisits(w.Data, held)
}

// noteAddition records that an amount was added to the count in a row, which is the table's second column.
func noteAddition(ctx context.Context, w *repo.Work, name string, key, amount int64) error {
	return w.NoteAddition(ctx, w.Data.Catalog.Table(name), 1, value.AppendKey(nil, value.Int(key)), amount)
}

// bump commits one more on the tally, just as any other laptop would at any time.
func (l *Laptop) bump() error {
	return l.edit("edit", func(ctx context.Context, _ *process, w *repo.Work) error {
		editor := w.Data.Edit()
		err := edit(editor, "tally", 0, func(row []value.Value) { row[1] = value.Int(row[1].Int() + 1) })
		if err != nil {
			return err
		}
		if w.Data, err = editor.Snapshot(ctx); err != nil {
			return err
		}
		if err := noteAddition(ctx, w, "tally", 0, 1); err != nil {
			return err
		}
		anybody := repo.Authorship{Author: "field", Time: time.Unix(0, 0).UTC()}
		if err := w.Commit(ctx, anybody, "One more"); err != nil {
			return err
		}
		l.world.locked(func() { l.world.bumps[w.Head.Hash]++ })
		return nil
	})
}

// Load commits a new table with this many rows.
func (l *Laptop) Load(rows int) error {
	return l.edit("edit", func(ctx context.Context, p *process, w *repo.Work) (err error) {
		if w.Data, err = addTable(ctx, w.Data, fmt.Sprint("load", l.newKey()), rows); err != nil {
			return err
		}
		return w.Commit(ctx, p.sign(), "Load")
	})
}

// Switch moves the laptop's work to a new branch.
func (l *Laptop) Switch(branch string) error {
	err := l.edit("switch", func(ctx context.Context, _ *process, w *repo.Work) error {
		return errors.Join(w.AddBranch(branch, w.Head), w.Switch(ctx, branch))
	})
	if err == nil {
		l.branch = branch
	}
	return err
}

// Merge merges the host's branches, as last fetched, for which wanted is true. It settles each clash with a new visit.
func (l *Laptop) Merge(wanted func(branch string) bool) error {
	return l.edit("merge", func(ctx context.Context, p *process, w *repo.Work) error {
		sources, err := p.sources(w, wanted)
		if err != nil || len(sources) == 0 {
			return err
		}
		branches, err := w.Metadata.RemoteBranches(origin)
		if err != nil {
			return err
		}
		outcome, err := w.MergeShared(ctx, sources, branches, p.sign(), "Merge by hand")
		if err != nil || outcome.Conflicts == 0 {
			return err
		}
		err = w.Commit(ctx, p.sign(), "Too soon")
		p.expect(func(*auditor) bool { return errors.Is(err, repo.ErrConflicts) }, "committed with conflict rows: %v", err)
		if err := p.settle(ctx, w); err != nil {
			return err
		}
		return w.Commit(ctx, p.sign(), "Settled")
	})
}

// sources returns the host's branches, as last fetched, for which wanted is true.
func (p *process) sources(w *repo.Work, wanted func(branch string) bool) ([]repo.Source, error) {
	branches, err := w.Metadata.RemoteBranches(origin)
	if err != nil {
		return nil, err
	}
	var sources []repo.Source
	for _, name := range branches.Names() {
		if !wanted(name) {
			continue
		}
		commit, err := p.repo.Graph.Load(branches[name])
		if err != nil {
			return nil, err
		}
		sources = append(sources, repo.Source{Name: name, Commit: commit})
	}
	return sources, nil
}

// settle resolves the open merge, and sets anew each status that has been set twice.
func (p *process) settle(ctx context.Context, w *repo.Work) error {
	open, err := w.OpenMerge(ctx)
	if err != nil {
		return err
	}
	var ids [][]byte
	for row, err := range open.Rows(w.Data.Catalog, "", nil) {
		if err != nil {
			return err
		}
		ids = append(ids, slices.Clone(row.ID))
	}
	e := w.Data.Edit()
	for _, id := range ids {
		if e, err = open.Settle(ctx, e, id, conflict.Answer{Take: merge.Ours.String()}); err != nil {
			return err
		}
	}
	if e, err = open.Finish(ctx, e); err != nil {
		return err
	}
	if w.Data, err = p.setAnew(ctx, e, w); err == nil {
		w.Merge, err = open.Save(ctx)
	}
	return err
}

func (p *process) setAnew(ctx context.Context, e *table.Editor, w *repo.Work) (table.Snapshot, error) {
	merged := w.Data
	got, err := p.readVisits(w)
	if err != nil {
		return merged, err
	}
	for _, site := range slices.Sorted(maps.Keys(got.unseen)) {
		if err := (Visit{Site: site, SetStatus: true}).apply(e, p.laptop.newKey(), got.unseen[site]); err != nil {
			return merged, err
		}
	}
	return e.Snapshot(ctx)
}

// Head returns the head of the laptop's branch, and checks its working set.
func (l *Laptop) Head() (head chunk.Hash) {
	_ = l.run("status", func(_ context.Context, p *process) error { // with an error there is no head
		w, err := p.repo.View()
		if err == nil {
			p.checkWork(w)
			head = w.Head.Hash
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
