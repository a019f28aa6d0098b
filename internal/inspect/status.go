package inspect

import (
	"context"
	"strings"

	"tabletrail/internal/chunk"
	"tabletrail/internal/repo"
)

// A Status is where a database stands. What it says of the host is as of the last fetch.
type Status struct {
	Branch string     `json:"branch"`
	Head   chunk.Hash `json:"head"`
	// Clean means that there is neither an uncommitted change nor an open merge.
	Clean  bool       `json:"clean"`
	Tables []Summary  `json:"tables"`
	Views  []ViewDiff `json:"views"`
	// Upstream is the host's branch of the same name, such as origin/main, or empty if it has none.
	Upstream string `json:"upstream"`
	// Ahead counts the commits that Upstream lacks, and Behind those that only it has.
	Ahead  int `json:"ahead"`
	Behind int `json:"behind"`
	// Merging means that a merge is open.
	Merging bool `json:"merging"`
	// Reviews are the host's branches that wait for a curator.
	Reviews []string `json:"reviews"`
}

// StatusOf returns the status of a database.
func StatusOf(ctx context.Context, w *repo.Work) (*Status, error) {
	s := &Status{Branch: w.Branch, Head: w.Head.Hash, Merging: !w.Merge.IsZero(), Reviews: []string{}}
	s.Clean = !w.Dirty() && !s.Merging
	diff, err := Between(ctx, w, "HEAD", Working)
	if err != nil {
		return nil, err
	}
	if s.Tables, err = diff.Summarize(ctx); err != nil {
		return nil, err
	}
	s.Views = diff.Views
	return s, s.compareWithHost(w)
}

func (s *Status) compareWithHost(w *repo.Work) error {
	const remote = "origin"
	branches, err := w.Notes.RemoteBranches(remote)
	if err != nil {
		return err
	}
	for _, name := range branches.Names() {
		if strings.HasPrefix(name, "review/") {
			s.Reviews = append(s.Reviews, name)
		}
	}
	h, ok := branches[w.Branch]
	if !ok {
		return nil
	}
	g := w.Repo.Graph
	theirs, err := g.Load(h)
	if err != nil {
		return err
	}
	ahead, err := g.Ancestry(theirs).Missing(w.Head)
	if err != nil {
		return err
	}
	behind, err := g.Ancestry(w.Head).Missing(theirs)
	s.Upstream, s.Ahead, s.Behind = remote+"/"+w.Branch, len(ahead), len(behind)
	return err
}
