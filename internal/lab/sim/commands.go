package sim

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A moment is what the host held as a command began.
type moment struct {
	generation int
	refs       history.Refs
	queue      map[id]queued
}

// online is run for a command that needs the home.
func (l *Laptop) online(verb string, do func(context.Context, *process, *remote.Client, moment) error) error {
	return l.onlineWith(l.world.home, verb, do)
}

func (l *Laptop) onlineWith(to *host, verb string, do func(context.Context, *process, *remote.Client, moment) error) error {
	return l.run(verb, func(ctx context.Context, p *process) error {
		var began moment
		l.world.locked(func() {
			p.host = to
			began = moment{len(to.audit.log), maps.Clone(to.audit.refs), maps.Clone(to.audit.queue)}
		})
		h, err := p.connect(ctx)
		if err != nil {
			return err
		}
		return do(ctx, p, h, began)
	})
}

// Fetch checks that the laptop then has all that was saved before, and sees nothing that was not saved.
func (l *Laptop) Fetch() error {
	return l.online("fetch", func(ctx context.Context, p *process, h *remote.Client, began moment) error {
		if err := h.Fetch(ctx); err != nil {
			return err
		}
		return errors.Join(p.checkFetched(began), p.checkNames(ctx, checkNewNames))
	})
}

func (p *process) fetched() (history.Refs, error) {
	notes, err := p.repo.Metadata()
	if err != nil {
		return nil, err
	}
	return notes.RemoteBranches(p.host.name)
}

func (p *process) checkFetched(began moment) error {
	seen, err := p.fetched()
	if err != nil {
		return err
	}
	for ref, head := range seen {
		p.expect(func(a *auditor) bool { return a.everHeld(ref, head) }, "sees on %s a commit that was never there", ref)
	}
	for _, work := range began.queue {
		if work.isLarge && p.verb == "sync" {
			continue
		}
		p.expect(func(*auditor) bool { return p.repo.Store.Has(work.tip) }, "lacks %s, which was in the queue before it began", work.tip.Short())
	}
	for ref, head := range began.refs {
		if isHearsay(ref) {
			continue
		}
		p.expect(func(a *auditor) bool {
			branch := !strings.ContainsAny(ref, "~^") && a.deletedAt[ref] <= began.generation
			return p.repo.Store.Has(head) && (!branch || a.descends(seen[ref], head))
		}, "has not seen %s on %s, which was saved before it began", head.Short(), ref)
	}
	return nil
}

// Clone returns a laptop that has its database from the host.
func (w *World) Clone(name string) (*Laptop, error) {
	l := w.newLaptop(name, crashfs.New())
	return l, l.clone()
}

func (l *Laptop) clone() error {
	return l.online("clone", func(ctx context.Context, p *process, h *remote.Client, began moment) error {
		if err := addRemote(p.repo, origin); err != nil {
			return err
		}
		if err := h.Clone(ctx); err != nil {
			return err
		}
		return errors.Join(p.checkFetched(began), p.checkNames(ctx, audit.Begin))
	})
}

// Push pushes the laptop's head to a branch or, if ref starts with "~", to a tag.
func (l *Laptop) Push(ref string) error {
	return l.online("push", func(ctx context.Context, p *process, h *remote.Client, _ moment) error {
		if err := p.joinBeforeSending(ctx); err != nil {
			return err
		}
		w, err := p.repo.View()
		if err != nil {
			return err
		}
		h.Admit = func(ctx context.Context, refs history.Refs, _ []format.Move) error {
			if ref != repo.MainBranch {
				return nil
			}
			shared, err := p.repo.Graph.Load(refs[ref])
			if err != nil {
				return err
			}
			if held, err := isHeld(ctx, w, shared); held || err != nil {
				return cmp.Or(err, errHeld)
			}
			return nil
		}
		push := h.Push
		if strings.HasPrefix(ref, "~") {
			push = h.PushTag
		}
		shipping := p.beginShipping()
		moved, err := push(ctx, strings.TrimPrefix(ref, "~"), w.Head)
		if err == nil {
			p.expect(func(a *auditor) bool { return a.everHeld(ref, w.Head.Hash) }, "said saved, and %s never held its commit", ref)
			p.expect(func(*auditor) bool { return moved == p.landed }, "said that it moved %s: %v, and the log says otherwise", ref, moved)
			return shipping.send(ctx, h, w.Head.Hash)
		}
		return p.answered(err)
	})
}

