package transfer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"tabletrail/internal/bucket"
)

// An Extent is a range of bytes.
type Extent struct{ Offset, Size int64 }

// End returns the offset that follows its last byte.
func (e Extent) End() int64 { return e.Offset + e.Size }

// after returns the extent without its first n bytes.
func (e Extent) after(n int64) Extent { return Extent{e.Offset + n, e.Size - n} }

func sliceName(name string, e Extent) string { return fmt.Sprintf("%s.%d-%d", name, e.Offset, e.End()) }

// parseSliceName reports whether a name is a slice's, and returns that of its file.
func parseSliceName(name string) (file string, e Extent, ok bool) {
	file, place, found := strings.Cut(name, ".")
	if !found {
		return name, e, false
	}
	from, to, _ := strings.Cut(place, "-")
	start, _ := strconv.ParseInt(from, 10, 64) // if either fails, the name differs
	end, _ := strconv.ParseInt(to, 10, 64)
	e = Extent{start, end - start}
	if start >= end || sliceName(file, e) != name {
		return name, e, false
	}
	return file, e, true
}

// FileOf returns the name of the file that is stored under a name, whole or in part.
func FileOf(stored string) string {
	file, _, _ := parseSliceName(stored)
	return file
}

// A File is what a listing shows of one, whether it is whole or in slices. Size counts the bytes that the host has, and
// Modified is when the last of them came.
type File struct {
	bucket.File
	// Names are those under which it is stored. Deleting it means deleting them all.
	Names []string
	// whole is the size of what is stored under its own name.
	whole int64
	// slices start and end in rising order. One that has another size than its name says is left out, and sets hasMisfit.
	slices    []Extent
	hasMisfit bool
}

// Absent returns the file with a name, of which the host has nothing.
func Absent(name string) File { return File{File: bucket.File{Name: name}} }

// Gather returns the files of a listing, with each one's slices taken together.
func Gather(listed []bucket.File) []File {
	var files []File
	places := make(map[string]int, len(listed))
	for _, entry := range listed {
		name, slice, isSlice := parseSliceName(entry.Name)
		if _, met := places[name]; !met {
			places[name] = len(files)
			files = append(files, Absent(name))
		}
		f := &files[places[name]]
		f.Names = append(f.Names, entry.Name)
		if entry.Modified.After(f.Modified) {
			f.Modified = entry.Modified
		}
		if !isSlice {
			f.whole = entry.Size
		} else if entry.Size == slice.Size {
			f.slices = append(f.slices, slice)
		} else {
			f.hasMisfit = true
		}
	}
	for i := range files {
		files[i].arrange()
	}
	return files
}

// arrange sorts the slices, drops those that add nothing, and sets the size.
func (f *File) arrange() {
	slices.SortFunc(f.slices, func(a, b Extent) int { return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(b.Size, a.Size)) })
	var useful []Extent
	var end, size int64
	for _, s := range f.slices {
		if s.End() > end {
			size += s.End() - max(end, s.Offset)
			end = s.End()
			useful = append(useful, s)
		}
	}
	f.slices = useful
	f.Size = cmp.Or(f.whole, size)
}

// Gaps returns what the host lacks of a file that should have this size.
func (f File) Gaps(size int64) (gaps []Extent) {
	if f.whole == size {
		return nil
	}
	at := int64(0)
	for _, s := range f.slices {
		if end := min(s.Offset, size); at < end {
			gaps = append(gaps, Extent{at, end - at})
		}
		at = s.End()
	}
	if at < size {
		gaps = append(gaps, Extent{at, size - at})
	}
	return gaps
}

// MayBecome reports whether more slices can make it a file of this size. A write replaces nothing, so they can't if
// anything of a wrong size is in the way.
func (f File) MayBecome(size int64) bool { return f.Is(size) || f.isOnlyInSlices() && !f.hasMisfit }

// Is reports whether a reader gets all of it, and it has this size.
func (f File) Is(size int64) bool {
	return f.whole == size || f.isOnlyInSlices() && f.Size == size && len(f.Gaps(size)) == 0
}

func (f File) isOnlyInSlices() bool { return !slices.Contains(f.Names, f.Name) }

// sliceAt returns the first slice that ends after an offset, or an empty one.
func (f File) sliceAt(offset int64) Extent {
	i, _ := slices.BinarySearchFunc(f.slices, offset+1, func(s Extent, end int64) int { return cmp.Compare(s.End(), end) })
	if i == len(f.slices) {
		return Extent{}
	}
	return f.slices[i]
}

// cut returns a range in parts that each lie in one slice, or nil if any of it lies in none.
func (f File) cut(wanted Extent) (parts []Extent) {
	for wanted.Size > 0 {
		s := f.sliceAt(wanted.Offset)
		if s.Size == 0 || s.Offset > wanted.Offset {
			return nil
		}
		size := min(wanted.End(), s.End()) - wanted.Offset
		parts = append(parts, Extent{wanted.Offset, size})
		wanted = wanted.after(size)
	}
	return parts
}

func (f File) hasInSlices(wanted Extent) bool { return f.cut(wanted) != nil }

// Find lists one file.
func (l *Link) Find(ctx context.Context, name string) (File, error) {
	listing, err := l.bucket.List(ctx, name)
	for _, f := range Gather(listing.Files) {
		if f.Name == name {
			return f, err
		}
	}
	return Absent(name), err
}

// Peek is Find by a read of one byte, of a whole file or of one slice. It shows only that one, and fails if that is missing.
func (l *Link) Peek(ctx context.Context, stored string) (File, error) {
	got, err := l.bucket.Get(ctx, stored, bucket.GetOptions{Length: 1})
	return Gather([]bucket.File{{Name: stored, Size: got.Size, Modified: got.Modified}})[0], err
}

// List is the bucket's, with each file's slices taken for that file.
func (l *Link) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	listing, err := l.bucket.List(ctx, prefix)
	gathered := bucket.Listing{Now: listing.Now}
	for _, f := range Gather(listing.Files) {
		gathered.Files = append(gathered.Files, f.File)
	}
	return gathered, err
}

// A layout is the last listing of a file. Its readers take turns, so that they share one.
type layout struct {
	turn *semaphore.Weighted
	file atomic.Pointer[File]
}

// findSlices is Find, unless an earlier listing has shown the wanted range.
func (l *Link) findSlices(ctx context.Context, name string, wanted Extent) (File, error) {
	stored, _ := l.layouts.LoadOrStore(name, &layout{turn: semaphore.NewWeighted(1)})
	known := stored.(*layout)
	if err := known.turn.Acquire(ctx, 1); err != nil {
		return File{}, err
	}
	defer known.turn.Release(1)
	if f := known.file.Load(); f != nil && f.hasInSlices(wanted) {
		return *f, nil
	}
	f, err := l.Find(ctx, name)
	known.file.Store(&f)
	return f, err
}
