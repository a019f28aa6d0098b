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
	"sync/atomic"

	"tabletrail/internal/storage/chunk"
)

var errDraftFull = errors.New("the draft is full")

// A draft is a pack that is being written, which no other process sees.
type draft struct {
	id     fileID
	life   lifetime
	limits *limits
	spool  spool
	ahead  readAhead
	count  atomic.Int64
	shards [32]shard // by the hash's first bits, so that they are in hash order
	// sealed takes over from the shards and the spool. It is set while every shard is locked.
	sealed atomic.Pointer[pack]

	sealing sync.Mutex
	lost    error // why it can never be sealed: it was closed, or a sync failed
}

type shard struct {
	sync.RWMutex
	index lookup
	_     [56]byte // so that no two share a cache line
}

func (s *Store) newDraft(life lifetime) *draft {
	d := &draft{id: newID(), life: life, limits: s.limits}
	d.spool = spool{scratch: s.scratch, name: d.id.String() + packSuffix, filling: []byte(packMagic)}
	return d
}

func (d *draft) path() string { return filepath.Join(d.spool.scratch.dir, d.spool.name) }

func (d *draft) shard(h chunk.Hash) *shard { return &d.shards[int(h[0])*len(d.shards)/256] }

// add stores a record under the hash and flags of e, unless the draft has the chunk. On failure the draft is as it was.
func (d *draft) add(e entry, record []byte) error {
	if d.spool.size.Load() >= d.limits.packBytes || d.count.Load() >= d.limits.packChunks {
		return errDraftFull
	}
	if err := d.spool.flush(d.limits.buffer); err != nil {
		return err
	}
	sh := d.shard(e.hash)
	sh.Lock()
	defer sh.Unlock()
	if _, ok := sh.index.find(e.hash); ok {
		return nil
	}
	e.off = d.spool.append(record)
	e.size = uint32(len(record))
	sh.index.add(e)
	d.count.Add(1)
	return nil
}

// weight returns how many bytes the draft would add to a journal.
func (d *draft) weight() int64 { return d.spool.size.Load() + d.count.Load()*entrySize }

// becomesPack reports whether the draft has gone to disk, or belongs to a write whose first draft has.
func (d *draft) becomesPack() bool { return d.life != lasting || d.spool.started.Load() > 0 }

// seal turns a draft that has chunks, and takes no more, into a durable pack. Reading goes on meanwhile.
func (d *draft) seal() (packInfo, error) {
	d.sealing.Lock()
	defer d.sealing.Unlock()
	if d.lost != nil {
		return packInfo{}, d.lost
	}
	if p := d.sealed.Load(); p != nil {
		return p.packInfo, nil
	}
	if err := d.spool.flush(0); err != nil {
		return packInfo{}, err
	}
	info, err := d.writeIndex()
	if err != nil {
		return packInfo{}, err
	}
	if d.lost = d.spool.file.Sync(); d.lost != nil {
		return packInfo{}, d.lost
	}
	p, err := openPack(d.spool.scratch.fs, d.spool.scratch.dir, info)
	if err != nil {
		return packInfo{}, err
	}
	if p.broken != nil {
		return packInfo{}, p.broken
	}
	for i := range d.shards {
		d.shards[i].Lock()
		defer d.shards[i].Unlock()
		d.shards[i].index = lookup{}
	}
	d.sealed.Store(p)
	d.spool.close()
	return info, nil
}

func (d *draft) writeIndex() (packInfo, error) {
	info := packInfo{ID: d.id, IndexAt: d.spool.written, Count: uint32(d.count.Load()), Lifetime: d.life}
	sum := crc32.NewIEEE()
	w := bufio.NewWriterSize(io.MultiWriter(io.NewOffsetWriter(d.spool.file, info.IndexAt), sum), int(min(info.Count, 4096))*entrySize)
	directory := encodeDirectory(int(info.Count), func(yield func(int, entry) bool) {
		number := 0
		for e := range d.inHashOrder() {
			_, _ = w.Write(e.appendTo(w.AvailableBuffer())) // Flush reports a failure
			if !yield(number, e) {
				return
			}
			number++
		}
	})
	_, _ = w.Write(directory)
	err := w.Flush()
	info.IndexCRC = sum.Sum32()
	return info, err
}

// close lets go of the draft's file, and removes it unless it was published.
func (d *draft) close() {
	d.sealing.Lock()
	defer d.sealing.Unlock()
	d.lost = ErrClosed
	if p := d.sealed.Load(); p != nil {
		p.close()
	} else if !d.spool.close() {
		return
	}
	_ = d.spool.scratch.fs.RemoveAll(d.path()) // or else it goes with the folder
}

func (d *draft) find(h chunk.Hash) (extent, bool) {
	if d.count.Load() == 0 {
		return extent{}, false
	}
	sh := d.shard(h)
	sh.RLock()
	defer sh.RUnlock()
	if p := d.sealed.Load(); p != nil {
		return p.find(h)
	}
	return sh.index.find(h)
}

func (d *draft) record(e entry, buf *[]byte) ([]byte, error) {
	sh := d.shard(e.hash)
	sh.RLock()
	defer sh.RUnlock()
	if p := d.sealed.Load(); p != nil {
		return p.record(e, buf)
	}
	written, copied := d.spool.copyUnwritten(e.extent, buf)
	if copied {
		return *buf, nil
	}
	if record := d.ahead.find(d.spool.file, e.extent, written, buf); record != nil {
		return record, nil
	}
	return readSpan(d, d.spool.file, e.extent, buf)
}

// entries implements source. The draft must take no more chunks.
func (d *draft) entries() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		d.sealing.Lock()
		defer d.sealing.Unlock()
		if p := d.sealed.Load(); p != nil {
			p.entries()(yield)
		} else {
			d.inHashOrder()(yield)
		}
	}
}

func (d *draft) inHashOrder() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		var part []entry
		for i := range d.shards {
			part = append(part[:0], d.shards[i].index.entries...)
			slices.SortFunc(part, func(a, b entry) int { return bytes.Compare(a.hash[:], b.hash[:]) })
			for _, e := range part {
				if !yield(e) {
					return
				}
			}
		}
	}
}
