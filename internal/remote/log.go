package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// Records returns the log from one generation to the end of v. If cleanup has meanwhile removed an index file, the
// error wraps bucket.ErrNotFound: see RetryAfterCleanup.
func (client *Client) Records(ctx context.Context, v *View, from uint64) ([]*format.Record, error) {
	return client.RecordsBetween(ctx, v, from, v.Generation)
}

// RecordsBetween is Records up to another generation, inclusive.
func (client *Client) RecordsBetween(ctx context.Context, v *View, first, last uint64) ([]*format.Record, error) {
	records, err := client.collect(ctx, format.Index{Spans: v.Index, Records: v.Tail}, max(first, 1), last)
	if err != nil {
		return nil, err
	}
	return records, client.Witness(records)
}

// FirstAtHand returns the generation from which Records makes no request.
func (client *Client) FirstAtHand(v *View) uint64 { return client.lastUnread(v.Index) + 1 }

// lastUnread returns the last generation under some spans whose index file has not been read, or 0.
func (client *Client) lastUnread(spans []format.Span) uint64 {
	for _, s := range slices.Backward(spans) {
		x, ok := client.cachedIndex(s)
		if !ok {
			return s.Last
		}
		if last := client.lastUnread(x.Spans); last > 0 {
			return last
		}
	}
	return 0
}

// collect returns the records of x between two generations, reading index files side by side.
func (client *Client) collect(ctx context.Context, x format.Index, first, last uint64) ([]*format.Record, error) {
	parts := make([][]*format.Record, len(x.Spans), len(x.Spans)+1)
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range x.Spans {
		from := max(first, s.First)
		if from > min(last, s.Last) {
			continue
		}
		group.Go(func() error {
			child, err := client.ReadIndex(ctx, s)
			if err == nil {
				parts[i], err = client.collect(ctx, child, from, last)
			}
			return err
		})
	}
	err := group.Wait()
	own := slices.DeleteFunc(slices.Clone(x.Records), func(rec *format.Record) bool { return rec.Generation < first || rec.Generation > last })
	return slices.Concat(append(parts, own)...), err
}

// ReadIndex returns what an index file holds. Each is downloaded once.
func (client *Client) ReadIndex(ctx context.Context, s format.Span) (format.Index, error) {
	if x, ok := client.cachedIndex(s); ok {
		return x, nil
	}
	// Whoever comes second waits, and then finds it in the cache.
	unlock, err := client.lockFile(ctx, s.FileName)
	if err != nil {
		return format.Index{}, err
	}
	defer unlock()
	if x, ok := client.cachedIndex(s); ok {
		return x, nil
	}
	if err := client.indexReads.Acquire(ctx, 1); err != nil {
		return format.Index{}, err
	}
	data, err := client.Download(ctx, s.File)
	client.indexReads.Release(1)
	if err != nil {
		return format.Index{}, err
	}
	x, err := format.DecodeIndex(data, s)
	if err == nil {
		client.indexes.Store(s.FileName, x)
		client.fileLocks.Delete(s.FileName)
	}
	return x, err
}

// lockFile has the readers of one file take turns, given its FileName or a rolledPlace in it.
func (client *Client) lockFile(ctx context.Context, name any) (unlock func(), err error) {
	stored, _ := client.fileLocks.LoadOrStore(name, semaphore.NewWeighted(1))
	lock := stored.(*semaphore.Weighted)
	return func() { lock.Release(1) }, lock.Acquire(ctx, 1)
}

func (client *Client) cachedIndex(s format.Span) (format.Index, bool) {
	cached, _ := client.indexes.Load(s.FileName)
	x, ok := cached.(format.Index)
	return x, ok && x.Fits(s)
}

