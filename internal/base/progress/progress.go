// Package progress lets long work say how far it has come, without knowing who is watching.
package progress

import (
	"context"
	"sync/atomic"
	"time"
)

// Unit says what a Task counts.
type Unit string

// The units of work.
const (
	Bytes  Unit = "bytes"
	Rows   Unit = "rows"
	Chunks Unit = "chunks"
)

// A Task is one piece of long work. Its methods are cheap and safe for concurrent use.
type Task struct {
	Label string
	Unit  Unit

	began time.Time
	// skipped is the part of done that took no time.
	done, skipped, total atomic.Int64
	ended                atomic.Bool
}

type watcherKey struct{}

// Watch returns a context under which every new Task is passed to started, on the goroutine that starts it.
// The watcher then polls the task.
func Watch(ctx context.Context, started func(*Task)) context.Context {
	return context.WithValue(ctx, watcherKey{}, started)
}

// Start begins a task; a total of 0 means that it is not known. The caller must call End.
func Start(ctx context.Context, label string, unit Unit, total int64) *Task {
	t := &Task{Label: label, Unit: unit, began: time.Now()}
	t.total.Store(total)
	if started, ok := ctx.Value(watcherKey{}).(func(*Task)); ok {
		started(t)
	}
	return t
}

// Add records n more units as done.
func (t *Task) Add(n int64) { t.done.Add(n) }

// Skip records n more units as done by an earlier command.
func (t *Task) Skip(n int64) {
	t.skipped.Add(n)
	t.done.Add(n)
}

// Expect sets the total, for work that learns its size as it goes.
func (t *Task) Expect(total int64) { t.total.Store(total) }

// Grow records that there are n more units to do.
func (t *Task) Grow(n int64) { t.total.Add(n) }

// End records that the work has stopped, finished or not.
func (t *Task) End() { t.ended.Store(true) }

// State returns how far the task has come.
func (t *Task) State() (done, total int64, ended bool) {
	return t.done.Load(), t.total.Load(), t.ended.Load()
}

// Left estimates how much longer the task takes, by its pace so far. It is 0 while that can't be told.
func (t *Task) Left() time.Duration {
	const settling = 3 * time.Second
	done, total, _ := t.State()
	worked, took := done-t.skipped.Load(), time.Since(t.began)
	if worked <= 0 || done >= total || took < settling {
		return 0
	}
	return time.Duration(float64(took) * float64(total-done) / float64(worked))
}
