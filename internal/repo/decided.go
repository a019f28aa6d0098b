package repo

import (
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

const (
	// decidedNote names the record of where the open merge stood before its last decisions, oldest first.
	decidedNote = "decided"
	// mostDecided is how many decisions can be taken back.
	mostDecided = 20
)

// ErrNoDecision means that the last change to the database was no decision in an open merge.
var ErrNoDecision = errors.New("there is no decision to take back: only the last ones can be, until the tables are changed in another way")

// A decided is the open merge and the working set before a decision, which led to the Version After.
type decided struct {
	After                 string
	Merge, Working, Facts chunk.Hash
}

// NoteDecision lets TakeBackDecision go back to before, once w is saved.
func (w *Work) NoteDecision(before *Work) {
	w.ChangeMetadata(func(n *Metadata) (err error) {
		all, err := n.decisionsUpTo(before.Version())
		if err != nil {
			return err
		}
		last := decided{After: w.Version(), Merge: before.Merge}
		if last.Working, err = before.Data.Save(); err != nil {
			return err
		}
		if last.Facts, err = before.Facts.Save(w.Repo.Store); err != nil {
			return err
		}
		return n.keepDecisions(append(all[max(len(all)+1-mostDecided, 0):], last))
	})
}

// DecisionsToTakeBack returns how many times TakeBackDecision would succeed.
func (w *Work) DecisionsToTakeBack() (int, error) {
	all, err := w.Metadata.decisionsUpTo(w.Version())
	return len(all), err
}

// TakeBackDecision puts the open merge and the working set back as they were before the last decision.
func (w *Work) TakeBackDecision() error {
	all, err := w.Metadata.decisionsUpTo(w.Version())
	if err != nil {
		return err
	}
	if len(all) == 0 {
		return ErrNoDecision
	}
	last := all[len(all)-1]
	if w.Data, err = w.Repo.Env.Load(last.Working); err != nil {
		return err
	}
	if w.Facts, err = history.LoadFields(w.Repo.Store, last.Facts); err != nil {
		return err
	}
	w.Merge = last.Merge
	w.ChangeMetadata(func(n *Metadata) error { return n.keepDecisions(all[:len(all)-1]) })
	return nil
}

// decisionsUpTo returns the decisions that led to a version, or none if something else has changed the database since.
func (n *Metadata) decisionsUpTo(version string) (all []decided, err error) {
	if _, err := n.Recall(decidedNote, &all); err != nil || len(all) == 0 || all[len(all)-1].After != version {
		return nil, err
	}
	return all, nil
}

func (n *Metadata) keepDecisions(all []decided) error {
	var keep []chunk.Hash
	for _, d := range all {
		keep = append(keep, d.Merge, d.Working, d.Facts)
	}
	return n.Remember(decidedNote, all, keep...)
}