// RetryAfterCleanup calls read with v and, whenever it meets a file that cleanup has removed, with a newer view.
func (client *Client) RetryAfterCleanup(ctx context.Context, v *View, read func(*View) error) (*View, error) {
	for {
		err := read(v)
		if !mayHaveMoved(err) {
			return v, err
		}
		newer, lookErr := client.ReadManifest(ctx)
		if lookErr != nil {
			return v, lookErr
		}
		if newer.Rewrites == v.Rewrites && !errors.Is(err, ErrOutdated) {
			return v, format.Damagef("%w: the host's manifest names a file that it lacks: %s", chunk.ErrMissing, err.Error())
		}
		v = newer
	}
}

// NewIndexFile encodes and names an index file for a span. The caller uploads it with PutIndex.
func (client *Client) NewIndexFile(ctx context.Context, epoch uint64, s format.Span, x format.Index) (format.Span, []byte) {
	data := format.EncodeIndex(s.First, s.Last, x)
	s.File = client.newFile(epoch, data)
	client.indexes.Store(s.FileName, x)
	if s.HasRoll() {
		roll := client.rollOver(ctx, x.Spans)
		client.rolls.Store(s.FileName, roll)
		data = append(data, roll...)
	}
	return s, data
}

// PutIndex uploads an index file. One with a roll is never cut, so that a single request finds a place in it.
func (client *Client) PutIndex(ctx context.Context, s format.Span, data []byte) error {
	if s.HasRoll() || !client.Link.MayCut(int64(len(data))) {
		return client.putWhole(ctx, s.String(), data)
	}
	return client.putNew(ctx, s.File, data)
}

// UploadFlush writes m's tail to an index file, and each full set of spans of one level to one of the next.
func (client *Client) UploadFlush(ctx context.Context, m *format.Manifest) (*format.Flush, error) {
	if size := format.TailSize(m); size > format.MaxIndex-format.SmallManifest {
		return nil, fmt.Errorf("one swap can't record this change, which takes %d bytes of the %d allowed: review fewer branches at a time", size, format.MaxIndex)
	}
	f := &format.Flush{Before: m.Index, After: slices.Clone(m.Index), Epoch: m.Epoch}
	group, ctx := errgroup.WithContext(ctx)
	add := func(level int, first uint64, x format.Index) {
		s, data := client.NewIndexFile(ctx, m.Epoch, format.Span{Level: level, First: first, Last: m.Generation}, x)
		group.Go(func() error { return client.PutIndex(ctx, s, data) })
		f.After = append(f.After, s)
	}
	add(0, m.FirstInTail(), format.Index{Records: m.Tail})
	for n := len(f.After) - format.Fanout; n >= 0 && f.After[n].Level <= f.After[len(f.After)-1].Level; n = len(f.After) - format.Fanout {
		full := slices.Clone(f.After[n:])
		f.After = f.After[:n]
		add(1+slices.MaxFunc(full, func(a, b format.Span) int { return a.Level - b.Level }).Level, full[0].First, format.Index{Spans: full})
	}
	return f, group.Wait()
}

// mayHaveMoved reports whether a read failed in a way that cleanup could have caused.
func mayHaveMoved(err error) bool { return errors.Is(err, bucket.ErrNotFound) }

// ErrOutdated is for a file that is known to have gone because the log has moved on. RetryAfterCleanup tries again on it.
var ErrOutdated = fmt.Errorf("%w any more", bucket.ErrNotFound)

// WithRecord returns the manifest that adds a record to m, which need not be on the host yet.
func (client *Client) WithRecord(ctx context.Context, m *format.Manifest, rec *format.Record) (*format.Manifest, error) {
	rec.ID = client.NewID()
	return client.keepSmall(ctx, m.FollowedBy(rec))
}

// CopyFile uploads a file of this host's or another's, under a new name in an epoch.
func (client *Client) CopyFile(ctx context.Context, from *Client, f format.File, epoch uint64) (format.File, error) {
	data, err := from.Download(ctx, f)
	if err != nil {
		return f, err
	}
	f = client.newFile(epoch, data)
	return f, client.putNew(ctx, f, data)
}
