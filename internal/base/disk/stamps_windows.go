package disk

import (
	"io/fs"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	_       [3]uint64
	changed windows.Filetime
	_       uint64
}

func numberAndChange(path string) (uint64, time.Time, error) {
	f, err := openFile(path, os.O_RDONLY)
	if err != nil {
		return 0, time.Time{}, err
	}
	defer func() { _ = f.Close() }()
	handle := windows.Handle(f.Fd())
	var info windows.ByHandleFileInformation
	var basic basicInfo
	err = windows.GetFileInformationByHandle(handle, &info)
	if err == nil {
		err = windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic)))
	}
	if err != nil {
		return 0, time.Time{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow), time.Unix(0, basic.changed.Nanoseconds()), nil
}
