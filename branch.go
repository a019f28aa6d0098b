package tabletrail

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// Branch returns the name of the current branch.
func (s *State) Branch() string { return s.work.Branch }

// Branches returns the head of each of this copy's branches.
func (s *State) Branches() map[string]Hash {
	branches := hashesOf(s.work.Branches)
	branches[s.work.Branch] = hashOf(s.work.Head.Hash)
	return branches
}

// AddBranch makes a branch at a revision, and returns its commit.
func (db *DB) AddBranch(ctx context.Context, name, revision string) (Hash, error) {
	return db.addName(ctx, name, revision, func(w *repo.Work, name string, start *history.Commit) error {
		return db.addBranch(ctx, w, name, start)
	})
}

func (db *DB) addBranch(ctx context.Context, w *repo.Work, name string, start *history.Commit) error {
	if err := w.AddBranch(name, start); err != nil {
		return err
	}
	return gate.RequireMayBranch(ctx, db.laptop, w, name, start)
}

// DeleteBranch removes a branch of this copy. Unless forced, it refuses one with commits that nothing else has.
func (db *DB) DeleteBranch(ctx context.Context, name string, force bool) error {
	return db.repo.Edit(ctx, func(w *repo.Work) error { return w.DeleteBranch(name, force) })
}

// Switch makes another branch the current one. With create, it makes the branch first, at the current commit.
func (db *DB) Switch(ctx context.Context, branch string, create bool) error {
	defer db.links().Refresh(ctx)
	return db.repo.Edit(ctx, func(w *repo.Work) error {
		if create {
			if err := db.addBranch(ctx, w, branch, w.Head); err != nil {
				return err
			}
		}
		return w.Switch(ctx, branch)
	})
}

// addName makes a branch or a tag.
func (db *DB) addName(ctx context.Context, name, revision string, add func(*repo.Work, string, *history.Commit) error) (Hash, error) {
	var named Hash
	err := db.repo.Edit(ctx, func(w *repo.Work) error {
		c, err := w.Resolve(revision)
		if err != nil {
			return err
		}
		named = hashOf(c.Hash)
		return add(w, name, c)
	})
	if err != nil {
		return "", err
	}
	return named, nil
}

// Tags returns the commit of each tag of this copy and of its remotes. Where they share a name, the remote's is listed.
func (s *State) Tags() (map[string]Hash, error) {
	tags, err := s.work.AllTags()
	return hashesOf(tags), err
}

// AddTag gives a revision's commit a name that never moves, and returns that commit. Push shares a tag, for good.
func (db *DB) AddTag(ctx context.Context, name, revision string) (Hash, error) {
	return db.addName(ctx, name, revision, (*repo.Work).AddTag)
}

// DeleteTag removes a tag that has not been shared.
func (db *DB) DeleteTag(ctx context.Context, name string) error {
	return db.repo.Edit(ctx, func(w *repo.Work) error { return w.DeleteTag(name) })
}

// UnsharedTags names this copy's tags that a remote lacked when it was last fetched from, or had on another commit.
// For the survey's home, it also names those that only a carrier has.
func (s *State) UnsharedTags(remote string) ([]string, error) {
	return inspect.UnsharedTags(s.work, remote)
}
