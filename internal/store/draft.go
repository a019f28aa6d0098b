package store

import (
	"bufio"
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"sync"

	"tabletrail/internal/chunk"
	"tabletrail/internal/disk"
)

var errDraftFull = errors.New("the draft is full")

// A draft is a pack that is being written, which no other process sees. It stays in memory while it is small.
type draft struct {
	scratch *scratch
	limits  *limits
	id      fileID

	mu      sync.RWMutex
	index   map[chunk.Hash]span
	file    disk.File
	written int64  // bytes in file
	buf     []byte // what follows them
	sealed  *pack  // takes over from all the above

	sealing sync.Mutex
	lost    error // a sync failed, so the file can never be trusted
}

func (s *Store) newDraft() *draft {
	return &draft{scratch: s.scratch, limits: s.limits, id: newID(), index: map[chunk.Hash]span{}, buf: []byte(packMagic)}
}

func (d *draft) name() string { return d.id.String() + packSuffix }

func (d *draft) path() string { return filepath.Join(d.scratch.dir, d.name()) }

// add stores a record, unless the draft has the chunk. On failure the draft is as it was.
func (d *draft) add(h chunk.Hash, record []byte, hasRefs bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, ok := d.index[h]; ok {
		return nil
	}
	if d.written >= d.limits.packBytes || len(d.index) >= d.limits.packChunks {
		return errDraftFull
	}
	if len(d.buf) >= d.limits.buffer {
		if err := d.flush(); err != nil {
			return err
		}
	}
	d.index[h] = span{d.written + int64(len(d.buf)), uint32(len(record)), hasRefs}
	d.buf = append(d.buf, record...)
	return nil
}

func (d *draft) flush() (err error) {
	if d.file == nil {
		if err := d.scratch.claim(); err != nil {
			return err
		}
		if d.file, err = d.scratch.fs.Create(d.path()); err != nil {
			return err
		}
	}
	if _, err := d.file.WriteAt(d.buf, d.written); err != nil {
		return err
	}
	d.written += int64(len(d.buf))
	d.buf = d.buf[:0]
	return nil
}

// weight returns how many bytes the draft would add to a journal, and whether it is too large for memory.
func (d *draft) weight() (size int64, spilled bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.sealed != nil {
		return d.sealed.size(), true
	}
	return d.written + int64(len(d.buf)-len(packMagic)+len(d.index)*entrySize), d.written > 0
}

// seal turns a draft that has chunks, and takes no more, into a durable pack. Reading goes on meanwhile.
func (d *draft) seal() (packInfo, error) {
	d.sealing.Lock()
	defer d.sealing.Unlock()
	if d.lost != nil {
		return packInfo{}, d.lost
	}
	if d.sealed != nil {
		return d.sealed.packInfo, nil
	}
	d.mu.Lock()
	err := d.flush()
	d.mu.Unlock()
	if err != nil {
		return packInfo{}, err
	}
	info, err := d.writeIndex()
	if err != nil {
		return packInfo{}, err
	}
	if d.lost = d.file.Sync(); d.lost != nil {
		return packInfo{}, d.lost
	}
	p, err := openPack(d.scratch.fs, d.scratch.dir, info)
	if err != nil {
		return packInfo{}, err
	}
	if p.broken != nil {
		return packInfo{}, p.broken
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = d.file.Close() // it is synced
	d.sealed, d.file, d.index, d.buf = p, nil, nil, nil
	return info, nil
}

func (d *draft) writeIndex() (packInfo, error) {
	entries := slices.AppendSeq(make([]entry, 0, len(d.index)), d.entries())
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	sum := crc32.NewIEEE()
	w := bufio.NewWriterSize(io.MultiWriter(io.NewOffsetWriter(d.file, d.written), sum), min(len(entries), 4096)*entrySize)
	for _, e := range entries {
		_, _ = w.Write(e.appendTo(w.AvailableBuffer())) // Flush reports a failure
	}
	err := w.Flush()
	return packInfo{ID: d.id, IndexAt: d.written, Count: uint32(len(entries)), IndexCRC: sum.Sum32()}, err
}

// close lets go of the draft's file, and removes it unless it was published.
func (d *draft) close() {
	d.sealing.Lock()
	defer d.sealing.Unlock()
	if d.sealed == nil && d.file == nil {
		return
	}
	if d.sealed != nil {
		d.sealed.close()
	} else {
		_ = d.file.Close()
	}
	_ = d.scratch.fs.RemoveAll(d.path()) // or else it goes with the folder
}

func (d *draft) find(h chunk.Hash) (span, bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.sealed != nil {
		return d.sealed.find(h)
	}
	at, ok := d.index[h]
	return at, ok
}

func (d *draft) record(at span, buf *[]byte) ([]byte, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	switch {
	case d.sealed != nil:
		return d.sealed.record(at, buf)
	case at.off < d.written:
		return readSpan(d, d.file, at, buf)
	}
	*buf = append((*buf)[:0], d.buf[at.off-d.written:][:at.size]...)
	return *buf, nil
}

// entries is for a draft that takes no more chunks.
func (d *draft) entries() iter.Seq[entry] {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.sealed != nil {
		return d.sealed.entries()
	}
	return entriesOf(d.index)
}

func entriesOf(index map[chunk.Hash]span) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for h, at := range index {
			if !yield(entry{h, at}) {
				return
			}
		}
	}
}

// A copier gathers records from elsewhere into drafts, for one goroutine. Damage is copied as it is, and stays known.
type copier struct {
	store  *Store
	drafts []*draft
	buf    []byte
}

func (c *copier) copy(src source, e entry) error {
	record, err := src.record(e.span, &c.buf)
	if err != nil {
		return err
	}
	if len(c.drafts) > 0 {
		if err := c.drafts[0].add(e.hash, record, e.hasRefs); !errors.Is(err, errDraftFull) {
			return err
		}
		if _, err := c.drafts[0].seal(); err != nil {
			return err
		}
	}
	c.drafts = slices.Insert(c.drafts, 0, c.store.newDraft())
	return c.drafts[0].add(e.hash, record, e.hasRefs)
}

func (c *copier) close() {
	for _, d := range c.drafts {
		d.close()
	}
}

func asSources[S source](list []S) sources {
	all := make(sources, len(list))
	for i, src := range list {
		all[i] = src
	}
	return all
}
