//go:build unix

package disk

import (
	"errors"
	"os"
	"syscall"
)

func openFile(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0o666) }

func rename(from, to string) error { return os.Rename(from, to) }

func syncDir(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	err = f.Sync()
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENOTTY) {
		err = nil // exFAT and some network file systems can't sync a folder
	}
	return errors.Join(err, f.Close())
}

func lockFile(f *os.File, wait bool) error {
	how := syscall.LOCK_EX
	if !wait {
		how |= syscall.LOCK_NB
	}
	for {
		err := syscall.Flock(int(f.Fd()), how)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return ErrLocked
		}
		if !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// unlockFile is needed before Close because a child between fork and exec shares the lock.
func unlockFile(f *os.File) { _ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN) }
