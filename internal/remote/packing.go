package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/storage/chunk"
)

// packers is how many packs are encoded and sent at once.
const packers = 4

// A packer turns chunks into packs on the host.
type packer struct {
	client *Client
	book   *notebook
	// keepsTicket is set if the caller would post a small pack as its own ticket.
	keepsTicket bool
	// names are all the chunks, in order. A pack starts at each of starts, and wherever the one before is full.
	names  []chunk.Hash
	starts map[chunk.Hash]bool
	// earlier are the packs that other commands began, and found is what the host has of each.
	earlier []begunPack
	found   []transfer.File

	task *progress.Task
	// answers counts those by which the host has said that it has some of the packs.
	answers atomic.Int64
	// mu guards the count of the chunks whose packs' sizes are known, and the sum of those sizes.
	mu                      sync.Mutex
	sizedChunks, sizedBytes int64
}

// A draft is one pack on its way to the host.
type draft struct {
	begunPack
	// names are the chunks that it stands for, and contents those that have been read.
	names    []chunk.Hash
	contents []pack.Chunk
	// found is set if an earlier command began it.
	found *transfer.File
}

// mostRounds bounds how often packs are sent that a listing then lacks.
const mostRounds = 3

// run returns once the host has every pack, or has a floor over them that lets no swap name them. If the first rests on
// several answers, it ends in a listing: the laptop may have slept for days between them, while the host was restored.
func (p *packer) run(ctx context.Context) (Parcel, error) {
	for range mostRounds {
		parcel, err := p.round(ctx)
		if err != nil || p.answers.Load() <= 1 {
			return parcel, err
		}
		found, err := p.find(ctx, parcel.Files)
		if err != nil || slices.EqualFunc(found, parcel.Files, func(f transfer.File, sent format.File) bool { return f.Is(sent.Size) }) {
			return parcel, err
		}
		v, err := p.client.ReadManifest(ctx)
		if err != nil || !parcel.Nameable(v.Manifest) {
			return parcel, err
		}
	}
	return Parcel{}, errors.New("the host doesn't list the packs that it has taken")
}

