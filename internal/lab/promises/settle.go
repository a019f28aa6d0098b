package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"time"

	"tabletrail/internal/lab/judge"
)

// lastLateWrite is how long after the storm its writes may still arrive.
const lastLateWrite = 3 * time.Second

// settle ends the run without faults: everybody syncs, curators empty the review queues, and a new clone is examined.
func (r *run) settle(staff []*laptop) {
	r.sleep(lastLateWrite)
	r.onEach(staff, (*laptop).upgradeIfDue)
	r.endCarriers(withRole(staff, crew))
	r.onEach(staff, func(l *laptop) {
		l.note(func(r *judge.Record) { r.Owed[l.branch] = append(r.Owed[l.branch], l.head) })
		l.eventually("a sync without faults", func() bool { return l.sync().ReadItsHost() })
	})
	curators := withRole(staff, curator)
	r.onEach(slices.CompactFunc(curators, func(a, b *laptop) bool { return a.branch == b.branch }), func(l *laptop) {
		l.eventually("the last review", func() bool {
			l.curate()
			return len(l.reviews()) == 0
		})
	})
	r.onEach(staff, func(l *laptop) {
		l.eventually("the last sync", func() bool {
			c := l.sync()
			return c.Exit == judge.Done && !c.FilesUnsent
		})
		l.view("")
		if l.linked != nil {
			l.compareFile()
		}
		l.call(l.local("verify"))
		l.noteWarnings()
	})
	staff[0].clean()

	last := r.newReader("final", staff[0])
	last.clone()
	r.note(func(rec *judge.Record) { rec.Final = last.branches.Remote })
	last.openAll()
	last.call(last.local("verify"))
	if r.Proved {
		last.call(last.local("verify", "--merges"))
		last.noteWarnings()
	}
	r.eventually("verifying the host", func() bool {
		return last.call(last.online("verify", "--remote")).Exit != judge.Unreachable
	})
	r.compare(last, staff[0], withRole(staff, field)[0])
	r.onEach([]*laptop{last, staff[1]}, (*laptop).askDates)
	r.viewSplits(last, staff[0], staff[1])
}

// endCarriers has each crew sync with its carrier once more, and then records what that holds.
func (r *run) endCarriers(crews []*laptop) {
	r.onEach(crews, func(l *laptop) {
		l.eventually("a sync with a carrier without faults", func() bool { return l.syncWith(l.carrier).ReadItsHost() })
	})
	final := map[string]map[string]string{}
	for _, l := range crews {
		if final[l.carrier.name] == nil {
			final[l.carrier.name] = l.call(l.onlineWith(l.carrier, "fetch")).Seen
		}
	}
	r.note(func(rec *judge.Record) { rec.FinalCarriers = final })
}

// longestStall is how much of even a short storm may be refused as stalled, since a busy machine can hold one swap that long.
const longestStall = 25 * time.Second

// datesAsked is how many moments of a storm are asked about.
const datesAsked = 10

// askDates records what main was at some moments of the storm. Stalls may hide half of those at most, or longestStall.
// Apart from the worst stall, they must hide less than half.
func (l *laptop) askDates() {
	step := l.For / datesAsked
	hiddenBy := map[string]int{}
	hidden, worst := 0, 0
	for i := range datesAsked {
		second := l.began.Add(l.stormBegan + step*time.Duration(i)).Truncate(time.Second).Add(time.Second)
		if stalled := l.askDate(second); stalled != "" {
			hidden++
			hiddenBy[stalled]++
			worst = max(worst, hiddenBy[stalled])
		}
	}
	if step*time.Duration(hidden) > max(l.For/2, longestStall) || hidden-worst >= datesAsked/2 {
		l.must(fmt.Errorf("%s refuses %d of %d dates, for %d stalls", l.machine.Name, hidden, datesAsked, len(hiddenBy)))
	}
}

// stalledSwap finds the commit and the end of a stalled swap in the refusal of a time within it.
var stalledSwap = regexp.MustCompile(`commit ([0-9a-z]+) .* may not have landed until (\S+),`)

// askDate records what main was at the end of a second, or at the end of the stalled swap that this falls in. It then
// returns the commit of that swap.
func (l *laptop) askDate(second time.Time) (stalled string) {
	var answer struct{ Commits [1]struct{ Commit string } }
	p := l.local("log", "-n", "1", "origin/main@"+second.UTC().Format(time.RFC3339))
	out := l.execute(p)
	if found := stalledSwap.FindStringSubmatch(p.Stderr + string(out)); found != nil {
		if end, err := time.Parse(time.RFC3339, found[2]); err == nil && end.After(second) {
			l.fault("date within a stalled swap")
			stall := judge.Stall{Laptop: l.machine.Name, Commit: found[1], At: second.Sub(l.began), Until: end.Sub(l.began)}
			l.note(func(r *judge.Record) { r.Stalls = append(r.Stalls, stall) })
			l.askDate(end)
			return found[1]
		}
	}
	if p.Exit == judge.Done { // any other refusal names no commit, which the judge then misses
		l.must(json.Unmarshal(out, &answer))
	}
	past := judge.Past{Laptop: l.machine.Name, Head: answer.Commits[0].Commit, At: second.Add(time.Second).Sub(l.began)}
	l.note(func(r *judge.Record) { r.Pasts = append(r.Pasts, past) })
	return ""
}

// viewSplits has these laptops read the first commit of every split on main, which shows the rows that it put back.
func (r *run) viewSplits(laptops ...*laptop) {
	firsts := make(chan string, len(r.record.Commits))
	for hash, c := range r.record.Commits {
		if c.HoldsBack() {
			firsts <- hash
		}
	}
	close(firsts)
	r.onEach(laptops, func(l *laptop) {
		for hash := range firsts {
			l.view(hash)
		}
	})
}

// onEach calls f for all of these laptops at once.
func (r *run) onEach(laptops []*laptop, f func(*laptop)) {
	var calls []func()
	for _, l := range laptops {
		calls = append(calls, func() { f(l) })
	}
	r.together(calls...)
	r.must(context.Cause(r.ctx))
}

// compare has these laptops read and merge the same sample of the saved commits.
func (r *run) compare(laptops ...*laptop) {
	saved := r.savedCommits()
	laptops[0].rng.Shuffle(len(saved), func(a, b int) { saved[a], saved[b] = saved[b], saved[a] })
	saved = saved[:min(len(saved), 20+int(r.For/(2*time.Second)))]
	r.onEach(laptops, func(l *laptop) {
		for i, commit := range saved {
			l.view(commit)
			if i%2 == 1 {
				l.tryMerge(saved[i-1], commit)
			}
		}
	})
}

// savedCommits lists what was acknowledged, on any branch. All of it must stay readable, even if that branch was deleted.
func (r *run) savedCommits() []string {
	var saved []string
	for _, c := range r.record.Calls {
		if c.Remote == "" && (c.Saved > 0 || c.Verb == "push" && c.Exit == judge.Done) {
			saved = append(saved, c.Sent)
		}
	}
	slices.Sort(saved)
	return slices.Compact(saved)
}

// tryMerge records what this laptop makes of two commits, and keeps nothing of it.
func (l *laptop) tryMerge(ours, theirs string) {
	l.onBranch("trial", ours, func() {
		l.call(l.local("merge", theirs))
		if m := l.noteMerge(ours, theirs, false); len(m.Places) > 0 {
			l.call(l.local("merge", "--abort"))
		}
		l.view("")
	})
}
