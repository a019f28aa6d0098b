//go:build !linux

package disk

// Prefetch does nothing on this system, where the bytes are read when they are needed.
func Prefetch(File, int64, int64) {}
