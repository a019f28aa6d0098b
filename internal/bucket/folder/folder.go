// Package folder is the back end for a folder: a USB stick, a network share or a
// local disk. It needs no hard links and no locks on files, and a
// version is a hash of the content, since times and sizes can repeat.
//
// A file is written under .work/ and renamed into place. A swap never renames
// onto a file, since a share may do that in two steps: see swap.go.
package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
)

// Options go with a folder's path.
type Options struct {
	// Existing says that the remote is known to have been written to, so that a
	// missing or empty folder is an unplugged drive.
	Existing bool
	// Stats may be nil.
	Stats *bucket.Stats
	// FS is what files are written through, if not disk.OS.
	FS disk.FS
}

// A Bucket is a remote in a folder, which is made at the first write. A drive
// that is not there gives bucket.ErrNotSent. The host's clock is this machine's.
type Bucket struct {
	dir      string
	fs       disk.FS
	stats    *bucket.Stats
	existing atomic.Bool
	swept    sync.Once
	made     sync.Map                  // folders whose entries are known to be durable
	sawAside atomic.Pointer[time.Time] // when a file at the top was last read while a swap had it aside

	checkSafe func() error
	// isKnownShare reports whether the folder is on SMB, and had been written to when it was opened.
	isKnownShare func() bool
}

// Open touches nothing on the disk.
func Open(dir string, o Options) (*Bucket, error) {
	if dir == "" {
		return nil, fmt.Errorf("%w: the remote's URL is empty", bucket.ErrInvalid)
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	b := &Bucket{dir: dir, fs: cmp.Or(o.FS, disk.OS), stats: cmp.Or(o.Stats, new(bucket.Stats))}
	b.existing.Store(o.Existing)
	b.checkSafe = sync.OnceValue(func() error { return cmp.Or(b.fs.CheckUnsynced(dir), b.fs.CheckShareable(dir)) })
	b.isKnownShare = sync.OnceValue(func() bool { return o.Existing && disk.IsOnSMB(dir) })
	return b, nil
}

func (b *Bucket) path(name string) string { return filepath.Join(b.dir, filepath.FromSlash(name)) }

func (b *Bucket) begin(ctx context.Context, invalid error) error {
	b.stats.Requests.Add(1)
	return cmp.Or(invalid, ctx.Err())
}

func missing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// failure classes an error of the file system that changed no file.
func failure(err error) error {
	if errors.Is(err, bucket.ErrDenied) {
		return err
	}
	// Windows has one number for a file in the way and for a folder that has gone with its drive.
	fileInTheWay := errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, fs.ErrNotExist)
	if disk.Lasting(err) || fileInTheWay {
		return fmt.Errorf("%w: %w", bucket.ErrDenied, err)
	}
	return fmt.Errorf("%w: %w", bucket.ErrNotSent, err)
}

// Get implements bucket.Bucket. It reads the whole file, to learn its version.
func (b *Bucket) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	if err := b.begin(ctx, opt.Check(name)); err != nil {
		return bucket.Object{}, err
	}
	obj := bucket.Object{Now: time.Now()}
	data, err := b.read(name)
	if err != nil {
		return obj, err
	}
	if obj.Version = bucket.ContentVersion(data); obj.Version == opt.IfNot {
		return obj, bucket.ErrNotModified
	}
	if isAtTop(name) {
		// The manifest's writer may not have synced its rename yet, and nobody
		// may act on a manifest that pulling the stick would take back.
		_ = disk.SyncName(b.fs, b.path(name)) // a drive that can't be written has nothing pending
	}
	obj.Size = int64(len(data))
	start, end := opt.Clip(obj.Size)
	obj.Data = data[start:end]
	b.stats.BytesDown.Add(end - start)
	return obj, nil
}

func isAtTop(name string) bool { return !strings.Contains(name, "/") }

func (b *Bucket) readInPlace(name string) ([]byte, error) {
	if err := b.refuseLinks(name); err != nil {
		return nil, err
	}
	info, err := os.Stat(b.path(name))
	var data []byte
	if err == nil && info.Mode().IsRegular() {
		data, err = b.readFile(b.path(name))
	} else if err == nil {
		err = fs.ErrNotExist
	}
	switch {
	case err == nil:
		b.existing.Store(true)
		return data, nil
	case missing(err):
		return nil, cmp.Or(b.present(), fmt.Errorf("%s: %w", name, bucket.ErrNotFound))
	case errors.Is(err, bucket.ErrTooLarge):
		return nil, err
	}
	return nil, failure(err)
}

func (b *Bucket) readFile(file string) ([]byte, error) {
	f, err := b.fs.Open(file)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	if err := bucket.CheckSize(file, size); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}

// List implements bucket.Bucket. It leaves out what isn't a valid name, such as
// the hidden files that operating systems put on a stick.
func (b *Bucket) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	if err := b.begin(ctx, bucket.CheckPrefix(prefix)); err != nil {
		return bucket.Listing{}, err
	}
	l := bucket.Listing{Now: time.Now()}
	dir, _ := path.Split(prefix)
	if err := b.refuseLinks(dir); err != nil {
		return bucket.Listing{}, err
	}
	if err := b.walk(dir, prefix, &l.Files); err != nil {
		return bucket.Listing{}, failure(err)
	}
	if err := b.present(); err != nil { // afterwards, in case the drive went meanwhile
		return bucket.Listing{}, err
	}
	bucket.SortFiles(l.Files)
	return l, nil
}

func (b *Bucket) walk(dir, prefix string, files *[]bucket.File) error {
	entries, err := os.ReadDir(b.path(dir))
	if err != nil && !missing(err) {
		return err
	}
	for _, e := range entries {
		name := dir + e.Name()
		if !strings.HasPrefix(name, prefix) || bucket.CheckName(name) != nil {
			continue
		}
		info, err := e.Info()
		switch {
		case err == nil && isLink(b.path(name), info): // to pass over it would call what lies behind it missing
			return linkError(b.path(name))
		case err == nil && info.IsDir():
			err = b.walk(name+"/", prefix, files)
		case err == nil && info.Mode().IsRegular():
			*files = append(*files, bucket.File{Name: name, Size: info.Size(), Modified: info.ModTime()})
		}
		if err != nil && !missing(err) {
			return err
		}
	}
	return nil
}

// Delete implements bucket.Bucket.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	if err := b.begin(ctx, bucket.CheckName(name)); err != nil {
		return err
	}
	if err := b.refuseLinks(name); err != nil {
		return err
	}
	info, err := os.Lstat(b.path(name))
	if err == nil && !info.IsDir() {
		err = os.Remove(b.path(name))
	}
	if missing(err) {
		return b.present()
	} else if err != nil {
		return failure(err)
	}
	return nil
}
