package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// These checks come before a move changes the new host, so that a refused move leaves that as it was.

// requireJudged refuses a carrier's refs unless a home with the old ones has taken the work of each, or would.
func (n *namer) requireJudged(ctx context.Context, refs, old history.Refs, works bool) error {
	if old[repo.MainBranch].IsZero() {
		return nil
	}
	for _, ref := range refs.Names() {
		if IsReview(ref) || strings.HasPrefix(ref, format.HiddenPrefix) {
			continue
		}
		err := n.requireRefJudged(ctx, format.Move{Ref: ref, Head: refs[ref]}, old, works)
		if errors.Is(err, rules.ErrNotCurator) {
			return fmt.Errorf("%s has work on %s that the home has not taken, and that a rule would hold. Name an empty host instead, with force: that work then comes by sync, and waits for review",
				n.client.Name, strings.TrimPrefix(ref, format.TagPrefix))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireRefJudged is requireJudged for one branch or tag.
func (n *namer) requireRefJudged(ctx context.Context, own format.Move, old history.Refs, works bool) error {
	atHome := old[own.Ref]
	if atHome.IsZero() {
		if err := n.requireNotDeleted(own, old); err != nil {
			return err
		}
		return n.Admit(ctx, old, []format.Move{own})
	}
	if neverMoves(own.Ref) && atHome != own.Head {
		return fmt.Errorf("the tag %s is on another commit at %s than at the home, and tags don't move. Name an empty host instead",
			strings.TrimPrefix(own.Ref, format.TagPrefix), n.client.Name)
	}
	if taken, err := n.client.Reaches(history.Refs{own.Ref: atHome}, own.Head); taken || err != nil {
		return err
	}
	isAhead, err := n.client.Reaches(history.Refs{own.Ref: own.Head}, atHome)
	if err != nil {
		return err
	}
	if works && (own.Ref == repo.MainBranch || !isAhead) {
		return cmp.Or(n.requireNoneWaiting(own, old), n.errNotTaken(own.Ref))
	}
	if err := n.Admit(ctx, old, []format.Move{own}); err != nil || isAhead || own.Ref != repo.MainBranch {
		return err
	}
	return n.requireHomesRules(ctx, own.Head, atHome)
}

// requireNoneWaiting refuses a branch with work that waits for review at a home with the old refs. No sync would land that.
func (n *namer) requireNoneWaiting(own format.Move, old history.Refs) error {
	landed, err := n.client.OnHost(history.Refs{own.Ref: old[own.Ref]})
	if err != nil {
		return err
	}
	head, err := n.client.Repo.Graph.Load(own.Head)
	if err != nil {
		return err
	}
	untaken, err := landed.Missing(head)
	for _, review := range Reviews(old, own.Ref) {
		waiting, err := n.client.OnHost(history.Refs{review: old[review]})
		for i := 0; i < len(untaken) && err == nil; i++ {
			var waits bool
			if waits, err = waiting.Contains(untaken[i]); waits {
				return fmt.Errorf("%s has work on %s that waits for review at the home, on %s: review that, and sync with both, first", n.client.Name, own.Ref, review)
			}
		}
		if err != nil {
			return err
		}
	}
	return err
}

// requireNotDeleted refuses a branch that a home with the old refs lacks, if it seems to have been deleted there.
func (n *namer) requireNotDeleted(own format.Move, old history.Refs) error {
	if deleted, err := n.seemsDeleted(own, old); !deleted || err != nil {
		return err
	}
	return fmt.Errorf("%s has the branch %s, which the home seems to have deleted: delete it there too, or push it to the home", n.client.Name, own.Ref)
}

// seemsDeleted reports whether a deleted branch had all of a branch's work. One that was started from main has all of
// main's, so in that case the head must be the same, or the home must once have had the name.
func (n *namer) seemsDeleted(own format.Move, old history.Refs) (bool, error) {
	if had, err := n.client.Reaches(refsWhere(old, isDeletedHead), own.Head); !had || neverMoves(own.Ref) || err != nil {
		return false, err
	}
	onMain, err := n.client.Reaches(history.Refs{repo.MainBranch: old[repo.MainBranch]}, own.Head)
	if !onMain || !old[format.HiddenPrefix+own.Head.String()].IsZero() || err != nil {
		return true, err
	}
	w, err := n.client.Repo.View()
	if err != nil {
		return false, err
	}
	home, err := w.Metadata.LastHome()
	if err != nil {
		return false, err
	}
	for _, err := range w.Timeline(home.Landings, own.Ref) {
		return true, err
	}
	return false, nil
}

// requireHomesRules refuses a main that has gone another way than the home's, and lacks a change to its rules or members.
// The new home would judge without that until the next sync.
func (n *namer) requireHomesRules(ctx context.Context, own, atHome chunk.Hash) error {
	g := n.client.Repo.Graph
	home, err := g.Load(atHome)
	if err != nil {
		return err
	}
	onHost, err := n.client.OnHost(history.Refs{repo.MainBranch: own})
	if err != nil {
		return err
	}
	base, err := onHost.FirstBase(home)
	if base == nil || err != nil {
		return err
	}
	then, err := rules.Alone(ctx, g, base)
	if err != nil {
		return err
	}
	now, err := rules.Alone(ctx, g, home)
	if err != nil {
		return err
	}
	differs := func(rule string) bool { return then.Text(rule) != now.Text(rule) }
	if slices.ContainsFunc(rules.All(), differs) || now.NamesProved && !then.Members.Is(now.Members) {
		return fmt.Errorf("%s lacks the home's latest rules or members: sync with it first, or name an empty host instead", n.client.Name)
	}
	return nil
}

func (n *namer) errNotTaken(ref string) error {
	return fmt.Errorf("%s has work on %s that the home has not taken: sync with the one and then the other first",
		n.client.Name, strings.TrimPrefix(ref, format.TagPrefix))
}
