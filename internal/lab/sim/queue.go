package sim

import (
	"errors"
	"fmt"
	"strings"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/storage/chunk"
)

// queued is what the auditor has found in a sound entry.
type queued struct {
	files  []extent
	branch string
	tip    chunk.Hash
	// found is where its branch stood when it was queued.
	found chunk.Hash
	// isLarge says that no other sync waits for it.
	isLarge bool
}

// enterEntries checks that each entry of a laptop's needs nothing more from that laptop: its packs are on the host,
// and hold all that its commit adds to what is reachable there. A bad ticket's entry may be anything.
func (a *auditor) enterEntries(rec record) error {
	for _, e := range rec.entries {
		if a.queuedAt[e.request] > 0 || a.decided[e.request] {
			return fmt.Errorf("request %x was queued, though the log had it before", e.request)
		}
		a.queuedAt[e.request] = len(a.log)
		a.world.result.Counts["entries queued"]++
		owner := a.world.drawers[e.request]
		if owner == nil {
			continue
		}
		if owner.notSaved != nil {
			return fmt.Errorf("%s was queued, after it had said: %w", owner, owner.notSaved)
		}
		owner.landed = true
		work, err := a.readEntry(e)
		if err != nil {
			return fmt.Errorf("the entry of %s: %w", owner, err)
		}
		a.queue[e.request] = work
		if e.isLarge {
			a.world.result.Counts["large entries"]++
		}
		if e.isList {
			a.world.result.Counts["entries of several packs"]++
		}
	}
	return nil
}

func (a *auditor) readEntry(e entry) (work queued, err error) {
	packs := []extent{e.file}
	if e.isList {
		list, err := a.read(e.file)
		if err == nil {
			packs, err = readList(list)
		}
		if err != nil {
			return work, err
		}
		work.files = append(work.files, e.file)
	}
	work.files = append(work.files, packs...)
	own := &chunk.Memory{Under: a.reachable}
	var last chunk.Hash
	for _, file := range packs {
		pack, err := a.read(file)
		if err != nil {
			return work, err
		}
		for _, data := range must.Get(readPack(pack)) {
			if err := checkRefs(own, data); err != nil {
				return work, err
			}
			last = must.Get(own.Put(data))
		}
	}
	asked := must.Get(history.LoadRefs(own, last))
	work.branch = asked.Names()[0]
	work.tip = asked[work.branch]
	work.isLarge = e.isLarge && a == a.world.home.audit
	work.found = a.refs[work.branch]
	return work, nil
}

func checkRefs(store chunk.Reader, data []byte) error {
	_, refs, _, err := chunk.Split(data)
	for i := range refs.Len() {
		if h := refs.At(i); !h.IsZero() && !store.Has(h) {
			return fmt.Errorf("chunk %s is neither in its packs nor reachable", h.Short())
		}
	}
	return err
}

// dequeue checks that a sound entry leaves the queue only for a branch that holds its commit.
func (a *auditor) dequeue(by *process, v verdict) error {
	work, sound := a.queue[v.request]
	if !sound {
		if a.queuedAt[v.request] == 0 && a.world.drawers[v.request] != by {
			return fmt.Errorf("request %x was decided by another laptop, though it was never queued", v.request)
		}
		return nil
	}
	delete(a.queue, v.request)
	branch := work.branch
	switch v.outcome {
	case setAside:
		return fmt.Errorf("the sound entry of %s was set aside: %s", a.world.drawers[v.request], v.reason)
	case inReview:
		branch = v.branch
		whole := !a.descends(a.refs[work.branch], work.tip)
		a.reviewed[v.request] = whole
		a.wholeOn[v.branch] = a.wholeOn[v.branch] || whole
		if v.held == 0 {
			return fmt.Errorf("no rows of %s went to review", a.world.drawers[v.request])
		}
		if whole {
			if err := a.checkWaitsWhole(work); err != nil {
				return err
			}
		}
	}
	if !a.descends(a.refs[branch], work.tip) {
		return fmt.Errorf("the entry of %s left the queue, and %s lacks its commit", a.world.drawers[v.request], branch)
	}
	return nil
}

// isQueued reports whether a sound entry for this branch and commit is in the queue.
func (a *auditor) isQueued(branch string, tip chunk.Hash) bool {
	for _, work := range a.queue {
		if work.branch == branch && work.tip == tip {
			return true
		}
	}
	return false
}

// isBadEntry reports whether damage that a laptop has found is about an entry that came from a bad ticket.
func (a *auditor) isBadEntry(damage error) bool {
	var entry upkeep.DamagedEntry
	return errors.As(damage, &entry) && a.queuedAt[id(entry.Request)] > 0 && a.world.drawers[id(entry.Request)] == nil
}

// holdsSaved reports whether the host has a commit for a shared branch: in the queue, on that branch, or for review.
func (a *auditor) holdsSaved(branch string, tip chunk.Hash) bool {
	for ref := range a.held {
		if (ref == branch || strings.HasPrefix(ref, remote.ReviewPrefix)) && a.everHeld(ref, tip) {
			return true
		}
	}
	return a.isQueued(branch, tip)
}

// checkEarlierWork holds a sync that says it is up to date to the small entries that waited as it began. Each must have its
// verdict, and the head that it reports must have those that landed on its branch.
func (p *process) checkEarlierWork(began moment, head chunk.Hash) {
	for request, work := range began.queue {
		if work.isLarge {
			continue
		}
		p.expect(func(a *auditor) bool { return a.decided[request] }, "said up to date, while work that was saved before is not merged")
		p.expect(func(a *auditor) bool {
			elsewhere := work.branch != p.laptop.branch || a.reviewed[request] || a.deletedAt[work.branch] > began.generation
			return elsewhere || a.descends(head, work.tip)
		}, "said up to date, and lacks %s, which was saved before", work.tip.Short())
	}
}

// failSyncs makes the disk fail once for each of the laptop's running syncs, at its nth write from now.
func (l *Laptop) failSyncs(n int) {
	l.world.locked(func() {
		for _, p := range l.running {
			if p.verb == "sync" && !l.world.calm {
				p.fs.FailAt(n)
				l.world.note("disk faults set", p.dice)
			}
		}
	})
}

// Queued returns how many sound entries wait to be merged.
func (w *World) Queued() (n int) {
	w.locked(func() { n = len(w.home.audit.queue) })
	return n
}
