package remote

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/wire"
)

// leafTarget is the size of the index files that a rewrite fills with records. A laptop that lacks one record of
// such a file reads all of it.
const leafTarget = 64 << 10

// A wholeLog is all that one manifest names.
type wholeLog struct {
	*manifest
	// leaves are the index files that hold records, in order.
	leaves []leaf
	names  map[fileName]bool
}

func (log *wholeLog) records() (records []*record) {
	for _, l := range log.leaves {
		records = append(records, l.records...)
	}
	return append(records, log.tail...)
}

// A leaf is an index file of level 0, and those of its records for which it is named. One without a file is yet to be written.
type leaf struct {
	span
	records []*record
}

func leafOf(records []*record) leaf {
	return leaf{span{first: records[0].generation, last: records[len(records)-1].generation}, records}
}

// readWholeLog reads every index file. If cleanup has removed one, the error wraps bucket.ErrNotFound: see again.
func (h *Host) readWholeLog(ctx context.Context, m *manifest) (*wholeLog, error) {
	records, err := h.collect(ctx, index{spans: m.index}, 1)
	if err == nil {
		err = h.witness(records)
	}
	if err != nil {
		return nil, err
	}
	log := &wholeLog{manifest: m, names: map[fileName]bool{}}
	for _, f := range slices.Concat(packsOf(records), packsOf(m.tail), m.snapshot.packs) {
		log.names[f.fileName] = true
	}
	_, err = h.spansAfter(ctx, m.index, 0, func(s span) bool {
		if log.names[s.fileName] = true; s.level == 0 {
			log.leaves = append(log.leaves, leaf{s, records[s.first-1 : s.last]})
		}
		return true
	})
	return log, err
}

// spansAfter returns spans that cover what these do beyond generation cut. It shows each to open, in order, and
// takes the children of one for which open is true.
func (h *Host) spansAfter(ctx context.Context, spans []span, cut uint64, open func(span) bool) (after []span, err error) {
	for _, s := range spans {
		if s.last <= cut {
			continue
		}
		if s.first = max(s.first, cut+1); !open(s) || s.level == 0 {
			after = append(after, s)
			continue
		}
		x, err := h.readIndex(ctx, s)
		if err != nil {
			return nil, err
		}
		children, err := h.spansAfter(ctx, x.spans, s.first-1, open)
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
	spans    []span
	snapshot *snapshot

	// retired are the files that it leaves unnamed, of which joined counts the small ones.
	retired map[fileName]bool
	joined  int
	written Tally
}

func newRewrite(m *manifest) *rewrite {
	return &rewrite{rewrites: m.rewrites, epoch: m.epoch, retired: map[fileName]bool{}}
}

// writeLeaves gives w an index that starts with these leaves. It joins and uploads those that have no file.
func (h *Host) writeLeaves(ctx context.Context, w *rewrite, leaves []leaf) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fanout)
	put := func(level int, first, last uint64, x index) span {
		data := encodeIndex(first, last, x)
		s := span{h.newFile(w.epoch, data), level, first, last}
		h.indexes.Store(s.fileName, x)
		w.written.add(s.size)
		group.Go(func() error { return h.bucket.Put(ctx, s.String(), data) })
		return s
	}
	var spans []span
	var held []*record
	var encoded wire.Writer
	flush := func() {
		if len(held) > 0 {
			l := leafOf(held)
			spans, held, encoded = append(spans, put(0, l.first, l.last, index{records: held})), nil, encoded[:0]
		}
	}
	for _, l := range leaves {
		if l.size > 0 {
			flush()
			spans = append(spans, l.span)
			continue
		}
		for _, rec := range l.records {
			held = append(held, rec)
			if rec.write(&encoded); len(encoded) >= leafTarget {
				flush()
			}
		}
	}
	flush()
	// As in a counter, each full set of one level makes one of the next, and what is left over stays in the manifest.
	for level := 1; len(spans) > 0; level++ {
		full := len(spans) / fanout * fanout
		w.spans = slices.Concat(spans[full:], w.spans)
		var parents []span
		for set := range slices.Chunk(spans[:full], fanout) {
			parents = append(parents, put(level, set[0].first, set[fanout-1].last, index{spans: set}))
		}
		spans = parents
	}
	return group.Wait()
}

// splice puts a rewrite in m, which must have a later record, and reports whether it could. It can't if another
// rewrite came first, since files that this one goes on naming may be gone, nor if the floor is over its new files.
func (h *Host) splice(ctx context.Context, m *manifest, w *rewrite) (bool, error) {
	if w == nil || w.rewrites != m.rewrites || w.epoch < m.floor {
		return false, nil
	}
	if m.rewrites++; w.snapshot != nil {
		m.snapshot = *w.snapshot
	}
	if len(w.spans) == 0 {
		return true, nil
	}
	cut := w.spans[len(w.spans)-1].last
	later, err := h.spansAfter(ctx, m.index, cut, func(s span) bool { return s.first == cut+1 })
	m.index, m.tail = slices.Concat(w.spans, later), m.tail[max(cut+1, m.firstInTail())-m.firstInTail():]
	return true, err
}
