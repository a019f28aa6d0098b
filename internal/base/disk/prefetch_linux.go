package disk

import "golang.org/x/sys/unix"

// Prefetch has the system start to bring n > 0 bytes of a file into its cache, and doesn't wait for them.
func Prefetch(f File, off, n int64) {
	if f, ok := f.(osFile); ok {
		_ = unix.Fadvise(int(f.Fd()), off, n, unix.FADV_WILLNEED) // or else they are read when they are needed
	}
}
