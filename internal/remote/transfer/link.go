// Package transfer moves large files over a link that may drop at any moment. No request needs more than a few
// seconds of it, so a drop loses no more than that.
//
// A download is cut into ranges. An upload that would take too long is stored in slices, each a file of its own:
//
//	NAME             the whole file, which is all that a good link ever writes
//	NAME.START-END   its bytes from START up to END
//
// Nothing but their names says how a file was cut. So the log names it as it names any other, each slice can be sized
// for the link as it is at that moment, and a later command finds what is missing by one listing. Slices may overlap,
// since one that was given up may yet arrive. The caller must never give a name to two contents.
package transfer

import (
	"context"
	"errors"
	"sync"
	"time"

	"tabletrail/internal/bucket"
)

// A Link is one command's way to a host. It is safe for concurrent use.
type Link struct {
	bucket   bucket.Bucket
	up, down *gauge
	// layouts has a *layout for each file that was not found whole.
	layouts sync.Map
	// metSlices is closed, by meetSlices, once a file has been read from its slices.
	metSlices  chan struct{}
	meetSlices func()
}

// Conditions are what is known of a link from all of a command's requests.
type Conditions struct {
	// Latency returns the least time that an answer has taken, or 0 for a disk.
	Latency func() time.Duration
	// WriteLatency returns the same for a small write, or 0 if it is not known.
	WriteLatency func() time.Duration
	// LeastTrip returns Latency less any time to connect that may be hidden in it.
	LeastTrip func() time.Duration
	// ThrottledAt returns when the host last asked for fewer requests.
	ThrottledAt func() time.Time
	// LargestSlice, if set, cuts every upload at least this finely, so that a simulation has slices without large files.
	LargestSlice int64
}

// New returns the link to b. It makes no request.
func New(b bucket.Bucket, c Conditions) *Link {
	up := newGauge(b, c, firstUpload)
	up.isUplink = true
	up.largest = c.LargestSlice
	met := make(chan struct{})
	return &Link{bucket: b, up: up, down: newGauge(b, c, firstDownload), metSlices: met, meetSlices: sync.OnceFunc(func() { close(met) })}
}

// Distrust has transfers start small, since an earlier command was cut short in one.
func (l *Link) Distrust() {
	l.up.distrust()
	l.down.distrust()
}

// IsSlow reports whether the link brings so little in a second that even a small download is worth keeping.
func (l *Link) IsSlow() bool { return l.down.estimate() < 512<<10 }

// MayCut reports whether an upload of this size is cut on any link at all.
func (l *Link) MayCut(size int64) bool {
	return size > leastPart || l.up.largest > 0 && size > l.up.largest
}

// WholeSize returns how many bytes surely go up in a few seconds. A file that is never cut should be no larger.
func (l *Link) WholeSize() int64 { return l.up.surely() }

// MayCarryWhole reports whether an upload that is never cut is worth a try.
func (l *Link) MayCarryWhole(size int64) bool { return size/4 <= l.up.estimate() }

// TryWhole stores a file that is never cut, and that nothing needs. It reports false if it has given up, since the link
// is too slow. The file may then arrive all the same.
func (l *Link) TryWhole(ctx context.Context, name string, data []byte) (stored bool, err error) {
	whole := Extent{Size: int64(len(data))}
	left, err := l.up.fly(ctx, l.up.force(whole.Size), whole, func(ctx context.Context, _ Extent) (int64, error) {
		return 0, l.bucket.Put(ctx, name, data)
	})
	return left.Size == 0 && err == nil, err
}

// Put stores what the host lacks of a file, and returns once it has all of it durably. begun has the file's name, and
// what a listing has shown of it, if anything. sent is told the size of each part that has crossed.
func (l *Link) Put(ctx context.Context, begun File, data []byte, sent func(int64)) error {
	return l.up.move(ctx, begun.Gaps(int64(len(data))), func(ctx context.Context, part Extent) (int64, error) {
		name := begun.Name
		if part.Size < int64(len(data)) {
			name = sliceName(name, part)
		}
		if err := l.bucket.Put(ctx, name, data[part.Offset:part.End()]); err != nil {
			return 0, err
		}
		sent(part.Size)
		return part.Size, nil
	})
}

// Read fetches a range of a file, and shows each part to got as it comes, perhaps on several goroutines at once. A file
// that ends too soon gives fewer bytes, and no error.
func (l *Link) Read(ctx context.Context, name string, wanted Extent, got func(offset int64, data []byte)) error {
	known, _ := l.layouts.Load(name)
	if known != nil {
		if f := known.(*layout).file.Load(); f != nil && f.hasInSlices(wanted) {
			return l.readSlices(ctx, *f, wanted, got)
		}
	}
	err := l.ReadWhole(ctx, name, wanted, got)
	if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	f, listErr := l.findSlices(ctx, name, wanted)
	switch {
	case listErr != nil:
		return listErr
	case !f.hasInSlices(wanted):
		return err
	}
	l.meetSlices()
	return l.readSlices(ctx, f, wanted, got)
}

// LookAhead lists a file that is about to be read, once another has turned out to be in slices. The link would
// otherwise idle for two round trips before each. It gives up waiting for that when due is closed.
func (l *Link) LookAhead(ctx context.Context, name string, wanted Extent, due <-chan struct{}) {
	select {
	case <-l.metSlices:
		_, _ = l.findSlices(ctx, name, wanted) // Read tries again
	case <-due:
	}
}

// ReadWhole is Read for a file that is never stored in slices.
func (l *Link) ReadWhole(ctx context.Context, name string, wanted Extent, got func(offset int64, data []byte)) error {
	return l.down.move(ctx, []Extent{wanted}, func(ctx context.Context, part Extent) (int64, error) {
		return l.readPart(ctx, name, 0, part, got)
	})
}

// Get returns a file that has been listed, or as much of it as there is.
func (l *Link) Get(ctx context.Context, name string, size int64) ([]byte, error) {
	if err := bucket.CheckSize(name, size); err != nil {
		return nil, err
	}
	b := NewBuffer(Extent{0, size})
	err := l.Read(ctx, name, Extent{0, size}, b.Fill)
	return b.Bytes(), err
}

func (l *Link) readSlices(ctx context.Context, f File, wanted Extent, got func(int64, []byte)) error {
	err := l.down.move(ctx, f.cut(wanted), func(ctx context.Context, part Extent) (int64, error) {
		slice := f.sliceAt(part.Offset)
		return l.readPart(ctx, sliceName(f.Name, slice), slice.Offset, part, got)
	})
	if errors.Is(err, bucket.ErrNotFound) {
		l.layouts.Delete(f.Name)
	}
	return err
}

// readPart reads from one of the host's files, which has the bytes from start on.
func (l *Link) readPart(ctx context.Context, name string, start int64, part Extent, got func(int64, []byte)) (int64, error) {
	object, err := l.bucket.Get(ctx, name, bucket.GetOptions{Offset: part.Offset - start, Length: part.Size})
	data := object.Data[:min(int64(len(object.Data)), part.Size)]
	if len(data) > 0 {
		got(part.Offset, data)
	}
	return int64(len(data)), err
}
