package sim

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// north is the second shared branch.
const north = "north"

// isHearsay reports whether a ref is a carrier's note of what a laptop had last heard from home, which promises nothing.
func isHearsay(ref string) bool { return strings.HasPrefix(ref, "^home/") }

// reach makes a chunk and all that it refers to reachable. It appends the commits among that, each after its parents.
func (a *auditor) reach(h chunk.Hash, packed map[chunk.Hash][]byte, commits *[]*history.Commit) error {
	if h.IsZero() || a.reachable.Has(h) {
		return nil
	}
	kind, refs, _, err := chunk.Split(packed[h])
	if err != nil {
		return fmt.Errorf("chunk %s is neither in the record's packs nor reachable", h.Short())
	}
	for i := range refs.Len() {
		if err := a.reach(refs.At(i), packed, commits); err != nil {
			return err
		}
	}
	must.Get(a.reachable.Put(packed[h]))
	a.reachedAt[h] = len(a.log)
	if kind.IsCommit() {
		*commits = append(*commits, must.Get(a.graph.Load(h)))
	}
	return nil
}

func (a *auditor) enterMoves(by *process, rec record) error {
	packed, err := a.unpack(rec)
	if err != nil {
		return err
	}
	var fresh []*history.Commit
	before := map[string]chunk.Hash{}
	for _, m := range rec.moves {
		if err := a.reach(m.head, packed, &fresh); err != nil {
			return err
		}
		before[m.ref] = a.refs[m.ref]
		a.move(m)
	}
	if err := a.enterCommits(rec.moves, fresh); err != nil {
		return err
	}
	for _, m := range rec.moves {
		if old := before[m.ref]; !old.IsZero() && !isHearsay(m.ref) {
			if err := a.checkMove(by, m, old); err != nil {
				return err
			}
		}
	}
	return a.checkSurvey(before)
}

func (a *auditor) move(m move) {
	if m.head.IsZero() {
		a.deletedAt[m.ref] = len(a.log)
		delete(a.refs, m.ref)
		return
	}
	a.refs[m.ref] = m.head
	if a.held[m.ref] == nil {
		a.held[m.ref] = a.graph.Ancestry()
	}
	head := must.Get(a.graph.Load(m.head))
	a.held[m.ref].Add(head)
	if remote.IsReview(m.ref) {
		a.waited = append(a.waited, head)
	}
}

// enterCommits adds a record's commits to the ledger, and checks their tables. Main's come first, since only it may
// bring a new split.
func (a *auditor) enterCommits(moves []move, fresh []*history.Commit) error {
	for _, m := range append([]move{{repo.MainBranch, a.refs[repo.MainBranch]}}, moves...) {
		if m.head.IsZero() {
			continue
		}
		a.moving = m.ref
		if err := a.world.enter(a.graph, must.Get(a.graph.Load(m.head)), nil); err != nil {
			return err
		}
	}
	if a.world.Large {
		return nil
	}
	return a.checkCommits(fresh)
}

// checkMove checks that a ref which was at old lost nothing.
func (a *auditor) checkMove(by *process, m move, old chunk.Hash) error {
	folder, _ := path.Split(m.ref)
	shared, review := strings.CutPrefix(folder, remote.ReviewPrefix)
	if shared = strings.TrimSuffix(shared, "/"); shared == "" {
		shared = repo.MainBranch
	}
	switch {
	case strings.HasPrefix(m.ref, "~"):
		return fmt.Errorf("tag %s was moved", m.ref)
	case !m.head.IsZero():
		if !a.descends(m.head, old) {
			return fmt.Errorf("%s moved from %s to %s, which is no fast-forward", m.ref, old.Short(), m.head.Short())
		}
	case m.ref == repo.MainBranch:
		return fmt.Errorf("%s was deleted", m.ref)
	case review && a.isReplacedJoin(old):
	case review:
		if !a.descends(a.refs[shared], old) && (by.deleting != move{m.ref, old} || !a.descends(a.refs[repo.MainBranch], old)) {
			return fmt.Errorf("%s was removed with work that %s lacks", m.ref, shared)
		}
	case by.deleting != move{m.ref, old}:
		return fmt.Errorf("%s was deleted at %s, a head that its deleter never saw", m.ref, old.Short())
	default:
		for head := range maps.Values(a.refs) {
			if a.descends(head, old) {
				return nil
			}
		}
		return fmt.Errorf("the commits of the deleted %s are out of reach", m.ref)
	}
	return nil
}

// isReplacedJoin reports whether a review branch's head is a lander's join, and waits on another branch now.
func (a *auditor) isReplacedJoin(head chunk.Hash) bool {
	hasIt := func(name string) bool { return a.descends(a.refs[name], head) }
	return len(must.Get(a.graph.Load(head)).Fields.Tagged(history.TagJoined)) > 0 && slices.ContainsFunc(remote.Reviews(a.refs, repo.MainBranch), hasIt)
}

