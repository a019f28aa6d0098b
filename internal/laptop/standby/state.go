package standby

import (
	"time"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A State is what a laptop last knew of the standby.
type State struct {
	Remote, URL string
	// SeenAt is when it last answered, and CopiedAt when its branches were then last brought up to date.
	SeenAt, CopiedAt time.Time
	// Behind counts the commits of the home's main that it then lacked, as far as the laptop has them.
	Behind int
	// Trouble says why the last sync's work has one copy, or why that could not bring the standby up to date.
	Trouble string
}

// StateOf returns that of a laptop's standby, or nil if it has none. It makes no request.
func StateOf(w *repo.Work) (*State, error) {
	name := w.Metadata.StandbyRemote()
	if name == "" {
		return nil, nil
	}
	kept := noteIn(w.Metadata)
	s := &State{Remote: name, URL: kept.Declared.URL, Trouble: kept.Trouble}
	if kept.SeenAt == 0 {
		return s, nil
	}
	s.SeenAt, s.CopiedAt = time.Unix(kept.SeenAt, 0), time.Unix(kept.Seen.Time, 0)
	main, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if main == nil || !w.Repo.Store.Has(kept.Seen.Main) { // it has a later one
		return s, err
	}
	copied, err := w.Repo.Graph.Load(kept.Seen.Main)
	if err != nil {
		return nil, err
	}
	lacked, err := w.Repo.Graph.Ancestry(copied).Missing(main)
	s.Behind = len(lacked)
	return s, err
}

// Declared returns the declaration that a laptop believes.
func Declared(n *repo.Metadata) format.Declaration { return noteIn(n).Declared }

// LastMain returns the head of the standby's main, as the laptop last saw it.
func LastMain(n *repo.Metadata) chunk.Hash { return noteIn(n).Seen.Main }

// noteVisit keeps what a command has found of the standby, which is nil if it has not answered.
func noteVisit(r *repo.Repo, h *host, trouble error) error {
	return changeNote(r, func(kept *note, _ *repo.Metadata) {
		if h != nil && h.Current() != nil && h.Current().IsStandby() {
			kept.Seen = h.copied()
			kept.SeenAt = h.Current().Now().Unix()
		}
		kept.Trouble = ""
		if trouble != nil {
			kept.Trouble = trouble.Error()
		}
	})
}
