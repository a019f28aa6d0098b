package repo

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/dispute"
)

// reviewHolding returns the head of the home's branch on which some of what leads from parent to c waits, if the current
// branch lacks that, and who made those rows. It refuses if they don't wait on just one, since a revert would undo only the rest.
func (w *Work) reviewHolding(ctx context.Context, c, parent *history.Commit) (review *history.Commit, authors []string, err error) {
	splits, authors, err := w.splitsOf(ctx, c, parent)
	if len(splits) == 0 || err != nil {
		return nil, nil, err
	}
	if len(splits) > 1 {
		return nil, nil, fmt.Errorf("rows of %s were held for review on several branches: it can be reverted once this branch has what became of them", c.Hash.Short())
	}
	branches, err := w.Metadata.RemoteBranches(Survey)
	if err != nil {
		return nil, nil, err
	}
	s, err := w.splitterFor(branches)
	if err != nil {
		return nil, nil, err
	}
	if review = s.ReviewAfter(splits[0]); review == nil {
		return nil, nil, fmt.Errorf("rows of %s were held for review, and this branch lacks what became of them: sync with the survey's home first", c.Hash.Short())
	}
	return review, authors, nil
}

// splitsOf returns the first commits of the splits that keep some of what leads from parent to c out of the current
// branch, and who made the work that they hold.
func (w *Work) splitsOf(ctx context.Context, c, parent *history.Commit) (splits []*history.Commit, authors []string, err error) {
	g := w.Repo.Graph
	later, err := g.Ancestry(c).MissingOf(history.Tagged(history.TagHolding), w.Head)
	if len(later) == 0 || err != nil {
		return nil, nil, err
	}
	undone, err := g.Ancestry(parent).Missing(c)
	if err == nil {
		undone, err = g.WorkIn(undone)
	}
	if err != nil {
		return nil, nil, err
	}
	for _, first := range history.OpenSplits(later) {
		if first.TurnsDown() {
			continue
		}
		held, err := w.heldAmong(ctx, first, undone)
		if err != nil {
			return nil, nil, err
		}
		if len(held) > 0 {
			splits = append(splits, first)
		}
		for _, own := range held {
			authors = append(authors, own.Author)
		}
	}
	return splits, authors, nil
}

// heldAmong returns those of some commits of which a split holds any change.
func (w *Work) heldAmong(ctx context.Context, first *history.Commit, commits []*history.Commit) (held []*history.Commit, err error) {
	g := w.Repo.Graph
	backlog, err := g.WorkBehind(first)
	if err != nil {
		return nil, err
	}
	holdings, err := dispute.HoldingsOf(g, first)
	if err != nil {
		return nil, err
	}
	holdings.Follow(backlog)
	for _, c := range commits {
		if !slices.ContainsFunc(backlog, func(other *history.Commit) bool { return other.Hash == c.Hash }) {
			continue
		}
		if has, err := holdings.HasWorkOf(ctx, c); err != nil {
			return nil, err
		} else if has {
			held = append(held, c)
		}
	}
	return held, nil
}

// rejectedSince returns the rejections that a commit lacks, and all that they rejected.
func (w *Work) rejectedSince(c *history.Commit) ([]*history.Commit, error) {
	g := w.Repo.Graph
	rejections, err := g.Ancestry(c).MissingOf(history.Tagged(history.TagTurnsDown), w.Head)
	if err != nil {
		return nil, err
	}
	rejected := slices.Clone(rejections) // one may itself hold the rows that it turns down
	for _, rejection := range rejections {
		work, err := g.Rejected(rejection)
		if err != nil {
			return nil, err
		}
		rejected = append(rejected, work...)
	}
	return rejected, nil
}

// wasRejected reports whether a curator has rejected a commit, or some of its rows.
func (w *Work) wasRejected(ctx context.Context, c *history.Commit) (bool, error) {
	rejected, err := w.rejectedSince(c)
	if err != nil {
		return false, err
	}
	for _, other := range rejected {
		if other.Hash == c.Hash {
			return true, nil
		}
		if other.Holding() == nil {
			continue
		}
		if held, err := w.heldAmong(ctx, other, []*history.Commit{c}); len(held) > 0 || err != nil {
			return true, err
		}
	}
	return false, nil
}

