package proc

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func endWithParent(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} }

// watchMemory follows a process's peak memory. The function that it returns
// gives the answer once the process has ended.
//
// Linux starts a child's ru_maxrss at its parent's peak, so that figure is the
// child's own only when it is above ours. Below that, the last reading of the
// child's high-water mark has to do.
func watchMemory(pid int) func(*os.ProcessState) int64 {
	inherited := highWater(os.Getpid())
	ended := make(chan struct{})
	last := make(chan int64)
	go func() {
		var peak int64
		for gap := 2 * time.Millisecond; ; gap = min(gap*5/4, 100*time.Millisecond) {
			select {
			case <-ended:
				last <- peak
				return
			case <-time.After(gap):
				peak = max(peak, highWater(pid))
			}
		}
	}()
	return func(state *os.ProcessState) int64 {
		close(ended)
		peak := <-last
		if state == nil {
			return peak
		}
		const slack = 16 << 20 // the kernel counts pages in batches, for each core
		if usage, ok := state.SysUsage().(*syscall.Rusage); ok && int64(usage.Maxrss)*1024 > inherited+slack {
			return int64(usage.Maxrss) * 1024
		}
		return peak
	}
}

// highWater returns a live process's peak resident bytes, or 0.
func highWater(pid int) (kb int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &kb)
	return kb * 1024
}

// bytesWritten returns how much a process that has ended wrote to disk.
func bytesWritten(state *os.ProcessState) int64 {
	const block = 512
	return int64(state.SysUsage().(*syscall.Rusage).Oublock) * block
}

// Evict drops a file from the system's cache, so that the next read of it goes to the disk.
func Evict(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}
