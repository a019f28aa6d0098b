package remote_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A witness notes that a write has reached the host, and may lose the answers.
type witness struct {
	bucket.Bucket
	mute    bool
	written atomic.Bool
}

func (w *witness) answer(err error) error {
	w.written.Store(true)
	if w.mute {
		return bucket.ErrUnreachable
	}
	return err
}

func (w *witness) Put(ctx context.Context, name string, data []byte) error {
	return w.answer(w.Bucket.Put(ctx, name, data))
}

func (w *witness) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	version, err := w.Bucket.Swap(ctx, name, expect, data)
	return version, w.answer(err)
}

func (w *witness) Get(ctx context.Context, name string, o bucket.GetOptions) (bucket.Object, error) {
	if w.mute && w.written.Load() {
		return bucket.Object{}, errors.Join(bucket.ErrUnreachable, bucket.ErrNotSent)
	}
	return w.Bucket.Get(ctx, name, o)
}

func undo(l *sim.Rig) error {
	return l.Edit(func(ctx context.Context, w *repo.Work) error {
		_, err := w.Undo(ctx, 1)
		return err
	})
}

// eachWayOut runs a test for sync and push, with work that fits in a record and work that needs a file.
func eachWayOut(t *testing.T, test func(t *testing.T, start func(*testing.T, *witness) *sim.Rig, send func(*sim.Rig) error)) {
	sync := func(l *sim.Rig) error {
		_, err := l.Sync()
		return err
	}
	push := func(l *sim.Rig) error {
		return l.Online(func(ctx context.Context, r *repo.Repo, client *remote.Client) error {
			w, err := r.View()
			if err == nil {
				_, err = client.Push(ctx, trunk, w.Head)
			}
			return err
		})
	}
	for size, rows := range map[string]sim.Rows{"small": {2: "second"}, "large": sim.Noise(1, 2, 3, remote.MaxInline)} {
		start := func(t *testing.T, host *witness) *sim.Rig {
			host.Bucket = bucket.NewMemory()
			l := sim.Found(t, host.Bucket, sim.Rows{1: "first"})
			l.Must(l.Commit(rows))
			return l.Via(host)
		}
		for name, send := range map[string]func(*sim.Rig) error{"sync": sync, "push": push} {
			t.Run(size+" "+name, func(t *testing.T) {
				sim.Bubble(t, func(t *testing.T) { test(t, start, send) })
			})
		}
	}
}

func TestWorkWhoseAnswerWasLostCannotBeTakenBack(t *testing.T) {
	eachWayOut(t, func(t *testing.T, start func(*testing.T, *witness) *sim.Rig, send func(*sim.Rig) error) {
		l := start(t, &witness{mute: true})
		if send(l) == nil {
			t.Fatal("it was saved with no answer")
		}
		if err := undo(l); !errors.Is(err, repo.ErrCannotUndo) {
			t.Errorf("undo gave %v", err)
		}
	})
}

func TestWorkThatLeftBeforeACrashCannotBeTakenBack(t *testing.T) {
	long.Only(t)
	eachWayOut(t, func(t *testing.T, start func(*testing.T, *witness) *sim.Rig, send func(*sim.Rig) error) {
		undone := 0
		for point, crashed := 1, true; crashed; point++ {
			for cut := range uint64(4) {
				host := &witness{}
				l := start(t, host)
				l.Disk = l.Disk.Process()
				l.Disk.CrashAt(point)
				_ = send(l) // the disk decides
				crashed = l.Disk.Crashed()
				if cut == 0 {
					l.Disk = l.Disk.Process()
				} else {
					l.Disk = l.Disk.PowerCut(cut)
				}
				switch err := undo(l); {
				case err == nil && host.written.Load():
					t.Fatalf("a crash at point %d, with cut %d, lets work be taken back that the host was sent", point, cut)
				case err == nil:
					undone++
				case !errors.Is(err, repo.ErrCannotUndo):
					t.Fatal(err)
				}
			}
		}
		if undone == 0 {
			t.Error("no crash came before the work was released")
		}
	})
}
