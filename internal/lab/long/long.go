// Package long keeps the sweeps that take many seconds out of a plain go test. Every step of CI runs them, as does
//
//	TABLETRAIL_LONG=1 go test ./...
package long

import (
	"hash/crc32"
	"os"
	"testing"
)

// Variable is that of the environment which asks for them.
const Variable = "TABLETRAIL_LONG"

// Wanted reports whether the long tests are to run.
func Wanted() bool { return os.Getenv(Variable) != "" }

// Only skips a test unless they are.
func Only(t testing.TB) {
	t.Helper()
	if !Wanted() {
		t.Skipf("a long test: set %s=1 to run it", Variable)
	}
}

// Size returns how much a test does: the full amount if they are, and otherwise a sample of it.
func Size(sample, full int) int {
	if Wanted() {
		return full
	}
	return sample
}

// Sample is for the cases of a large table. Unless the long tests are to run, it skips about four in five, by their names.
func Sample(t testing.TB) {
	t.Helper()
	if crc32.ChecksumIEEE([]byte(t.Name()))%5 != 0 {
		Only(t)
	}
}

// Costly is Size for a sweep that would take many minutes under the race detector or Wine. Their steps pass -short, and get the sample.
func Costly(sample, full int) int {
	if testing.Short() {
		return sample
	}
	return Size(sample, full)
}
