//go:build unix

package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// fullErrors and lastingErrors are the failures that only a person can end.
var (
	fullErrors    = []error{syscall.ENOSPC, syscall.EDQUOT}
	lastingErrors = []error{syscall.EROFS, syscall.EFBIG}
)

// unreadableErrors are how a bad sector, or a file system's own failed checksum, is reported.
var unreadableErrors = []error{syscall.EIO, syscall.EBADMSG, syscall.EILSEQ}

func openFile(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0o666) }

func openLock(path string) (*os.File, error) { return openFile(path, os.O_RDWR|os.O_CREATE) }

func rename(from, to string) error { return os.Rename(from, to) }

// identity is the inode and the time of its last change, which no program can set. The device's number may change at a restart.
func identity(path string) (string, error) {
	var info unix.Stat_t
	if err := uninterrupted(func() error { return unix.Stat(path, &info) }); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fmt.Sprint(info.Ino, info.Ctim.Nano()), nil
}

// syncFile falls back to a plain fsync where macOS's full sync is unknown, which some versions say of exFAT with ENOTTY.
func syncFile(f *os.File) error {
	err := f.Sync()
	if !errors.Is(err, syscall.ENOTTY) {
		return err
	}
	if err := uninterrupted(func() error { return syscall.Fsync(int(f.Fd())) }); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

func syncDir(path string) error     { return syncPath(path) }
func syncRenamed(path string) error { return syncPath(path) }

// syncPath syncs a file or a folder, for which it needs only the right to read.
func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	err = syncFile(f)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENOTTY) {
		err = nil // exFAT and some network file systems can't sync a folder
	}
	return errors.Join(err, f.Close())
}

func flock(f *os.File, wait bool) error {
	how := syscall.LOCK_EX
	if !wait {
		how |= syscall.LOCK_NB
	}
	err := uninterrupted(func() error { return syscall.Flock(int(f.Fd()), how) })
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// unflock is needed before Close because a child between fork and exec shares the lock.
func unflock(f *os.File) { _ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN) }

// uninterrupted repeats a system call that a signal cut short.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
