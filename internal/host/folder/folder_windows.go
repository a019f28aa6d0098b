package folder

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// lock holds a file that nobody else may open, and that goes with its holder.
func lock(dir string) (io.Closer, error) {
	const deleteOnClose = 0x04000000
	path := filepath.Join(dir, "LOCK")
	name, err := syscall.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	h, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, 0, nil, syscall.OPEN_ALWAYS, deleteOnClose, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(h), path), nil
}

// syncDir only closes dir: Windows can't sync a folder.
func syncDir(dir *os.File, err error) error {
	if err != nil {
		return err
	}
	return dir.Close()
}
