package repo

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/sealed"
	"tabletrail/internal/storage/chunk"
)

// ErrCannotUndo means that a commit can't be taken back, mostly because it may have left the laptop.
var ErrCannotUndo = errors.New("can't be taken back")

// An undoStep is one commit to be taken back.
type undoStep struct {
	commit, parent *history.Commit
	ended          unsentCommit
}

// isPlainMerge reports whether the commit is a merge that was never open.
func (s undoStep) isPlainMerge() bool { return len(s.commit.Parents) > 1 && s.ended.Merge.IsZero() }

func (s undoStep) refuse(why string, args ...any) error {
	return fmt.Errorf("%s %w: it %s", describeCommit(s.commit), ErrCannotUndo, fmt.Sprintf(why, args...))
}

// refuseShared is refuse for a commit that others may have.
func (s undoStep) refuseShared(why string, args ...any) error {
	return remedy.Revert.About(s.commit.Hash.Short(), s.refuse(why, args...), ". A later commit can correct it, but it stays in the history")
}

func commitsOf(steps []undoStep) []*history.Commit {
	commits := make([]*history.Commit, len(steps))
	for i, s := range steps {
		commits[i] = s.commit
	}
	return commits
}

// Undoable returns up to most of the newest commits, as far as Undo would take them back.
func (w *Work) Undoable(most int) ([]*history.Commit, error) {
	steps, err := w.planUndo(most)
	if errors.Is(err, ErrCannotUndo) || errors.Is(err, ErrDirty) {
		err = nil
	}
	return commitsOf(steps), err
}

// planUndo returns the steps back over n commits, or those before the first that is refused, and why it is.
func (w *Work) planUndo(n int) (steps []undoStep, err error) {
	if !w.Merge.IsZero() {
		return nil, w.RequireClean()
	}
	next, stop := iter.Pull2(w.Metadata.eachUnsent())
	defer stop()
	p := &undoPlanner{work: w, sealed: w.Repo.isSealed(w.Metadata), nextUnsent: next, unsent: map[chunk.Hash]unsentCommit{}}
	if err := p.findOtherNames(); err != nil {
		return nil, err
	}
	for c := w.Head; len(steps) < n; c = steps[len(steps)-1].parent {
		if len(steps) > 0 && !steps[len(steps)-1].ended.Merge.IsZero() {
			later := describeCommit(steps[len(steps)-1].commit)
			return steps, undoStep{commit: c}.refuse("comes before %s, which settled a clash. Take that back first, and abort its merge", later)
		}
		step, err := p.plan(c)
		if err == nil {
			err = w.requireNoNewKey(step)
		}
		if err != nil {
			return steps, err
		}
		steps = append(steps, step)
	}
	return steps, nil
}

// requireNoNewKey refuses to take back a commit that gave a group of readers a key, which could then be dropped.
func (w *Work) requireNoNewKey(step undoStep) error {
	if len(step.commit.Fields.Tagged(history.TagMembers)) == 0 && step.commit.Message != mergeBesideMessage {
		return nil
	}
	after, errAfter := w.Repo.Graph.Snapshot(context.Background(), step.commit)
	before, errBefore := w.Repo.Graph.Snapshot(context.Background(), step.parent)
	if err := errors.Join(errAfter, errBefore); err != nil || sealed.CheckKept(after, before) == nil {
		return err
	}
	return step.refuse("has a key of a group of readers, and cells may be sealed to that: add or remove readers instead")
}

// An undoPlanner decides which commits may be taken back.
type undoPlanner struct {
	work   *Work
	sealed bool
	// unsent is as much of the list as has been read.
	nextUnsent func() (unsentCommit, error, bool)
	unsent     map[chunk.Hash]unsentCommit
	// onHost is what the remotes' branches and tags hold. others are this laptop's other branches and its tags, by
	// what people call them, and elsewhere is what they hold.
	onHost, elsewhere *history.Ancestry
	others            history.Refs
}

func (p *undoPlanner) findOtherNames() error {
	w := p.work
	p.onHost = w.Repo.Graph.Ancestry()
	for _, remote := range w.Metadata.Remotes {
		for _, list := range []chunk.Hash{remote.Branches, remote.Tags} {
			refs, err := history.LoadRefs(w.Repo.Store, list)
			if err == nil {
				err = w.Repo.AddHeads(p.onHost, refs)
			}
			if err != nil {
				return err
			}
		}
	}
	p.others = history.Refs{}
	for name, h := range w.Branches {
		p.others["branch "+name] = h
	}
	delete(p.others, "branch "+w.Branch)
	for name, h := range w.Tags {
		p.others["tag "+name] = h
	}
	p.elsewhere = w.Repo.Graph.Ancestry()
	return w.Repo.AddHeads(p.elsewhere, p.others)
}

func (p *undoPlanner) plan(c *history.Commit) (step undoStep, err error) {
	step.commit = c
	if len(c.Parents) == 0 {
		return step, step.refuse("is the first commit")
	}
	onHost, err := p.onHost.Contains(c)
	if err != nil {
		return step, err
	}
	if onHost {
		return step, step.refuseShared("is on the host")
	}
	if step.ended, err = p.findUnsent(step); err != nil {
		return step, err
	}
	if err := p.refuseNamed(step); err != nil {
		return step, err
	}
	if step.isPlainMerge() {
		if err := p.refuseLoss(step); err != nil {
			return step, err
		}
	}
	step.parent, err = p.work.Repo.Graph.Load(c.Parents[0])
	return step, err
}

func (p *undoPlanner) findUnsent(step undoStep) (unsentCommit, error) {
	for {
		found, listed := p.unsent[step.commit.Hash]
		if listed && (!p.sealed || found.Copied) {
			return found, step.refuseShared("may have left this laptop, since the folder has been copied or restored")
		}
		if listed {
			return found, nil
		}
		c, err, more := p.nextUnsent()
		if err != nil {
			return found, err
		}
		if !more {
			return found, step.refuseShared("may have left this laptop: a sync or push has begun to send it, or it was not made by this program in this folder")
		}
		p.unsent[c.Commit] = c
	}
}

// refuseNamed refuses a commit that another branch or a tag holds, with which it could still be sent.
func (p *undoPlanner) refuseNamed(step undoStep) error {
	if named, err := p.elsewhere.Contains(step.commit); !named {
		return err
	}
	g := p.work.Repo.Graph
	for _, name := range slices.Sorted(maps.Keys(p.others)) {
		head, err := g.Load(p.others[name])
		if err != nil {
			return err
		}
		holds, err := g.IsAncestor(step.commit, head)
		if err != nil {
			return err
		}
		if holds {
			return step.refuse("is also in the history of %s, which would have to be deleted first", name)
		}
	}
	return nil
}

// refuseLoss refuses a merge that brought in commits which nothing else holds.
func (p *undoPlanner) refuseLoss(step undoStep) error {
	for _, h := range step.commit.Parents[1:] {
		onHost, hostErr := p.onHost.Find(h)
		elsewhere, err := p.elsewhere.Find(h)
		if err := errors.Join(hostErr, err); err != nil {
			return err
		}
		if onHost == nil && elsewhere == nil {
			return step.refuse("merged in %s, which is on no other branch and would be lost. Make a branch there first", h.Short())
		}
	}
	return nil
}
