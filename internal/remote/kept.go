package remote

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
)

const (
	// keptName is the format of the name under which a piece is kept: its source's key, its offset and size, and its CRC.
	keptName = "%x-%d-%d-%d"
	// keptFor is how long a piece waits for a command that wants it.
	keptFor = 14 * 24 * time.Hour
)

// keptPieces is a folder with what has crossed of unfinished downloads. A piece stays until its pack is saved in the store.
//
// The folder is only a cache. Nothing in it is synced or trusted, and a failure to write it costs only time.
type keptPieces struct {
	fs  disk.FS
	dir string
	// noRoom is set once the disk has been full.
	noRoom atomic.Bool

	mu sync.Mutex
	// bySource has the pieces in the folder, once it has been listed.
	bySource map[format.Digest][]keptPiece
	// whole are the sources that this command has completed, and spent those whose packs it has read into the store.
	whole, spent []format.Digest
}

type keptPiece struct {
	transfer.Extent
	crc uint32
}

func (k *keptPieces) path(key format.Digest, piece keptPiece) string {
	return filepath.Join(k.dir, fmt.Sprintf(keptName, key[:], piece.Offset, piece.Size, piece.crc))
}

func (k *keptPieces) add(key format.Digest, offset int64, data []byte) {
	piece := keptPiece{transfer.Extent{Offset: offset, Size: int64(len(data))}, crc32.ChecksumIEEE(data)}
	if k.noRoom.Load() {
		return
	}
	_ = k.fs.Mkdir(k.dir)
	f, err := k.fs.Create(k.path(key, piece))
	if err == nil {
		_, err = f.WriteAt(data, 0)
		_ = f.Close()
	}
	if disk.IsFull(err) || k.noRoom.Load() {
		k.giveWay()
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.list()
	k.bySource[key] = append(k.bySource[key], piece)
}

// giveWay removes all pieces, and keeps no more. On a full disk, a sync needs their room to save its work.
func (k *keptPieces) giveWay() {
	k.noRoom.Store(true)
	k.mu.Lock()
	defer k.mu.Unlock()
	_ = k.fs.RemoveAll(k.dir)
	k.bySource = nil
}

// list finds the pieces that earlier commands left, and removes any other file. The lock must be held.
func (k *keptPieces) list() {
	if k.bySource != nil {
		return
	}
	k.bySource = map[format.Digest][]keptPiece{}
	names, _ := k.fs.ReadDir(k.dir)
	for _, name := range names {
		var piece keptPiece
		var read []byte
		var key format.Digest
		_, _ = fmt.Sscanf(name, keptName, &read, &piece.Offset, &piece.Size, &piece.crc) // if it fails, the path differs
		copy(key[:], read)
		if path := filepath.Join(k.dir, name); path == k.path(key, piece) {
			k.bySource[key] = append(k.bySource[key], piece)
		} else {
			_ = k.fs.RemoveAll(path)
		}
	}
}

// of returns the pieces of a source, in order.
func (k *keptPieces) of(key format.Digest) []keptPiece {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.list()
	return slices.SortedFunc(slices.Values(k.bySource[key]), func(a, b keptPiece) int { return cmp.Compare(a.Offset, b.Offset) })
}

// read shows got each byte that is kept of a source, once, and returns the ranges that are still missing.
func (k *keptPieces) read(s source, got func(offset int64, data []byte)) (gaps []transfer.Extent) {
	key, at := s.key(), s.Offset
	for _, piece := range k.of(key) {
		data, err := disk.ReadFile(k.fs, k.path(key, piece))
		isSound := err == nil && int64(len(data)) == piece.Size && crc32.ChecksumIEEE(data) == piece.crc
		if !isSound || piece.End() <= at || piece.End() > s.End() {
			continue
		}
		if piece.Offset > at {
			gaps = append(gaps, transfer.Extent{Offset: at, Size: piece.Offset - at})
			at = piece.Offset
		}
		got(at, data[at-piece.Offset:])
		at = piece.End()
	}
	if at < s.End() {
		gaps = append(gaps, transfer.Extent{Offset: at, Size: s.End() - at})
	}
	return gaps
}

// drop removes the pieces of a source, and reports whether there were any.
func (k *keptPieces) drop(key format.Digest) bool {
	found := k.of(key)
	for _, piece := range found {
		_ = k.fs.RemoveAll(k.path(key, piece))
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.bySource, key)
	return len(found) > 0
}

// completed notes that all of a source has come.
func (k *keptPieces) completed(key format.Digest) { k.note(&k.whole, key) }

// used notes that a pack has been read into the store. Its pieces stay until dropUsed, when the store has been saved.
func (k *keptPieces) used(key format.Digest) { k.note(&k.spent, key) }

func (k *keptPieces) note(among *[]format.Digest, key format.Digest) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.bySource[key]) > 0 {
		*among = append(*among, key)
	}
}

// allUsed is for a command that has done its work. It needs no source that it completed, and nobody has come for an old one.
func (k *keptPieces) allUsed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.spent = append(k.spent, k.whole...)
	k.whole = nil
	for key, pieces := range k.bySource {
		isRecent := func(piece keptPiece) bool {
			_, written, err := k.fs.Stat(k.path(key, piece))
			return err == nil && time.Since(written).Abs() < keptFor
		}
		if !slices.ContainsFunc(pieces, isRecent) {
			k.spent = append(k.spent, key)
		}
	}
}

func (k *keptPieces) dropUsed() {
	k.mu.Lock()
	spent := k.spent
	k.spent = nil
	k.mu.Unlock()
	for _, key := range spent {
		k.drop(key)
	}
}
