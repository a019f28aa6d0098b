package repo_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// askHistory returns a graph's answers about a head: who wrote some rows, and what it has beyond each of its ancestors.
func askHistory(ctx context.Context, g *history.Graph, head *history.Commit) string {
	followed := must.Get(lineage.Of(g, head, must.Get(g.Catalog(head)).Tables[0].Name))
	var answers []any
	for key := range int64(4) {
		for _, c := range must.Get(followed.Blame(ctx, []value.Value{value.Int(key)})) {
			answers = append(answers, c.Hash.Short())
		}
	}
	for c, err := range g.Log(head) {
		must.Do(err)
		answers = append(answers, len(must.Get(g.Ancestry(c).Missing(head))), must.Get(g.Ancestry(c).FirstBase(head)).Hash.Short())
	}
	return fmt.Sprint(answers...)
}

// checkHistory compares a laptop's answers with those of a graph that has no index. It returns the root of the laptop's.
func checkHistory(l *sim.Rig) (index chunk.Hash) {
	l.T.Helper()
	l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
		head := must.Get(r.View()).Head
		index = r.Graph.IndexRoot()
		plain := history.New(table.NewEnv(r.Store, r.Store.TempDir, nil))
		if got, want := askHistory(ctx, r.Graph, head), askHistory(ctx, plain, head); got != want {
			return fmt.Errorf("with the index the answers are %s, and without it %s", got, want)
		}
		return nil
	}))
	return index
}

// aLaptopBehind returns one that has missed some syncs of two others.
func aLaptopBehind(t *testing.T) *sim.Rig {
	ana := sim.Found(t, bucket.NewMemory(), sim.Noise(1, 0, 4, 8))
	ben := ana.Copy()
	var behind *sim.Rig
	for round := range int64(10) {
		ana.Save(sim.Rows{round % 2: fmt.Sprint("ana ", round)})
		ben.Save(sim.Rows{2 + round%2: fmt.Sprint("ben ", round)})
		if round == 2 {
			behind = ana.Copy()
		}
	}
	return behind
}

func TestAPowerCutAtAnyWriteOfTheIndexChangesNoAnswer(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		behind := aLaptopBehind(t)
		before := checkHistory(behind)
		for point := 1; ; point++ {
			l := behind.Copy()
			l.Disk.CrashAt(point)
			_, _ = l.Sync() // it may die
			if !l.Disk.Crashed() {
				if point < 3 || checkHistory(l) == before {
					t.Fatalf("a sync with %d writes left the index as it was", point-1)
				}
				return
			}
			for seed := range uint64(4) {
				cut := &sim.Rig{T: t, Disk: l.Disk.PowerCut(seed), Host: l.Host}
				checkHistory(cut)
				must.Get(cut.Sync())
				if index := checkHistory(cut); index.IsZero() || index == before {
					t.Fatalf("after a power cut at write %d, the next sync didn't bring the index up to date", point)
				}
				cut.Verify()
			}
		}
	})
}

func TestDamageToAnyChunkOfTheIndexChangesNoAnswer(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		sound := aLaptopBehind(t)
		must.Get(sound.Sync())
		var chunks []chunk.Hash
		sound.Must(sound.Run(func(ctx context.Context, r *repo.Repo) error {
			must.Get(r.Collect(ctx))
			chunks = []chunk.Hash{r.Graph.IndexRoot()}
			for i := 0; i < len(chunks); i++ {
				_, refs, _, _ := chunk.Split(must.Get(r.Store.Get(chunks[i])))
				for at := range refs.Len() {
					chunks = append(chunks, refs.At(at))
				}
			}
			return nil
		}))
		for _, h := range chunks {
			l := spoilt(sound, h)
			checkHistory(l)
			l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
				_, err := r.Collect(ctx)
				return err
			}))
			l.Save(sim.Rows{9: "later"})
			checkHistory(l)

			l = spoilt(sound, h)
			l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
				if found := must.Get(r.Verify(ctx)); len(found.Damage) == 0 || len(found.Unreadable) > 0 {
					return fmt.Errorf("verify finds %v, which reaches %v", found.Damage, found.Unreadable)
				}
				_, err := r.Repair(ctx, nil)
				return err
			}))
			if checkHistory(l).IsZero() {
				t.Error("a repair left no index")
			}
			l.Verify()
		}
	})
}

// spoilt returns a copy of a laptop in whose packs two bytes of a chunk are wrong.
func spoilt(sound *sim.Rig, h chunk.Hash) *sim.Rig {
	l := sound.Copy()
	for _, name := range must.Get(l.Disk.ReadDir(repo.StoreDir(sim.Dir))) {
		path := filepath.Join(repo.StoreDir(sim.Dir), name)
		if filepath.Ext(name) != ".pack" {
			continue
		}
		data := must.Get(disk.ReadFile(l.Disk, path))
		if entry := bytes.LastIndex(data, h[:]); entry >= 0 {
			record := data[binary.BigEndian.Uint64(data[entry+chunk.HashSize:]):]
			record[1] ^= 0xff
			record[2] ^= 0xff
			l.Must(disk.WriteAtomic(l.Disk, path, data))
		}
	}
	l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
		if _, err := r.Store.Get(h); err == nil {
			return errors.New("the chunk is still sound")
		}
		return nil
	}))
	return l
}
