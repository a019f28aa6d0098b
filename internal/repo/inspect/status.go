package inspect

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Status is where a database stands. What it says of the host is as of the last fetch.
type Status struct {
	Branch string
	Head   chunk.Hash
	// Version changes whenever the branch, its head, the tables or the open merge do.
	Version string
	// Clean means that there is neither an uncommitted change nor an open merge.
	Clean  bool
	Tables []Summary
	Views  []ViewDiff
	// Upstream is the host's branch of the same name, such as origin/main, or empty if it has none.
	Upstream string
	// Ahead counts the commits that Upstream lacks, and Behind those that only it has.
	Ahead, Behind int
	// Unmerged is Ahead without the commits that a carrier has shown to be on that branch.
	Unmerged int
	// Unsaved counts the commits that the survey's home lacks, even in its queue or on a branch that waits for review. It
	// is 0 unless Shared, which means that there is a remote which is the home, or is named origin.
	Unsaved int
	Shared  bool
	// Queued counts the syncs, of any laptop, that are saved on the host and not merged yet.
	Queued int
	// InQueue counts the commits of this branch that are among them.
	InQueue int
	// Rewound means that the host was found to have lost changes, so that no commit counts as saved.
	Rewound bool
	// Emptied means that its folder was empty when it was last tried.
	Emptied bool
	// Doubted means that a carrier has told of such a loss at the home since this laptop was last there.
	Doubted bool
	// Merging names what an open merge brings in, and Conflicts counts its conflict rows.
	Merging   []string
	Conflicts int
	// Reviews are the home's branches that wait for a curator.
	Reviews []string
	// Rescued are those with work that has no sure place, and that no other has merged.
	Rescued []string
	Carrying
}

// StatusOf returns the status of a database.
func StatusOf(ctx context.Context, w *repo.Work) (*Status, error) {
	s := &Status{Branch: w.Branch, Head: w.Head.Hash, Clean: w.RequireClean() == nil, Merging: []string{}, Reviews: []string{}}
	s.Version = w.Version()
	if open, err := w.OpenMerge(ctx); err == nil {
		s.Merging = append(s.Merging, open.Names()...)
		s.Conflicts = open.Count()
	} else if !errors.Is(err, repo.ErrNoMerge) {
		return nil, err
	}
	diff, err := Between(ctx, w, "HEAD", Working)
	if err != nil {
		return nil, err
	}
	if s.Tables, err = diff.Summarize(ctx); err != nil {
		return nil, err
	}
	s.Views = diff.Views
	if _, s.Shared = w.Metadata.Remotes[w.Metadata.LatestHome()]; !s.Shared {
		return s, nil
	}
	return s, s.compareWithHost(w)
}

func (s *Status) compareWithHost(w *repo.Work) error {
	g := w.Repo.Graph
	name := w.Metadata.LatestHome()
	s.Queued = w.Metadata.Remotes[name].Queued
	s.Rewound = w.Metadata.Remotes[name].Rewound
	s.Emptied = w.Metadata.Remotes[name].Emptied
	s.Doubted = remote.HeardOfLoss(w.Metadata)
	branches, err := w.Metadata.RemoteBranches(repo.Survey)
	if err != nil {
		return err
	}
	s.Reviews = append(s.Reviews, remote.Reviews(branches, w.Branch)...)
	if s.Rescued, err = remote.Unplaced(w.Repo, branches); err != nil {
		return err
	}
	unsaved, queued, err := Unsaved(w, repo.Survey)
	if err != nil {
		return err
	}
	s.Unsaved = len(unsaved)
	s.InQueue = queued
	if s.Carrying, err = carryingOf(w, unsaved); err != nil {
		return err
	}
	if err := s.countUnmerged(w); err != nil {
		return err
	}
	theirs, err := w.RemoteHead(name, w.Branch)
	if theirs == nil {
		return err
	}
	s.Upstream = name + "/" + w.Branch
	if s.Ahead, err = lacking(g.Ancestry(theirs), w.Head); err != nil {
		return err
	}
	s.Behind, err = lacking(g.Ancestry(w.Head), theirs)
	return err
}

// countUnmerged goes by the survey's branch as this laptop last heard of it, from the home or from a carrier.
func (s *Status) countUnmerged(w *repo.Work) error {
	shared, err := w.RemoteHead(repo.Survey, w.Branch)
	if shared != nil {
		s.Unmerged, err = lacking(w.Repo.Graph.Ancestry(shared), w.Head)
	}
	return err
}

// Unsaved returns the current branch's commits that a remote lacks, as of the last fetch. It also counts those that are
// on none of its branches, but wait in its queue. The name may be repo.Survey.
func Unsaved(w *repo.Work, remoteName string) (unsaved []*history.Commit, queued int, err error) {
	if notesOf(w, remoteName).Rewound {
		unsaved, err = w.Repo.Graph.Ancestry().Missing(w.Head)
		return unsaved, 0, err
	}
	return NeverSaved(w, remoteName)
}

// notesOf returns what the laptop has noted of a remote, or of the home for repo.Survey.
func notesOf(w *repo.Work, remoteName string) repo.Remote {
	if home := w.Metadata.Remotes[w.Metadata.LatestHome()]; remoteName == repo.Survey && home.Role != repo.Carrier {
		return home
	}
	return w.Metadata.Remotes[remoteName]
}

// NeverSaved is Unsaved without the commits that the remote once had, and may have lost since.
func NeverSaved(w *repo.Work, remoteName string) (unsaved []*history.Commit, queued int, err error) {
	g := w.Repo.Graph
	saved := g.Ancestry()
	notes := notesOf(w, remoteName)
	branches, err := w.Metadata.RemoteBranches(remoteName)
	if err != nil {
		return nil, 0, err
	}
	for _, h := range branches {
		theirs, err := g.Load(h)
		if err != nil {
			return nil, 0, err
		}
		saved.Add(theirs)
	}
	onNoBranch, err := lacking(saved, w.Head)
	if err != nil {
		return nil, 0, err
	}
	for _, sent := range notes.Sent {
		if !sent.Saved || !w.Repo.Store.Has(sent.Tip) {
			continue
		}
		tip, err := g.Load(sent.Tip)
		if err != nil {
			return nil, 0, err
		}
		saved.Add(tip)
	}
	unsaved, err = saved.Missing(w.Head)
	return unsaved, onNoBranch - len(unsaved), err
}

func lacking(set *history.Ancestry, head *history.Commit) (int, error) {
	commits, err := set.Missing(head)
	return len(commits), err
}
