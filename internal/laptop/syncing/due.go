package syncing

import (
	"slices"

	"tabletrail/internal/laptop"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// HasAnythingFor reports whether the current branch has a commit or a file that a remote lacks.
func HasAnythingFor(w *repo.Work, remote string) (bool, error) {
	unsaved, _, err := inspect.Unsaved(w, remote)
	if len(unsaved) > 0 || err != nil || !ship.MaySend(w.Metadata, remote) {
		return len(unsaved) > 0, err
	}
	files, err := ship.Unsent(w.Repo, w.Metadata, remote, w.Head.Hash)
	return files.Files > 0, err
}

// OnlyCarries reports whether none of the commits that the survey's home lacks is work of anyone who uses this copy.
func OnlyCarries(l *laptop.Laptop, w *repo.Work) (bool, error) {
	if _, shared := w.Metadata.Remotes[w.Metadata.HomeRemote()]; !shared {
		return false, nil
	}
	who, err := l.Sign(w)
	if err != nil {
		return false, err
	}
	people := repo.Self(slices.Concat(w.Metadata.People(who.Author)...))
	unsaved, _, err := inspect.Unsaved(w, repo.Survey)
	for _, c := range unsaved {
		if !people.Is(c.Author) {
			continue
		}
		if bySync, err := w.Repo.Graph.MadeBySync(c); !bySync {
			return false, err
		}
	}
	return err == nil, err
}
