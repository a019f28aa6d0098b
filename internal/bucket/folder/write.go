package folder

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
)

const (
	workDir = ".work"
	// tempPrefix starts the name of an unfinished write in workDir. Releases before format 6 use olderTempPrefix.
	tempPrefix      = "part-"
	olderTempPrefix = "tmp-"
)

// Put implements bucket.Bucket.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	if err := b.prepare(ctx, name, data); err != nil {
		return err
	}
	if b.has(name, data) { // to replace it on a share could lose it
		_ = b.fs.Touch(b.path(name)) // cleanup's grace goes by this time, but its safety doesn't
		return disk.SyncName(b.fs, b.path(name))
	}
	temp := b.tempPath()
	if err := b.stage(temp, data); err != nil {
		return err
	}
	defer b.discard(temp)
	return b.publish(temp, name)
}

// has reports whether a file is there with these bytes.
func (b *Bucket) has(name string, data []byte) bool {
	info, err := os.Stat(b.path(name))
	if err != nil || info.Size() != int64(len(data)) {
		return false
	}
	stored, err := b.readInPlace(name)
	return err == nil && bytes.Equal(stored, data)
}

// prepare checks that data may be written to name, and makes name's folder.
func (b *Bucket) prepare(ctx context.Context, name string, data []byte) error {
	if err := b.begin(ctx, bucket.CheckWrite(name, data)); err != nil {
		return err
	}
	if err := b.checkSafe(); err != nil {
		return fmt.Errorf("%w: %w; use a bucket, an SMB share or a USB stick", bucket.ErrDenied, err)
	}
	if err := b.present(); err != nil {
		return err
	}
	if err := cmp.Or(b.refuseLinks(lockName), b.refuseLinks(name)); err != nil {
		return err
	}
	b.swept.Do(b.sweep)
	if err := errors.Join(b.makeFolders(workDir+"/"), b.makeFolders(name)); err != nil {
		return failure(err)
	}
	return nil
}

func (b *Bucket) tempPath() string { return b.path(workDir + "/" + tempPrefix + rand.Text()) }

// stage writes data durably to a temporary file.
func (b *Bucket) stage(temp string, data []byte) error {
	if err := disk.WriteNew(b.fs, temp, disk.Bytes(data)); err != nil {
		return failure(err)
	}
	b.share(temp)
	b.existing.Store(true)
	b.stats.BytesUp.Add(int64(len(data)))
	return nil
}

// makeFolders makes the folders above name, and syncs each one's entry once, even
// if another process made it.
func (b *Bucket) makeFolders(name string) error {
	dir := b.dir
	for part := range strings.SplitSeq(name, "/") {
		if _, durable := b.made.Load(dir); !durable || !isDir(dir) {
			if err := b.makeFolder(dir); err != nil {
				return err
			}
			b.made.Store(dir, true)
		}
		dir = filepath.Join(dir, part)
	}
	return nil
}

func (b *Bucket) makeFolder(dir string) error {
	if dir != b.dir || !b.existing.Load() { // making a known remote's folder again would hide that its drive is unplugged
		if err := b.fs.Mkdir(dir); err != nil && !isDir(dir) {
			return err
		}
	}
	if dir != b.dir {
		b.share(dir)
	}
	if err := b.fs.SyncDir(filepath.Dir(dir)); !errors.Is(err, fs.ErrPermission) { // the parent may be private
		return err
	}
	return nil
}

func (b *Bucket) discard(temp string) { _ = b.fs.RemoveAll(temp) }

func isDir(dir string) bool {
	info, err := os.Stat(dir)
	return err == nil && info.IsDir()
}

// publish renames temp to name, durably. Most errors leave the outcome open,
// since a network share can report a failure after it has succeeded.
func (b *Bucket) publish(temp, name string) error {
	file := b.path(name)
	if isDir(file) {
		return fmt.Errorf("%w: %s is a folder", bucket.ErrDenied, file)
	}
	return disk.Move(b.fs, temp, file)
}

// sweep removes what killed writers left longer ago than some time, by this machine's clock and by the file server's. It may still
// take a live writer's. So it takes each away whole, by a rename, and that writer's own rename then fails.
func (b *Bucket) sweepOlder(age time.Duration) {
	folder, err := os.Stat(b.path(workDir))
	if err != nil {
		return
	}
	entries, _ := os.ReadDir(b.path(workDir))
	for _, e := range entries {
		isTemp := strings.HasPrefix(e.Name(), tempPrefix) || strings.HasPrefix(e.Name(), olderTempPrefix)
		info, err := e.Info()
		if err != nil || !isTemp || min(time.Since(info.ModTime()), folder.ModTime().Sub(info.ModTime())) <= age {
			continue
		}
		litter := b.path(workDir + "/" + e.Name())
		if !e.IsDir() {
			b.discard(litter)
		} else if taken := b.tempPath(); b.fs.Rename(litter, taken) == nil {
			b.discard(taken)
		}
	}
}

func (b *Bucket) sweep() { b.sweepOlder(24 * time.Hour) }

// SweepLitter is for [bucket.SweepLitter]. A write that is still going on has touched its file in the last seconds.
func (b *Bucket) SweepLitter() { b.sweepOlder(10 * time.Second) }
