package remote

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

const (
	// checkpointEvery is how often a long fetch saves what it has.
	checkpointEvery = 2 * time.Second
	// checkpointWhenAhead takes its place while the packs come faster than they are stored.
	checkpointWhenAhead = 20 * time.Second
	// farBehind is the number of records from which a catch-up spends memory to save time. It is some weeks of a survey.
	farBehind = 10_000
)

// Fetch brings this laptop all that was saved on the host before the call. It builds no tables. If it is cut short,
// the next call goes on from where it was.
func (client *Client) Fetch(ctx context.Context) error { return client.fetch(ctx, false) }

func (client *Client) fetch(ctx context.Context, cloning bool) error {
	client.isCloning = cloning
	v, err := client.ReadManifest(ctx)
	if err == nil && v.Generation > 0 {
		err = client.learnRole(ctx, cloning)
	}
	var fetched Fetched
	if err == nil {
		fetched, err = client.CatchUpUntil(ctx, v, nil)
	}
	if err == nil {
		err = client.bringQueue(ctx, fetched.Queue)
	}
	return client.Finish(nil, err)
}

// Finish ends a call: it keeps what was fetched, and words the error, if any, for a request with no verdict.
func (client *Client) Finish(q *Request, err error) error {
	if err == nil {
		client.pieces.kept.allUsed()
	} else if disk.IsFull(err) {
		client.pieces.kept.giveWay()
	}
	var saving error
	if IsLoss(err) {
		saving = client.NoteLoss()
	} else if client.Current() != nil {
		saving = client.Remember()
	}
	client.Repo.NoteFailure(errors.Join(err, saving))
	if err != nil {
		client.cancelLeaving()
		return q.giveUp(err)
	}
	return saving
}

// IsLoss reports whether an error says that the host no longer has what this laptop saw there.
func IsLoss(err error) bool { return errors.Is(err, ErrRewound) || errors.Is(err, ErrOtherDatabase) }

// NoteLoss records such a loss, so that nothing counts as saved on the host, and the cache keeps its files.
func (client *Client) NoteLoss() error {
	return client.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		if stored, ok := n.Remotes[client.Name]; ok {
			stored.Rewound = !stored.Branches.IsZero()
			stored.Emptied = false
			client.lookout.noteLack(&stored)
			n.Remotes[client.Name] = stored
		}
		return nil
	})
}

// Fetched is the host as of one record, all of whose branches the laptop has.
type Fetched struct {
	format.Mark
	Refs  history.Refs
	Queue format.Queue
}

// CatchUp fetches the branches of v, and returns the host's refs: those of v, or later ones.
func (client *Client) CatchUp(ctx context.Context, v *View) (history.Refs, error) {
	fetched, err := client.CatchUpUntil(ctx, v, nil)
	return fetched.Refs, err
}

// CatchUpUntil is CatchUp that stops after the first record for whose generation and queue enough, if set, is true.
func (client *Client) CatchUpUntil(ctx context.Context, v *View, enough func(uint64, format.Queue) bool) (Fetched, error) {
	return client.catchUpTo(ctx, v, target{enough: enough})
}

func (client *Client) catchUpTo(ctx context.Context, v *View, to target) (Fetched, error) {
	select {
	case client.fetching <- struct{}{}:
		defer func() { <-client.fetching }()
	case <-ctx.Done():
		return Fetched{}, context.Cause(ctx)
	}
	ctx = Resumable(ctx)
	m := client.Mirror
	isFar := v.Generation > m.Fetched.Generation+farBehind
	if isFar {
		client.Repo.Store.SpendMemory()
		client.Options.FarBehind()
		ctx = bucket.CanWait(ctx) // even the log is a long download
	}
	_, err := client.RetryAfterCleanup(ctx, v, func(v *View) error { return client.catchUp(ctx, v, to) })
	if err == nil && client.AtHome() {
		main := m.Refs[repo.MainBranch]
		if isFar || !client.builder.startIndexing(main) { // so much is not to be walked without the index
			client.Repo.IndexHistory(ctx, main)
		}
	}
	return Fetched{Mark: m.Fetched, Refs: maps.Clone(m.Refs), Queue: m.Queue}, err
}

func (client *Client) catchUp(ctx context.Context, v *View, to target) error {
	m := client.Mirror
	resumed := m.begun > 0 || m.early.count() > 0
	for m.Fetched.Generation < v.Generation {
		began := time.Now()
		end := to.likelyEnd(m, v)
		steps, err := client.plan(ctx, v, to)
		if err == nil && to.patient {
			steps = client.beforeJobs(v, steps)
		}
		if err == nil {
			err = client.takeLacking(ctx, steps, began)
		}
		switch {
		case errors.Is(err, errUnusable):
		case errors.Is(err, errIncomplete) && resumed:
			// Local cleanup may have dropped what an earlier fetch left half done.
			resumed = false
			m.early.clear()
		case err != nil:
			return err
		case !to.patient || m.Fetched.Generation >= end || to.isMet(m):
			m.early.clear()
			return nil
		default:
			if goesOn, err := client.awaitJobs(ctx, v, &to, end, began); !goesOn {
				return err
			}
		}
	}
	return nil
}

// Holds reports whether the laptop has every commit that a record moves a ref to, and so needs none of its packs.
func (client *Client) Holds(rec *format.Record) bool {
	return !slices.ContainsFunc(rec.Moves, func(m format.Move) bool { return !m.Head.IsZero() && !client.Repo.Store.Has(m.Head) })
}
