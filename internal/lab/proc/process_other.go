//go:build !linux

package proc

import (
	"os"
	"os/exec"
)

func endWithParent(*exec.Cmd) {}

// watchMemory reports 0: peak memory is measured on Linux only.
func watchMemory(int) func(*os.ProcessState) int64 {
	return func(*os.ProcessState) int64 { return 0 }
}

// bytesWritten reports 0: it too is measured on Linux only.
func bytesWritten(*os.ProcessState) int64 { return 0 }

// Evict drops a file from the system's cache on Linux, and does nothing here.
func Evict(string) error { return nil }
