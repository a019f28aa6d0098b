package upkeep

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// leafTarget is the size of the index files that a rewrite fills with records. A laptop that lacks one record of
// such a file reads all of it.
const leafTarget = 64 << 10

// A wholeLog is all that one manifest names.
type wholeLog struct {
	*format.Manifest
	// leaves are the index files that hold records, in order.
	leaves []leaf
	names  map[format.FileName]bool
	// queue has the entries that wait, and unmerged also those that were set aside.
	queue, unmerged format.Queue
	// unlisted has the epochs of the waiting entries whose lists can't be read. Any file of those may be one of their packs.
	unlisted map[uint64]bool
}

func (log *wholeLog) records() (records []*format.Record) {
	for _, l := range log.leaves {
		records = append(records, l.records...)
	}
	return append(records, log.Tail...)
}

// A leaf is an index file of level 0, and those of its records for which it is named. One without a file is yet to be written.
type leaf struct {
	format.Span
	records []*format.Record
}

func leafOf(records []*format.Record) leaf {
	return leaf{format.Span{First: records[0].Generation, Last: records[len(records)-1].Generation}, records}
}

// readWholeLog reads every index file. If cleanup has removed one, the error wraps bucket.ErrNotFound: see RetryAfterCleanup.
func readWholeLog(ctx context.Context, client *remote.Client, m *format.Manifest) (*wholeLog, error) {
	records, err := client.RecordsBetween(ctx, &remote.View{Manifest: m}, 1, m.FirstInTail()-1)
	if err != nil {
		return nil, err
	}
	snapshot, err := snapshotFiles(ctx, client, m.Snapshot)
	if err != nil {
		return nil, err
	}
	log := &wholeLog{Manifest: m, names: map[format.FileName]bool{}, unlisted: map[uint64]bool{}}
	for _, f := range slices.Concat(format.PacksOf(records), format.PacksOf(m.Tail), snapshot) {
		log.names[f.FileName] = true
	}
	for _, rec := range slices.Concat(records, m.Tail) {
		for _, f := range rec.Spoilt {
			log.names[f.FileName] = true
		}
	}
	log.nameShipments(slices.Concat(records, m.Tail))
	if err := log.nameEntries(ctx, client, slices.Concat(records, m.Tail)); err != nil {
		return nil, err
	}
	_, err = spansAfter(ctx, client, m.Index, 0, func(s format.Span) bool {
		log.names[s.FileName] = true
		if s.Level == 0 {
			log.leaves = append(log.leaves, leaf{s, records[s.First-1 : s.Last]})
		}
		return true
	})
	return log, err
}

// nameEntries adds to the names the files of the entries that wait in the queue, and of those that were set aside,
// which may hold the only copy of someone's work.
func (log *wholeLog) nameEntries(ctx context.Context, client *remote.Client, records []*format.Record) error {
	log.queue = queueOf(records)
	log.unmerged = unmerged(records)
	for _, e := range log.unmerged {
		packs, err := client.PacksOf(ctx, e)
		if errors.Is(err, bucket.ErrNotFound) {
			err = unlessMerged(ctx, client, log.Manifest, e, err)
		}
		if err != nil && !chunk.IsDamage(err) {
			return err
		}
		if err != nil && (log.queue.Has(e.Request) || log.Unread.Has(e.Request)) {
			log.unlisted[e.File.Epoch] = true
		}
		for _, f := range append(packs, e.File) {
			log.names[f.FileName] = true
		}
	}
	return nil
}

// unlessMerged turns the error for an entry's file that the host lacks into damage, unless the entry has been merged
// since m. Cleanup has then rightly removed the file, and m no longer tells which packs are needed.
func unlessMerged(ctx context.Context, client *remote.Client, m *format.Manifest, e format.Entry, notFound error) error {
	v, err := client.ReadManifest(ctx)
	if err != nil {
		return err
	}
	found, err := client.VerdictOn(ctx, &remote.Request{ID: e.Request, Searched: m.Generation}, v)
	if found != nil || err != nil {
		return cmp.Or(err, remote.ErrOutdated)
	}
	return format.Damagef("%w: the host lacks a file of the entry %s: %s", chunk.ErrMissing, e.File.FileName, notFound.Error())
}

