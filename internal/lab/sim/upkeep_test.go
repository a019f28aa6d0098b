package sim

import (
	"context"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// rowsOfEveryLeaf returns a change to one row in four of a table that takes over 8 MB.
func rowsOfEveryLeaf(seed uint64) Rows {
	change := Noise(seed, 0, 12_000, 900)
	for id := range change {
		if id%4 != 0 {
			delete(change, id)
		}
	}
	return change
}

// cost returns how many bytes of chunks a command wrote, and whether it collected.
func cost(l *Rig, command func(context.Context, *repo.Repo) error) (written int64, collected bool) {
	l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
		grown := r.Store.Grown(0)
		l.Must(command(ctx, r))
		l.Must(r.Tidy(ctx))
		written = r.Store.Written()
		collected = grown && !r.Store.Grown(0)
		return nil
	}))
	return written, collected
}

func smallEdit(seed uint64) func(context.Context, *repo.Repo) error {
	return func(ctx context.Context, r *repo.Repo) error {
		return r.Edit(ctx, func(w *repo.Work) error { return Write(ctx, w, Noise(seed, int64(seed*37%tableRows), 1, 900)) })
	}
}

func TestNoQueryOrEditPaysForASync(t *testing.T) {
	long.Only(t)
	Bubble(t, func(t *testing.T) {
		writer := Found(t, bucket.NewMemory(), Noise(1, 0, 12_000, 900))
		l := writer.Clone()
		for day := range uint64(3) {
			writer.Save(rowsOfEveryLeaf(2 + day))
			l.Save(nil)
			if written, _ := cost(l, Index); written > 0 {
				t.Errorf("day %d: the first query wrote %d bytes", day, written)
			}
			if written, collected := cost(l.Copy(), smallEdit(day)); collected || written > 100<<10 {
				t.Errorf("day %d: the first edit wrote %d bytes; it collected: %t", day, written, collected)
			}
		}
		l.Verify()
	})
}

func TestSmallEditsAloneKeepTheFolderBounded(t *testing.T) {
	Bubble(t, func(t *testing.T) {
		l := Found(t, bucket.NewMemory(), Noise(1, 0, tableRows, 900))
		start := l.Disk.Used()
		for n := range uint64(800) {
			l.Must(l.Run(smallEdit(n%50 + tableRows*n)))
			if l.Disk.Used() > 2*start {
				t.Fatalf("after %d edits the folder has grown from %d to %d bytes", n, start, l.Disk.Used())
			}
		}
		l.Verify()
	})
}