// checkSurvey checks what only the home promises, given where the refs that have just moved were before.
func (a *auditor) checkSurvey(before map[string]chunk.Hash) error {
	if a.host != a.world.home {
		return nil
	}
	book := a.world.ledger
	head := a.refs[repo.MainBranch].String()
	if old := before[repo.MainBranch]; !old.IsZero() {
		book.CheckGuarded(repo.MainBranch, old.String(), head)
		book.CheckKept(old.String(), head)
	}
	for _, split := range book.OpenSplits(head) {
		if !a.waits(split) {
			return fmt.Errorf("no review branch has the rows that %.12s holds back", split.First)
		}
	}
	return a.world.ledgersFault()
}

func (a *auditor) waits(split ledger.Split) bool {
	return slices.ContainsFunc(remote.Reviews(a.refs, repo.MainBranch), func(name string) bool {
		return a.world.ledger.Descends(a.refs[name].String(), split.Second)
	})
}

// checkWaitsWhole checks that an entry, none of which has landed, had cause for that.
func (a *auditor) checkWaitsWhole(work queued) error {
	a.world.result.Counts["syncs that wait whole on "+a.host.name+"/"+work.branch]++
	if work.branch != repo.MainBranch {
		return fmt.Errorf("%s waits for the side branch %s", work.tip.Short(), work.branch)
	}
	atHome := a.host == a.world.home
	branch := ledger.Branch{Guarded: atHome, Splits: atHome && !a.world.HoldBacklog}
	if atHome && a.world.Rules && (a.takesInOthersReview(work) || a.mergesWaitingWorkFromNorth(work) || a.overrulesWaiting(work)) {
		return nil
	}
	if !a.world.ledger.MayWaitWhole(work.tip.String(), branch, work.found.String(), a.refs[work.branch].String()) {
		return fmt.Errorf("all of %s waits for %s/%s, and had no cause to", work.tip.Short(), a.host.name, work.branch)
	}
	return nil
}

// takesInOthersReview reports whether a member's work goes on from a review branch of somebody else's, which its branch
// lacked. The program refuses such a merge, but the laptops here make it. It is then for a curator to let through.
func (a *auditor) takesInOthersReview(work queued) bool {
	author := must.Get(a.graph.Load(work.tip)).Author
	return slices.ContainsFunc(a.waited, func(head *history.Commit) bool {
		takesIn := a.descends(work.tip, head.Hash) && !a.descends(work.found, head.Hash)
		return takesIn && (head.Author != author || a.isOutOfItsAuthorsHands(work, head))
	})
}

// isOutOfItsAuthorsHands reports whether some work has, after a review branch's head, another's commit or an answer for
// held rows. Those may have come by a side branch.
func (a *auditor) isOutOfItsAuthorsHands(work queued, head *history.Commit) bool {
	commits := must.Get(a.graph.Ancestry(head).Missing(must.Get(a.graph.Load(work.tip))))
	return slices.ContainsFunc(commits, func(c *history.Commit) bool {
		isOthers := c.Author != head.Author && !c.IsLanders()
		return (isOthers || head.WaitsForReview() && !c.Resolutions.IsZero()) && a.descends(c.Hash, head.Hash)
	})
}

// mergesWaitingWorkFromNorth excuses G60, which is open: a sync waits if it merges by name, or answers for, a commit on
// north whose author has it in a sync that waits whole. merge-of-side-branch-waits-beside-a-colleagues always shows that.
// An author is known by her address, which the curators here share.
func (a *auditor) mergesWaitingWorkFromNorth(work queued) bool {
	found := a.graph.Ancestry(must.Get(a.graph.Load(work.found)))
	commits := must.Get(found.Missing(must.Get(a.graph.Load(work.tip))))
	return slices.ContainsFunc(commits, func(c *history.Commit) bool {
		waitsIn := func(head *history.Commit) bool {
			return history.AddressOf(head.Author) == history.AddressOf(c.Author) && !head.WaitsForReview() && a.descends(head.Hash, c.Hash)
		}
		isMergedBy := func(merge *history.Commit) bool {
			return merge.Author != c.Author && (merge.IsChosen() || !merge.Resolutions.IsZero()) && a.descends(merge.Hash, c.Hash)
		}
		return a.everHeld(north, c.Hash) && slices.ContainsFunc(a.waited, waitsIn) && slices.ContainsFunc(commits, isMergedBy)
	})
}

// overrulesWaiting reports whether a member's answer drops part of a colleague's sync that waits whole. She may have had it
// from the stick, without the head of its review branch.
func (a *auditor) overrulesWaiting(work queued) bool {
	return slices.ContainsFunc(a.waited, func(head *history.Commit) bool {
		return a.world.ledger.OverrulesWaiting(work.tip.String(), head.Hash.String(), head.Author, work.found.String(), a.refs[north].String())
	})
}
