//go:build unix

package folder

import (
	"io/fs"
	"os"
	"syscall"
)

// These are parts of a file's mode.
const (
	group    = 0o070
	others   = 0o007
	writing  = 0o222
	entering = 0o111
)

// share opens a file or folder to all who may write to the host's own folder, whatever this user's umask.
// It may fail, since some drives have no permissions and some folders are another user's.
func (b *Bucket) share(file string) {
	top, err := os.Stat(b.dir)
	if err != nil || top.Mode()&writing&(group|others) == 0 {
		return
	}
	info, err := os.Lstat(file)
	if err != nil || isLink(file, info) {
		return
	}
	var granted fs.FileMode
	if top.Mode()&writing&others != 0 {
		granted = top.Mode() & (group | others)
	} else if owner, ok := top.Sys().(*syscall.Stat_t); ok && os.Lchown(file, -1, int(owner.Gid)) == nil {
		granted = top.Mode() & group
	}
	if !info.IsDir() {
		granted &^= entering
	}
	if granted&^info.Mode() != 0 {
		_ = os.Chmod(file, info.Mode()|granted)
	}
}
