package remote

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/progress"
	"tabletrail/internal/repo"
)

const (
	// uploads is how many packs are compressed and sent at once.
	uploads = 4
	// maxInline is the largest pack that goes in a record instead of a file.
	maxInline = 4 << 10
)

// A parcel is commits packed for the host.
type parcel struct {
	// files are on the host, and durable.
	files []file
	// rest is the last pack, unless it has been sent too.
	rest []byte
}

// nameable reports whether a swap of m may begin to name the parcel's files.
func (p parcel) nameable(m *manifest) bool {
	return !slices.ContainsFunc(p.files, func(f file) bool { return f.epoch < m.floor })
}

// makeDurable syncs the laptop's disk. It must come before a commit is sent, since one whose writer died can be
// seen here and still be lost in a power cut. Its work would then be committed again, and counted twice.
func (h *Host) makeDurable() error { return h.repo.Note(func(*repo.Notes) error { return nil }) }

// newFile gives data a name that has never been used.
func (h *Host) newFile(epoch uint64, data []byte) file {
	return file{fileName: fileName{epoch, h.newID()}, size: int64(len(data)), sum: checksum(data)}
}

// pack packs chunks, and uploads all packs but the last.
func (h *Host) pack(ctx context.Context, chunks iter.Seq2[chunk.Hash, error], epoch uint64) (p parcel, err error) {
	var sent []*file
	var contents []byte
	var task *progress.Task
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploads)
	for name, err := range chunks {
		var data []byte
		if err == nil {
			data, err = h.repo.Store.Get(name)
		}
		if err != nil || ctx.Err() != nil {
			return p, cmp.Or(group.Wait(), err, context.Cause(ctx))
		}
		if len(contents) >= packTarget {
			if task == nil {
				task = progress.Start(ctx, "uploading", progress.Bytes, 0)
				defer task.End()
			}
			full, f := contents, &file{fileName: fileName{epoch, h.newID()}}
			contents, sent = make([]byte, 0, cap(full)), append(sent, f)
			group.Go(func() error {
				pack, err := encodePack(full)
				if f.size, f.sum = int64(len(pack)), checksum(pack); err != nil {
					return err
				}
				defer task.Add(f.size)
				return h.bucket.Put(ctx, f.String(), pack)
			})
		}
		contents = appendChunk(contents, data)
	}
	if len(contents) > 0 {
		p.rest, err = encodePack(contents)
	}
	err = cmp.Or(group.Wait(), err)
	for _, f := range sent {
		p.files = append(p.files, *f)
	}
	return p, err
}

// send uploads the parcel's last pack, if it is larger than keep bytes.
func (h *Host) send(ctx context.Context, p parcel, epoch uint64, keep int) (parcel, error) {
	if len(p.rest) <= keep {
		return p, nil
	}
	f := h.newFile(epoch, p.rest)
	return parcel{files: append(slices.Clip(p.files), f)}, h.bucket.Put(ctx, f.String(), p.rest)
}

// ship makes commits ready for a record to name: what is not small enough to go inline is uploaded. Their parents
// must be among them, or reachable on the host.
func (h *Host) ship(ctx context.Context, commits []*history.Commit, epoch uint64) (parcel, error) {
	p, err := h.pack(ctx, contentsOf(h.repo.Graph, commits), epoch)
	if err != nil {
		return p, err
	}
	return h.send(ctx, p, epoch, maxInline)
}
