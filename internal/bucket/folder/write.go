package folder

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"tabletrail/internal/bucket"
)

const (
	workDir    = ".work"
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
	defer os.Remove(temp)
	return b.publish(temp, name)
}

// Swap implements bucket.Bucket.
func (b *Bucket) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	if service := syncService(b.dir); service != "" {
		return "", fmt.Errorf("%w: %s is kept by %s, where each machine changes its own copy and commits would be lost; "+
			"use a bucket, a network share or a USB stick", bucket.ErrDenied, b.dir, service)
	}
	temp, err := b.stage(ctx, name, data)
	if err != nil {
		return "", err
	}
	defer os.Remove(temp)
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

func (b *Bucket) lock(ctx context.Context) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	l := flock.New(b.path(workDir+"/lock"), flock.SetPermissions(0o666), flock.SetFlag(os.O_CREATE|os.O_RDWR))
	if _, err := l.TryLockContext(ctx, 2*time.Millisecond); ctx.Err() != nil && err != nil {
		return nil, fmt.Errorf("%w: another program holds %s", bucket.ErrThrottled, l.Path())
	} else if err != nil {
		return nil, failure(fmt.Errorf("locking %s: %w", l.Path(), err))
	}
	return func() { _ = l.Close() }, nil
}

// stage writes data durably under a temporary name, and makes name's folder.
func (b *Bucket) stage(ctx context.Context, name string, data []byte) (temp string, err error) {
	if err := b.begin(ctx, bucket.CheckWrite(name, data)); err != nil {
		return "", err
	}
	if err := b.present(); err != nil {
		return "", err
	}
	b.swept.Do(b.sweep)
	temp = b.path(workDir + "/" + tempPrefix + rand.Text())
	if err = errors.Join(b.makeFolders(workDir+"/"), b.makeFolders(name)); err == nil {
		err = writeFile(temp, data)
	}
	if err != nil {
		_ = os.Remove(temp)
		return "", failure(err)
	}
	b.existing.Store(true)
	b.stats.BytesUp.Add(int64(len(data)))
	return temp, nil
}

// makeFolders makes the remote's folder, but never its parent, and those above
// name. It syncs each entry once, even if another process made it.
func (b *Bucket) makeFolders(name string) error {
	dir := b.dir
	for part := range strings.SplitSeq(name, "/") {
		if _, done := b.made.Load(dir); !done || !isDir(dir) {
			if dir == b.dir && b.existing.Load() {
				dir = filepath.Join(dir, part)
				continue
			}
			if err := os.Mkdir(dir, 0o777); err != nil && !errors.Is(err, fs.ErrExist) && !isDir(dir) {
				return err
			}
			if err := syncDir(filepath.Dir(dir)); err != nil && !errors.Is(err, fs.ErrPermission) {
				return err
			}
			b.made.Store(dir, true)
		}
		dir = filepath.Join(dir, part)
	}
	return nil
}

func isDir(dir string) bool {
	info, err := os.Stat(dir)
	return err == nil && info.IsDir()
}

func writeFile(file string, data []byte) error {
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// publish renames temp to name, durably. Most errors leave the outcome open,
// since a network share can report a failure after it has succeeded.
func (b *Bucket) publish(temp, name string) error {
	file := b.path(name)
	if isDir(file) {
		return fmt.Errorf("%w: %s is a folder", bucket.ErrDenied, file)
	}
	if err := os.Rename(temp, file); err != nil {
		return err
	}
	// FAT keeps a file's size in its folder entry, and Windows can't sync a folder.
	if f, err := os.OpenFile(file, os.O_WRONLY, 0); err == nil && runtime.GOOS == "windows" {
		return errors.Join(f.Sync(), f.Close())
	} else if err == nil {
		_ = f.Close()
	}
	return syncDir(filepath.Dir(file))
}

func syncDir(dir string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); !errors.Is(err, syscall.ENOTTY) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// sweep removes what killed writers left over a day ago. If the clock is wrong it
// may take a live writer's file, whose rename then fails and is repeated.
func (b *Bucket) sweep() {
	entries, _ := os.ReadDir(b.path(workDir))
	for _, e := range entries {
		if info, err := e.Info(); err == nil && strings.HasPrefix(e.Name(), tempPrefix) && time.Since(info.ModTime()) > 24*time.Hour {
			_ = os.Remove(b.path(workDir + "/" + e.Name()))
		}
	}
}
