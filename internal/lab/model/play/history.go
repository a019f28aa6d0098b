package play

import (
	"maps"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// The names of the hosts and of the shared branches.
const (
	home       = tabletrail.Origin
	stick      = "stick"
	mainBranch = "main"
	labBranch  = "lab"
)

// history ties the product's commits to the model's events. It asks the product only which commits are among
// another's ancestors, and what their tables hold. Commits that the product makes by itself are no events.
type history struct {
	events map[tabletrail.Hash]model.Events
	// plain has the commits that people made and that merge nothing, oldest first, and merges those that they merged or pulled.
	plain, merges []tabletrail.Hash
	holds         []*hold
	// shared has the last known head of each shared branch, by "remote/branch".
	shared map[string]tabletrail.Hash

	ancestors map[tabletrail.Hash]map[tabletrail.Hash]bool
	versions  map[tabletrail.Hash]tables
}

func newHistory() history {
	return history{
		events:    map[tabletrail.Hash]model.Events{},
		shared:    map[string]tabletrail.Hash{},
		ancestors: map[tabletrail.Hash]map[tabletrail.Hash]bool{},
		versions:  map[tabletrail.Hash]tables{},
	}
}

// A hold is a head that a review branch has had.
type hold struct {
	// branch is the one that it waits for, as "remote/branch".
	branch string
	head   tabletrail.Hash
	// since is the shared branch's head just after it was made.
	since tabletrail.Hash
	// closers are the commits that have taken its place. It is open until it leaves its host.
	closers []tabletrail.Hash
	open    bool
	// whole says that it is no part of a split.
	whole bool
	model.Waiting
}

// ancestry returns a commit with all its ancestors.
func (l *laptop) ancestry(commit tabletrail.Hash) map[tabletrail.Hash]bool {
	if l.ancestors[commit] == nil && commit != "" {
		all := map[tabletrail.Hash]bool{}
		for c, err := range l.state().Log(l.ctx, commit.String()) {
			must.Do(err)
			all[c.Hash] = true
		}
		l.ancestors[commit] = all
	}
	return l.ancestors[commit]
}

func (l *laptop) seen(commit tabletrail.Hash) (seen model.Events) {
	for c := range l.ancestry(commit) {
		seen |= l.events[c]
	}
	return seen
}

func (l *laptop) tablesAt(commit tabletrail.Hash) tables {
	if _, ok := l.versions[commit]; !ok {
		l.versions[commit] = readTables(l.ctx, must.Get(l.state().At(l.ctx, commit.String())), l.referred)
	}
	return l.versions[commit]
}

func (l *laptop) branchAt(commit tabletrail.Hash) model.Branch {
	return model.Branch{Seen: l.seen(commit), Tables: l.tablesAt(commit).Version}
}

// unmerged returns the holds whose outcome a commit doesn't have.
func (l *laptop) unmerged(commit tabletrail.Hash) []*hold {
	has := func(c tabletrail.Hash) bool { return l.ancestry(commit)[c] }
	return slices.DeleteFunc(slices.Clone(l.holds), func(h *hold) bool { return has(h.head) || slices.ContainsFunc(h.closers, has) })
}

func (l *laptop) viewpoint(commit tabletrail.Hash) model.Viewpoint {
	return l.viewpointWith(commit, l.unmerged(commit))
}

func (l *laptop) viewpointWith(commit tabletrail.Hash, holds []*hold) model.Viewpoint {
	at := model.Viewpoint{Seen: l.seen(commit)}
	for _, h := range holds {
		waiting := h.Waiting
		waiting.Heard = l.ancestry(commit)[h.since]
		for _, merged := range l.holds {
			if h.whole && l.ancestry(commit)[merged.head] { // nothing was put back of what this commit has by that other way
				waiting.Work &^= merged.Work
			}
		}
		at.Waiting = append(at.Waiting, waiting)
	}
	return at
}

// check holds a commit's tables against the model.
func (l *laptop) check(commit tabletrail.Hash, at model.Viewpoint, where string) {
	got := l.tablesAt(commit)
	l.require(l.model.Faults(at, got.Version), where, got)
	l.checkTallies(at, got, where)
	l.checkEntries(at, got, where)
	l.checkIDs(got, where)
}

func (l *laptop) checkHead() { l.check(l.head(), l.viewpoint(l.head()), "on the laptop") }

// observe learns what has become of the shared branches of a host, which this laptop has just fetched, and checks them.
// A sync of one can carry work to the other.
func (l *laptop) observe(remote string) {
	heads := must.Get(l.state().RemoteBranches(remote))
	var waiting []tabletrail.Hash
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		if strings.HasPrefix(name, "review/") {
			waiting = append(waiting, heads[name])
		}
	}
	l.observeBranch(remote+"/"+mainBranch, heads[mainBranch], waiting)
	l.observeBranch(remote+"/"+labBranch, heads[labBranch], nil)
}

