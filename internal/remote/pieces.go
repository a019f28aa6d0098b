package remote

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// An extent is a range of bytes.
type extent struct{ offset, size int64 }

func (e extent) end() int64 { return e.offset + e.size }

// pieceName is the format of the name under which a piece is kept: its source's key, and its offset and size in that.
const pieceName = "%x-%d-%d"

// pieces downloads large sources a piece at a time, and keeps the pieces in a folder until their pack is in the store.
// So a download that is killed loses only the second or two that were on their way, however large its packs are.
//
// The folder is only a cache. Nothing in it is synced or trusted, and a failure to write it costs only time.
type pieces struct {
	bucket bucket.Bucket
	fs     disk.FS
	dir    string
	budget *budget

	mu sync.Mutex
	// kept are the pieces in the folder, once it has been listed, and spent the sources whose packs have been read.
	kept  map[format.Digest][]extent
	spent []format.Digest
}

func newPieces(b bucket.Bucket, fsys disk.FS, dir string, roundTrip func() time.Duration) *pieces {
	return &pieces{bucket: b, fs: fsys, dir: dir, budget: newBudget(roundTrip)}
}

// start returns once the budget has admitted every piece of s. The caller must then call wait, and check the bytes,
// which may be too few or wrong.
func (p *pieces) start(ctx context.Context, s source) (wait func() ([]byte, error)) {
	if s.size <= leastPiece {
		return func() ([]byte, error) { return p.get(ctx, s, extent{0, s.size}) }
	}
	data := make([]byte, s.size)
	group, ctx := errgroup.WithContext(ctx)
	for _, gap := range p.readKept(s.key(), data) {
		for gap.size > 0 {
			size, err := p.budget.admit(ctx, gap.size)
			if err != nil {
				return func() ([]byte, error) { return nil, cmp.Or(group.Wait(), err) }
			}
			piece := extent{gap.offset, size}
			gap = extent{piece.end(), gap.size - size}
			group.Go(func() error { return p.download(ctx, s, piece, data) })
		}
	}
	return func() ([]byte, error) { return data, group.Wait() }
}

// download reads a piece that the budget has admitted into its place in data.
func (p *pieces) download(ctx context.Context, s source, piece extent, data []byte) error {
	began := time.Now()
	got, err := p.get(ctx, s, piece)
	p.budget.release(piece.size, time.Since(began), bucket.ThrottledAt(p.bucket).After(began))
	copy(data[piece.offset:piece.end()], got)
	if err == nil && piece.size < s.size {
		p.keep(s.key(), piece, got)
	}
	return err
}

func (p *pieces) get(ctx context.Context, s source, piece extent) ([]byte, error) {
	got, err := p.bucket.Get(ctx, s.name, bucket.GetOptions{Offset: s.offset + piece.offset, Length: piece.size})
	return got.Data, err
}

func (p *pieces) path(key format.Digest, piece extent) string {
	return filepath.Join(p.dir, fmt.Sprintf(pieceName, key[:], piece.offset, piece.size))
}

func (p *pieces) keep(key format.Digest, piece extent, data []byte) {
	_ = p.fs.Mkdir(p.dir)
	f, err := p.fs.Create(p.path(key, piece))
	if err != nil {
		return
	}
	_, _ = f.WriteAt(data, 0)
	_ = f.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept[key] = append(p.kept[key], piece)
}

// list finds the pieces that earlier commands left, and removes any other file. The lock must be held.
func (p *pieces) list() {
	if p.kept != nil {
		return
	}
	p.kept = map[format.Digest][]extent{}
	names, _ := p.fs.ReadDir(p.dir)
	for _, name := range names {
		var piece extent
		var read []byte
		var key format.Digest
		_, _ = fmt.Sscanf(name, pieceName, &read, &piece.offset, &piece.size) // if it fails, the path differs
		copy(key[:], read)
		path := filepath.Join(p.dir, name)
		if path == p.path(key, piece) && piece.offset >= 0 {
			p.kept[key] = append(p.kept[key], piece)
		} else {
			_ = p.fs.RemoveAll(path)
		}
	}
}

// of returns the kept pieces of a source, in order.
func (p *pieces) of(key format.Digest) []extent {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.list()
	return slices.SortedFunc(slices.Values(p.kept[key]), func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
}

// readKept fills data from the kept pieces of its source, and returns the ranges that are still missing.
func (p *pieces) readKept(key format.Digest, data []byte) (gaps []extent) {
	at, size := int64(0), int64(len(data))
	for _, piece := range p.of(key) {
		got, err := disk.ReadFile(p.fs, p.path(key, piece))
		if err != nil || int64(len(got)) != piece.size || piece.end() <= at || piece.end() > size {
			continue
		}
		gaps = append(gaps, extent{at, piece.offset - at})
		copy(data[piece.offset:], got)
		at = piece.end()
	}
	return append(gaps, extent{at, size - at})
}

// drop removes the pieces of a source, and reports whether there were any.
func (p *pieces) drop(key format.Digest) bool {
	found := p.of(key)
	for _, piece := range found {
		_ = p.fs.RemoveAll(p.path(key, piece))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.kept, key)
	return len(found) > 0
}

// used notes that a pack has been read into the store. Its pieces stay until dropUsed, when the store has been saved.
func (p *pieces) used(key format.Digest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.kept[key]) > 0 {
		p.spent = append(p.spent, key)
	}
}

// allUsed is used for every piece, since the laptop has caught up.
func (p *pieces) allUsed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.list()
	for key := range p.kept {
		p.spent = append(p.spent, key)
	}
}

func (p *pieces) dropUsed() {
	p.mu.Lock()
	spent := p.spent
	p.spent = nil
	p.mu.Unlock()
	for _, key := range spent {
		p.drop(key)
	}
}
