//go:build unix

package disk

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

func numberAndChange(path string) (uint64, time.Time, error) {
	var info unix.Stat_t
	if err := uninterrupted(func() error { return unix.Stat(path, &info) }); err != nil {
		return 0, time.Time{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return info.Ino, time.Unix(info.Ctim.Unix()), nil
}
