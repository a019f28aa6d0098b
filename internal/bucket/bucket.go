// Package bucket is the five calls that tabletrail needs of a host: store,
// fetch, list, delete and swap. It knows nothing of chunks or commits.
//
// A back end makes exactly one attempt for each call. [Retry] adds retries,
// resumed downloads and hedging to every call but Swap, whose doubtful outcomes
// only the sync protocol can settle. Package open picks a back end by URL.
package bucket

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

// MaxFileSize is the most bytes that one call stores or fetches.
const MaxFileSize = 64 << 20

// A Bucket is a flat set of named files with read-after-write consistency. It is
// safe for concurrent use. Names are relative to the remote's prefix and must
// pass [CheckName]. The caller must not change data that it has passed in: an
// abandoned attempt may still be reading it.
type Bucket interface {
	// Put stores a file whole, and durably, before it returns. It is meant for
	// names that are only ever given one content: an attempt may be repeated,
	// and may be applied late, even after a Delete. It need not replace a file
	// that is there, so that a host may forbid that. If [NotApplied] is true of
	// the error, the call stored nothing and never will.
	Put(ctx context.Context, name string, data []byte) error

	// Get fetches a file or a range of it. It returns ErrNotFound for a missing
	// file. If opt.IfNot is still the file's version it returns ErrNotModified,
	// with the Object's Version and Now set. A back end whose download is cut
	// may return the bytes that arrived, with Version and Size, beside the error.
	Get(ctx context.Context, name string, opt GetOptions) (Object, error)

	// List returns every file whose name starts with prefix, sorted by name.
	// A missing bucket or folder lists as empty only where that is certain.
	// A listing is no snapshot, but it has every file that was there throughout.
	List(ctx context.Context, prefix string) (Listing, error)

	// Delete removes a file. A missing file is no error.
	Delete(ctx context.Context, name string) error

	// Swap replaces a file if its version is expect, or creates it if expect is
	// empty and it doesn't exist, and returns the new version. If [NotApplied]
	// is true of the error, this attempt changed nothing and never will. After
	// any other error it may have been applied, or be still on its way.
	Swap(ctx context.Context, name string, expect Version, data []byte) (Version, error)
}

// A Version is a host's opaque tag for one state of a file. On some hosts it is
// a hash of the content, so writing the same bytes again brings it back.
type Version string

// GetOptions narrows a Get. The zero value fetches the whole file.
type GetOptions struct {
	// Offset and Length select a range; Length 0 means to the end. A range is
	// clipped to the file, so one that starts at or past the end is empty.
	Offset, Length int64
	// IfNot asks for ErrNotModified if the file still has this version.
	IfNot Version
}

// An Object is the answer to a Get.
type Object struct {
	Data    []byte
	Version Version   // may be empty if the range was
	Size    int64     // of the whole file, whatever the range
	Now     time.Time // the host's clock; HTTP hosts round it down to a second
	// Modified is when the file was stored, by that clock. It is zero if the host doesn't say.
	Modified time.Time
}

// A Listing is the answer to a List.
type Listing struct {
	Files []File
	Now   time.Time // the host's clock; HTTP hosts round it down to a second
}

// A File is one entry of a Listing.
type File struct {
	Name     string
	Size     int64
	Modified time.Time // by the host's clock
}

// Stats counts traffic, failed attempts included. Network back ends count bytes
// on the connection, so headers and TLS are included.
type Stats struct {
	Requests, BytesUp, BytesDown atomic.Int64
}

// maxName leaves room for a prefix within every host's limit of 1,024 bytes.
const maxName = 240

// CheckName returns an error wrapping ErrInvalid unless name means the same on
// every host and file system: up to 240 bytes, in non-empty parts joined by "/",
// of ASCII letters, digits and "-_.+=", with no part starting or ending in a dot.
// Names that differ only in case are one file on a USB stick.
func CheckName(name string) error {
	ok := len(name) <= maxName
	for part := range strings.SplitSeq(name, "/") {
		ok = ok && part != "" && part[0] != '.' && part[len(part)-1] != '.' && !strings.ContainsFunc(part, notInName)
	}
	if !ok {
		return fmt.Errorf("%w: file name %.80q", ErrInvalid, name)
	}
	return nil
}

func notInName(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("-_.+=", r)
}

// CheckPrefix is CheckName for the start of a name, which may be empty.
func CheckPrefix(prefix string) error {
	if CheckName(prefix+"x") != nil && CheckName(prefix) != nil {
		return fmt.Errorf("%w: prefix %.80q", ErrInvalid, prefix)
	}
	return nil
}

// CheckWrite checks the arguments of Put or Swap, for a back end.
func CheckWrite(name string, data []byte) error {
	if err := CheckName(name); err != nil {
		return err
	}
	return CheckSize(name, int64(len(data)))
}

// CheckSize returns an error wrapping ErrTooLarge if size is over MaxFileSize.
func CheckSize(name string, size int64) error {
	if size > MaxFileSize {
		return fmt.Errorf("%s: %w: %d bytes, and the limit is %d", name, ErrTooLarge, size, MaxFileSize)
	}
	return nil
}

// Check checks the arguments of Get, for a back end.
func (o GetOptions) Check(name string) error {
	if o.Offset < 0 || o.Length < 0 || o.Offset+o.Length < 0 {
		return fmt.Errorf("%w: %d bytes at offset %d of %s", ErrInvalid, o.Length, o.Offset, name)
	}
	return CheckName(name)
}

// Clip returns the range that o selects in a file of the given size.
func (o GetOptions) Clip(size int64) (start, end int64) {
	start = min(o.Offset, size)
	end = size
	if o.Length > 0 {
		end = min(o.Offset+o.Length, size)
	}
	return start, end
}
