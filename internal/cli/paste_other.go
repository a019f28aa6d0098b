//go:build !linux && !darwin

package cli

// keepPastesWhole has nothing to do on Windows, whose console keeps keys as they are until they are read.
func keepPastesWhole(int) (restore func()) { return func() {} }
