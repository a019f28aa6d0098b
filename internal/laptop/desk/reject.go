package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/attached"
	"tabletrail/internal/laptop/news"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// Reject turns down all of some branches that wait for review, on the host and at once.
func Reject(ctx context.Context, l *laptop.Laptop, o Options, why string) (rejected []news.Rejection, err error) {
	if len(o.Branches) == 0 || strings.TrimSpace(why) == "" {
		return nil, errors.New("name the branches to reject, and say why")
	}
	o.Offline = false
	o.Heads = maps.Collect(maps.All(o.Heads))
	for range laptop.PushTries {
		if rejected, err = reject(ctx, l, o, why); !errors.Is(err, remote.ErrNotFastForward) {
			return rejected, err
		}
	}
	return nil, remedy.Retry.For(errors.New("the host is too busy with others' work"), ": try again")
}

// reject makes one attempt. It enters the heads that it chose in o.Heads, so that a later attempt takes no newer work.
func reject(ctx context.Context, l *laptop.Laptop, o Options, why string) ([]news.Rejection, error) {
	d, chosen, err := openDesk(ctx, l, o, true, nil)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(d.requireRejectable(ctx, chosen), d.requireApart(chosen), d.requireUntaken(ctx, chosen)); err != nil {
		return nil, err
	}
	who, err := l.Sign(d.Work)
	if err != nil {
		return nil, err
	}
	for i := range chosen {
		chosen[i].Name = strings.TrimPrefix(chosen[i].Name, d.from+"/")
		o.Heads[chosen[i].Name] = chosen[i].Commit.Hash.String()
	}
	c, err := l.Repo.Reject(ctx, d.shared, chosen, who, news.RejectionPrefix+why)
	if err != nil {
		return nil, err
	}
	rejected, err := news.RejectionsIn(l.Repo.Graph, c)
	if err != nil {
		return nil, err
	}
	err = l.OnRemote(ctx, d.from, func(client *remote.Client) (err error) {
		if _, err = client.Push(ctx, d.Branch, c); err == nil {
			_, err = attached.Push(ctx, client, c.Hash)
		}
		return err
	})
	if err != nil && !errors.Is(err, attached.ErrFilesUnsent) {
		return nil, err
	}
	return rejected, err
}

// requireRejectable refuses a rejection that could take a revocation or a rule away. On a side branch it would also take
// out whatever the work had merged of main.
func (d *desk) requireRejectable(ctx context.Context, chosen []repo.Source) error {
	if d.Branch != repo.MainBranch {
		return fmt.Errorf("only work that waits for main can be rejected: review %s, or delete it from the host", chosen[0].Name)
	}
	forks, err := d.forks(ctx)
	for _, fork := range forks {
		if fork.Tightens {
			return fmt.Errorf("%s has a revocation or a stricter rule, so nothing can be rejected until it has been reviewed: take it, and revert what is wrong", fork.Branch)
		}
	}
	return err
}

// requireUntaken refuses to reject a branch that this copy is about to land, which would set the curator against herself.
func (d *desk) requireUntaken(ctx context.Context, chosen []repo.Source) error {
	for _, src := range chosen {
		if taken, err := d.HasTaken(ctx, d.shared, src.Commit); err != nil {
			return err
		} else if taken {
			return fmt.Errorf("this laptop has already merged %s, or has it open: abort or undo that review before rejecting it", src.Name)
		}
	}
	return nil
}

// requireApart refuses to reject branches that would take others along, or that wait for a branch which the host lacks.
func (d *desk) requireApart(chosen []repo.Source) error {
	if d.branches[d.Branch].IsZero() {
		return fmt.Errorf("%s has no branch %s", d.from, d.Branch)
	}
	all, err := d.choose(nil)
	if err != nil {
		return err
	}
	for _, src := range chosen {
		within := d.Repo.Graph.Ancestry(src.Commit)
		for _, other := range all {
			contained, err := within.Contains(other.Commit)
			if err != nil {
				return err
			}
			if contained && !slices.Contains(chosen, other) {
				return fmt.Errorf("%s includes the work on %s: review that first, or reject both", src.Name, other.Name)
			}
		}
	}
	return nil
}
