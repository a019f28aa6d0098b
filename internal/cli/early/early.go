// Package early puts off the first garbage collection. The libraries' tables would start one before main does, which
// takes a third of a short command's CPU. This package imports next to nothing, so Go initializes it before them.
package early

import (
	"os"
	"runtime/debug"
)

func init() { //nolint:gochecknoinits // nothing else runs before the libraries
	const atFirst = 300
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(atFirst)
	}
}
