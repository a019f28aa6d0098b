package disk

import (
	"strings"

	"golang.org/x/sys/unix"
)

// mountOf gives NFS a kind that is not trusted, since macOS doesn't show whether it was mounted with locallocks,
// and programs such as rclone and FUSE-T present cloud drives that way.
func mountOf(dir string) (mount, error) {
	var info unix.Statfs_t
	if err := unix.Statfs(dir, &info); err != nil {
		return mount{}, err
	}
	kind := unix.ByteSliceToString(info.Fstypename[:])
	isOwn := info.Flags&unix.MNT_LOCAL != 0 && !strings.Contains(kind, "fuse") // macFUSE can claim to be local
	return mount{kind: kind + " on macOS", isOwn: isOwn, isSMB: kind == "smbfs"}, nil
}
