package remote

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/remote/transfer"
)

type resumableKey struct{}

// Resumable marks downloads that keep what has crossed, and go on from what an earlier command kept. Any other shows
// that the host has the bytes now, as a check must.
func Resumable(ctx context.Context) context.Context {
	return context.WithValue(ctx, resumableKey{}, true)
}

func isResumable(ctx context.Context) bool { return ctx.Value(resumableKey{}) != nil }

// pieces downloads large sources a piece at a time, so that they delay no other request for long. On a slow link,
// package transfer cuts the pieces further.
type pieces struct {
	link        *transfer.Link
	throttledAt func() time.Time
	budget      *budget
	kept        *keptPieces
}

// A download is one source on its way.
type download struct {
	source
	buffer *transfer.Buffer
	task   *progress.Task
}

// start returns once the budget has admitted every piece of s. The caller must then call wait, and check the bytes,
// which may be too few or wrong.
func (p *pieces) start(ctx context.Context, s source, task *progress.Task) (wait func() ([]byte, error)) {
	d := download{source: s, buffer: transfer.NewBuffer(s.Extent), task: task}
	gaps := []transfer.Extent{s.Extent}
	if isResumable(ctx) {
		p.noteBegun(s)
		gaps = p.kept.read(s, func(offset int64, data []byte) {
			d.buffer.Fill(offset, data)
			task.Skip(int64(len(data)))
		})
	}
	group, ctx := errgroup.WithContext(ctx)
	var err error
	for _, gap := range gaps {
		if s.Size <= leastPiece || s.isPart {
			group.Go(func() error { return p.read(ctx, d, gap) })
		} else if err == nil {
			err = p.admit(ctx, group, d, gap)
		}
	}
	return func() ([]byte, error) {
		if err := cmp.Or(group.Wait(), err); err != nil {
			return nil, err
		}
		p.kept.completed(s.key())
		return d.buffer.Bytes(), nil
	}
}

// leastNoted is the size from which a download may need seconds on a narrow link.
const leastNoted = 128 << 10

// noteBegun keeps an empty piece of a large source. If the command is killed before any answer has ended, the next one
// finds that piece, and starts with smaller requests.
func (p *pieces) noteBegun(s source) {
	if len(p.kept.of(s.key())) > 0 {
		p.link.Distrust()
	} else if s.Size >= leastNoted {
		p.kept.add(s.key(), s.Offset, nil)
	}
}

// admit has a group read a range, in the pieces that the budget allows.
func (p *pieces) admit(ctx context.Context, group *errgroup.Group, d download, gap transfer.Extent) error {
	for at := gap.Offset; at < gap.End(); {
		size, err := p.budget.admit(ctx, gap.End()-at)
		if err != nil {
			return err
		}
		piece := transfer.Extent{Offset: at, Size: size}
		at += size
		group.Go(func() error {
			began := time.Now()
			err := p.read(ctx, d, piece)
			p.budget.release(size, time.Since(began), p.throttledAt().After(began))
			return err
		})
	}
	return nil
}

// read fills one range of a download. On a good link, a source that comes in one answer is quicker to get again than to keep.
func (p *pieces) read(ctx context.Context, d download, piece transfer.Extent) error {
	read := p.link.Read
	if d.joined {
		read = p.link.ReadWhole
	}
	return read(ctx, d.name, piece, func(offset int64, data []byte) {
		d.buffer.Fill(offset, data)
		d.task.Add(int64(len(data)))
		if isResumable(ctx) && (int64(len(data)) < d.Size || p.link.IsSlow()) {
			p.kept.add(d.key(), offset, data)
		}
	})
}

// A Part is a range of one of the host's files. Its reader must check the bytes, which may be too few or wrong.
type Part struct {
	Data []byte
	// Forget removes what the laptop has kept of it, once that is needed no more.
	Forget func()
}

// DownloadPart reads one.
func (client *Client) DownloadPart(ctx context.Context, name string, e transfer.Extent) (Part, error) {
	s := source{name: name, Extent: e, isPart: true}
	data, err := client.pieces.start(ctx, s, new(progress.Task))()
	return Part{Data: data, Forget: func() { client.pieces.kept.drop(s.key()) }}, err
}
