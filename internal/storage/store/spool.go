package store

import (
	"path/filepath"
	"sync"
	"sync/atomic"

	"tabletrail/internal/base/disk"
)

// A spool is a growing file in the scratch folder, which stays in memory while it is small. It has two buffers, so that
// goroutines go on filling one while the other is written.
type spool struct {
	scratch *scratch
	name    string
	size    atomic.Int64 // bytes appended
	started atomic.Int64 // what size was when the last flush began

	flushing sync.Mutex
	file     disk.File
	spare    []byte

	mu      sync.Mutex
	written int64  // bytes in the file,
	leaving []byte // then those on their way there,
	filling []byte // then the rest
}

// append adds data to the buffer, and returns its offset.
func (s *spool) append(data []byte) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	off := s.written + int64(len(s.leaving)+len(s.filling))
	s.filling = append(s.filling, data...)
	s.size.Add(int64(len(data)))
	return off
}

// flush writes the buffer out if it holds at least threshold bytes. After a failure it can be called again.
func (s *spool) flush(threshold int64) error {
	due := func() bool { return s.size.Load()-s.started.Load() >= threshold }
	if !due() {
		return nil
	}
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if !due() {
		return nil
	}
	if err := s.writeLeaving(threshold / 4); err != nil { // from a flush that failed
		return err
	}
	s.mu.Lock()
	s.leaving = s.filling
	s.filling = s.spare
	s.spare = nil
	s.started.Store(s.size.Load())
	s.mu.Unlock()
	return s.writeLeaving(threshold / 4)
}

// writeLeaving sets so many bytes aside before it makes the file.
func (s *spool) writeLeaving(reserve int64) (err error) {
	if len(s.leaving) == 0 {
		return nil
	}
	if s.file == nil {
		if err := s.scratch.claim(); err != nil {
			return err
		}
		s.scratch.reserve(reserve)
		if s.file, err = s.scratch.fs.Create(filepath.Join(s.scratch.dir, s.name)); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(s.leaving, s.written); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written += int64(len(s.leaving))
	s.leaving, s.spare = nil, s.leaving[:0]
	return nil
}

// copyUnwritten copies an extent into buf, unless it is among the bytes that are written to the file.
func (s *spool) copyUnwritten(at extent, buf *[]byte) (written int64, copied bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, off := s.leaving, at.off-s.written
	if off < 0 {
		return s.written, false
	}
	if off >= int64(len(from)) {
		from, off = s.filling, off-int64(len(from))
	}
	*buf = append((*buf)[:0], from[off:][:at.size]...)
	return s.written, true
}

// close closes the file, and reports whether there was one. Nobody may be using the spool.
func (s *spool) close() bool {
	if s.file == nil {
		return false
	}
	_ = s.file.Close() // it is synced, or not wanted
	s.file = nil
	s.spare = nil
	s.leaving = nil
	s.filling = nil
	return true
}
