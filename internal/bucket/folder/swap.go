package folder

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
)

// A swap works in the folder .work/lock, which holds one swap at a time:
//
//	ID.new           the new bytes
//	ID.old/          empty at first
//	ID.old/NAME.was  the file, once the swap has moved it aside
//
// The move aside decides the swap. If the moved file has the version that ID names, the new bytes take its place, and
// otherwise it goes back. Anybody may take that last step, and until then readers go by the same rule.
//
// Anybody may also end a swap at any moment, by removing ID.old while it is empty. The file server then refuses the move.
// So each rename of the file has ID in one of its paths, and fails if it comes too late.
const (
	newSuffix   = ".new"
	oldSuffix   = ".old"
	asideSuffix = ".was"
)

// errTakenOver leaves a swap's outcome open.
var errTakenOver = errors.New("another program took over a swap that had stalled")

// A swap is one attempt, by this process or another.
type swap struct {
	*Bucket
	id string
}

// conditionOf returns how the id of a swap ends that expects a version.
func conditionOf(expect bucket.Version) string {
	return "-" + string(bucket.ContentVersion([]byte(expect)))
}

func (s swap) newFile() string   { return lockName + "/" + s.id + newSuffix }
func (s swap) oldFolder() string { return lockName + "/" + s.id + oldSuffix }

func (s swap) aside(name string) string {
	return s.oldFolder() + "/" + strings.ReplaceAll(name, "/", ",") + asideSuffix
}

// Swap implements bucket.Bucket.
func (b *Bucket) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	if err := b.prepare(ctx, name, data); err != nil {
		return "", err
	}
	s := swap{b, rand.Text() + conditionOf(expect)}
	if err := s.lock(ctx, data); err != nil {
		return "", err
	}
	defer s.unlock()
	if err := s.apply(name, expect); err != nil {
		return "", err
	}
	return bucket.ContentVersion(data), nil
}

func (s swap) apply(name string, expect bucket.Version) error {
	conflict := fmt.Errorf("%s: %w", name, bucket.ErrConflict)
	var current bucket.Version
	if old, err := s.read(name); err == nil {
		current = bucket.ContentVersion(old)
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if current != expect {
		return conflict
	}
	if expect == "" {
		return s.publish(s.path(s.newFile()), name)
	}
	// A drive that is pulled out after the move must show where the file went.
	if err := cmp.Or(s.fs.SyncDir(s.path(lockName)), s.fs.SyncDir(s.path(workDir))); err != nil {
		return failure(err)
	}
	if err := s.fs.Rename(s.path(name), s.path(s.aside(name))); err != nil {
		return err
	}
	switch placed, err := s.finish(name); {
	case err != nil:
		return errors.New(err.Error()) // without its class, which may say that nothing was applied
	case placed == s.newFile():
		return nil
	case placed == s.aside(name):
		return conflict
	}
	return errTakenOver
}

// winner returns the file that belongs at name. It gives bucket.ErrNotFound unless the swap has name aside.
func (s swap) winner(name string) (string, error) {
	moved, err := s.readInPlace(s.aside(name))
	if err != nil {
		return "", err
	}
	if strings.HasSuffix(s.id, conditionOf(bucket.ContentVersion(moved))) {
		return s.newFile(), nil
	}
	return s.aside(name), nil
}

// finish fills the place of a file that is aside. It returns the file that it put there, or none if somebody else was quicker.
func (s swap) finish(name string) (placed string, err error) {
	winner, err := s.winner(name)
	if errors.Is(err, bucket.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	// From here on a pulled drive may lack the file in its place, and must then have it aside.
	if err := disk.SyncName(s.fs, s.path(s.aside(name))); err != nil && !missing(err) {
		return "", err
	}
	if placed, err = s.fill(name, winner); err != nil {
		return "", err
	}
	if err := disk.SyncMove(s.fs, s.path(winner), s.path(name)); err != nil {
		return "", err
	}
	// On a share, a file that somebody has open stays in its folder after it is removed.
	if temp := s.tempPath(); s.fs.Rename(s.path(s.aside(name)), temp) == nil {
		s.discard(temp)
	} else {
		s.discard(s.path(s.aside(name)))
	}
	return placed, nil
}

// fill moves winner to name, and returns it. It leaves a file that is there, which another laptop or a restore has brought.
func (s swap) fill(name, winner string) (placed string, err error) {
	// An NFS client opens a file by a name that it has cached, even after the move aside. Listing the folder makes it ask.
	if _, err := s.fs.ReadDir(filepath.Dir(s.path(name))); err != nil {
		return "", err
	}
	if f, err := s.fs.Open(s.path(name)); err == nil {
		return "", f.Close()
	} else if !missing(err) {
		return "", err
	}
	if err = s.fs.Rename(s.path(winner), s.path(name)); err == nil {
		return winner, nil
	}
	if _, statErr := os.Lstat(s.path(winner)); missing(statErr) {
		return "", nil
	}
	return "", err
}

// end finishes the swap if it has been decided, and otherwise keeps it from ever being applied.
func (s swap) end() error {
	old := s.path(s.oldFolder())
	if err := syscall.Rmdir(old); err != nil && !missing(err) {
		if err := s.emptyOldFolder(); err != nil {
			return err
		}
		if err := syscall.Rmdir(old); err != nil && !missing(err) {
			return &os.PathError{Op: "remove", Path: old, Err: err}
		}
	}
	return s.fs.RemoveAll(s.path(s.newFile()))
}

func (s swap) emptyOldFolder() error {
	entries, err := s.fs.ReadDir(s.path(s.oldFolder()))
	if err != nil && !missing(err) {
		return err
	}
	for _, entry := range entries {
		name, isAside := strings.CutSuffix(strings.ReplaceAll(entry, ",", "/"), asideSuffix)
		if !isAside || bucket.CheckName(name) != nil {
			s.discard(s.path(s.oldFolder() + "/" + entry))
			continue
		}
		if err := s.refuseLinks(name); err != nil {
			return err
		}
		if err := s.makeFolders(name); err != nil {
			return err
		}
		if _, err := s.finish(name); err != nil {
			return err
		}
	}
	return nil
}

// readAside returns what belongs at name while a swap has the file aside, and otherwise bucket.ErrNotFound.
func (b *Bucket) readAside(name string) ([]byte, error) {
	swaps, _, err := b.swapsInLock()
	if err != nil && !errors.Is(err, os.ErrPermission) { // the lock may be private to those who write
		return nil, failure(err)
	}
	for _, s := range swaps {
		var data []byte
		winner, err := s.winner(name)
		if err == nil {
			_ = disk.SyncName(b.fs, b.path(s.aside(name))) // as Get does for a file that is in its place
			data, err = b.readInPlace(winner)
		}
		if !errors.Is(err, bucket.ErrNotFound) {
			return data, err
		}
	}
	return nil, bucket.ErrNotFound
}

// LeftAside serves bucket.LeftAside.
func (b *Bucket) LeftAside(_ context.Context, name string) (all []bucket.Displaced, _ error) {
	swaps, _, err := b.swapsInLock()
	if err != nil && !errors.Is(err, os.ErrPermission) {
		return nil, failure(err)
	}
	for _, s := range swaps {
		data, err := b.readInPlace(s.aside(name))
		if errors.Is(err, bucket.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		all = append(all, bucket.Displaced{Data: data, PutBack: func(ctx context.Context, expect bucket.Version) error {
			_, err := b.Swap(ctx, name, expect, data)
			return err
		}})
	}
	return all, nil
}
