package play

import (
	"cmp"
	"slices"
	"strings"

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
		must.Do(l.db.AddRemote(l.ctx, stick, l.path(stick), ""))
	}
	return stick
}

func (l *laptop) sync(word string) bool {
	remote, branch := l.remote(word), l.state().Branch()
	was, shared := l.head(), l.shared[remote+"/"+branch]
	holds := len(l.holds)
	report := must.Get(l.db.Sync(l.ctx, tabletrail.SyncOptions{Remote: remote}))
	l.say("%s syncs %s with %s: %s", l.who, branch, remote, report.Outcome)
	l.observe(remote)
	if len(l.holds) > holds && slices.Contains(l.answers, none) {
		l.fail(needless, "%d rows are held", report.HeldRows)
	}
	l.checkHead()
	return l.head() != was || l.shared[remote+"/"+branch] != shared || len(l.holds) > holds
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

// settle ends a merge that began at a commit, and judges it. It reports whether the branch has moved.
func (l *laptop) settle(was tabletrail.Hash, sides ...side) bool {
	if !l.state().Merging() {
		l.checkHead()
		return l.head() != was
	}
	answers := l.answerAll(l.tablesAt(was), sides...)
	l.save()
	head := l.head()
	at, got := l.viewpoint(head), l.tablesAt(head)
	decision, faults := l.model.Decide(at, l.tablesAt(was).Version, got.Version, answers)
	l.events[head] = decision
	l.decided = true
	l.require(faults, "after the answers", got)
	l.checkTallies(at, got, "after the answers")
	l.say("the tables are now:\n%s", got)
	return true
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
	if _, err := l.db.Pull(l.ctx, remote, branch); l.forbidden(err) {
		return false
	}
	return l.settle(was, l.sideAt("", theirs))
}

// show pushes this laptop's head as a branch of its own, and returns a name for that. It returns none if a rule forbids it.
func (l *laptop) show() string {
	name := l.fresh(l.who + "-")
	must.Get(l.db.AddBranch(l.ctx, name, "HEAD"))
	if _, err := l.db.Push(l.ctx, home, name); l.forbidden(err) {
		return ""
	}
	return home + "/" + name
}

func (l *laptop) merge(who string) bool {
	was := l.head()
	if l.story.has(offline) {
		theirs := l.state().Branches()[who]
		must.Get(l.db.Merge(l.ctx, l.fresh("merge "), who))
		return l.settle(was, l.sideAt("", theirs))
	}
	other := l.laptops[who]
	if other == nil || l.ancestry(was)[other.head()] {
		return false
	}
	ours, theirs := l.show(), other.show()
	if ours == "" || theirs == "" {
		return false
	}
	must.Get(l.db.Fetch(l.ctx, home))
	if _, err := l.db.Merge(l.ctx, l.fresh("merge "), theirs); l.forbidden(err) {
		return false
	}
	if len(l.unmerged(was)) == 0 { // otherwise the merge may also bring rows that this branch has waiting
		other.repeat(ours, theirs, l)
	}
	return l.settle(was, l.sideAt("", other.head()))
}

// repeat makes the merge that another laptop has just made, and demands the same tables and conflict rows.
func (l *laptop) repeat(ours, theirs string, first *laptop) {
	branch, trial := l.state().Branch(), l.fresh("trial-")
	must.Get(l.db.Fetch(l.ctx, home))
	must.Get(l.db.AddBranch(l.ctx, trial, ours))
	must.Do(l.db.Switch(l.ctx, trial, false))
	if _, err := l.db.Merge(l.ctx, trial, theirs); !l.forbidden(err) {
		if a, b := first.conflictRows(), l.conflictRows(); !slices.Equal(a, b) {
			l.fail(differs, "%s has the conflict rows %q, and %s has %q", first.who, a, l.who, b)
		}
		if must.Get(l.state().Working().Hash()) != must.Get(first.state().Working().Hash()) {
			l.fail(differs, "%s has\n%s\nand %s has\n%s", first.who, first.working(), l.who, l.working())
		}
	}
	if l.state().Merging() {
		must.Do(l.db.AbortMerge(l.ctx))
	}
	must.Do(l.db.Switch(l.ctx, branch, false))
	must.Do(l.db.DeleteBranch(l.ctx, trial, true))
}

// switchBranch starts lab, if this laptop lacks it, where the host has it or else at the laptop's head.
func (l *laptop) switchBranch(string) bool {
	if l.state().Branch() == labBranch {
		must.Do(l.db.Switch(l.ctx, mainBranch, false))
		return true
	}
	if l.state().Branches()[labBranch] == "" {
		must.Get(l.db.Fetch(l.ctx, home))
		must.Get(l.db.AddBranch(l.ctx, labBranch, cmp.Or(l.shared[home+"/"+labBranch], l.head()).String()))
	}
	must.Do(l.db.Switch(l.ctx, labBranch, false))
	return true
}

// waiting returns the review branches that a word picks: the one that it numbers, or all.
func (l *laptop) waiting(number string) (sides []side) {
	for _, r := range must.Get(l.db.Waiting(tabletrail.ReviewOptions{})) {
		sides = append(sides, l.sideAt(r.Branch, tabletrail.Hash(r.Head)))
	}
	if number != "" && len(sides) > 0 {
		return []side{nth(sides, number)}
	}
	return sides
}

func sources(sides []side) (names []string) {
	for _, s := range sides {
		names = append(names, s.source)
	}
	return names
}

func (l *laptop) review(number string) bool { return l.openReview(number, false) }

func (l *laptop) accept(number string) bool { return l.openReview(number, true) }

// openReview pulls first, so that the review's own merge is the only one in it. It doesn't sync, so curators can race.
func (l *laptop) openReview(number string, accept bool) bool {
	if !must.Get(l.state().MayReview(l.ctx)) {
		return false
	}
	pulled := l.pull("")
	was, sides := l.head(), l.waiting(number)
	if len(sides) == 0 {
		return pulled
	}
	options := tabletrail.ReviewOptions{Accept: accept}
	if accept || number != "" {
		options.Branches = sources(sides)
	}
	l.say("%s reviews %s", l.who, strings.Join(sources(sides), ", "))
	var patient *laptop
	if len(sides) > 1 && len(l.answers) == 1 && strings.HasPrefix(l.answers[0], inBulk) && (accept || !l.story.hasRules()) {
		patient = l.copy()
	}
	if _, err := l.db.Review(l.ctx, options); l.forbidden(err) {
		return pulled
	}
	refusals := l.refusals
	moved := l.settle(was, sides...)
	if patient == nil {
		return moved || pulled
	}
	got, want := l.working(), patient.reviewSingly(sides, accept)
	if l.refusals == refusals && len(model.Changes(got.Version, want.Version)) > 0 {
		l.fail(unlike, "one at a time gives\n%s\nand all at once\n%s", want, got)
	}
	return moved || pulled
}

// reviewSingly reviews one branch after another, and returns the tables then.
func (l *laptop) reviewSingly(sides []side, accept bool) tables {
	l.say("one at a time, in a copy:")
	for _, s := range sides {
		if !slices.Contains(sources(l.waiting("")), s.source) {
			continue
		}
		ours := l.working()
		must.Get(l.db.Review(l.ctx, tabletrail.ReviewOptions{Branches: []string{s.source}, Accept: accept}))
		l.answerAll(ours, s)
		l.save()
	}
	return l.working()
}

func (l *laptop) reject(number string) bool {
	must.Get(l.db.Fetch(l.ctx, home))
	sides := l.waiting(cmp.Or(number, "1"))
	if len(sides) == 0 {
		return false
	}
	branch := l.state().Branch()
	was := l.shared[home+"/"+branch]
	l.say("%s rejects %s", l.who, sides[0].source)
	rejected, err := l.db.Reject(l.ctx, tabletrail.ReviewOptions{Branches: sources(sides)}, l.fresh("no "))
	if l.refused(err) {
		return false
	}
	must.Get(l.db.Fetch(l.ctx, home))
	work := l.seen(sides[0].head) &^ l.seen(was)
	for _, h := range l.holds {
		if h.head == sides[0].head {
			work |= h.Work
		}
	}
	commit := rejected[0].Commit.Hash
	got := l.tablesAt(commit)
	rejection, faults := l.model.Reject(l.viewpoint(commit), got.Version, l.model.Hold(work, l.branchAt(was), l.branchAt(sides[0].head)))
	l.events[commit] = rejection
	l.forgetTallies(work)
	l.require(faults, "after the rejection", got)
	if changes := model.Changes(l.tablesAt(was).Version, got.Version); len(changes) > 0 {
		l.fail(string(model.TakenBack), "the rejection has changed %v", changes)
	}
	l.observe(home)
	return true
}

// mostRounds is how often the end of a story may go through everyone.
const mostRounds = 10

// end has everyone sync, and the office review, until all have the same main with all the work in it.
func (w *world) end() {
	for round := 0; w.gather(); round++ {
		if round == mostRounds || w.model.Full(4) {
			w.fail(stuck, "work still waits after %d rounds of syncs and reviews", round)
		}
	}
	office := w.laptops[people[0]]
	if left := office.waiting(""); len(left) > 0 {
		w.fail(stuck, "no review settles %s", left[0].source)
	}
	head := office.head()
	office.check(head, model.Viewpoint{Seen: office.seen(head)}, "at the end")
	for commit := range w.events {
		if !office.ancestry(head)[commit] {
			w.fail(dropped, "main lacks the commit %s", commit.Short())
		}
	}
	want := must.Get(office.state().Working().Hash())
	for _, l := range w.laptops {
		if must.Get(l.state().Working().Hash()) != want {
			w.fail(differs, "the office has\n%s\nand %s has\n%s", office.working(), l.who, l.working())
		}
	}
}

// gather is one round of the end. It reports whether anything happened.
func (w *world) gather() (busy bool) {
	office := w.laptops[people[0]]
	for _, branch := range []string{labBranch, mainBranch} {
		for _, who := range people {
			if l := w.laptops[who]; l != nil && l.goTo(branch) && l.head() != w.shared[home+"/"+branch] {
				busy = l.sync("") || busy
			}
		}
		if w.shared[home+"/"+branch] == "" {
			continue
		}
		if office.state().Branch() != branch {
			office.switchBranch("")
		}
		moved := office.accept("")
		if branch == mainBranch {
			moved = office.pull(labBranch) || moved
		}
		if moved {
			office.sync("")
		}
		busy = busy || moved
	}
	return busy
}

// goTo switches to a branch, and reports whether this laptop has it.
func (l *laptop) goTo(branch string) bool {
	state := l.state()
	if state.Branch() != branch && state.Branches()[branch] != "" {
		must.Do(l.db.Switch(l.ctx, branch, false))
	}
	return state.Branches()[branch] != ""
}

func (s Story) hasRules() bool { return s.has(locked) || s.has(mostRows) }
