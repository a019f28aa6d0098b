package news

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A Rejection is some work that a commit turned down. Its Branch is without a remote's name, and empty for a revert.
type Rejection struct {
	conflict.Rejection
	By  *history.Commit
	Why string
}

// RejectionPrefix starts the message of a rejection, before the reason.
const RejectionPrefix = "Reject: "

// RejectionsIn returns what one commit turned down.
func RejectionsIn(g *history.Graph, c *history.Commit) ([]Rejection, error) {
	all, err := conflict.Rejections(g, c)
	return seq.Map(all, func(r conflict.Rejection) Rejection {
		if at := strings.Index(r.Branch, "/"+remote.ReviewPrefix); at >= 0 && !strings.HasPrefix(r.Branch, remote.ReviewPrefix) {
			r.Branch = r.Branch[at+1:] // without the remote's name
		}
		why := strings.TrimPrefix(c.Message, RejectionPrefix)
		return Rejection{Rejection: r, By: c, Why: why}
	}), err
}

// withdrawalIn returns what a commit turned down, if it is a revert that was made on a review branch.
func withdrawalIn(g *history.Graph, c *history.Commit) ([]Rejection, error) {
	if c.Reverted().IsZero() {
		return nil, nil
	}
	review, err := g.Load(c.Parents[0])
	if err != nil || !review.WaitsForReview() {
		return nil, err
	}
	undone, err := g.Ancestry(review).Find(c.Reverted())
	if undone == nil {
		return nil, err
	}
	work, err := g.BroughtBy(undone)
	if err != nil {
		return nil, err
	}
	authors, err := g.AuthorsIn(append(work, undone))
	why, _, _ := strings.Cut(c.Message, "\n")
	return []Rejection{{Rejection: conflict.Rejection{Head: undone, Authors: authors}, By: c, Why: why}}, err
}

// OwnRejections returns, oldest first, those in the commits that now has and was lacks. The work is someone's own if
// they made any of it. was may be nil. A rejection that was itself turned down is told too: it may stand on another branch,
// and is no news by the time that branch is merged.
func OwnRejections(g *history.Graph, was, now *history.Commit, self repo.Self) (own []Rejection, err error) {
	known := g.Ancestry()
	if was != nil {
		known.Add(was)
	}
	commits, err := known.MissingOf(history.Deciding().Or(history.Tagged(history.TagWentBack)), now)
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		all, err := RejectionsIn(g, c)
		if len(c.Parents) == 1 && !self.Is(c.Author) && err == nil {
			all, err = withdrawalIn(g, c)
		}
		if err != nil {
			return nil, err
		}
		own = append(own, slices.DeleteFunc(all, func(r Rejection) bool { return !slices.ContainsFunc(r.Authors, self.Is) })...)
	}
	return own, nil
}

func (r Rejection) note() string {
	what := cmp.Or(r.Branch, "a commit whose rows waited for review")
	if len(r.What) > 0 {
		what = "the part of " + r.Branch + " that " + strings.Join(r.What, "; that ")
	}
	return fmt.Sprintf("rejected: %s: %s said: %s. Commit %s still has that work", what, r.By.Author, r.Why, r.Head.Hash.Short())
}
