package store

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"tabletrail/internal/base/disk"
)

const (
	sectorSize = 512
	// readTries is how often a read must fail to count as damage, so that a repair drops nothing for a passing fault.
	readTries = 3
)

// readAt is f.ReadAt, but reports a bad sector as damage.
func readAt(f io.ReaderAt, path string, buf []byte, off int64) (n int, err error) {
	for range readTries {
		if n, err = f.ReadAt(buf, off); !disk.IsUnreadable(err) {
			return n, err
		}
	}
	return n, fmt.Errorf("%w: %w", damaged(path, off+int64(n), "the disk can't read it"), err)
}

// readAround fills buf from a file, with zeros for bad sectors and for what lies past its end. It returns where the last
// bad sector ends, or 0.
func readAround(f io.ReaderAt, buf []byte, off int64) (badUpTo int64, err error) {
	_, err = f.ReadAt(buf, off)
	for rest := buf; err != nil && len(rest) > 0; {
		sector := rest[:min(int64(len(rest)), sectorSize-off%sectorSize)]
		n, err := readAt(f, "", sector, off)
		clear(sector[n:])
		rest = rest[len(sector):]
		off += int64(len(sector))
		if disk.IsUnreadable(err) {
			badUpTo = off
		} else if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	return badUpTo, nil
}

// surviveFault ends a search that meets a bad sector through a mapping, and not the whole program. Defer it with the
// result of debug.SetPanicOnFault(true). The search has then found nothing, and the next check of p, which may be nil,
// names the damage.
func surviveFault(p *pack, before bool) {
	debug.SetPanicOnFault(before)
	cause := recover()
	if cause == nil {
		return
	}
	if _, isFault := cause.(interface{ Addr() uintptr }); !isFault {
		panic(cause)
	}
	if p != nil {
		p.faulted.Store(true)
	}
}
