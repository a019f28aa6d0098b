package age

import (
	"context"
	"errors"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/check"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// An office is the one laptop that writes the host's files, for all the others.
type office struct {
	repo   *repo.Repo
	host   *quickHost
	client *remote.Client
	// claimed is the joining that its swaps have taken on.
	claimed []remote.Stretch
}

func openOffice(ctx context.Context, f Folder) (*office, error) {
	r, err := repo.Open(f.Laptop(), repo.Options{Checks: check.Compile})
	if err != nil {
		return nil, err
	}
	o := &office{repo: r}
	if err := o.connect(ctx, f); err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

func (o *office) connect(ctx context.Context, f Folder) error {
	usual, err := dial.Host(ctx, o.repo, repo.Origin, nil)
	if err != nil {
		return err
	}
	o.host = &quickHost{Bucket: usual.Bucket, dir: f.Host()}
	if o.client, err = remote.New(o.repo, repo.Origin, o.host, usual.Options); err != nil {
		return err
	}
	return o.client.Fetch(ctx)
}

func (o *office) close() { _ = o.repo.Close() } // catchUp has saved all that matters

// catchUp moves the office's branch to the shared head.
func (o *office) catchUp(ctx context.Context, head *history.Commit) error {
	if err := errors.Join(o.client.Fetch(ctx), o.host.flush()); err != nil {
		return err
	}
	return o.repo.Edit(ctx, func(w *repo.Work) error { return w.MoveTo(ctx, head) })
}

// keep copies commits from another graph.
func (o *office) keep(from *history.Graph, commits []*history.Commit) error {
	for h, err := range remote.ContentsOf(from, commits) {
		var data []byte
		if err == nil {
			data, err = from.Env.Trees.Chunks().Get(h)
		}
		if err == nil {
			err = o.repo.Store.PutNamed(h, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ship packs a landing's commits for its record. As in a real sync, the backlog is a file, and the lander's go inline.
func (o *office) ship(ctx context.Context, l *landing) error {
	epoch := o.client.Current().Epoch
	backlog, err := o.client.Pack(ctx, remote.SignedContentsOf(o.repo.Graph, l.backlog, true), epoch)
	if err == nil {
		backlog, err = o.client.Send(ctx, backlog, epoch)
	}
	if err != nil {
		return err
	}
	made, err := o.client.Ship(ctx, l.made, epoch)
	l.record.Packs = append(backlog.Files, made.Files...)
	l.record.Inline = made.Rest
	return err
}

// swap adds a record to the log, as of a time.
func (o *office) swap(ctx context.Context, rec *format.Record, at time.Time) error {
	o.client.Options.Clock = func() time.Time { return at }
	v := o.client.Current()
	next, err := o.client.Successor(ctx, v, rec)
	if err != nil {
		return err
	}
	o.claimed = append(o.claimed, o.client.Joiner.ClaimJoining(v, next)...)
	_, err = o.client.Swap(ctx, o.client.NewRequest(v), v, next)
	return err
}

// join does the joining that has been claimed.
func (o *office) join(ctx context.Context) error {
	claimed := o.claimed
	o.claimed = nil
	return table.Each(ctx, len(claimed), func(ctx context.Context, i int) error { return o.client.Joiner.Join(ctx, claimed[i:i+1]) })
}
