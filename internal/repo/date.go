package repo

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"sort"
	"strings"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// looksLikeDate matches the start of a date in any order, so that a wrong one gets a hint.
var looksLikeDate = regexp.MustCompile(`^\d{1,4}[-/.]\d{1,2}[-/.]\d`)

// ParsePeriod reads a day, a minute or a second, and returns its first second and its last. Without a zone it is in this
// machine's.
func ParsePeriod(text string) (first, last time.Time, err error) {
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return startHere(day), startHere(day.AddDate(0, 0, 1)).Add(-time.Second), nil
	}
	for _, between := range []string{" ", "T"} {
		for clock, more := range map[string]time.Duration{"15:04": 59 * time.Second, "15:04:05": 0} {
			for _, zone := range []string{"", "Z07:00", " Z0700"} {
				if t, err := time.ParseInLocation(time.DateOnly+between+clock+zone, text, time.Local); err == nil {
					return t, t.Add(more), nil
				}
			}
		}
	}
	return first, last, fmt.Errorf(`%q is not a date like 2026-05-04 or "2026-05-04 14:30"`, text)
}

// startHere returns the first second in this machine's zone of a day that is given in UTC. It searches, since a change
// of the clocks may skip that midnight or repeat it.
func startHere(day time.Time) time.Time {
	const secondsInDay = 24 * 60 * 60
	earliest := day.Unix() - secondsInDay
	after := sort.Search(2*secondsInDay, func(i int) bool {
		at := time.Unix(earliest+int64(i), 0)
		_, offset := at.Zone()
		return at.Unix()+int64(offset) >= day.Unix()
	})
	return time.Unix(earliest+int64(after), 0)
}

// A moment is a commit at which a shared branch stood, and since when.
type moment struct {
	commit chunk.Hash
	since  time.Time
	// until is that of its Landing.
	until int64
	// landed says that a log gives the time, and not the commit.
	landed bool
}

// sharedBranchOf returns the remote and the branch of it that a name stands for.
func (w *Work) sharedBranchOf(name string) (remote, branch string) {
	remote, branch, _ = strings.Cut(name, "/")
	if name == "HEAD" {
		name = w.Branch
	}
	if _, isOwn := w.Branches[name]; isOwn || name == w.Branch {
		remote = Survey
		branch = name
	}
	return remote, branch
}

// pastOf yields, newest first, where the shared branch stood that a name stands for. head is that name's commit.
func (w *Work) pastOf(name string, head *history.Commit) iter.Seq2[moment, error] {
	remote, branch := w.sharedBranchOf(name)
	past := w.ownPastOf(remote, branch, head)
	if branch == MainBranch {
		return past
	}
	if branch == "" { // a tag, or a commit
		remote = Survey
	}
	return w.joinToMain(past, w.ownPastOf(remote, MainBranch, head))
}

// joinToMain returns a side branch's past. Before its first landing, that is as much of main's as the branch has. One
// that has never landed goes by the times of its commits, back to one at which main stood.
func (w *Work) joinToMain(side, main iter.Seq2[moment, error]) iter.Seq2[moment, error] {
	return func(yield func(moment, error) bool) {
		onMain, err := landedIn(main)
		if err != nil {
			yield(moment{}, err)
			return
		}
		var later moment
		for at, err := range side {
			isFirstLanding := later.landed && later.commit == at.commit
			if err == nil && !at.landed && (onMain[at.commit] || isFirstLanding && len(onMain) > 0) {
				w.yieldAncestors(main, at.commit, yield)
				return
			}
			if !yield(at, err) {
				return
			}
			later = at
		}
	}
}

// landedIn returns the commits of a past's landings.
func landedIn(past iter.Seq2[moment, error]) (map[chunk.Hash]bool, error) {
	commits := map[chunk.Hash]bool{}
	for at, err := range past {
		if err != nil || !at.landed {
			return commits, err
		}
		commits[at.commit] = true
	}
	return commits, nil
}

// yieldAncestors yields those moments of a past that are in a commit's history.
func (w *Work) yieldAncestors(past iter.Seq2[moment, error], of chunk.Hash, yield func(moment, error) bool) {
	head, err := w.Repo.Graph.Load(of)
	if err != nil {
		yield(moment{}, err)
		return
	}
	ancestors := w.Repo.Graph.Ancestry(head)
	for at, err := range past {
		var found *history.Commit
		if err == nil {
			found, err = ancestors.Find(at.commit)
		}
		if (found != nil || err != nil) && !yield(at, err) {
			return
		}
	}
}

