package disk

import (
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// driveKinds are the file systems that Windows has for drives. WinFsp and Dokan, which serve rclone and sshfs, show others.
var driveKinds = []string{"NTFS", "ReFS", "FAT", "FAT32", "exFAT", "CSVFS"}

// protocolInfo is FILE_REMOTE_PROTOCOL_INFO, and protocolSMB is WNNC_NET_SMB.
type protocolInfo struct {
	_        [2]uint16
	protocol uint32
	_        [43]uint32
}

const protocolSMB = 0x00020000

func mountOf(dir string) (mount, error) {
	v, err := volumeOf(dir)
	if err != nil {
		return mount{}, err
	}
	if windows.GetDriveType(&v.root[0]) != windows.DRIVE_REMOTE {
		return mount{kind: v.kind + " on Windows", isOwn: slices.Contains(driveKinds, v.kind)}, nil
	}
	return mount{kind: "a network drive that is not SMB", isSMB: !strings.HasPrefix(v.kind, "FUSE") && speaksSMB(dir)}, nil
}

func speaksSMB(dir string) bool {
	name, err := windows.UTF16PtrFromString(dir)
	if err != nil {
		return false
	}
	const shared = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	handle, err := windows.CreateFile(name, windows.FILE_READ_ATTRIBUTES, shared, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return false
	}
	defer func() { _ = windows.CloseHandle(handle) }()
	var info protocolInfo
	err = windows.GetFileInformationByHandleEx(handle, windows.FileRemoteProtocolInfo, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)))
	return err == nil && info.protocol == protocolSMB
}

// A volume is a drive or a share.
type volume struct {
	root []uint16
	kind string
}

func volumeOf(path string) (volume, error) {
	v := volume{root: make([]uint16, windows.MAX_LONG_PATH)}
	kind := make([]uint16, windows.MAX_PATH+1)
	name, err := windows.UTF16PtrFromString(path)
	if err == nil {
		err = windows.GetVolumePathName(name, &v.root[0], uint32(len(v.root)))
	}
	if err == nil {
		err = windows.GetVolumeInformation(&v.root[0], nil, 0, nil, nil, nil, &kind[0], uint32(len(kind)))
	}
	v.kind = windows.UTF16ToString(kind)
	return v, err
}
