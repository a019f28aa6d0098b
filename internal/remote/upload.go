package remote

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

const (
	// MaxInline is the largest pack that goes in a record instead of a file.
	MaxInline = 4 << 10
	// packers is how many packs are encoded and sent at once.
	packers = 4
)

// A Parcel is commits packed for the host.
type Parcel struct {
	// Files are on the host, and durable.
	Files []format.File
	// Rest is the last pack, unless it has been sent too.
	Rest []byte
}

// Nameable reports whether a swap of m may begin to name the parcel's files.
func (p Parcel) Nameable(m *format.Manifest) bool {
	return !slices.ContainsFunc(p.Files, func(f format.File) bool { return f.Epoch < m.Floor })
}

// MakeDurable syncs the laptop's disk. It must come before a commit is sent, since one whose writer died can be
// seen here and still be lost in a power cut. Its work would then be committed again, and counted twice.
func (client *Client) MakeDurable() error {
	return client.Repo.ChangeMetadata(func(*repo.Metadata) error { return nil })
}

// newFile gives data a name that has never been used.
func (client *Client) newFile(epoch uint64, data []byte) format.File {
	return format.File{FileName: format.FileName{Epoch: epoch, ID: client.NewID()}, Size: int64(len(data)), Sum: format.Checksum(data)}
}

// Pack packs chunks, and uploads all packs but the last.
func (client *Client) Pack(ctx context.Context, chunks iter.Seq2[chunk.Hash, error], epoch uint64) (p Parcel, err error) {
	var sent []*format.File
	var contents []pack.Chunk
	size := 0
	var task *progress.Task
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(packers)
	for name, err := range chunks {
		var data []byte
		if err == nil {
			data, err = client.Repo.Store.Get(name)
		}
		if err != nil || ctx.Err() != nil {
			return p, cmp.Or(group.Wait(), err, context.Cause(ctx))
		}
		if size >= pack.Target {
			if task == nil {
				task = progress.Start(ctx, "uploading", progress.Bytes, 0)
				defer task.End()
			}
			full := contents
			f := &format.File{FileName: format.FileName{Epoch: epoch, ID: client.NewID()}}
			contents = nil
			size = 0
			sent = append(sent, f)
			group.Go(func() error {
				data, err := pack.Encode(full)
				f.Size = int64(len(data))
				f.Sum = format.Checksum(data)
				if err != nil {
					return err
				}
				defer task.Add(f.Size)
				return client.Bucket.Put(ctx, f.String(), data)
			})
		}
		contents = append(contents, pack.Chunk{Hash: name, Data: data})
		size += pack.Cost(data)
	}
	if len(contents) > 0 {
		p.Rest, err = pack.Encode(contents)
	}
	err = cmp.Or(group.Wait(), err)
	for _, f := range sent {
		p.Files = append(p.Files, *f)
	}
	return p, err
}

// Send uploads the parcel's last pack, if it is larger than keep bytes.
func (client *Client) Send(ctx context.Context, p Parcel, epoch uint64, keep int) (Parcel, error) {
	if len(p.Rest) <= keep {
		return p, nil
	}
	f := client.newFile(epoch, p.Rest)
	return Parcel{Files: append(slices.Clip(p.Files), f)}, client.putDurably(ctx, f, p.Rest)
}

// putDurably returns only once the host has a file for good. No swap may name it before then.
func (client *Client) putDurably(ctx context.Context, f format.File, data []byte) error {
	return client.Bucket.Put(ctx, f.String(), data)
}

// Ship makes commits ready for a record to name: what is not small enough to go inline is uploaded. Their parents
// must be among them, or reachable on the host.
func (client *Client) Ship(ctx context.Context, commits []*history.Commit, epoch uint64) (Parcel, error) {
	p, err := client.Pack(ctx, SignedContentsOf(client.Repo.Graph, commits, false), epoch)
	if err != nil {
		return p, err
	}
	return client.Send(ctx, p, epoch, MaxInline)
}

// SendEntry uploads what is left of a parcel, and returns the entry for it and its packs.
func (client *Client) SendEntry(ctx context.Context, request format.ID, p Parcel, epoch uint64) (format.Entry, []format.File, error) {
	p, err := client.Send(ctx, p, epoch, 0)
	if err != nil {
		return format.Entry{}, nil, err
	}
	if len(p.Files) == 1 {
		return format.Entry{Request: request, File: p.Files[0]}, p.Files, nil
	}
	list := format.EncodeList(p.Files)
	f := client.newFile(epoch, list)
	return format.Entry{Request: request, File: f, IsList: true}, p.Files, client.putDurably(ctx, f, list)
}
