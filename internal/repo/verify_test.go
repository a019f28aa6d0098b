package repo_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// withScratch gives a test a scratch database that has the history on l's host, and the head of that.
func withScratch(l *sim.Rig, test func(context.Context, *repo.Scratch, *history.Commit)) {
	l.Must(l.Online(func(ctx context.Context, r *repo.Repo, h *remote.Client) error {
		w, err := r.View()
		l.Must(err)
		s, err := r.Scratch()
		l.Must(err)
		l.Must(upkeep.Supply(ctx, h, s.Store))
		test(ctx, s, w.Head)
		return s.Close()
	}))
}

func TestReplayKeepsToItsRoomAndGoesOnFromAnyCommit(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		l := sim.Found(t, bucket.NewMemory(), sim.Noise(1, 0, 400, 400))
		other := l.Copy()
		for round := range uint64(30) {
			for i, writer := range []*sim.Rig{l, other} {
				change := sim.Rows{}
				for key := int64(i); key < 400; key += 40 {
					change[key] = sim.Noise(round+2, key, 1, 400)[key]
				}
				writer.Save(change)
			}
		}
		l.Save(nil)
		// Every sync but the first finds the other laptop's commit, and merges.
		const commits = 2 + 60 + 59
		const tableBytes = 400 * 400
		for room, most := range map[int64]int64{1 << 30: 0, tableBytes * 3: 0, tableBytes / 8: 3 * tableBytes} {
			l := l.Copy()
			withScratch(l, func(ctx context.Context, s *repo.Scratch, head *history.Commit) {
				s.SetRoom(room)
				l.Must(s.ChangeMetadata(func(*repo.Metadata) error { return nil }))
				before := l.Disk.Used()
				if found, err := s.ReplayAll(ctx, []chunk.Hash{head.Hash}, repo.Rebuilt{}, func(repo.Rebuilt) {}); found.Now != commits || found.Damage != nil || err != nil {
					t.Fatal(found, err)
				}
				if grown := l.Disk.Used() - before; grown > most {
					t.Errorf("with %d bytes of memory, it ended with %d more on the disk", room, grown)
				}
			})
		}
		withScratch(l, func(ctx context.Context, s *repo.Scratch, head *history.Commit) {
			for old, err := range s.Graph.Log(head) {
				l.Must(err)
				later := len(must.Get(s.Graph.Ancestry(old).Missing(head)))
				found, err := s.ReplayAll(ctx, []chunk.Hash{head.Hash}, repo.Rebuilt{Heads: []chunk.Hash{old.Hash, {1}}}, func(repo.Rebuilt) {})
				if found.Now != later || found.Earlier != commits-later || found.Damage != nil || err != nil {
					t.Fatalf("going on from commit %d, which lacks %d: %v, %v", old.Height, later, found, err)
				}
			}
		})
		withScratch(l, func(ctx context.Context, s *repo.Scratch, head *history.Commit) {
			var done repo.Rebuilt
			rebuilt, runs := 0, 0
			for patience := int64(20); rebuilt < commits; patience += 10 {
				found, err := s.ReplayAll(newImpatient(ctx, patience), []chunk.Hash{head.Hash}, done, func(now repo.Rebuilt) { done = now })
				if found.Earlier != rebuilt || found.Damage != nil || (err == nil) != (found.Earlier+found.Now == commits) {
					t.Fatalf("after %d commits were rebuilt: %v, %v", rebuilt, found, err)
				}
				rebuilt += found.Now
				runs += min(found.Now, 1)
			}
			if runs < 3 {
				t.Errorf("only %d runs rebuilt any", runs)
			}
		})
	})
}

// An impatient context is cancelled once it has been looked at so many times.
type impatient struct {
	context.Context
	cancel context.CancelFunc
	left   atomic.Int64
}

func newImpatient(ctx context.Context, looks int64) *impatient {
	i := &impatient{}
	i.Context, i.cancel = context.WithCancel(ctx)
	i.left.Store(looks)
	return i
}

func (i *impatient) Done() <-chan struct{} {
	if i.left.Add(-1) == 0 {
		i.cancel()
	}
	return i.Context.Done()
}

func TestReplayNamesACommitThatIsNotWhatItClaims(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		l := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "one"})
		withScratch(l, func(ctx context.Context, s *repo.Scratch, head *history.Commit) {
			data, err := s.Store.Get(head.Hash)
			l.Must(err)
			forged, err := s.Store.Put(bytes.Replace(data, head.Snapshot[:], head.Hash[:], 1))
			l.Must(err)
			var done repo.Rebuilt
			for range 2 { // what the first remembers must not hide it from the second
				found, err := s.ReplayAll(ctx, []chunk.Hash{head.Hash, forged}, done, func(now repo.Rebuilt) { done = now })
				if found.Now+found.Earlier != 2 || err != nil || len(found.Damage) != 1 || !strings.Contains(found.Damage[0].Error(), forged.Short()) {
					t.Fatal(found, err)
				}
			}
		})
	})
}

func TestVerifyFindsAWrongIndexAndRepairRebuildsIt(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		l := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "one", 2: "two"})
		l.Must(l.Run(sim.Index))
		l.Must(l.Commit(sim.Rows{2: "changed"}))
		l.Verify() // an index may be behind
		l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
			w, err := r.View()
			l.Must(err)
			stamps := r.Env.Indexes.Stamps(w.Data.Catalog)
			stamps[0].Rows = w.Data.At(0).Rows.Root()
			r.Env.Indexes.Restore(stamps)
			return w.KeepIndexes()
		}))
		l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
			if v, err := r.Verify(ctx); err != nil || len(v.Damage) != 1 || !strings.Contains(v.Damage[0].Error(), "index of notes") {
				t.Fatal(v, err)
			}
			v, err := r.Repair(ctx, nil)
			if v.Indexes != 1 {
				t.Error(v)
			}
			return errors.Join(append(v.Damage, err)...)
		}))
	})
}
