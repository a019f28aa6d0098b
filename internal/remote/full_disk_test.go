package remote_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func TestSyncOnAFullDiskSavesAndGivesItsSpaceBack(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		const rows, size = 20_000, 100
		o.saved = append(o.saved, sim.Noise(2, 1_000_000, rows, size))
		o.Save(o.saved[1])
		behind := o.Clone()
		scattered := sim.Rows{}
		for i := int64(0); i < rows; i += 25 {
			scattered[1_000_000+i] = "changed"
		}
		o.saved = append(o.saved, scattered)
		o.Save(scattered)
		o.work(3)
		before := o.files()
		failed := 0
		for room := int64(8 << 10); room < 4<<20; room += room / 2 {
			before.Restore(t, o.Host)
			l := behind.Copy()
			own := sim.Rows{-1: "mine"}
			o.Must(l.Commit(own))
			used := l.Disk.Used()
			l.Disk.SetCapacity(used + room)
			report, err := l.Sync()
			if !errors.Is(err, report.Behind) {
				t.Fatalf("with %d bytes free: %v", room, err)
			}
			if report.Behind != nil {
				failed++
				if kept := l.Disk.Used() - used; !disk.IsFull(report.Behind) || kept > rows*size/5 {
					t.Errorf("with %d bytes free, it kept %d: %v", room, kept, report.Behind)
				}
			}
			o.Copy().Save(nil)
			o.ExpectHost(append(slices.Clone(o.saved), own)...)
		}
		if failed == 0 {
			t.Error("the disk never filled")
		}
	})
}

// A sync saves the tables that it builds ahead, and may fail before its branch uses them.
func TestTablesThatWereBuiltInVainAreFreedOnAFullDisk(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		l := o.Copy()
		o.Save(o.change(10_000))
		o.Must(l.Fetch())
		fetched := l.Disk.Used()
		_ = l.Online(func(_ context.Context, r *repo.Repo, h *remote.Client) error {
			for i := range 200 {
				must.Get(r.Store.Put(append(chunk.AppendHeader(nil, chunk.KindRecord), sim.Noise(4, int64(i), 1, 10_000)[int64(i)]...)))
			}
			o.Must(h.MakeDurable())
			l.Disk.SetCapacity(l.Disk.Used() + 20<<10)
			return h.Finish(nil, crashfs.ErrFull)
		})
		if kept := l.Disk.Used() - fetched; kept > 100<<10 {
			t.Errorf("%d bytes were kept", kept)
		}
		l.Disk.SetCapacity(-1)
		l.Verify()
	})
}
