//go:build unix

package folder

import (
	"path/filepath"
	"syscall"
)

// isMounted reports whether dir is on another device than its parent.
func isMounted(dir string) bool {
	var here, above syscall.Stat_t
	return syscall.Stat(dir, &here) == nil && syscall.Stat(filepath.Dir(dir), &above) == nil && here.Dev != above.Dev
}