// ownPastOf yields a branch's own landings, and then the line behind the first of them.
func (w *Work) ownPastOf(remote, branch string, head *history.Commit) iter.Seq2[moment, error] {
	return func(yield func(moment, error) bool) {
		branches, err := w.Metadata.RemoteBranches(remote)
		if err != nil {
			yield(moment{}, err)
			return
		}
		oldest := moment{commit: cmp.Or(branches[branch], head.Hash)}
		for l, err := range w.Timeline(w.Metadata.Remotes[w.Metadata.logOf(remote)].Landings, branch) {
			oldest.commit = l.Commit
			if l.Time == 0 && err == nil {
				break
			}
			oldest.since = time.Unix(l.Time, 0)
			oldest.until = l.Until
			oldest.landed = true
			if !yield(oldest, err) || err != nil {
				return
			}
		}
		w.yieldLine(oldest, yield)
	}
}

// logOf returns the name of the remote whose log says when work landed on a remote, or in the Survey.
func (n *Metadata) logOf(remote string) string {
	if home := n.LatestHome(); remote == Survey && n.Remotes[home].Role != Carrier {
		return home
	}
	return remote
}

// yieldLine yields the shared line of a commit's history, for the time before any log says when work landed. Each
// commit counts from when it was made, but not from later than from.since, if that is set.
func (w *Work) yieldLine(from moment, yield func(moment, error) bool) {
	head, err := w.Repo.Graph.Load(from.commit)
	if err != nil {
		yield(moment{}, err)
		return
	}
	for c, err := range w.Repo.Graph.Line(head, (*history.Commit).OnSharedLine) {
		if err != nil {
			yield(moment{}, err)
			return
		}
		at := moment{commit: c.Hash, since: c.Time}
		if !from.since.IsZero() && from.since.Before(c.Time) {
			at.since = from.since
		}
		if !yield(at, nil) {
			return
		}
	}
}

// sureAfter is by how many moments an answer must lead before older ones are left unread.
const sureAfter = 100

// byDate returns the commit at which a shared branch with this past stood at the end of a period.
//
// Clocks may be wrong, so it doesn't stop at the first moment that is old enough. It cuts the past where the fewest
// moments fall on the wrong side, and refuses if two places are equally good.
func (w *Work) byDate(past iter.Seq2[moment, error], text string) (*history.Commit, error) {
	_, end, err := ParsePeriod(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnknownRevision, err)
	}
	var best moment
	var rival chunk.Hash
	wrong, least := 0, 0 // compared with a cut above the head
	for at, err := range past {
		if err != nil {
			return nil, err
		}
		old := !at.since.After(end)
		switch {
		case !old:
			wrong--
		case best.commit.IsZero() || wrong < least:
			best = at
			rival = chunk.Hash{}
			least = wrong
		case wrong == least:
			rival = at.commit
		}
		if old {
			wrong++
		}
		if !best.commit.IsZero() && wrong >= least+sureAfter {
			break
		}
	}
	if best.commit.IsZero() || wrong < least {
		return nil, fmt.Errorf("%w: the history begins after %s", ErrUnknownRevision, text)
	}
	return w.unlessInDoubt(text, end, best, rival)
}

// unlessInDoubt returns a moment's commit, unless it has a rival, or may have landed after the end of a period.
func (w *Work) unlessInDoubt(text string, end time.Time, best moment, rival chunk.Hash) (*history.Commit, error) {
	found, err := w.Repo.Graph.Load(best.commit)
	if err != nil || rival.IsZero() && (best.until == 0 || best.until <= end.Unix()) {
		return found, err
	}
	if rival.IsZero() {
		return nil, fmt.Errorf("%w: %s may not have landed until %s, since its sync stalled or a laptop's clock was wrong. Name a commit, or another time",
			ErrUnknownRevision, describeCommit(found), time.Unix(best.until, 0).UTC().Format(time.RFC3339))
	}
	other, err := w.Repo.Graph.Load(rival)
	if err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: a laptop's clock was wrong around %s, so it may mean %s or %s", ErrUnknownRevision, text, describeCommit(found), describeCommit(other))
}
