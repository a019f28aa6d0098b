package repo

import (
	"fmt"
	"math"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// A host's clock may be wrong, and a host may be restored. So its log may come to have other work for a time than this laptop
// saw there. A laptop remembers the answers that it gave for such past dates, and never gives another.

const (
	// readNote names the record of when the home was last read to its end, and answersNote that of the answers.
	readNote    = "home read"
	answersNote = "date answers"
	// mostAnswers bounds those.
	mostAnswers = 256
)

// An answer is the commit that a branch of the home had at the end of a second.
type answer struct {
	Branch string     `json:"branch"`
	End    int64      `json:"end"`
	Commit chunk.Hash `json:"commit"`
}

// NoteHomeRead records that the laptop has all that the home had at a Unix time.
func (n *Metadata) NoteHomeRead(at int64) error { return n.Remember(readNote, at) }

// HomeRead returns that time, or 0.
func (n *Metadata) HomeRead() (at int64) {
	_, _ = n.Recall(readNote, &at) // without it, no answer is kept
	return at
}

// atDate returns the commit at which the shared branch stood that a name stands for. head is that name's commit.
func (w *Work) atDate(name string, head *history.Commit, date string) (*history.Commit, error) {
	found, err := w.byDate(w.pastOf(name, head), date)
	if err != nil {
		return nil, err
	}
	_, end, _ := ParsePeriod(date) // byDate has read it
	remote, branch := w.sharedBranchOf(name)
	home := w.Metadata.Remotes[w.Metadata.logOf(remote)]
	if w.Repo.Unsettled != nil && len(w.Metadata.Remotes) > 0 && !w.isSettled(home.Landings, branch, end.Unix()) {
		w.Repo.Unsettled(fmt.Sprintf("%s is not settled yet: this laptop knows of no later landing, so others may get another commit than %s for it",
			date, found.Hash.Short()))
	} else if w.Repo.Unsettled != nil && w.Metadata.mayLackWork(home.Landings, branch, end.Unix()) {
		w.Repo.Unsettled(fmt.Sprintf("%s is not settled yet: the host was recovered or replaced since, and a laptop may still put back work that had landed after %s by then",
			date, found.Hash.Short()))
	}
	branches, err := history.LoadRefs(w.Repo.Store, home.Branches)
	if home.Role != Home || branches[branch].IsZero() || end.Unix() >= w.Metadata.HomeRead() || err != nil {
		return found, err
	}
	given := answer{Branch: branch, End: end.Unix(), Commit: found.Hash}
	earlier, known := w.Metadata.answerTo(given)
	if !known {
		_ = w.Repo.CacheMetadata(func(n *Metadata) error { return n.keepAnswer(given) }) // a reader may be unable to write
	} else if earlier != found.Hash {
		return nil, fmt.Errorf("%w: %s gave commit %s before, and the host's log now has %s. Work has landed late or by a wrong clock, or the host was restored, so name one of those commits",
			ErrUnknownRevision, date, earlier.Short(), describeCommit(found))
	}
	return found, nil
}

// isSettled reports whether a branch's newest landing in a list is later than a Unix time. Any that follows is then later
// too, or has a span in which that time is refused. Until then one may still come that is dated before it.
func (w *Work) isSettled(list chunk.Hash, branch string, at int64) bool {
	for newest, err := range w.Timeline(list, branch) {
		return err == nil && max(newest.Time, newest.Until) > at
	}
	return false
}

// mayLackWork reports whether a Unix time lies between a recovery and the branch's last landing that is known from before that.
func (n *Metadata) mayLackWork(list chunk.Hash, branch string, at int64) bool {
	var recovered, restated int64 = math.MaxInt64, math.MaxInt64
	for l, err := range n.landingsIn(list, branch, Restated+branch, Restated, Restated+Recovered) {
		switch {
		case err != nil:
			return true
		case l.Branch == Restated:
			return recovered < restated
		case l.Time <= at:
		case l.Branch == Restated+Recovered:
			recovered = l.Time
		default:
			recovered = math.MaxInt64 // this came before each recovery that has been passed
			if l.Branch != branch {
				restated = min(restated, l.Time)
			}
		}
	}
	return recovered < restated
}

func (n *Metadata) answers() (all []answer) {
	_, _ = n.Recall(answersNote, &all) // a damaged record starts again
	return all
}

// answerTo returns the commit that was given for an answer's branch and second.
func (n *Metadata) answerTo(question answer) (_ chunk.Hash, known bool) {
	for _, a := range n.answers() {
		if a.Branch == question.Branch && a.End == question.End {
			return a.Commit, true
		}
	}
	return chunk.Hash{}, false
}

func (n *Metadata) keepAnswer(a answer) error {
	all := slices.Concat(n.answers(), []answer{a})
	return n.Remember(answersNote, all[max(0, len(all)-mostAnswers):])
}