// observeBranch lets main at home lack only what a review branch there still has.
func (l *laptop) observeBranch(name string, head tabletrail.Hash, waiting []tabletrail.Hash) {
	was := l.shared[name]
	l.shared[name] = head
	l.noteHolds(name, waiting, was, head)
	if head == was {
		return
	}
	holds := l.unmerged(head)
	if name != home+"/"+mainBranch {
		l.check(head, l.viewpointWith(head, holds), "on "+name)
		return
	}
	at := l.viewpointWith(head, slices.DeleteFunc(holds, func(h *hold) bool { return !h.open || !strings.HasPrefix(h.branch, home) }))
	l.check(head, at, "on "+name)
	if was != "" {
		before, after := l.branchAt(was), l.tablesAt(head)
		l.require(l.model.TakenBack(at.Seen, before.Tables, after.Version), "on "+name, after)
		l.require(l.model.Halved(at, before, after.Version), "on "+name, after)
	}
	if l.head() == head && l.state().Branch() == mainBranch {
		l.checkListed(l.model.Held(at, l.tablesAt(head).Version))
	}
}

// noteHolds brings the holds of a shared branch up to date, given the heads that now wait for it, and how it has moved.
func (l *laptop) noteHolds(branch string, waiting []tabletrail.Hash, was, head tabletrail.Hash) {
	var made []*hold
	for _, c := range waiting {
		known := slices.ContainsFunc(l.holds, func(h *hold) bool { return h.branch == branch && h.head == c })
		if !known && !l.ancestry(head)[c] {
			made = append(made, l.newHold(branch, c, was, head))
			l.say("a review branch of %s has:\n%s", branch, l.tablesAt(c))
		}
	}
	l.shareOut(made, head)
	for _, h := range l.holds {
		if !h.open || h.branch != branch || slices.ContainsFunc(waiting, func(c tabletrail.Hash) bool { return l.ancestry(c)[h.head] }) {
			continue
		}
		h.open = false
		if !l.ancestry(head)[h.head] {
			l.replace(h, made, head)
		}
	}
	l.holds = append(l.holds, made...)
	l.result.Holds += len(made)
}

// shareOut is for a sync that has carried earlier work home, and so made several holds. Each answers for its own entry.
func (l *laptop) shareOut(made []*hold, head tabletrail.Hash) {
	for _, h := range made {
		for _, earlier := range made {
			if earlier.Work&^h.Work == 0 && earlier.Work != h.Work && !l.ancestry(h.head)[earlier.head] {
				h.Waiting = l.model.Hold(h.Work&^earlier.Work, l.branchAt(head), l.branchAt(h.head))
			}
		}
	}
}

// replace notes that a hold has left its host unmerged. Either new ones have its work, or the shared branch has withdrawn it.
func (l *laptop) replace(old *hold, made []*hold, head tabletrail.Hash) {
	for _, h := range made {
		if l.seen(h.head)&old.Work == old.Work {
			old.closers = append(old.closers, h.head)
			h.Waiting = l.model.Hold(h.Work|old.Work, l.branchAt(head), l.branchAt(h.head))
		}
	}
	if len(old.closers) == 0 {
		old.closers = append(old.closers, head)
	}
}

func (l *laptop) newHold(branch string, head, was, since tabletrail.Hash) *hold {
	work := l.seen(head) & l.seen(since) &^ l.seen(was)
	unmerged := l.unmerged(head)
	for _, earlier := range l.unmerged(was) {
		if !slices.Contains(unmerged, earlier) {
			work |= earlier.Work
		}
	}
	waiting := l.model.Hold(work, l.branchAt(since), l.branchAt(head))
	whole := !strings.HasPrefix(l.commitAt(head).Message, "Held for review")
	return &hold{branch: branch, head: head, since: since, open: true, whole: whole, Waiting: waiting}
}

// checkListed demands that trail_held lists the row of each of some facts, or the definition of its table.
func (l *laptop) checkListed(facts []model.Fact) {
	if len(facts) == 0 {
		return
	}
	var listed []string
	for held, err := range l.state().Held(l.ctx, "") {
		must.Do(err)
		l.say("trail_held has %s%s: %s, %s", held.Table, held.RowKey, held.Held, held.Shared)
		if held.RowKey == "" {
			listed = append(listed, l.everyRow(stem(held.Table))...)
		}
		listed = append(listed, namesIn(held.Held+held.Shared)...)
		for _, version := range l.versions {
			listed = append(listed, version.namesAt(held.Table, held.Key)...)
		}
	}
	for _, f := range facts {
		row := f.Row
		if f.Column == model.Parent && l.keepsItsReference(row) && slices.Contains(listed, f.Value) {
			continue // what waits is which parent has the key that it refers to
		}
		if !slices.ContainsFunc(listed, func(other string) bool { return l.model.Same(row, other) }) {
			l.fail(invisible, "%s waits, and trail_held has nothing about it", f)
		}
	}
}

// keepsItsReference reports whether a review branch has a child with the reference that it had before that work.
func (l *laptop) keepsItsReference(child string) bool {
	for commit, version := range l.versions {
		for first, t := range version.byStem {
			was := t.where(model.Name, child)
			isKept := func(h *hold) bool {
				is := l.tablesAt(h.head).table(first).where(model.Name, child)
				return h.open && is[model.Parent] == was[model.Parent] && is[ofSample] == was[ofSample] && l.seen(commit)&h.Work == 0
			}
			if was != nil && l.ancestry(l.head())[commit] && slices.ContainsFunc(l.holds, isKept) {
				return true
			}
		}
	}
	return false
}