var errHeld = errors.New("a sync would hold it")

// isHeld reports whether the command would refuse to push the laptop's head, as it does before it asks the host.
func isHeld(ctx context.Context, w *repo.Work, shared *history.Commit) (bool, error) {
	if takesBack, err := w.Repo.TakesBack(ctx, shared, w.Head); takesBack || err != nil {
		return takesBack, err
	}
	breaches, err := w.Breaches(ctx, shared, w.Head)
	return len(breaches) > 0, err
}

// Delete deletes a branch on the host.
func (l *Laptop) Delete(branch string) error {
	return l.online("delete", func(ctx context.Context, p *process, h *remote.Client, _ moment) error {
		seen, err := p.fetched()
		if err != nil {
			return err
		}
		l.world.locked(func() { p.deleting = move{branch, seen[branch]} })
		moved, err := h.Delete(ctx, branch)
		if err == nil {
			p.expect(func(*auditor) bool { return moved == p.landed }, "said that it deleted %s: %v, and the log says otherwise", branch, moved)
		}
		return p.answered(err)
	})
}

// Synced is a sync's report, and how long it took.
type Synced struct {
	land.Report
	// Saved is zero if the work was not reported as saved.
	Saved, Merged, UpToDate, Took time.Duration
	Led                           bool
}

// Sync syncs the laptop's branch.
func (l *Laptop) Sync() (Synced, error) {
	if l.ClosesWhenSaved {
		return l.sync(l.world.home, l.Kill)
	}
	return l.sync(l.world.home, func() {})
}

// sync settles on the laptop any clash with a side branch, and then goes on.
func (l *Laptop) sync(to *host, saved func()) (Synced, error) {
	for {
		s, err := l.syncOnce(to, saved)
		if !errors.Is(err, land.ErrClashes) {
			return s, err
		}
		if err := l.mergeFrom(to.name, func(branch string) bool { return branch == l.branch }); err != nil {
			return s, err
		}
	}
}

func (l *Laptop) syncOnce(to *host, saved func()) (s Synced, err error) {
	start := time.Now()
	err = l.onlineWith(to, "sync", func(ctx context.Context, p *process, h *remote.Client, began moment) error {
		if err := p.joinBeforeSending(ctx); err != nil {
			return err
		}
		carrying, shipping := p.beginCarrying(), p.beginShipping()
		report, err := land.Sync(ctx, h, land.Options{
			Who:        p.sign(),
			Hurried:    l.world.Photos && p.dice.with("hurried")%2 == 0,
			Lands:      l.Lands,
			Understudy: p.understudy(),
			Leading:    func() { s.Led = true },
			Saved: func(r land.Report) {
				p.expect(func(a *auditor) bool {
					s.Report, s.Saved = r, time.Since(start)
					return a.holdsSaved(l.branch, r.Commit)
				}, "said saved, and the host lacks its commit")
				carrying.checkSaved(r.Commit)
				h.Options.Trace("saved in %v", s.Saved)
				saved()
			},
			Merged: func(r land.Report) {
				l.world.locked(func() {
					if !p.fs.Crashed() {
						s.Report, s.Merged = r, time.Since(start)
					}
				})
				p.checkOutcome(began, r)
			},
			UpToDate: func(r land.Report) {
				s.UpToDate = time.Since(start)
				l.world.locked(func() { p.upToDate = true })
				p.checkEarlierWork(began, r.Head)
			},
		})
		if errors.Is(err, land.ErrClashes) { // others' work may have been carried first
			p.expect(func(*auditor) bool { return l.branch != repo.MainBranch }, "brought a clash with main to the laptop")
			return err
		}
		if err != nil {
			return p.answered(err)
		}
		s.Report = report
		p.expect(func(*auditor) bool { p.refuseDamage(report.Behind); return s.Saved > 0 }, "never said that its work was saved")
		if report.Behind != nil {
			return shipping.send(ctx, h, report.Commit)
		}
		p.expect(func(*auditor) bool { return s.Merged > 0 }, "said up to date, and never that its work was merged")
		p.checkEarlierWork(began, report.Head)
		p.expect(func(a *auditor) bool {
			own := queued{branch: l.branch, tip: report.Commit, found: began.refs[l.branch]}
			return !report.WaitsWhole || a.wholeOn[report.ReviewBranch] || a.checkWaitsWhole(own) == nil
		}, "said that its work waits whole, and it had no cause to")
		carrying.noteUpToDate()
		if !report.WaitsWhole {
			err = p.checkUpToDate(began, report.Commit)
		}
		if err = errors.Join(err, p.checkFetched(began), p.checkNames(ctx, checkNewNames)); err == nil {
			err = shipping.send(ctx, h, report.Commit)
		}
		if err == nil {
			err = shipping.carry(ctx, h)
		}
		return err
	})
	s.Took = time.Since(start)
	return s, err
}

