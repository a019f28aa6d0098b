// Package clerk saves laptops' work in a host's queue, as syncs do that are closed on `saved`. No command can be relied
// on for that, since each goes on to merge. So this uses the product's own packages, and writes only their format.
package clerk

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/query/check"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// entriesInSwap is about how many tickets one swap queues in the great storm.
const entriesInSwap = 16

// A Laptop is a database, with its host's URL and the endpoint at which it reaches that.
type Laptop struct{ Dir, URL, Endpoint string }

// Address returns that of the laptop's host, as the record of a home has it.
func (l Laptop) Address() string { return l.URL + remote.ServerMark + l.Endpoint }

// A Backlog is a laptop's last commit, and the pack that its sync would upload.
type Backlog struct {
	Tip  string
	Pack []byte
}

func (l Laptop) with(files bucket.Bucket, use func(*remote.Client) error) error {
	db, err := repo.Open(l.Dir, repo.Options{Checks: check.Compile})
	if err != nil {
		return err
	}
	client, err := remote.New(db, repo.Origin, files, remote.Options{Address: l.Address(), Environment: l.Endpoint})
	if err == nil {
		err = use(client)
	}
	return errors.Join(err, db.Close())
}

// Pack returns the laptop's backlog, which must fit in one pack.
func (l Laptop) Pack(ctx context.Context) (b Backlog, err error) {
	err = l.with(bucket.NewMemory(), func(client *remote.Client) error {
		w, err := client.Repo.View()
		if err != nil {
			return err
		}
		b.Tip = w.Head.Hash.String()
		b.Pack, err = pack(ctx, client, w.Head)
		return err
	})
	return b, err
}

func pack(ctx context.Context, client *remote.Client, tip *history.Commit) ([]byte, error) {
	onHost, err := client.OnHost(client.Mirror.Refs)
	if err != nil {
		return nil, err
	}
	commits, err := onHost.Missing(tip)
	if err != nil {
		return nil, err
	}
	asks, err := remote.Work{Branch: repo.MainBranch, Tip: tip}.Asks().Save(client.Repo.Store)
	if err != nil {
		return nil, err
	}
	parcel, err := client.Pack(ctx, remote.SignedContentsOf(client.Repo.Graph, commits, true, asks), 0)
	switch {
	case len(parcel.Files) == 0 || err != nil:
		return parcel.Rest, err
	case len(parcel.Files) > 1 || len(parcel.Rest) > 0:
		return nil, errors.New("the backlog needs several packs")
	}
	return client.Download(ctx, parcel.Files[0])
}

// Enqueue has the laptop upload backlogs among its host's files, and swap them into the queue.
func (l Laptop) Enqueue(ctx context.Context, files bucket.Bucket, backlogs []Backlog) error {
	return l.with(files, func(client *remote.Client) error {
		for some := range slices.Chunk(backlogs, entriesInSwap) {
			if err := enqueue(ctx, client, some); err != nil {
				return err
			}
		}
		return nil
	})
}

func enqueue(ctx context.Context, client *remote.Client, backlogs []Backlog) error {
	_, err := client.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		rec := &format.Record{}
		for _, b := range backlogs {
			sent, err := client.Send(ctx, remote.Parcel{Rest: b.Pack}, v.Epoch)
			if err != nil {
				return nil, err
			}
			rec.Entries = append(rec.Entries, format.Entry{Request: client.NewID(), File: sent.Files[0]})
		}
		return client.Successor(ctx, v, rec)
	})
	return err
}
