package repo

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
)

// checkNewName refuses a name that is malformed, or that already stands for something.
func (w *Work) checkNewName(name string) error {
	tags, err := w.AllTags()
	if err != nil {
		return err
	}
	_, branch := w.Branches[name]
	_, tag := tags[name]
	first, _, _ := strings.Cut(name, "/")
	_, remote := w.Metadata.Remotes[first]
	switch {
	case branch || tag:
		return fmt.Errorf("there is already a branch or tag named %s", name)
	case remote:
		return fmt.Errorf("%s can't be a name here, since %s is a remote", name, first)
	}
	return history.CheckName(name)
}

// AddBranch makes a branch at c.
func (w *Work) AddBranch(name string, c *history.Commit) error {
	if err := w.checkNewName(name); err != nil {
		return err
	}
	w.Branches[name] = c.Hash
	return nil
}

// DeleteBranch removes a branch. Unless forced, it refuses one with commits that nothing else has.
func (w *Work) DeleteBranch(name string, force bool) error {
	h, ok := w.Branches[name]
	if !ok {
		return fmt.Errorf("there is no branch %s", name)
	}
	if name == w.Branch {
		return fmt.Errorf("%s is the current branch: switch to another first", name)
	}
	delete(w.Branches, name)
	if force {
		return nil
	}
	c, err := w.Repo.Graph.Load(h)
	if err != nil {
		return err
	}
	heads, err := w.Heads()
	if err != nil {
		return err
	}
	if kept, err := w.Repo.Graph.Ancestry(heads...).Contains(c); kept || err != nil {
		return err
	}
	if strings.HasPrefix(name, keptBranch) {
		if taken, err := w.lastTaken([]*history.Commit{c}, heads...); taken != nil || err != nil {
			return err
		}
	}
	return remedy.ForceDelete.For(fmt.Errorf("%s has commits that are on no other branch", name), ": merge or push it first, or force it to drop them")
}

// Switch makes another branch the current one. A branch that only origin has is made here first. Uncommitted changes
// come along if both branches have the same tables, and are otherwise in the way.
func (w *Work) Switch(ctx context.Context, name string) error {
	if name == w.Branch {
		return nil
	}
	shared, err := w.Metadata.RemoteBranches(w.Metadata.LatestHome())
	if err != nil {
		return err
	}
	head := cmp.Or(w.Branches[name], shared[name])
	if head.IsZero() {
		return remedy.AddBranch.For(fmt.Errorf("there is no branch %s", name), "; make it first")
	}
	c, err := w.Repo.Graph.Load(head)
	if err != nil {
		return err
	}
	w.Branches[w.Branch] = w.Head.Hash
	if w.Merge.IsZero() && c.Snapshot == w.Head.Snapshot {
		w.Branch = name
		w.Head = c
		return nil
	}
	if err := w.RequireClean(); err != nil {
		return err
	}
	w.Branch = name
	return w.MoveTo(ctx, c)
}
