package disk

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// A coldFile takes a millisecond for each read, except in the regions that have been read whole.
type coldFile struct {
	io.ReaderAt
	cached       map[int64]bool
	waits, whole int
}

func (f *coldFile) ReadAt(buf []byte, off int64) (int, error) {
	if !f.cached[off/regionSize] {
		f.waits++
		time.Sleep(time.Millisecond)
	}
	if len(buf) == regionSize {
		f.whole++
		f.cached[off/regionSize] = true
	}
	return f.ReaderAt.ReadAt(buf, off)
}

func TestOnlyBusyAndColdRegionsAreReadWhole(t *testing.T) {
	data := make([]byte, 4*regionSize-100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, c := range []struct {
		name         string
		stride       int
		cached       map[int64]bool
		waits, whole int
	}{
		{"a sweep", 4096, map[int64]bool{}, busyRegion + 1 + 3*2, 4},
		{"sparse reads", regionSize / 4, map[int64]bool{}, 16, 0},
		{"a sweep of what is cached", 4096, map[int64]bool{0: true, 1: true, 2: true, 3: true}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			file := &coldFile{ReaderAt: bytes.NewReader(data), cached: c.cached}
			s := newScattered(file, int64(len(data)))
			buf := make([]byte, 300)
			for off := 0; off < len(data); off += c.stride {
				if _, err := s.ReadAt(buf, int64(off)); err != nil || !bytes.HasPrefix(data[off:], buf) {
					t.Fatalf("%s: the bytes at %d are wrong: %v", c.name, off, err)
				}
			}
			if file.waits != c.waits || file.whole != c.whole {
				t.Errorf("%s waited %d times, and read %d regions whole", c.name, file.waits, file.whole)
			}
			for _, off := range []int64{-regionSize, 9 * regionSize} {
				if _, err := s.ReadAt(buf, off); err == nil {
					t.Errorf("%s: read at %d, outside the file", c.name, off)
				}
			}
		})
	}
}
