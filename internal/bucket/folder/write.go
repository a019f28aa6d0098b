package folder

import (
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
	workDir    = ".work"
	lockFile   = workDir + "/lock"
	tempPrefix = "tmp-"
	// A swap holds the lock for a moment. Longer means that its process is paused.
	lockPatience = 10 * time.Second
)

// Put implements bucket.Bucket.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	temp, err := b.stage(ctx, name, data)
	if err != nil {
		return err
	}
	defer b.discard(temp)
	return b.publish(temp, name)
}

// Swap implements bucket.Bucket.
func (b *Bucket) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	temp, err := b.stage(ctx, name, data)
	if err != nil {
		return "", err
	}
	defer b.discard(temp)
	unlock, err := b.lock(ctx)
	if err != nil {
		return "", err
	}
	defer unlock()
	var current bucket.Version
	if old, err := b.read(name); err == nil {
		current = bucket.ContentVersion(old)
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return "", err
	}
	if current != expect {
		return "", fmt.Errorf("%s: %w", name, bucket.ErrConflict)
	}
	if err := b.publish(temp, name); err != nil {
		return "", err
	}
	return bucket.ContentVersion(data), nil
}

// lock waits for the lock, until ctx is done or for lockPatience.
func (b *Bucket) lock(ctx context.Context) (unlock func(), err error) {
	patient, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	file := b.path(lockFile)
	unlock, err = b.fs.Lock(patient, file)
	switch {
	case err == nil:
		return unlock, nil
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%w (%w)", ctx.Err(), heldError{file})
	case patient.Err() != nil:
		return nil, heldError{file}
	}
	return nil, failure(err)
}

// A heldError is a swap that was not applied, because someone kept the lock.
type heldError struct{ file string }

func (e heldError) Error() string {
	return fmt.Sprintf("another program keeps %s locked; it may be a sync that is paused, or on a machine that is asleep", e.file)
}

func (heldError) Unwrap() error { return bucket.ErrThrottled }

// stage writes data durably under a temporary name, and makes name's folder.
func (b *Bucket) stage(ctx context.Context, name string, data []byte) (temp string, err error) {
	if err := b.begin(ctx, bucket.CheckWrite(name, data)); err != nil {
		return "", err
	}
	if err := b.checkSafe(); err != nil {
		return "", fmt.Errorf("%w: %w; use a bucket, an SMB share or a USB stick", bucket.ErrDenied, err)
	}
	if err := b.present(); err != nil {
		return "", err
	}
	if err := cmp.Or(b.refuseLinks(lockFile), b.refuseLinks(name)); err != nil {
		return "", err
	}
	b.swept.Do(b.sweep)
	temp = b.path(workDir + "/" + tempPrefix + rand.Text())
	if err = errors.Join(b.makeFolders(workDir+"/"), b.makeFolders(name)); err == nil {
		err = disk.WriteNew(b.fs, temp, disk.Bytes(data))
	}
	if err != nil {
		return "", failure(err)
	}
	b.existing.Store(true)
	b.stats.BytesUp.Add(int64(len(data)))
	return temp, nil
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
	if err := b.fs.Rename(temp, file); err != nil {
		return err
	}
	return b.fs.SyncDir(filepath.Dir(file))
}

// sweep removes what killed writers left over a day ago. If the clock is wrong it
// may take a live writer's file, whose rename then fails and is repeated.
func (b *Bucket) sweep() {
	entries, _ := os.ReadDir(b.path(workDir))
	for _, e := range entries {
		if info, err := e.Info(); err == nil && strings.HasPrefix(e.Name(), tempPrefix) && time.Since(info.ModTime()) > 24*time.Hour {
			b.discard(b.path(workDir + "/" + e.Name()))
		}
	}
}