// checkOutcome checks where a sync says that its work is. What waits may be an earlier tip of its own, from the stick,
// or one that the host had not merged as the sync began.
func (p *process) checkOutcome(began moment, r land.Report) {
	ref := p.laptop.branch
	if r.Outcome == land.InReview {
		ref = r.ReviewBranch
	}
	p.expect(func(a *auditor) bool {
		waitsEarlier := func(c land.Carried) bool { return c.ReviewBranch == ref && a.everHeld(ref, c.Tip.Hash) }
		isEarlier := slices.ContainsFunc(r.Carried, waitsEarlier) || a.heldFirstTry(ref, began.refs[p.laptop.branch], r.Commit)
		return a.everHeld(ref, r.Commit) || isEarlier && a.everHeld(p.laptop.branch, r.Commit)
	}, "said %s, and %s never held its commit", r.Outcome, ref)
}

// heldFirstTry reports whether a review branch has held a commit on a tip's own line, which a shared head lacks.
func (a *auditor) heldFirstTry(ref string, shared, tip chunk.Hash) bool {
	for c := must.Get(a.graph.Load(tip)); len(c.Parents) > 0 && !a.descends(shared, c.Hash); c = must.Get(a.graph.Load(c.Parents[0])) {
		if a.everHeld(ref, c.Hash) {
			return true
		}
	}
	return false
}

func (p *process) checkUpToDate(began moment, own chunk.Hash) error {
	w, err := p.repo.View()
	if err != nil {
		return err
	}
	for _, h := range []chunk.Hash{own, began.refs[w.Branch]} {
		held := h.IsZero()
		if c, err := p.repo.Graph.Load(h); err == nil {
			if held, err = p.repo.Graph.IsAncestor(c, w.Head); err != nil {
				return err
			}
		}
		p.expect(func(a *auditor) bool { return held || h != own && a.deletedAt[w.Branch] > began.generation }, "said up to date, and lacks %s", h.Short())
	}
	return nil
}

// Clean cleans the host, with no grace. One time in four it writes a snapshot.
func (l *Laptop) Clean() (cleaned upkeep.Cleaned, err error) {
	err = l.online("gc", func(ctx context.Context, p *process, h *remote.Client, _ moment) (err error) {
		cleaned, err = upkeep.Clean(ctx, h, upkeep.CleanOptions{Snapshot: p.dice.with("snapshot")%4 == 0})
		l.world.locked(func() { l.world.result.Counts["files cleaned"] += cleaned.Removed.Files })
		return err
	})
	return cleaned, err
}

// Verify has the laptop verify the host, which must be sound.
func (l *Laptop) Verify() error {
	return l.online("verify", func(ctx context.Context, p *process, h *remote.Client, _ moment) error {
		found, err := upkeep.Verify(ctx, h, false)
		for _, damage := range found.Damage {
			p.expect(func(a *auditor) bool { return a.isBadEntry(damage) || a.isSpoiltJoined(damage) }, "found damage: %v", damage)
		}
		if err == nil && l.world.Photos {
			var files ship.Verified
			files, err = ship.Verify(ctx, h, ship.VerifyOptions{})
			p.expect(func(*auditor) bool { return len(files.Damage) == 0 }, "found damage: %v", files.Damage)
		}
		return err
	})
}
