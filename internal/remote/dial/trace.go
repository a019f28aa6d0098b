package dial

import (
	"fmt"
	"os"
	"runtime/metrics"
	"time"
)

// newTrace returns a function that prints a line, after the seconds and the allocations so far. The allocations
// measure work as a clock can't on a busy machine.
func newTrace() func(format string, args ...any) {
	began := time.Now()
	return func(format string, args ...any) {
		allocations := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}}
		metrics.Read(allocations)
		line := fmt.Sprintf("%q", fmt.Sprintf(format, args...)) // a host's words must not drive the terminal
		fmt.Fprintf(os.Stderr, "trace %7.3f %9d %s\n", time.Since(began).Seconds(), allocations[0].Value.Uint64(), line[1:len(line)-1])
	}
}
