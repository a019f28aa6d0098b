package merging

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// Three batches may be under way: one waits for a swap, the next is uploaded, and the third grows meanwhile. So neither
// the link nor a host's pace leaves the merger idle, and the slower those are, the more each swap carries.

// handOver starts to upload a sealed batch, once the one before has been taken.
func (m *Merger) handOver(ctx context.Context, b *Batch) error {
	if err := m.endHanding(); err != nil {
		return err
	}
	m.ahead = append(m.ahead, b)
	m.handing = async.Start(func() (struct{}, error) { return struct{}{}, m.deliver(ctx, b) })
	return nil
}

func (m *Merger) deliver(ctx context.Context, b *Batch) error {
	m.noteUploading(time.Now())
	err := b.ship(ctx)
	m.noteUploading(time.Time{})
	if err != nil {
		return err
	}
	select {
	case m.batches <- b:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (m *Merger) noteUploading(since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.UploadingSince = since
}

func (m *Merger) endHanding() (err error) {
	if m.handing != nil {
		_, err = async.Take(&m.handing)
	}
	return err
}

// await waits until there may be more to merge, or the growing batch can be sealed.
func (m *Merger) await(ctx context.Context) error {
	select {
	case <-m.Wake:
		return nil
	case <-m.rehearsals.overdue():
		return nil
	case <-m.handing.Ended():
		return m.endHanding()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// resume forgets the batches that have been swapped in, and returns the growing one, if any. If one was dropped it forgets
// them all, or every batch could be built on a doomed one, for ever.
func (m *Merger) resume() (growing *Batch) {
	growing, m.growing = m.growing, nil
	for len(m.ahead) > 0 && m.ahead[0].spent.Load() {
		if !m.ahead[0].won.Load() {
			m.ahead = nil
			return nil
		}
		m.ahead = slices.Delete(m.ahead, 0, 1)
	}
	return growing
}

// refsAhead returns the refs that the host will have, if the batches that are on their way are swapped in.
func (m *Merger) refsAhead(host remote.Fetched) history.Refs {
	if len(m.ahead) == 0 {
		return host.Refs
	}
	return m.ahead[len(m.ahead)-1].refs
}

func (m *Merger) isOnItsWay(request format.ID) bool {
	return slices.ContainsFunc(m.ahead, func(b *Batch) bool { return b.Decides(request) })
}
