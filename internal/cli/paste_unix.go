//go:build linux || darwin

package cli

import "golang.org/x/sys/unix"

// keepPastesWhole stops the system from gathering lines until restore is called. It would cut a long line
// of a paste that arrives while an earlier statement runs.
func keepPastesWhole(terminal int) (restore func()) {
	before, err := unix.IoctlGetTermios(terminal, getTermios)
	if err != nil {
		return func() {} // the first prompt reports it
	}
	unbuffered := *before
	unbuffered.Lflag &^= unix.ICANON
	_ = unix.IoctlSetTermios(terminal, setTermios, &unbuffered)
	return func() { _ = unix.IoctlSetTermios(terminal, setTermios, before) }
}
