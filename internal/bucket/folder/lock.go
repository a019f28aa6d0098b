package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket"
)

// The lock is a folder. A swap takes it by renaming a folder of its own to that name, which every file system refuses
// while the one there has something in it. Clocks decide only when to end another's swap, which is safe at any moment.
//
// Releases before format 6 lock a file of the same name, so none of them can swap while the folder is there.
const (
	lockName = workDir + "/lock"
	// lockPatience is how long a swap tries for the lock.
	lockPatience = 10 * time.Second
	// A swap is ended once it has kept the lock for leastTurn, and turnScale times as long as the waiting one took to write its bytes.
	leastTurn = time.Second
	turnScale = 10
	// mostFailures is how often taking or clearing the lock may fail, as it does when a rival is quicker.
	mostFailures = 20
)

// A heldError is a swap that was not applied, because someone kept the lock.
type heldError struct{ file string }

func (e heldError) Error() string {
	return fmt.Sprintf("another program keeps %s locked; it may be a sync that is paused, or on a machine that is asleep", e.file)
}

func (heldError) Unwrap() error { return bucket.ErrThrottled }

// lock writes the swap's files, and makes their folder the lock.
func (s swap) lock(ctx context.Context, data []byte) error {
	began := time.Now()
	staged := s.tempPath()
	defer s.discard(staged)
	for _, dir := range []string{staged, filepath.Join(staged, s.id+oldSuffix)} {
		if err := s.fs.Mkdir(dir); err != nil {
			return failure(err)
		}
		s.share(dir)
	}
	if err := s.stage(filepath.Join(staged, s.id+newSuffix), data); err != nil {
		return err
	}
	turn := min(leastTurn+turnScale*time.Since(began), lockPatience/2)
	if err := s.awaitLock(ctx, staged, turn); err != nil {
		return err
	}
	s.stopOlderReleases()
	return nil
}

func (s swap) unlock() {
	if s.end() == nil { // or else the next swap does
		_ = syscall.Rmdir(s.path(lockName))
		_ = s.fs.SyncDir(s.path(workDir)) // a stick that is pulled now should name nothing that has been freed
	}
}

// awaitLock tries for the lock until ctx is done, or for lockPatience. It ends any swap that keeps it for longer than turn.
func (b *Bucket) awaitLock(ctx context.Context, staged string, turn time.Duration) error {
	held := heldError{b.path(lockName)}
	began := time.Now()
	var seen []swap
	seenAt := began
	failures := 0
	for pause := 200 * time.Microsecond; time.Since(began) < lockPatience; pause = min(2*pause, 10*time.Millisecond) {
		err := b.tryLock(staged)
		if err == nil {
			return nil
		}
		swaps, litter, listErr := b.swapsInLock()
		switch {
		case !slices.Equal(swaps, seen):
			seen, seenAt = swaps, time.Now()
			err = nil
		case errors.Is(err, disk.ErrLocked) && time.Since(seenAt) > turn:
			err = cmp.Or(listErr, b.clearLock(swaps, litter))
		}
		if err != nil && !errors.Is(err, disk.ErrLocked) {
			if failures++; failures == mostFailures || disk.IsFull(err) {
				return failure(err)
			}
		}
		if !async.Pause(ctx, pause) {
			return fmt.Errorf("%w (%w)", ctx.Err(), held)
		}
	}
	return held
}

// tryLock renames a folder to the lock. It returns disk.ErrLocked if it finds the lock taken.
func (b *Bucket) tryLock(staged string) error {
	lock := b.path(lockName)
	info, err := os.Lstat(lock)
	switch {
	case err != nil:
	case !info.IsDir():
		if err := b.removeOlderLock(); err != nil {
			return err
		}
	case syscall.Rmdir(lock) != nil:
		return disk.ErrLocked
	}
	return b.fs.Rename(staged, lock)
}

// removeOlderLock removes the file that older releases lock, unless one of them holds it.
func (b *Bucket) removeOlderLock() error {
	lock := b.path(lockName)
	unlock, err := b.fs.TryLock(lock)
	if errors.Is(err, os.ErrPermission) { // another user has made it
		return os.Remove(lock)
	} else if err != nil {
		return err
	}
	err = os.Remove(lock)
	unlock()
	if err != nil { // Windows removes only a lock that nobody has open
		return os.Remove(lock)
	}
	return nil
}

// stopOlderReleases removes what those have staged, so that one which has slept since its comparison fails to rename.
func (b *Bucket) stopOlderReleases() {
	entries, _ := b.fs.ReadDir(b.path(workDir))
	for _, entry := range entries {
		if strings.HasPrefix(entry, olderTempPrefix) {
			b.discard(b.path(workDir + "/" + entry))
		}
	}
}

// swapsInLock lists the lock. It has several swaps only if backups were copied over each other.
// litter is all else, such as what a file manager leaves.
func (b *Bucket) swapsInLock() (swaps []swap, litter []string, err error) {
	entries, err := b.listLock()
	for _, e := range entries {
		suffix := path.Ext(e.Name())
		s := swap{b, strings.TrimSuffix(e.Name(), suffix)}
		isOfSwap := suffix == newSuffix && e.Type().IsRegular() || suffix == oldSuffix && e.IsDir()
		if !isOfSwap {
			litter = append(litter, lockName+"/"+e.Name())
		} else if !slices.Contains(swaps, s) {
			swaps = append(swaps, s)
		}
	}
	return swaps, litter, err
}

// listLock tries again for a while, since Windows opens no folder while a rival renames it or tries to remove it.
func (b *Bucket) listLock() ([]os.DirEntry, error) {
	for failures := 1; ; failures++ {
		entries, err := os.ReadDir(b.path(lockName))
		if err != nil && (missing(err) || !isDir(b.path(lockName))) {
			return nil, nil
		}
		if err == nil || errors.Is(err, os.ErrPermission) || failures == mostFailures {
			return entries, err
		}
		time.Sleep(time.Duration(failures) * time.Millisecond)
	}
}

func (b *Bucket) clearLock(swaps []swap, litter []string) error {
	for _, name := range litter {
		if err := b.fs.RemoveAll(b.path(name)); err != nil {
			return err
		}
	}
	for _, s := range swaps {
		if err := s.end(); err != nil {
			return err
		}
	}
	return nil
}