// unmerged returns the entries of these records that have no verdict there, or were set aside.
func unmerged(records []*format.Record) (entries []format.Entry) {
	merged := map[format.ID]bool{}
	for _, rec := range slices.Backward(records) {
		for _, v := range rec.Verdicts {
			merged[v.Request] = v.Outcome != format.SetAside
		}
		for _, e := range rec.Entries {
			if !merged[e.Request] {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// spansAfter returns spans that cover what these do beyond generation cut. It shows each to open, in order, and
// takes the children of one for which open is true.
func spansAfter(ctx context.Context, client *remote.Client, spans []format.Span, cut uint64, open func(format.Span) bool) (after []format.Span, err error) {
	for _, s := range spans {
		if s.Last <= cut {
			continue
		}
		s.First = max(s.First, cut+1)
		if !open(s) || s.Level == 0 {
			after = append(after, s)
			continue
		}
		x, err := client.ReadIndex(ctx, s)
		if err != nil {
			return nil, err
		}
		children, err := spansAfter(ctx, client, x.Spans, s.First-1, open)
		if err != nil {
			return nil, err
		}
		after = append(after, children...)
	}
	return after, nil
}

// A rewrite is files that have been uploaded to take the place of the log's first records. The records keep their
// ids, moves and verdicts, so only where their packs are changes.
type rewrite struct {
	// rewrites and epoch are those of the manifest that was read.
	rewrites, epoch uint64
	// spans, if there are any, start the new index, and snapshot, if set, replaces the old one.
	spans    []format.Span
	snapshot *format.Snapshot

	// retired are the files of the snapshot that it replaces.
	retired map[format.FileName]bool
	written Tally
}

func newRewrite(m *format.Manifest) *rewrite {
	return &rewrite{rewrites: m.Rewrites, epoch: m.Epoch, retired: map[format.FileName]bool{}}
}

// writeLeaves gives w an index that starts with these leaves. It joins and uploads those that have no file.
func writeLeaves(ctx context.Context, client *remote.Client, w *rewrite, leaves []leaf) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(format.Fanout)
	put := func(level int, first, last uint64, x format.Index) format.Span {
		s, data := client.NewIndexFile(ctx, w.epoch, format.Span{Level: level, First: first, Last: last}, x)
		w.written.add(int64(len(data)))
		group.Go(func() error { return client.PutIndex(ctx, s, data) })
		return s
	}
	var spans []format.Span
	var held []*format.Record
	var encoded wire.Writer
	flush := func() {
		if len(held) > 0 {
			l := leafOf(held)
			spans = append(spans, put(0, l.First, l.Last, format.Index{Records: held}))
			held = nil
			encoded = encoded[:0]
		}
	}
	for _, l := range leaves {
		if l.Size > 0 {
			flush()
			spans = append(spans, l.Span)
			continue
		}
		for _, rec := range l.records {
			held = append(held, rec)
			rec.Write(&encoded)
			if len(encoded) >= leafTarget {
				flush()
			}
		}
	}
	flush()
	// As in a counter, each full set of one level makes one of the next, and what is left over stays in the manifest.
	for level := 1; len(spans) > 0; level++ {
		full := len(spans) / format.Fanout * format.Fanout
		w.spans = slices.Concat(spans[full:], w.spans)
		var parents []format.Span
		for set := range slices.Chunk(spans[:full], format.Fanout) {
			parents = append(parents, put(level, set[0].First, set[format.Fanout-1].Last, format.Index{Spans: set}))
		}
		spans = parents
	}
	return group.Wait()
}

// splice puts a rewrite in m, which must have a later record, and reports whether it could. It can't if another
// rewrite came first, since files that this one goes on naming may be gone, nor if the floor is over its new files.
func splice(ctx context.Context, client *remote.Client, m *format.Manifest, w *rewrite) (bool, error) {
	if w == nil || !w.isCurrent(m) || !w.nameable(m) {
		return false, nil
	}
	m.Rewrites++
	if w.snapshot != nil {
		m.Snapshot = *w.snapshot
	}
	if len(w.spans) == 0 {
		return true, nil
	}
	cut := w.spans[len(w.spans)-1].Last
	later, err := spansAfter(ctx, client, m.Index, cut, func(s format.Span) bool { return s.First == cut+1 })
	m.Index, m.Tail = slices.Concat(w.spans, later), m.Tail[max(cut+1, m.FirstInTail())-m.FirstInTail():]
	return true, err
}

// isCurrent reports whether no other rewrite has come since the log was read for this one.
func (w *rewrite) isCurrent(m *format.Manifest) bool { return w.rewrites == m.Rewrites }

// nameable reports whether a swap of m may begin to name the rewrite's files.
func (w *rewrite) nameable(m *format.Manifest) bool { return w.epoch >= m.Floor }
