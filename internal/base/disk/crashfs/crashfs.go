// Package crashfs is a disk.FS in memory that fails, fills up, and loses power where a test says.
//
// A write point is a call that changes something or syncs it. To try them all, count them with Points in a clean
// run, then repeat the run with CrashAt(1), CrashAt(2) and so on, each followed by PowerCut or Process.
package crashfs

import (
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
)

var (
	// ErrCrashed is what every call returns once its process has died.
	ErrCrashed = errors.New("simulated crash")
	// ErrFailed is what the call chosen by FailAt returns.
	ErrFailed = errors.New("simulated disk error")
	// ErrFull is what a write returns when it doesn't fit.
	ErrFull error = syscall.ENOSPC
)

// volume is the disk that processes share. Its mutex guards all their state too.
type volume struct {
	mu       sync.Mutex
	root     *node
	births   int
	capacity int64 // negative for no limit
	locks    map[*node]*lock
}

// FS is one process's view of a disk. Relative paths start at the root, which always exists.
type FS struct {
	*volume
	points, syncs   int
	failAt, crashAt int
	dead            bool
}

// New returns an empty disk.
func New() *FS { return mount(newDir(), 0) }

func mount(root *node, births int) *FS {
	return &FS{volume: &volume{root: root, births: births, capacity: -1, locks: map[*node]*lock{}}}
}

// Process returns a new process on the same disk. It sees what others wrote, synced or not.
func (f *FS) Process() *FS { return &FS{volume: f.volume} }

// Points returns how many write points this process has reached.
func (f *FS) Points() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.points
}

// Syncs returns how many files and folders this process has synced.
func (f *FS) Syncs() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.syncs
}

// FailAt makes the nth write point from now, counting from 1, fail with ErrFailed. A write gets half done.
// A sync gives up on the writes that it was to save, as on Linux: they can be read, but no later sync saves them.
func (f *FS) FailAt(n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failAt = f.points + n
}

// CrashAt kills the process at the nth write point from now, counting from 1. A write gets half done.
func (f *FS) CrashAt(n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.crashAt = f.points + n
}

// Spoil makes the sector at an offset of a file bad: reads fail with EIO, and a mapping shows zeros.
func (f *FS) Spoil(name string, off int) error {
	return f.existing("spoil", name, func(p place) error {
		off -= off % sector
		clear(p.node.data[off:min(off+sector, len(p.node.data))])
		p.node.spoilt = append(p.node.spoilt, off)
		return nil
	})
}

// Kill ends the process: its locks are released and all its calls fail.
func (f *FS) Kill() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.die()
}

// Crashed reports whether the process has died.
func (f *FS) Crashed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.dead
}

// Used returns the bytes in all files that have a name, counting hard links each time.
func (f *FS) Used() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.root.used()
}

// SetCapacity makes writes fail with ErrFull once Used would pass bytes. A negative number lifts the limit.
func (f *FS) SetCapacity(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.capacity = bytes
}

// PowerCut returns a new disk as it might be found if the power went now, and leaves this one as it is.
// Seed 0 keeps only what was synced. Other seeds also keep a random share of the unsynced changes to folders,
// and of the sectors and length of unsynced writes.
func (f *FS) PowerCut(seed uint64) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	cut := powerCut{copies: map[*node]*node{}}
	if seed != 0 {
		cut.chance = rand.New(rand.NewPCG(seed, 0))
	}
	return mount(cut.survivor(f.root), f.births)
}

func (f *FS) die() {
	f.dead = true
	for n, l := range f.locks {
		if l.owner == f {
			f.release(n, l)
		}
	}
}

// point counts one write point, and fails or crashes there if the test asked for that.
func (f *FS) point() error {
	f.points++
	switch f.points {
	case f.crashAt:
		f.die()
		return ErrCrashed
	case f.failAt:
		return ErrFailed
	}
	return nil
}
