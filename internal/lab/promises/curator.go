package promises

import (
	"encoding/json"
	"maps"
	"path"
	"slices"
	"time"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
)

// curate is one round of a curator's: a rejection, or a review and a sync. A review that first meets a clash of the
// curator's own stops there.
func (l *laptop) curate() {
	if l.calm.Load() || l.chance(0.5) {
		l.lookAtHeldRows()
	}
	waiting := l.reviews()
	if slices.ContainsFunc(waiting, l.isForged) && (l.calm.Load() || l.chance(0.3)) {
		l.rejectForged(waiting)
	}
	waiting = slices.DeleteFunc(l.reviews(), l.isForged)
	switch {
	case l.calm.Load():
		l.review(waiting...)
	case len(waiting) > 0 && l.plays(Rejections) && l.chance(0.25):
		l.reject(waiting[l.rng.IntN(len(waiting))])
	case len(waiting) > 0 && l.chance(0.5):
		l.review(waiting[l.rng.IntN(len(waiting))])
	default:
		l.review()
	}
	if !l.calm.Load() {
		l.curateMore()
	}
	l.sync()
	l.view("")
	if !l.calm.Load() {
		l.idle(3 * time.Second)
	}
}

// curateMore is what a curator may do before syncing. It leaves time for another to settle the same rows.
func (l *laptop) curateMore() {
	if l.chance(0.2) {
		l.work(clashChance)
	}
	if l.plays(Lab) && l.chance(0.2) {
		l.mergeOtherBranch()
	}
	l.idle(2 * time.Second)
}

// reviews returns the branches that waited for the laptop's own at its last fetch.
func (l *laptop) reviews() []string {
	want := judge.ReviewPrefix
	if l.branch != judge.Main {
		want += l.branch + "/"
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.branches.Remote)), func(name string) bool {
		folder, _ := path.Split(name)
		return folder != want
	})
}

// review settles these branches, or with none all that no rule holds. A named one may have gone, or gained work.
func (l *laptop) review(branches ...string) {
	args := append([]string{"review"}, branches...)
	if len(branches) > 0 && l.plays(Rules) && l.chance(0.3) {
		args = append(args, "--accept")
	}
	before := l.branches.Remote
	c := l.call(l.online(args...))
	c.Tolerated = slices.ContainsFunc(branches, func(name string) bool { return l.branches.Remote[name] != before[name] })
	l.finishMerge(c, false)
}

// rejectForged turns down the first forged branch that it can. One that includes another must wait for that.
func (l *laptop) rejectForged(waiting []string) {
	for _, branch := range waiting {
		if !l.isForged(branch) {
			continue
		}
		l.reject(branch)
		if !l.calm.Load() || !slices.Contains(l.reviews(), branch) {
			return
		}
	}
}

// reject turns a branch down. To the host that is a push, of a commit that the laptop names only if all goes well.
func (l *laptop) reject(branch string) {
	w := l.newWork()
	w.Rejects = true
	p := l.online("review", "--reject", branch, "-m", w.Name)
	p.Verb = "push"
	p.Branch = l.branch
	p.Tolerated = true
	out := l.swap(p)
	if p.Exit != judge.Done {
		l.atEnd(func() { p.Sent = l.commitOf(w) })
		return
	}
	var report struct {
		Rejected [1]struct{ Commit struct{ Commit string } }
	}
	l.must(json.Unmarshal(out, &report))
	p.Sent = report.Rejected[0].Commit.Commit
	p.Report.Moved = true
	l.fault("rejection")
}

// commitOf returns the commit of a work, or "" if nobody ever saw it. Every actor must have stopped.
func (r *run) commitOf(w *judge.Work) string {
	for hash, c := range r.record.Commits {
		if c.WorkName() == w.Name {
			return hash
		}
	}
	return ""
}

// lookAtHeldRows fetches, and records what trail_held then has on main.
func (l *laptop) lookAtHeldRows() {
	c := l.call(l.online("fetch"))
	if c.Seen == nil || l.branch != judge.Main {
		return
	}
	type row struct{ Table, Row, Author, Branch string }
	held := []judge.HeldRow{}
	for _, r := range query[row](l, `SELECT DISTINCT table_name AS "table", author, branch,
		iif(table_name IN ('cells', 'tallies'), (row_key ->> 0) || '', coalesce(held, shared) ->> 'work') AS "row"
		FROM trail_held WHERE row_key IS NOT NULL`) {
		held = append(held, judge.HeldRow{Row: ledger.Place{Table: r.Table, Row: r.Row}, Author: r.Author, Branch: r.Branch})
	}
	c.Held = held
}