// withdraw takes back all that waits on a review branch, and nothing that has landed.
func (w *Work) withdraw(ctx context.Context, review *history.Commit, who Authorship) (MergeOutcome, error) {
	if err := w.RequireClean(); err != nil {
		return MergeOutcome{}, err
	}
	g := w.Repo.Graph
	first, err := g.Ancestry(w.Head).Find(review.Parents[0])
	if first == nil {
		return MergeOutcome{}, cmp.Or(err, fmt.Errorf("%s holds rows of a sync that %s lacks: sync with the survey's home first", review.Hash.Short(), w.Branch))
	}
	work, err := g.WorkBehind(review)
	if err == nil {
		work, err = w.heldAmong(ctx, first, work)
	}
	if err != nil {
		return MergeOutcome{}, err
	}
	authors := []string{review.Author}
	for _, c := range work {
		authors = append(authors, c.Author)
	}
	return w.revertHeld(ctx, undoing{commit: review, parent: first, version: merge.Version{Commit: first}}, review, authors, who)
}

// revertHeld reverts a commit of which some rows wait for review. It does so on the review branch and merges that, so
// that what has landed is undone, and what waits is withdrawn. authors made what waits.
func (w *Work) revertHeld(ctx context.Context, u undoing, review *history.Commit, authors []string, who Authorship) (MergeOutcome, error) {
	c := u.commit
	entangled := fmt.Errorf("rows of %s wait for review, with others that clash: it can be reverted once those are settled", c.Hash.Short())
	// Held definitions are put back as they were. If others have changed some since, the withdrawal may undo nothing.
	held, err := w.Repo.Graph.Load(review.Parents[0])
	if err != nil || c.Catalog != u.parent.Catalog && held.Catalog != w.Head.Catalog {
		return MergeOutcome{}, cmp.Or(err, entangled)
	}
	aside := *w
	if err := aside.MoveTo(ctx, review); err != nil {
		return MergeOutcome{}, err
	}
	outcome, err := aside.revertTo(ctx, u, who)
	if outcome.Kind == Conflicted {
		return MergeOutcome{}, entangled
	}
	if outcome.Kind == UpToDate || err != nil {
		return outcome, err
	}
	m, err := merge.Start(ctx, w.Repo.Graph, w.Head)
	if err != nil {
		return MergeOutcome{}, err
	}
	if clashes, err := m.TryRevert(ctx, aside.Head); clashes > 0 || err != nil {
		return MergeOutcome{}, cmp.Or(err, entangled)
	}
	if err := w.requireMayWithdraw(ctx, c, authors, who); err != nil {
		return MergeOutcome{}, err
	}
	merged, err := m.Result(ctx)
	if err != nil {
		return MergeOutcome{}, err
	}
	w.Data = merged.Data
	w.Facts = w.Facts.With(history.Field{Tag: history.TagJoined}) // nobody chose the other held rows, so a rule still holds them
	subject, _, _ := strings.Cut(c.Message, "\n")
	draft := history.Draft{Parents: merged.Parents, Message: fmt.Sprintf("Withdraw %q from review", subject)}
	return MergeOutcome{Kind: Merged}, w.write(ctx, draft, who)
}

// requireMayWithdraw refuses to withdraw others' rows from review, unless one may review them.
func (w *Work) requireMayWithdraw(ctx context.Context, c *history.Commit, authors []string, who Authorship) error {
	self := w.Metadata.Self(who.Author)
	other := slices.IndexFunc(authors, func(author string) bool { return !self.Is(author) })
	if other < 0 {
		return nil
	}
	shared, err := w.RemoteHead(Survey, MainBranch)
	if err != nil {
		return err
	}
	if inForce, err := w.RulesAt(ctx, cmp.Or(shared, w.Head)); err != nil || inForce.Trusts(who.Author) {
		return err
	}
	return fmt.Errorf("rows of %s wait for review, and only %s or a curator can withdraw them", c.Hash.Short(), authors[other])
}