// round sends what the host lacks.
func (p *packer) round(ctx context.Context) (parcel Parcel, err error) {
	p.task = progress.Start(ctx, "uploading", progress.Bytes, 0)
	defer p.task.End()
	if err := p.findEarlier(ctx); err != nil {
		return parcel, err
	}
	var drafts []*draft
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(packers)
	for left := p.names; len(left) > 0; {
		d, err := p.draft(left)
		if err != nil || ctx.Err() != nil {
			return Parcel{}, cmp.Or(group.Wait(), err, context.Cause(ctx))
		}
		left = left[len(d.names):]
		drafts = append(drafts, d)
		switch {
		case d.found != nil:
			group.Go(func() error { return p.goOn(ctx, d) })
		case len(left) > 0:
			id := p.client.NewID() // here, so that a seed gives the same names on any machine
			group.Go(func() error { return p.sendFull(ctx, d, id) })
		default:
			group.Go(func() (err error) {
				parcel.Rest, err = p.sendLast(ctx, d)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return Parcel{}, err
	}
	for _, d := range drafts {
		if d.File.Size > 0 {
			parcel.Files = append(parcel.Files, d.File)
		}
	}
	parcel.book = p.book
	return parcel, nil
}

// findEarlier lists the packs that the notebook has.
func (p *packer) findEarlier(ctx context.Context) (err error) {
	p.earlier = slices.Clone(p.book.Packs)
	var files []format.File
	for _, begun := range p.earlier {
		p.starts[begun.First] = true
		files = append(files, begun.File)
	}
	p.found, err = p.find(ctx, files)
	return err
}

// find returns what the host has of each of some files.
func (p *packer) find(ctx context.Context, files []format.File) ([]transfer.File, error) {
	found := make([]transfer.File, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MostRequests)
	for i, f := range files {
		group.Go(func() (err error) {
			found[i], err = p.client.Link.Find(ctx, f.String())
			return err
		})
	}
	return found, group.Wait()
}

func (p *packer) noteSent(size int64) {
	p.answers.Add(1)
	p.task.Add(size)
}

// draft returns the next pack, given the chunks that are left.
func (p *packer) draft(left []chunk.Hash) (*draft, error) {
	for i, begun := range p.earlier {
		if n := begun.covers(left); n > 0 && p.found[i].MayBecome(begun.File.Size) {
			return &draft{begunPack: begun, names: left[:n], found: &p.found[i]}, nil
		}
	}
	d := &draft{}
	size := 0
	for _, name := range left {
		if size >= pack.Target || size > 0 && p.starts[name] {
			break
		}
		data, err := p.client.Repo.Store.Get(name)
		if err != nil {
			return nil, err
		}
		d.contents = append(d.contents, pack.Chunk{Hash: name, Data: data})
		size += pack.Cost(data)
	}
	d.names = left[:len(d.contents)]
	if len(d.names) == len(left) {
		d.Trimmings = afterLastCommit(d.contents)
	}
	d.First = left[0]
	d.Count = len(d.names) - len(d.Trimmings)
	d.Sum = sumOfNames(left[:d.Count])
	return d, nil
}

// afterLastCommit returns the chunks that follow the last commit, or none if there is no commit.
func afterLastCommit(contents []pack.Chunk) (after [][]byte) {
	for _, c := range slices.Backward(contents) {
		if chunk.Kind(c.Data[0]).IsCommit() {
			slices.Reverse(after)
			return after
		}
		after = append(after, c.Data)
	}
	return nil
}

func (p *packer) sendFull(ctx context.Context, d *draft, id format.ID) error {
	data, err := d.encode()
	if err != nil {
		return err
	}
	return p.begin(ctx, d, fileOf(format.FileName{Epoch: p.book.Epoch, ID: id}, data), data)
}

// sendLast returns the pack instead, if it is small enough for a record, or is the only one and may become a ticket.
func (p *packer) sendLast(ctx context.Context, d *draft) ([]byte, error) {
	data, err := d.encode()
	mayBeTicket := p.keepsTicket && len(d.names) == len(p.names) && !p.client.Link.MayCut(int64(len(data)))
	if err != nil || len(data) <= MaxInline || mayBeTicket {
		return data, err
	}
	return nil, p.begin(ctx, d, p.client.newFile(p.book.Epoch, data), data)
}

// encode lets go of the contents.
func (d *draft) encode() ([]byte, error) {
	contents := d.contents
	d.contents = nil
	return pack.Encode(contents)
}

// begin sends a pack under a new name.
func (p *packer) begin(ctx context.Context, d *draft, f format.File, data []byte) error {
	d.File = f
	p.noteSize(d)
	if p.client.Link.MayCut(f.Size) {
		err := p.book.write(func(b *begunUpload) {
			b.Packs = append(slices.DeleteFunc(b.Packs, func(old begunPack) bool { return old.First == d.First }), d.begunPack)
		})
		if err != nil {
			return err
		}
	}
	return p.client.putDurably(ctx, transfer.Absent(f.String()), data, p.noteSent)
}

// goOn sends what the host lacks of a pack that an earlier command began.
func (p *packer) goOn(ctx context.Context, d *draft) error {
	var data []byte
	if !d.found.Is(d.File.Size) {
		p.client.Link.Distrust()
		var err error
		if data, err = p.encodeAgain(d); err != nil {
			return err
		}
		if fileOf(d.File.FileName, data) != d.File { // another release packs otherwise
			return p.begin(ctx, d, p.client.newFile(p.book.Epoch, data), data)
		}
	}
	p.client.Options.Trace("going on with %s, of which the host has %d bytes", d.File, d.found.Size)
	p.noteSize(d)
	p.task.Skip(d.found.Size)
	p.answers.Add(1)
	if data == nil {
		p.client.unlogged.add(d.File.String(), d.File.Size, nil, time.Time{})
		return nil
	}
	return p.client.putDurably(ctx, *d.found, data, p.noteSent)
}

func (p *packer) encodeAgain(d *draft) ([]byte, error) {
	for _, name := range d.names[:d.Count] {
		data, err := p.client.Repo.Store.Get(name)
		if err != nil {
			return nil, err
		}
		d.contents = append(d.contents, pack.Chunk{Hash: name, Data: data})
	}
	for _, data := range d.Trimmings {
		d.contents = append(d.contents, pack.Chunk{Hash: chunk.Sum(data), Data: data})
	}
	return d.encode()
}

// noteSize improves the estimate of the whole upload's size, now that one more pack's is known.
func (p *packer) noteSize(d *draft) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sizedChunks += int64(len(d.names))
	p.sizedBytes += d.File.Size
	p.task.Expect(p.sizedBytes * int64(len(p.names)) / p.sizedChunks)
}
