package play

import (
	"cmp"
	"errors"
	"slices"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// remote returns the host that a word names, which is home unless it is the stick.
func (l *laptop) remote(word string) string {
	if word != stick {
		return home
	}
	if !slices.ContainsFunc(l.state().Remotes(), func(r tabletrail.Remote) bool { return r.Name == stick }) {
		must.Do(l.act().AddRemote(l.ctx, stick, l.path(stick), ""))
	}
	return stick
}

func (l *laptop) sync(word string) bool {
	return l.syncWith(tabletrail.SyncOptions{Remote: l.remote(word)})
}

func (l *laptop) syncWith(options tabletrail.SyncOptions) bool {
	remote, branch := options.Remote, l.state().Branch()
	was, shared := l.head(), l.shared[remote+"/"+branch]
	holds := len(l.holds)
	if l.old != nil {
		l.syncOld()
	} else {
		l.send(options)
	}
	l.observe(remote)
	if shared != "" && !l.ancestry(shared)[was] {
		l.result.Shares.note(syncsHeld, len(l.holds) > holds)
	}
	if len(l.holds) > holds && slices.Contains(l.answers, none) {
		l.fail(needless, "the work of %s is held", l.who)
	}
	l.checkHead()
	return l.head() != was || l.shared[remote+"/"+branch] != shared || len(l.holds) > holds
}

// send syncs. Nothing waits for a side branch, so a clash there is first settled on the laptop.
func (l *laptop) send(options tabletrail.SyncOptions) {
	branch, was := l.state().Branch(), l.head()
	report, err := l.act().Sync(l.ctx, options)
	if branch == labBranch && errors.Is(err, tabletrail.ErrConflicts) {
		l.settle(was, nil, l.sideAt("", must.Get(l.state().RemoteBranches(options.Remote))[branch]))
		report, err = l.act().Sync(l.ctx, options)
	}
	must.Do(err)
	l.say("%s syncs %s with %s: %s", l.who, branch, options.Remote, report.Outcome)
}

// watch is a merge with someone who committed the edits at once. It is left out while any of the laptop's work is unsettled.
func (l *laptop) watch(edits string) bool {
	was, shared := l.head(), l.shared[home+"/"+l.state().Branch()]
	if !l.ancestry(shared)[was] || len(l.unmerged(was)) > 0 {
		return false
	}
	before := l.tablesAt(was)
	after := l.run(edits, before)
	for _, parent := range after.unwritten(before) {
		l.model.Unwritten(parent)
	}
	l.syncWith(tabletrail.SyncOptions{Remote: home, KeepEdits: true})
	got := l.working()
	l.judgeSupposed(l.seen(was), model.Changes(before.Version, after.Version), got, nil)
	return l.commit(l.tablesAt(l.head()), got)
}

// closeLid leaves the laptop as one that was closed at "saved".
func (l *laptop) closeLid(string) bool {
	closed := l.copy()
	done := l.sync("")
	l.db = closed.db
	return done
}

// A side is something that is being merged in.
type side struct {
	// source is part of what conflict rows call it, and head its commit if it has one.
	source string
	head   tabletrail.Hash
	tables tables
}

func (l *laptop) sideAt(source string, head tabletrail.Hash) side {
	return side{source, head, l.tablesAt(head)}
}

// settle ends a merge that began at a commit, with some answers already given, and judges it. It reports whether the branch has moved.
func (l *laptop) settle(was tabletrail.Hash, answers []model.Answer, sides ...side) bool {
	if l.state().Merging() || len(l.parents(l.head())) > 1 && l.head() != was {
		l.result.Shares.note(mergesClash, l.state().Merging())
	}
	if !l.state().Merging() && len(answers) == 0 {
		l.checkHead()
		return l.noteMerge(was)
	}
	answers = append(answers, l.answerAll(l.tablesAt(was), sides...)...)
	l.save()
	head := l.head()
	at, got := l.viewpoint(head), l.tablesAt(head)
	decision, faults := l.model.Decide(at, l.tablesAt(was).Version, got.Version, answers)
	l.events[head] = decision
	l.decided = true
	l.require(faults, "after the answers", got)
	l.checkTallies(at, got, "after the answers")
	l.checkEntries(at, got, "after the answers")
	l.checkIDs(got, "after the answers")
	l.say("the tables are now:\n%s", got)
	return l.noteMerge(was)
}

// noteMerge reports whether a merge has moved the branch from a commit.
func (l *laptop) noteMerge(was tabletrail.Hash) bool {
	if head := l.head(); head != was && len(l.parents(head)) > 1 && !slices.Contains(l.merges, head) {
		l.merges = append(l.merges, head)
	}
	return l.head() != was
}

func (l *laptop) pull(word string) bool {
	remote, branch := l.remote(word), l.state().Branch()
	if remote == home {
		branch = cmp.Or(word, branch)
	}
	was, theirs := l.head(), l.shared[remote+"/"+branch]
	if theirs == "" {
		return false
	}
	if _, err := l.act().Pull(l.ctx, remote, branch); l.forbidden(err) {
		return false
	}
	return l.settle(was, nil, l.sideAt("", theirs))
}

// show pushes this laptop's head as a branch of its own, and returns a name for that. It returns none if a rule forbids it.
func (l *laptop) show() string {
	name := l.fresh(l.who + "-")
	must.Get(l.act().AddBranch(l.ctx, name, "HEAD"))
	if _, err := l.act().Push(l.ctx, home, name); l.forbidden(err) {
		return ""
	}
	return home + "/" + name
}

func (l *laptop) merge(who string) bool {
	was := l.head()
	if l.story.has(offline) {
		theirs := l.state().Branches()[who]
		must.Get(l.act().Merge(l.ctx, l.fresh("merge "), who))
		return l.settle(was, nil, l.sideAt("", theirs))
	}
	other := l.laptops[who]
	if other == nil || l.ancestry(was)[other.head()] {
		return false
	}
	other.upgrade()
	ours, theirs := l.show(), other.show()
	if ours == "" || theirs == "" {
		return false
	}
	must.Get(l.act().Fetch(l.ctx, home))
	if _, err := l.act().Merge(l.ctx, l.fresh("merge "), theirs); l.forbidden(err) {
		return false
	}
	if len(l.unmerged(was)) == 0 { // otherwise the merge may also bring rows that this branch has waiting
		other.repeat(ours, theirs, l)
	}
	return l.settle(was, nil, l.sideAt("", other.head()))
}

// repeat makes the merge that another laptop has just made, and demands the same tables and conflict rows. It does so in a
// copy, on a branch of the same name, since a merge into main also guards what main has. And it does so as the same
// person, since only a curator is asked about rules.
func (l *laptop) repeat(ours, theirs string, first *laptop) {
	l = l.copy()
	branch, aside := first.state().Branch(), l.fresh("aside-")
	must.Get(l.act().Fetch(l.ctx, home))
	must.Get(l.act().AddBranch(l.ctx, aside, "HEAD"))
	must.Do(l.act().Switch(l.ctx, aside, false))
	if l.state().Branches()[branch] != "" {
		must.Do(l.act().DeleteBranch(l.ctx, branch, true))
	}
	l.db.Author = author(people[0]) // only a curator may start a main at a curator's work
	must.Get(l.act().AddBranch(l.ctx, branch, ours))
	l.db.Author = author(first.who)
	must.Do(l.act().Switch(l.ctx, branch, false))
	if _, err := l.act().Merge(l.ctx, aside, theirs); l.forbidden(err) {
		return
	}
	if a, b := first.conflictRows(), l.conflictRows(); !slices.Equal(a, b) {
		l.fail(differs, "%s has the conflict rows %q, and %s has %q", first.who, a, l.who, b)
	}
	if must.Get(l.state().Working().Hash()) != must.Get(first.state().Working().Hash()) {
		l.fail(differs, "%s has\n%s\nand %s has\n%s", first.who, first.working(), l.who, l.working())
	}
}

// switchBranch starts lab, if this laptop lacks it, where the host has it or else at the laptop's head.
func (l *laptop) switchBranch(string) bool {
	if l.state().Branch() == labBranch {
		must.Do(l.act().Switch(l.ctx, mainBranch, false))
		return true
	}
	if l.state().Branches()[labBranch] == "" {
		must.Get(l.act().Fetch(l.ctx, home))
		start := cmp.Or(l.shared[home+"/"+labBranch], l.head())
		must.Get(l.act().AddBranch(l.ctx, labBranch, start.String()))
	}
	must.Do(l.act().Switch(l.ctx, labBranch, false))
	return true
}
