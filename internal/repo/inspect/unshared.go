package inspect

import (
	"cmp"
	"slices"

	"tabletrail/internal/repo"
)

// UnsharedTags names this copy's tags that a remote lacked when it was last fetched from, or had on another commit.
// For the survey's home, it also names those that only a carrier has.
func UnsharedTags(w *repo.Work, remote string) ([]string, error) {
	names := []string{}
	remote = cmp.Or(remote, repo.Origin)
	if _, ok := w.Metadata.Remotes[remote]; !ok {
		return names, nil
	}
	shared, err := w.Metadata.RemoteTags(remote)
	for _, name := range w.Tags.Names() {
		if shared[name] != w.Tags[name] {
			names = append(names, name)
		}
	}
	if w.Metadata.Remotes[remote].Role != repo.Home || err != nil {
		return names, err
	}
	for _, carrier := range w.Metadata.RemotesThatAre(repo.Carrier) {
		left, err := w.Metadata.TagsLeftOn(carrier)
		if err != nil {
			return nil, err
		}
		names = append(names, left.Names()...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// UnsavedBranches names the branches, other than the current one, that have commits which neither it nor the survey's home
// has.
func UnsavedBranches(w *repo.Work) ([]string, error) {
	graph := w.Repo.Graph
	shared, err := w.Metadata.RemoteBranches(repo.Survey)
	if err != nil {
		return nil, err
	}
	covered := graph.Ancestry(w.Head)
	for _, h := range shared {
		head, err := graph.Load(h)
		if err != nil {
			return nil, err
		}
		covered.Add(head)
	}
	names := []string{}
	for _, name := range w.Branches.Names() {
		head, err := graph.Load(w.Branches[name])
		if err != nil {
			return nil, err
		}
		safe, err := covered.Contains(head)
		if err != nil {
			return nil, err
		}
		if !safe && name != w.Branch {
			names = append(names, name)
		}
	}
	return names, nil
}
