package play

import (
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// mostRounds is how often the end of a story may go through everyone.
const mostRounds = 10

// end has everyone sync, and the office review, until all have the same main with all the work in it.
func (w *world) end() {
	for _, l := range w.laptops {
		l.upgrade()
	}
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
	demanded, chosen, open := w.model.Reach(office.seen(head), office.tablesAt(head).Version)
	w.result.Shares.add(factsChosen, Share{chosen, demanded + chosen + open})
	w.result.Shares.add(factsOpen, Share{open, demanded + chosen + open})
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
		must.Do(l.act().Switch(l.ctx, branch, false))
	}
	return state.Branches()[branch] != ""
}
