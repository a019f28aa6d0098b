package land

import (
	"context"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land/policy"
)

// merging is the driver's hold on a merger.
type merging struct {
	merger *merger
	// queue is set if it merges the queue, and not the laptop's own work alone.
	queue  bool
	task   *async.Task[struct{}]
	cancel func()
	// stopped are earlier mergers that may not have ended yet.
	stopped []*async.Task[struct{}]
}

func (d *driver) mergeOwn(ctx context.Context) {
	own, commits := item{request: d.own.request.ID, Work: d.own.work()}, d.own.commits
	d.startMerger(ctx, func(ctx context.Context, m *merger) error {
		return async.Guard(func() error { return m.mergeOwn(ctx, own, commits) })
	})
}

func (d *driver) mergeQueue(ctx context.Context) {
	d.startMerger(ctx, func(ctx context.Context, m *merger) error { return m.run(ctx) })
	d.merging.queue = true
}

func (d *driver) startMerger(ctx context.Context, run func(context.Context, *merger) error) {
	m := &merger{
		client:     d.client,
		sign:       d.sign,
		wake:       d.mergerWake,
		changed:    d.inbox.changed,
		batches:    make(chan *batch),
		reachable:  d.client.Repo.Graph.Ancestry(),
		suspects:   map[format.ID]bool{},
		crashed:    map[format.ID]error{},
		rehearsals: rehearsals{understudy: d.understudy, last: d.began},
	}
	// Downloads outlive the merger, since the laptop needs the packs whoever merges them.
	m.download = func(e format.Entry) bool { return d.download(ctx, e) }
	own, cancel := context.WithCancel(ctx)
	d.merging.merger = m
	d.merging.cancel = cancel
	d.merging.task = async.Start(func() (struct{}, error) { return struct{}{}, run(own, m) })
}

func (d *driver) stopMerging() {
	d.dropBatch()
	if d.merging.merger != nil {
		d.merging.cancel()
		d.merging = merging{stopped: append(d.merging.stopped, d.merging.task)}
	}
}

// ended returns the error of a merger that has ended. If the laptop's own work can't be merged, it is queued instead.
func (m *merging) ended() error {
	_, err := async.Take(&m.task)
	if !m.queue {
		return nil
	}
	return err
}

func (m *merging) join() {
	for _, task := range m.stopped {
		task.Join()
	}
}

// nudge has the merger look at the host again.
func (m *merging) nudge() {
	if m.merger != nil {
		async.Signal(m.merger.wake)
	}
}

// nextBatch returns the channel on which a batch may come, if the driver has room for one.
func (d *driver) nextBatch() <-chan *batch {
	if d.batch != nil || d.merging.merger == nil {
		return nil
	}
	return d.merging.merger.batches
}

func (d *driver) dropBatch() {
	if d.batch != nil {
		d.batch.spent.Store(true)
		d.batch = nil
		d.merging.nudge()
	}
}

// noteBatchWon spends the batch that a swap has carried, if there was one, and returns its verdicts for other laptops.
func (d *driver) noteBatchWon() (others int) {
	if d.batch == nil {
		return 0
	}
	others = len(d.batch.record.Verdicts)
	if d.own != nil && d.batch.decides(d.own.request.ID) {
		others--
	}
	d.batch.won.Store(true)
	d.dropBatch()
	return others
}

// noteMerging takes the next batch, drops one that no longer stands, and says how far the merger has come.
func (d *driver) noteMerging(ctx context.Context, seen *policy.WorkSeen) error {
	select {
	case d.batch = <-d.nextBatch():
	default:
	}
	decided := 0
	if d.batch != nil {
		stands, err := d.batch.standsAt(ctx, d.view)
		if err != nil {
			return err
		}
		if stands {
			decided = len(d.batch.record.Verdicts)
		} else {
			d.dropBatch()
		}
	}
	seen.Batch = d.batch != nil
	if !d.merging.queue {
		return nil
	}
	progress := d.merging.merger.lastProgress()
	seen.Backlog = progress.generation < d.view.Generation || progress.entries > decided
	seen.Slow = progress.slow
	// A ticket's packs come down while its entry goes up.
	for _, t := range d.tickets {
		d.download(ctx, t.Entry)
	}
	return nil
}
