package laptop

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Fetch downloads what a remote has gained, checks the names on it, and returns its branches.
func (l *Laptop) Fetch(ctx context.Context, name string) (history.Refs, error) {
	return l.fetch(ctx, name, func(*remote.Client, *repo.Metadata) error { return nil })
}

// FetchNewest is Fetch for somebody who wants the survey as it now is. It fails at a former home, or a copy in the home's place.
// A carrier's rows will go home with this laptop, so it takes their files along.
func (l *Laptop) FetchNewest(ctx context.Context, name string) (history.Refs, error) {
	return l.fetch(ctx, name, func(client *remote.Client, before *repo.Metadata) error {
		if client.AtHome() {
			return client.RequireOriginal(ctx)
		}
		if err := client.RequireCurrent(); err != nil {
			return err
		}
		_, _ = ship.TakeAlong(ctx, client, before) // a sync or a push to the home tells of any that are left
		return nil
	})
}

func (l *Laptop) fetch(ctx context.Context, name string, then func(*remote.Client, *repo.Metadata) error) (history.Refs, error) {
	var refusal error
	before, err := l.Repo.View()
	if err == nil {
		err = l.OnRemote(ctx, name, func(client *remote.Client) error {
			err := client.Fetch(ctx)
			if err == nil {
				refusal = then(client, before.Metadata)
			}
			return err
		})
	}
	if err == nil {
		err = cmp.Or(l.CheckArrivals(ctx, before), refusal)
	}
	if err != nil {
		return nil, err
	}
	notes, err := l.Repo.Metadata()
	if err != nil {
		return nil, err
	}
	return notes.RemoteBranches(name)
}

// CheckArrivals checks what main has gained since the database was as before. It goes on from the same place next
// time if it fails.
func (l *Laptop) CheckArrivals(ctx context.Context, before *repo.Work) error {
	was, err := before.RemoteHead(repo.Survey, repo.MainBranch)
	if err == nil {
		err = audit.CatchUp(context.WithoutCancel(ctx), l.Repo, was)
	}
	if err != nil {
		return fmt.Errorf("can't check the names on what has arrived: %w", err)
	}
	return nil
}

// CheckSideBranches checks the names on the home's side branches, apart from those for work that waits.
func (l *Laptop) CheckSideBranches(ctx context.Context) ([]audit.Finding, error) {
	w, err := l.Repo.View()
	if err != nil {
		return nil, err
	}
	main, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if main == nil {
		return nil, err
	}
	branches, err := w.Metadata.RemoteBranches(repo.Survey)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(branches, func(name string, _ chunk.Hash) bool { return remote.IsReview(name) || remote.IsRescued(name) })
	return audit.SideBranches(ctx, l.Repo.Graph, branches, main)
}

// checkEvery is how often a long sync checks what it has downloaded so far.
const checkEvery = 500 * time.Millisecond

// CheckMeanwhile calls CheckArrivals again and again until it is stopped, so that little is left to check when a sync ends.
func (l *Laptop) CheckMeanwhile(ctx context.Context, before *repo.Work) (stop func()) {
	if before.Data.Catalog.Table(table.KeysTable) == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for async.Pause(ctx, checkEvery) {
			if l.CheckArrivals(ctx, before) != nil { // the last check tells of it
				return
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
