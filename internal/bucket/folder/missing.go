package folder

import (
	"errors"
	"os"
	"path"
	"slices"
	"time"

	"tabletrail/internal/bucket"
)

// One look proves no file missing. A swap may have it aside, and an SMB client answers from its memory of an earlier miss.

const (
	// mostLooks is how often the manifest is sought. Each look misses it only if one swap ends during it, and the next begins.
	mostLooks = 8
	// missMemory is a little longer than an SMB client remembers that a file was missing.
	missMemory = 6 * time.Second
)

// read returns a file's bytes, also while a swap has it aside.
func (b *Bucket) read(name string) ([]byte, error) {
	began := time.Now()
	for looks := 0; ; looks++ {
		data, err := b.readInPlace(name)
		if !errors.Is(err, bucket.ErrNotFound) || !b.looksAgain(name, looks, began) {
			return data, err
		}
		if data, err := b.readAside(name); !errors.Is(err, bucket.ErrNotFound) {
			if isAtTop(name) {
				b.sawAside.Store(new(time.Now()))
			}
			return data, err
		}
	}
}

// looksAgain reports whether a file may be there though so many looks have missed it. It may pause first.
func (b *Bucket) looksAgain(name string, looks int, began time.Time) bool {
	if looks == 0 || isAtTop(name) && looks < mostLooks {
		return true
	}
	if time.Since(began) > missMemory || !b.mayBeRemembered(name) {
		return false
	}
	time.Sleep(50 * time.Millisecond)
	return true
}

// mayBeRemembered reports whether the miss of a file may have come from a client's memory. A listing shows that on
// Linux. Windows remembers listings too, so there a host's manifest is waited for in any case.
func (b *Bucket) mayBeRemembered(name string) bool {
	sawAside := b.sawAside.Load()
	return isAtTop(name) && (b.isKnownShare() || sawAside != nil && time.Since(*sawAside) < missMemory) || b.isListed(name)
}

// isListed reports whether a listing has a file that was missed, or a folder above it that can't be opened.
func (b *Bucket) isListed(name string) bool {
	for part := name; part != "."; part = path.Dir(part) {
		names, err := b.fs.ReadDir(b.path(path.Dir(part)))
		if missing(err) {
			continue
		}
		if !slices.Contains(names, path.Base(part)) {
			return false
		}
		info, err := os.Lstat(b.path(part))
		return missing(err) || err == nil && info.Mode().IsRegular() == (part == name)
	}
	return false
}
