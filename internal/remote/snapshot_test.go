package remote_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// snapshot has cleanup write a snapshot, and returns the files that it added.
func (o *office) snapshot() sim.Files {
	o.clean(0)
	before := o.files()
	if c, err := o.Clean(upkeep.CleanOptions{Snapshot: true}); err != nil || !c.Snapshot {
		o.T.Fatal(c, err)
	}
	added := o.files()
	maps.DeleteFunc(added, func(name string, data []byte) bool {
		return before[name] != nil || !strings.HasPrefix(string(data), "TTPK")
	})
	return added
}

// built reports whether a laptop has the tables of a revision without building them.
func built(l *sim.Rig, revision string) (built bool) {
	l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
		w, err := r.View()
		if err != nil {
			return err
		}
		c, err := w.Resolve(revision)
		built = err == nil && r.Graph.Built(c)
		return err
	}))
	return built
}

func TestOnlyNewClonesReadTheSnapshot(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		behind := o.Copy()
		bulk := sim.Noise(1, 1<<30, history.Bulk+1, 4)
		o.saved = append(o.saved, bulk)
		o.Save(bulk)
		o.work(2)
		if o.clean(0).Snapshot {
			t.Fatal("a short history got a snapshot")
		}
		first := o.snapshot()
		if first.Size() > 30<<10 {
			t.Errorf("the snapshot has %d bytes, so it repeats the bulk load", first.Size())
		}
		if c, err := o.Clean(upkeep.CleanOptions{Snapshot: true}); err != nil || c.Snapshot {
			t.Fatal("the same snapshot again: ", c, err)
		}
		o.work(1)
		if clone := o.Clone(); !built(clone, "main~1") || built(clone, "main~2") {
			t.Error("the clone did not start from the snapshot")
		}
		behind.Via(&sim.Tap{Bucket: o.Host, Before: func(_, name string) error {
			if first[name] != nil {
				t.Error("an existing copy read the snapshot")
			}
			return nil
		}}).Save(nil)
		o.snapshot()
		for name := range o.files() {
			if first[name] != nil {
				t.Error("the snapshot that was replaced is still there")
			}
		}
		o.check()
	})
}

func TestCloneDoesWithoutADamagedSnapshot(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(2)
		packs := o.snapshot()
		o.eachSpoilt("TTPK", func(name string) {
			if packs[name] == nil {
				return
			}
			l := o.Clone()
			l.Expect("main", o.saved...)
			if found := errors.Join(l.Audit(false).Damage...); found == nil || !strings.Contains(found.Error(), name) {
				t.Fatal("verify says: ", found)
			}
			l.Audit(true)
			o.check()
		})
	})
}

func TestASnapshotOfManyPacksIsOneFileInTheManifest(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		large := sim.Noise(1, 1<<30, 9000, 1200)
		o.saved = append(o.saved, large)
		o.Save(large)
		packs := o.snapshot()
		named := must.Get(format.DecodeManifest(o.files()[format.ManifestName])).Snapshot
		if len(packs) < 2 || len(named.Packs) != 1 {
			t.Fatalf("the snapshot has %d packs, and the manifest names %d files", len(packs), len(named.Packs))
		}
		o.clean(0)
		o.work(1)
		if !built(o.Clone(), "main~1") {
			t.Error("after a cleanup, a clone did not start from the snapshot")
		}
		o.check()

		o.Must(o.Host.Delete(t.Context(), named.Packs[0].String()))
		o.Clone().Expect("main", o.saved...)
		if found := errors.Join(o.Audit(false).Damage...); found == nil || !strings.Contains(found.Error(), "snapshot") {
			t.Error("without its list, verify says: ", found)
		}
		o.snapshot()
		for name := range o.files() {
			if packs[name] != nil {
				t.Error("a pack of the snapshot that was replaced is still there")
			}
		}
		o.check()
	})
}

// BenchmarkClone measures a clone of a long history, on a link that costs nothing, without a snapshot and with one.
func BenchmarkClone(b *testing.B) {
	for _, size := range []struct{ rows, commits, edits int }{{25_000, 20_000, 1}, {25_000, 2000, 100}, {25_000, 1000, 1000}, {25_000, 1000, 5000}, {1_000_000, 100, 10_000}} {
		b.Run(fmt.Sprintf("%d rows/%d commits of %d", size.rows, size.commits, size.edits), func(b *testing.B) {
			l := sim.Found(b, bucket.NewMemory(), sim.Noise(1, 0, size.rows, 12))
			random := rand.New(rand.NewPCG(1, 1))
			for range 20 {
				l.Must(l.Edit(func(ctx context.Context, w *repo.Work) error {
					for range size.commits / 20 {
						change := sim.Rows{}
						for range size.edits {
							maps.Copy(change, sim.Noise(random.Uint64(), random.Int64N(int64(size.rows)), 1, 12))
						}
						if err := errors.Join(sim.Write(ctx, w, change), w.Commit(ctx, sim.Who(), "Edit")); err != nil {
							return err
						}
					}
					return nil
				}))
			}
			l.Save(nil)
			clone := func(b *testing.B) {
				link := &sim.Tap{Bucket: l.Host}
				for b.Loop() {
					l.Must((&sim.Rig{T: b, Disk: crashfs.New(), Host: link}).RunClone())
				}
				b.ReportMetric(float64(link.Down.Load())/float64(b.N)/1e6, "MB")
			}
			b.Run("replay", clone)
			foreseen, err := l.Clean(upkeep.CleanOptions{DryRun: true})
			l.Must(err)
			_, err = l.Clean(upkeep.CleanOptions{Snapshot: true})
			l.Must(err)
			b.Run(fmt.Sprint("snapshot, due=", foreseen.Snapshot), clone)
		})
	}
}
