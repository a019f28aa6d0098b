package store

import (
	"context"
	"errors"
	"hash/crc32"
	"io/fs"
	"iter"
	"slices"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/storage/chunk"
)

// remains are all the records in a view's files, hidden or not. Nothing is believed of them but a chunk's own hash.
type remains sources

// A wreck is a pack that fails a check. It is read without its mapping, its directory or its mask.
type wreck struct {
	name string
	file disk.File
	info packInfo
	// recordsEnd is where the index starts, unless the file ends sooner.
	recordsEnd int64
	// index has only entries whose records are whole, or lack one bit.
	index lookup
}

func openRemains(ctx context.Context, fsys disk.FS, v *view) (remains, error) {
	all := remains{v.journal.withSoundRecords(fsys)}
	for _, p := range v.packs {
		if !isUnsound(p) {
			all = append(all, &pack{packInfo: p.packInfo, dir: p.dir, opened: p.opened, scattered: p.scattered, index: p.index, check: p.check})
			continue
		}
		f, err := fsys.Open(p.path())
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return all, err
		}
		all = append(all, &wreck{name: p.path(), file: f, info: p.packInfo})
	}
	for w := range all.wrecks {
		if err := w.readIndex(); err != nil {
			return all, err
		}
	}
	// A patch is known only once its base is, so go on while that finds more.
	for more := true; more; {
		more = false
		for w := range all.wrecks {
			before := len(w.index.entries)
			if err := all.searchGaps(ctx, w); err != nil {
				return all, err
			}
			more = more || len(w.index.entries) > before
		}
	}
	return all, nil
}

func (all remains) wrecks(yield func(*wreck) bool) {
	for _, src := range all {
		if w, ok := src.(*wreck); ok && !yield(w) {
			return
		}
	}
}

func (all remains) close() {
	for w := range all.wrecks {
		_ = w.file.Close()
	}
}

// chunk returns a chunk of which some record has at most one wrong bit, or else nil. The base of a patch may have one too.
func (all remains) chunk(h chunk.Hash) []byte { return all.chunkWithin(h, deepestPatch) }

// deepestPatch allows for a base whose whole copy is lost, and which is itself left as a patch.
const deepestPatch = 2

func (all remains) chunkWithin(h chunk.Hash, patches int) []byte {
	for _, c := range sources(all).copies(h) {
		e := entry{h, c.at}
		record, err := c.in.record(e, new([]byte))
		if err != nil {
			continue
		}
		if data := all.content(mendRecord(e, record), patches); data != nil && chunk.Sum(data) == h {
			return data
		}
	}
	return nil
}

// content returns what a record holds, unchecked, or nil if it makes no sense. It goes through at most so many patches.
func (all remains) content(record []byte, patches int) []byte {
	data, ok := decodeUnchecked(record, nil)
	if patches > 0 && len(record) >= patchStart+crcSize && record[0] == codecPatch {
		data, ok = applyPatch(record, all.chunkWithin(chunk.Hash(record[1:]), patches-1), nil)
	}
	if !ok {
		return nil
	}
	return data
}

// readIndex takes each entry that its record bears out.
func (w *wreck) readIndex() error {
	size, err := w.file.Size()
	if err != nil {
		return err
	}
	w.recordsEnd = min(size, w.info.IndexAt)
	index := make([]byte, min(size, w.info.size())-w.recordsEnd)
	if _, err := readAround(w.file, index, w.recordsEnd); err != nil {
		return err
	}
	count := min(len(index)/entrySize, int(w.info.Count))
	index = order.AppendUint32(index, w.info.IndexCRC)
	if size >= w.info.size() {
		mendBit(index, crc32.ChecksumIEEE)
	}
	var buf []byte
	for b := range slices.Chunk(index[:count*entrySize], entrySize) {
		e := parseEntry(b)
		if !e.within(0, w.recordsEnd) {
			continue
		}
		record, err := w.record(e, &buf)
		if err != nil {
			return err
		}
		if mendRecord(e, record) != nil {
			w.index.add(e)
		}
	}
	return nil
}

// searchGaps finds the records whose entries are lost. They lie between those that are known.
func (all remains) searchGaps(ctx context.Context, w *wreck) error {
	known := slices.SortedFunc(w.entries(), byOffset)
	at := int64(len(packMagic))
	for _, next := range append(known, entry{extent: extent{off: w.recordsEnd}}) {
		gap := make([]byte, max(0, next.off-at))
		if _, err := readAround(w.file, gap, at); err != nil {
			return err
		}
		for len(gap) > 0 && ctx.Err() == nil {
			h, size := all.firstRecord(gap)
			if size == 0 {
				break
			}
			w.index.add(entry{h, extent{off: at, size: uint32(size)}})
			gap = gap[size:]
			at += int64(size)
		}
		at = max(at, next.end())
	}
	return ctx.Err()
}

// longestGuess bounds the search for the end of a record, unless that is also the end of its gap.
const longestGuess = 256 << 10

// firstRecord returns the hash and the length of the record that some bytes start with, or 0. A record states neither, so
// this tries each end that a codec follows, until the hash of what comes before gives the CRC.
func (all remains) firstRecord(gap []byte) (chunk.Hash, int) {
	for end := 1 + crcSize; end <= len(gap); end++ {
		if end > longestGuess {
			end = len(gap)
		}
		isBlank := order.Uint32(gap[end-crcSize:]) == 0
		if end < len(gap) && (gap[end] > codecPatch || isBlank) {
			continue
		}
		if data := all.content(gap[:end], deepestPatch); data != nil {
			if h := chunk.Sum(data); intact(h, gap[:end]) {
				return h, end
			}
		}
	}
	return chunk.Hash{}, 0
}

func (w *wreck) path() string { return w.name }

func (w *wreck) find(h chunk.Hash) (extent, bool) { return w.index.find(h) }

func (w *wreck) entries() iter.Seq[entry] { return slices.Values(w.index.entries) }

func (w *wreck) record(e entry, buf *[]byte) ([]byte, error) {
	*buf = slices.Grow((*buf)[:0], int(e.size))[:e.size]
	_, err := readAround(w.file, *buf, e.off)
	return *buf, err
}
