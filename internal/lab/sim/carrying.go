package sim

import (
	"context"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// joinCrew gives the laptop the stick as a second remote.
func (l *Laptop) joinCrew() error {
	l.inCrew = true
	if l.world.Encrypted { // its folder was copied, and has no key yet
		l.world.Check(l.withoutFaults(l.Fetch))
	}
	return l.run("remote add", func(_ context.Context, p *process) error { return addRemote(p.repo, l.world.stick.name) })
}

// syncStick syncs the laptop's branch with the stick.
func (l *Laptop) syncStick() (Synced, error) { return l.sync(l.world.stick, func() {}) }

// A carrying holds one sync to the promise of a carrier: whoever has synced with the stick takes home all that was
// saved on it by then.
type carrying struct {
	*process
	// due is what the stick had been given when the sync began or, for a sync with the home, what the laptop had of that.
	due []queued
	// refs are the host's when the sync began.
	refs history.Refs
}

func (p *process) beginCarrying() (c carrying) {
	c.process = p
	p.world.locked(func() {
		c.due = slices.Clone(p.laptop.toCarry)
		c.refs = maps.Clone(p.host.audit.refs)
		if p.host == p.world.stick {
			c.due = slices.Clone(p.world.onStick)
		}
	})
	return c
}

// checkSaved is called once the sync has said that its commit is saved.
func (c carrying) checkSaved(tip chunk.Hash) {
	if c.host == c.world.stick {
		if commit, err := c.repo.Graph.Load(tip); err == nil && !commit.IsLanders() { // which is nobody's work
			c.world.locked(func() { c.world.onStick = append(c.world.onStick, queued{branch: c.laptop.branch, tip: tip}) })
		}
		return
	}
	for _, work := range c.due {
		if c.goesOnFrom(work, tip) {
			continue
		}
		c.expect(func(a *auditor) bool {
			c.world.result.Counts["tips that were due at home"]++
			wasGone := c.refs[work.branch].IsZero() || a.deletedAt[work.branch] > 0
			return a.holdsSaved(work.branch, work.tip) || a.hasRescued(work) || c.isQueuedInAnswer(a, work) || wasGone && a.reachable.Has(work.tip)
		}, "said saved, and the home lacks %s, which it had from the stick", work.tip.Short())
	}
}

// hasRescued reports whether work for a side branch has been on a branch of its own, as it is if it clashes there.
func (a *auditor) hasRescued(work queued) bool {
	for ref := range a.held {
		if work.branch != repo.MainBranch && remote.IsRescued(ref) && a.everHeld(ref, work.tip) {
			return true
		}
	}
	return false
}

// isQueuedInAnswer reports whether a member has settled a merge of some work, in an entry of the queue. Where curators are
// named, such work goes home inside that answer.
func (c carrying) isQueuedInAnswer(a *auditor, work queued) bool {
	g := c.repo.Graph
	isAnswer := func(merge *history.Commit) bool {
		deed := c.world.deeds[merge.Message]
		found, _ := g.Ancestry(merge).Find(work.tip) // after an error the work is asked for by itself
		return len(deed.Answers) > 0 && !deed.Curator && found != nil
	}
	for _, entry := range a.queue {
		if tip, err := g.Load(entry.tip); err == nil && entry.branch == work.branch && c.world.Rules {
			if commits, _ := g.Ancestry().Missing(tip); slices.ContainsFunc(commits, isAnswer) {
				return true
			}
		}
	}
	return false
}

// goesOnFrom reports whether a tip has earlier work of its own author's, which then needs no entry of its own.
// Everybody signs a bump alike.
func (c carrying) goesOnFrom(work queued, tip chunk.Hash) bool {
	early, err := c.repo.Graph.Load(work.tip)
	if err != nil || work.branch != c.laptop.branch || early.Author != c.sign().Author && !strings.HasPrefix(early.Message, bumpPrefix) {
		return false
	}
	own, err := c.repo.Graph.Load(tip)
	has := false
	if err == nil {
		has, _ = c.repo.Graph.IsAncestor(early, own) // after an error the work is asked for by itself
	}
	return has
}

// noteUpToDate is called once the sync has got all that it could.
func (c carrying) noteUpToDate() {
	c.world.locked(func() {
		if c.host == c.world.stick && !c.fs.Crashed() {
			c.laptop.toCarry = c.due
		}
	})
}
