package ui

import (
	"tabletrail"
	"tabletrail/internal/repo"
)

// A safety answers "is my work safe?".
type safety string

const (
	merging     safety = "merging"
	uncommitted safety = "uncommitted"
	laptopOnly  safety = "laptop-only"
	unknown     safety = "unknown"
	inReview    safety = "in-review"
	saved       safety = "saved"
)

// safetyOf gives the worst that is true of any of the current branch's work.
func safetyOf(status *tabletrail.Status, m syncMemory) safety {
	acknowledged := m.saved.Commit == status.Head.String()
	switch {
	case len(status.Merging) > 0:
		return merging
	case !status.Clean:
		return uncommitted
	case !status.Shared:
		return laptopOnly
	case status.Rewound, m.unanswered && status.Unsaved > 0 && !acknowledged:
		return unknown
	case status.Unsaved > 0 && !acknowledged:
		return laptopOnly
	case status.Unsaved > 0 && m.saved.Outcome == tabletrail.InReview, status.Unsaved == 0 && status.Ahead > 0 && len(status.Reviews) > 0:
		return inReview
	default:
		return saved
	}
}

// unsavedElsewhere names the other branches of this laptop that have commits that origin lacks.
func unsavedElsewhere(w *repo.Work) (names []string, err error) {
	g, names := w.Repo.Graph, []string{}
	branches, err := w.Notes.RemoteBranches(repo.Origin)
	if err != nil {
		return nil, err
	}
	safe := g.Ancestry(w.Head) // which the main answer covers
	for _, h := range branches {
		c, err := g.Load(h)
		if err != nil {
			return nil, err
		}
		safe.Add(c)
	}
	for _, name := range w.Branches.Names() {
		c, err := g.Load(w.Branches[name])
		if err != nil {
			return nil, err
		}
		if covered, err := safe.Contains(c); err != nil {
			return nil, err
		} else if !covered && name != w.Branch {
			names = append(names, name)
		}
	}
	return names, nil
}
