package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// A MountError says that a folder is on a mount where each machine may have its own view of the files, such as sshfs.
type MountError struct {
	Dir, Kind string
}

func (e *MountError) Error() string {
	return fmt.Sprintf("%s is on a mount (%s) whose locks are not known to reach other machines, so commits could be lost", e.Dir, e.Kind)
}

// A mount is what the system says of the file system that has a folder.
type mount struct {
	kind    string
	options []string
	// isOwn is set if the system knows it for one of this machine's own drives.
	isOwn bool
	// isSMB is set if the system says so apart from the kind.
	isSMB bool
}

func checkShareable(dir string) error {
	m, err := mountOf(nearestFolder(dir))
	if err != nil {
		return nil //nolint:nilerr // a drive that can't be asked is unplugged, which the write will say
	}
	if why := m.doubt(); why != "" {
		return &MountError{Dir: dir, Kind: why}
	}
	return nil
}

// IsOnSMB reports whether a folder is known to be on an SMB share.
func IsOnSMB(dir string) bool {
	m, err := mountOf(nearestFolder(dir))
	return err == nil && (m.isSMB || m.kind == "cifs" || m.kind == "smb3")
}

// IsOnFAT reports whether a folder is known to be on Linux's FAT32, where a rename needs all of SyncMove.
func IsOnFAT(dir string) bool {
	m, err := mountOf(nearestFolder(dir))
	return err == nil && (m.kind == "vfat" || m.kind == "msdos")
}

// ownKinds are those of Linux that have no block device, and yet keep their files on this machine.
var ownKinds = []string{"btrfs", "zfs", "bcachefs", "overlay", "fuse.fuse-overlayfs", "ecryptfs", "tmpfs", "ramfs"}

// lockingKinds work on their server's files, unless they are mounted with one of localLocks. Those are meant for a
// single machine, and are how programs such as rclone present a cloud drive.
var (
	lockingKinds = []string{"nfs", "nfs4", "cifs", "smb3", "ceph"}
	localLocks   = []string{"nolock", "local_lock=all", "local_lock=posix", "nobrl", "nocto", "cache=loose", "cache=singleclient"}
)

// doubt describes a mount that can't be trusted, and is otherwise empty. An unknown kind is not trusted.
func (m mount) doubt() string {
	if m.isOwn || m.isSMB || slices.Contains(ownKinds, m.kind) {
		return ""
	}
	if !slices.Contains(lockingKinds, m.kind) {
		return m.kind
	}
	for _, option := range m.options {
		if slices.Contains(localLocks, option) {
			return m.kind + " with " + option
		}
	}
	return ""
}

// nearestFolder returns dir without its links, or as much of that as exists.
func nearestFolder(dir string) string {
	dir = resolve(dir)
	for {
		if _, err := os.Stat(dir); err == nil || dir == filepath.Dir(dir) {
			return dir
		}
		dir = filepath.Dir(dir)
	}
}
