package tabletrail

import (
	"cmp"
	"context"
	"fmt"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// Fetch downloads all that was saved on a remote before the call, and changes no table. It returns the hash of each
// of the remote's branches.
func (db *DB) Fetch(ctx context.Context, remote string) (map[string]string, error) {
	branches, err := db.fetch(ctx, cmp.Or(remote, repo.Origin))
	if err != nil {
		return nil, err
	}
	hashes := make(map[string]string, len(branches))
	for name, h := range branches {
		hashes[name] = h.String()
	}
	return hashes, nil
}

// Queued returns how many syncs were saved on a remote and not merged yet, when it was last fetched from.
func (db *DB) Queued(remote string) (int, error) {
	notes, err := db.repo.Metadata()
	if err != nil {
		return 0, err
	}
	return notes.Remotes[cmp.Or(remote, repo.Origin)].Queued, nil
}

func (db *DB) fetch(ctx context.Context, name string) (history.Refs, error) {
	before, err := db.repo.View()
	if err == nil {
		err = db.onRemote(ctx, name, func(client *remote.Client) error { return client.Fetch(ctx) })
	}
	if err == nil {
		err = db.checkArrivals(ctx, before)
	}
	if err != nil {
		return nil, err
	}
	notes, err := db.repo.Metadata()
	if err != nil {
		return nil, err
	}
	return notes.RemoteBranches(name)
}

// Pull fetches, and merges a remote's branch into the current one, which an empty name stands for. Unlike Sync, it
// brings a clash to this copy.
func (db *DB) Pull(ctx context.Context, remote, branch string) (MergeResult, error) {
	before, err := db.repo.View()
	if err == nil {
		err = before.RequireClean()
	}
	if err != nil {
		return MergeResult{}, err
	}
	remote = cmp.Or(remote, repo.Origin)
	branch = cmp.Or(branch, before.Branch)
	branches, err := db.fetch(ctx, remote)
	if err != nil {
		return MergeResult{}, err
	}
	return db.merging(ctx, func(w *repo.Work, who repo.Authorship) (repo.MergeOutcome, error) {
		return db.pullInto(ctx, w, who, before.Branch, remote, branch, branches)
	})
}

// pullInto merges one of the branches that were fetched from a remote, if the current branch is still into.
func (db *DB) pullInto(ctx context.Context, w *repo.Work, who repo.Authorship, into, remote, branch string, branches history.Refs) (repo.MergeOutcome, error) {
	if w.Branch != into {
		return repo.MergeOutcome{}, remedy.Retry.For(fmt.Errorf("the current branch was switched to %s during the download", w.Branch), ": try again")
	}
	if _, ok := branches[branch]; !ok {
		return repo.MergeOutcome{}, fmt.Errorf("%s has no branch %s", remote, branch)
	}
	theirs, err := w.Repo.Graph.Load(branches[branch])
	if err != nil {
		return repo.MergeOutcome{}, err
	}
	source := repo.Source{Name: remote + "/" + branch, Commit: theirs}
	if err := db.requireCuratorToMerge(ctx, w, branches, source); err != nil {
		return repo.MergeOutcome{}, err
	}
	return w.MergeShared(ctx, []repo.Source{source}, branches, who, "Merge "+source.Name)
}
