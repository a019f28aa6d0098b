package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

// fullErrors and lastingErrors are the failures that only a person can end.
var (
	fullErrors    = []error{syscall.ENOSPC, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}
	lastingErrors = []error{windows.ERROR_WRITE_PROTECT, windows.ERROR_FILE_TOO_LARGE}
)

// unreadableErrors are how a bad sector, or a file system's own failed checksum, is reported.
var unreadableErrors = []error{
	syscall.EIO, windows.ERROR_CRC, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_READ_FAULT, windows.ERROR_IO_DEVICE,
	windows.ERROR_DEVICE_HARDWARE_ERROR, windows.ERROR_DATA_CHECKSUM_ERROR,
}

// retryWhileBusy repeats a call for about four seconds while it fails in one of the given ways. Virus scanners, indexers and
// backup programs open files that have just been written, and may share them with nobody meanwhile.
func retryWhileBusy(call func() error, transient ...windows.Errno) error {
	err := call()
	for pause := time.Millisecond; pause < 3*time.Second; pause *= 2 {
		if errno, ok := errors.AsType[windows.Errno](err); !ok || !slices.Contains(transient, errno) {
			break
		}
		time.Sleep(pause)
		err = call()
	}
	return err
}

// openFile goes through os.Root, whose files don't block their own rename or removal.
func openFile(path string, flag int) (f *os.File, err error) {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer func() { _ = root.Close() }()
	err = retryWhileBusy(func() (err error) {
		f, err = root.OpenFile(filepath.Base(path), flag, 0o666)
		return err
	}, windows.ERROR_SHARING_VIOLATION)
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		failure.Path = path
	}
	return f, err
}

// openLock opens a file that can't be removed while it is open.
func openLock(path string) (f *os.File, err error) {
	err = retryWhileBusy(func() (err error) {
		f, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
		return err
	}, windows.ERROR_SHARING_VIOLATION)
	return f, err
}

// rename writes through, which stands in for syncing the file and the folders.
func rename(from, to string) error {
	source, fromErr := windows.UTF16PtrFromString(from)
	target, toErr := windows.UTF16PtrFromString(to)
	err := errors.Join(fromErr, toErr)
	if err == nil {
		err = retryWhileBusy(func() error {
			return windows.MoveFileEx(source, target, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
		}, windows.ERROR_SHARING_VIOLATION, windows.ERROR_ACCESS_DENIED)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}

// identity is the volume, the file's number on it, and the time when it was made.
func identity(path string) (string, error) {
	f, err := openFile(path, os.O_RDONLY)
	if err != nil {
		return "", err
	}
	defer func() { _ = f.Close() }()
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fmt.Sprint(info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow, info.CreationTime.Nanoseconds()), nil
}

func syncFile(f *os.File) error { return f.Sync() }

func syncDir(string) error     { return nil }
func syncRenamed(string) error { return nil }

func lockFile(f *os.File, wait bool) error {
	how := uint32(windows.LOCKFILE_EXCLUSIVE_LOCK)
	if !wait {
		how |= windows.LOCKFILE_FAIL_IMMEDIATELY
	}
	err := windows.LockFileEx(windows.Handle(f.Fd()), how, 0, 1, 0, new(windows.Overlapped))
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}

func unlockFile(f *os.File) {
	_ = windows.UnlockFileEx(windows.Handle(f.Fd()), 0, 1, 0, new(windows.Overlapped))
}
