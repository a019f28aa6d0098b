package remote

import (
	"context"
	"iter"
	"slices"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// MaxInline is the largest pack that goes in a record instead of a file.
const MaxInline = 4 << 10

// A Parcel is commits packed for the host.
type Parcel struct {
	// Files are on the host, and durable.
	Files []format.File
	// Rest is the last pack, if that is small and has not been sent.
	Rest []byte

	book *notebook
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
	return fileOf(format.FileName{Epoch: epoch, ID: client.NewID()}, data)
}

func fileOf(name format.FileName, data []byte) format.File {
	return format.File{FileName: name, Size: int64(len(data)), Sum: format.Checksum(data)}
}

// Pack packs chunks, and uploads the packs under new names. It keeps back the last, if that can go in a record.
func (client *Client) Pack(ctx context.Context, chunks iter.Seq2[chunk.Hash, error], epoch uint64) (Parcel, error) {
	p, err := client.newPacker(chunks)
	if err != nil {
		return Parcel{}, err
	}
	p.book = &notebook{begunUpload: begunUpload{Epoch: epoch}}
	return p.run(ctx)
}

// PackOrGoOn is Pack that goes on where an earlier command was cut short, and that a later one can go on from. The
// files may then be of an earlier epoch. The caller calls the parcel's Forget once the log has decided it.
// It also keeps back a lone pack that is small enough to be its own ticket.
func (client *Client) PackOrGoOn(ctx context.Context, chunks iter.Seq2[chunk.Hash, error], epoch uint64) (Parcel, error) {
	p, err := client.newPacker(chunks)
	if err != nil {
		return Parcel{}, err
	}
	p.keepsTicket = true
	return p.runOrGoOn(ctx, epoch)
}

func (client *Client) newPacker(chunks iter.Seq2[chunk.Hash, error]) (*packer, error) {
	p := &packer{client: client, starts: map[chunk.Hash]bool{}}
	for name, err := range chunks {
		if err != nil {
			return nil, err
		}
		p.names = append(p.names, name)
	}
	return p, nil
}

func (p *packer) runOrGoOn(ctx context.Context, epoch uint64) (_ Parcel, err error) {
	if len(p.names) == 0 {
		return Parcel{}, nil
	}
	if p.book, err = p.client.openNotebook(p.names[0], epoch); err != nil {
		return Parcel{}, err
	}
	return p.run(ctx)
}

// Send uploads the pack that was kept back, if any. Its epoch is that of the parcel's other files, if it has some.
func (client *Client) Send(ctx context.Context, p Parcel, epoch uint64) (Parcel, error) {
	if len(p.Rest) == 0 {
		return p, nil
	}
	if len(p.Files) > 0 {
		epoch = p.Files[0].Epoch
	}
	f := client.newFile(epoch, p.Rest)
	return Parcel{Files: append(slices.Clip(p.Files), f), book: p.book}, client.putNew(ctx, f, p.Rest)
}

// putDurably returns only once the host has all of a file for good. No swap may name it before then.
func (client *Client) putDurably(ctx context.Context, begun transfer.File, data []byte, sent func(int64)) error {
	began := time.Now()
	err := client.Link.Put(ctx, begun, data, sent)
	if err == nil {
		client.unlogged.add(begun.Name, int64(len(data)), data, began)
	}
	return err
}

// putWhole is putDurably in one request.
func (client *Client) putWhole(ctx context.Context, name string, data []byte) error {
	began := time.Now()
	err := client.Bucket.Put(ctx, name, data)
	if err == nil {
		client.unlogged.add(name, int64(len(data)), data, began)
	}
	return err
}

func (client *Client) putNew(ctx context.Context, f format.File, data []byte) error {
	return client.putDurably(ctx, transfer.Absent(f.String()), data, func(int64) {})
}

// Ship makes commits ready for a record to name: what is not small enough to go inline is uploaded. Their parents
// must be among them, or reachable on the host.
func (client *Client) Ship(ctx context.Context, commits []*history.Commit, epoch uint64) (Parcel, error) {
	return client.Pack(ctx, SignedContentsOf(client.Repo.Graph, commits, false), epoch)
}

// PostPack uploads a request's only pack to the inbox of v, as its own ticket.
func (client *Client) PostPack(ctx context.Context, q *Request, v *View, base format.Mark, pack []byte) (format.Ticket, error) {
	posting := format.Posting{Folder: v.Inbox.Folder, Searched: q.Searched, Base: base, Size: int64(len(pack)), Sum: format.Checksum(pack)}
	t := format.PackTicket(q.ID, v.Epoch, posting)
	err := client.putWhole(ctx, t.Entry.File.String(), pack)
	client.Options.Trace("posted %s: %v", t.Entry.File, err)
	if mayBeStored(err) {
		q.PostedAt = time.Now()
	}
	return t, err
}

// mayBeStored reports whether the host has a file whose upload ended so, or may yet get it.
func mayBeStored(err error) bool { return !bucket.NotApplied(err) || needsChecking(err) }

// SendEntry uploads what is left of a parcel, and returns the entry for it and its packs.
func (client *Client) SendEntry(ctx context.Context, request format.ID, p Parcel, epoch uint64) (format.Entry, []format.File, error) {
	p, err := client.Send(ctx, p, epoch)
	if err != nil {
		return format.Entry{}, nil, err
	}
	entry := format.Entry{Request: request, File: p.Files[0], IsList: len(p.Files) > 1}
	if entry.IsList {
		list := format.EncodeList(p.Files)
		entry.File = client.newFile(entry.File.Epoch, list)
		err = client.putNew(ctx, entry.File, list)
	}
	if err == nil {
		err = p.book.write(func(b *begunUpload) { b.Entries = append(b.Entries, request) })
	}
	return entry, p.Files, err
}
