//go:build !linux && !darwin && !windows

package disk

import "runtime"

// mountOf knows no kinds on this system, so none is trusted.
func mountOf(string) (mount, error) { return mount{kind: "any on " + runtime.GOOS}, nil }
