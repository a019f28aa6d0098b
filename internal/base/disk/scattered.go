package disk

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// journal/cold-reads.md has the trials behind these numbers.
const (
	regionSize = 256 << 10
	// busyRegion is about how many small reads take a disk as long as one read of their region.
	busyRegion = 8
	// A read of up to smallRead bytes that takes over slowRead has most likely waited for the disk.
	smallRead = 32 << 10
	slowRead  = 25 * time.Microsecond
)

// Scattered returns a reader of a file of this size that suits many small reads. Where they come thickly and must wait
// for the disk, it brings their whole region into the system's cache with one request. It keeps no bytes itself.
func Scattered(f File, size int64) io.ReaderAt {
	if _, isReal := f.(osFile); !isReal {
		return f
	}
	return newScattered(f, size)
}

type scattered struct {
	file    io.ReaderAt
	regions []region
}

type region struct {
	// reads counts up to about busyRegion.
	reads   atomic.Int32
	brought atomic.Bool
}

func newScattered(file io.ReaderAt, size int64) *scattered {
	return &scattered{file, make([]region, size/regionSize+1)}
}

func (s *scattered) ReadAt(buf []byte, off int64) (int, error) {
	number := off / regionSize
	if len(buf) > smallRead || off < 0 || number >= int64(len(s.regions)) || !s.count(number) {
		return s.file.ReadAt(buf, off)
	}
	began := time.Now()
	n, err := s.file.ReadAt(buf, off)
	if err == nil && time.Since(began) > slowRead && !s.regions[number].brought.Swap(true) {
		s.bring(number)
	}
	return n, err
}

// count notes a read in a region, and reports whether the region is worth bringing if that read is slow. A sweep that
// was busy in one region is likely to be so in the next.
func (s *scattered) count(number int64) (isWorthBringing bool) {
	r := &s.regions[number]
	if !r.isBusy() {
		r.reads.Add(1)
	}
	return !r.brought.Load() && (r.isBusy() || number > 0 && s.regions[number-1].isBusy())
}

func (r *region) isBusy() bool { return r.reads.Load() >= busyRegion }

var spareRegions = sync.Pool{New: func() any { return new([regionSize]byte) }}

func (s *scattered) bring(number int64) {
	buf := spareRegions.Get().(*[regionSize]byte)
	defer spareRegions.Put(buf)
	_, _ = s.file.ReadAt(buf[:], number*regionSize) // whoever needs these bytes meets any failure
}
