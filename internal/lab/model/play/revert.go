package play

import (
	"maps"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// newestFirst returns those of some commits that pass a test.
func newestFirst(all []tabletrail.Hash, passes func(tabletrail.Hash) bool) (commits []tabletrail.Hash) {
	for _, c := range slices.Backward(all) {
		if passes(c) {
			commits = append(commits, c)
		}
	}
	return commits
}

func (l *laptop) commitAt(hash tabletrail.Hash) tabletrail.Commit {
	for c, err := range l.state().Log(l.ctx, hash.String()) {
		return must.Get(c, err)
	}
	return tabletrail.Commit{}
}

func (l *laptop) parents(commit tabletrail.Hash) []tabletrail.Hash { return l.commitAt(commit).Parents }

func (l *laptop) revert(number string) bool { return l.revertOne(l.plain[1:], number, 0) }

func (l *laptop) unmerge(number string) bool { return l.revertOne(l.merges, number, 1) }

// revertOne is a merge with someone who undid a commit just after it was made.
func (l *laptop) revertOne(all []tabletrail.Hash, number string, mainline int) bool {
	was := l.head()
	commits := newestFirst(all, func(c tabletrail.Hash) bool { return l.ancestry(was)[c] })
	if len(commits) == 0 {
		return false
	}
	return l.revertIn(nth(commits, number), mainline)
}

// revertIn reverts one commit, in some tables or in all.
func (l *laptop) revertIn(target tabletrail.Hash, mainline int, names ...string) bool {
	was := l.head()
	parent := l.parents(target)[max(mainline, 1)-1]
	theirs, undone := l.tablesAt(parent), l.seen(target)&^l.seen(parent)
	undoing := model.Changes(l.tablesAt(target).Version, theirs.Version)
	keepWithin(undoing, names)
	if l.subtractsAgain(undoing) {
		return false
	}
	l.say("undoing %v", undoing)
	if _, err := l.act().Revert(l.ctx, target.String(), mainline, names...); l.refusedTo("revert", err) {
		if len(names) > 0 {
			l.fail(stuck, "the revert that a refusal named is refused: %v", err)
		}
		return false
	}
	l.model.Revert(undone)
	if mainline > 0 {
		undone = ^model.Events(0) // a merge may have brought back any rows that were held
	}
	l.takeBack(undone)
	answers := l.answerAll(l.tablesAt(was), side{tables: theirs})
	got := l.working()
	l.checkRevertedEntries(l.viewpoint(was), l.tablesAt(was), got)
	l.save()
	says := model.Changes(l.tablesAt(was).Version, got.Version)
	// A withdrawal brings the rest of that held work back to the laptop, which doesn't make it new work.
	maps.DeleteFunc(says, func(f model.Fact, truth bool) bool {
		_, isUndone := undoing[f]
		return !isUndone && l.model.Said(l.model.PutBack(l.viewpoint(was), f.Row)&^undone, f, truth)
	})
	// What waits is not in the tables, so its undoing need not show there.
	traces := tracesOfAnswers(answers, undoing, func(f model.Fact) bool { return l.model.Has(got.Version, f) })
	traces.Undone = l.seen(target) &^ l.seen(parent)
	for f, truth := range undoing {
		switch {
		case l.model.PutBack(l.viewpoint(was), f.Row)&undone == 0:
		case l.model.Has(got.Version, f) == truth:
			if _, shows := says[f]; !shows && !truth {
				traces.Withdrawn = append(traces.Withdrawn, f)
			}
			says[f] = truth
		default:
			delete(undoing, f)
		}
	}
	l.judgeSupposed(l.seen(target), undoing, got, answers)
	if l.head() != was {
		l.record(says)
		l.model.Trace(traces)
		l.checkHead()
	}
	return l.head() != was
}

// tracesOfAnswers returns what a revert's answers have done, and its tables don't show.
func tracesOfAnswers(answers []model.Answer, undoing map[model.Fact]bool, has func(model.Fact) bool) (traces model.Traces) {
	for _, a := range answers {
		traces.Answered = append(traces.Answered, a.Rows...)
		for f, truth := range undoing {
			if truth && a.Orphan && slices.Contains(a.Rows, f.Row) && !has(model.Fact{Row: f.Row, Column: model.Name, Value: f.Row}) {
				traces.Orphaned = append(traces.Orphaned, f)
			}
		}
	}
	return traces
}

// subtractsAgain reports whether an undoing takes away a sighting that someone has subtracted. Both would rightly count.
func (w *world) subtractsAgain(undoing map[model.Fact]bool) bool {
	for f := range undoing {
		if f.Column == model.Count && !undoing[f] && slices.Contains(w.subtracted, f.Value) {
			return true
		}
	}
	return false
}

// judgeSupposed judges the tables as a merge of this laptop's with an event that is in no commit.
func (l *laptop) judgeSupposed(past model.Events, says map[model.Fact]bool, got tables, answers []model.Answer) {
	at := l.viewpoint(l.head())
	at.Seen |= l.model.Record(model.Edit, model.Viewpoint{Seen: past}, says)
	_, faults := l.model.Decide(at, got.Version, got.Version, answers)
	l.model.Forget()
	l.model.Forget()
	l.require(faults, "on the laptop", got)
}

// restore copies from any commit that this laptop has, also one that it has not merged.
func (l *laptop) restore(args string) bool {
	state, head := l.state(), l.head()
	commits := newestFirst(l.plain, func(c tabletrail.Hash) bool {
		_, err := state.At(l.ctx, c.String())
		return c != head && err == nil
	})
	if len(commits) == 0 {
		return false
	}
	words := append(strings.Fields(args), "")
	before := l.tablesAt(head)
	var names []string
	if name := before.table(words[min(1, len(words)-1)]).name; name != "" {
		names = append(names, name)
	}
	source := nth(commits, words[0])
	if l.refusedTo("restore", l.act().Restore(l.ctx, source.String(), names...)) {
		return false
	}
	after := l.working()
	l.requireRestored(l.tablesAt(source), after, names)
	l.say("the tables are now:\n%s", after)
	l.takeBack(^model.Events(0))
	return l.commit(before, after)
}

// requireRestored demands that the named tables, or all, are as in a source.
func (w *world) requireRestored(source, got tables, names []string) {
	for first := range letters {
		if want, has := source.table(first).String(), got.table(first).String(); want != has && (len(names) == 0 || stem(names[0]) == first) {
			w.fail(string(model.Lost), "the source has\n%s\nand the laptop\n%s", want, has)
		}
	}
}

func (l *laptop) undo(edits string) bool {
	old := l.head()
	if slices.Index(l.plain, old) < 1 || l.exported()&l.events[old] != 0 {
		return false
	}
	if _, err := l.act().Undo(l.ctx, tabletrail.UndoOptions{}); l.refusedTo("undo", err) {
		return false
	}
	l.requireRestored(l.tablesAt(old), l.working(), nil)
	l.noteMade(tables{}, l.working()) // a row that the commit made gets its first key from the next
	l.takeBack(l.events[old])
	undone := l.events[old]
	delete(l.events, old)
	l.plain = slices.DeleteFunc(l.plain, func(c tabletrail.Hash) bool { return c == old })
	if l.commit(l.tablesAt(l.head()), l.run(edits, l.working())) {
		l.recommit(undone, l.events[l.head()])
	}
	return true
}
