package userdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"

	"tabletrail/internal/base/disk"
)

// folder is under %LocalAppData%. %AppData% roams, which would copy the keys to a server.
func folder() (string, error) {
	local, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(local, "tabletrail")
	if roaming, err := os.UserConfigDir(); err == nil && roaming != local {
		_ = moveFiles(filepath.Join(roaming, "tabletrail"), dir) // what stays is moved the next time
	}
	return dir, nil
}

// moveFiles moves the settings that 0.2.0 kept. It copies them, since the folders may be on different drives.
func moveFiles(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(name) != ".json" {
			return err
		}
		source := filepath.Join(from, name)
		target := filepath.Join(to, name)
		if _, err := os.Stat(target); !errors.Is(err, fs.ErrNotExist) {
			return os.Remove(source)
		}
		data, err := disk.ReadFile(disk.OS, source)
		if err != nil {
			return err
		}
		if err := writeSetting(target, data); err != nil {
			return err
		}
		return os.Remove(source)
	})
}

// createPrivate makes a file that inherits none of its folder's readers.
func createPrivate(path string) (*os.File, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: err}
	}
	ownerOnly, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;" + user.User.Sid.String() + ")")
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: err}
	}
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: err}
	}
	security := &windows.SecurityAttributes{SecurityDescriptor: ownerOnly}
	security.Length = uint32(unsafe.Sizeof(*security))
	handle, err := windows.CreateFile(name, windows.GENERIC_WRITE, 0, security, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}
