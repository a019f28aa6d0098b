package repo_test

import (
	"context"
	"reflect"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// editWithFact changes a row, and records a fact of a kind that no release knows, with a tree of its own.
func editWithFact(l *sim.Rig) (fact history.Field) {
	l.Must(l.Edit(func(ctx context.Context, w *repo.Work) error {
		proof := must.Get(w.Repo.Env.Trees.Open(chunk.Hash{}).Apply(ctx, func(yield func(tree.Edit, error) bool) {
			yield(tree.Edit{Key: []byte("key"), Value: []byte("proof")}, nil)
		}))
		fact = history.Field{Tag: 999, Bytes: []byte("later"), Trees: []chunk.Hash{proof.Root()}}
		w.Facts = w.Facts.With(fact)
		return sim.Write(ctx, w, sim.Rows{1: "changed"})
	}))
	return fact
}

// factsOf returns the fields that a commit had from the working set.
func factsOf(c *history.Commit) history.Fields {
	return c.Fields.Without(func(f history.Field) bool { return f.Tag == history.TagRows || f.Tag == history.TagRules })
}

func TestUnknownFieldOutlivesCleanupAndReachesAClone(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		l := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "first"})
		fact := editWithFact(l)
		l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
			_, err := r.Collect(ctx)
			return err
		}))
		l.Save(sim.Rows{2: "second"})
		l.Must(l.Clone().Edit(func(_ context.Context, w *repo.Work) error {
			if !reflect.DeepEqual(factsOf(w.Head), history.Fields{fact}) {
				t.Errorf("the commit has the fields %v, want %v", w.Head.Fields, fact)
			}
			proof, _, err := w.Repo.Env.Trees.Open(fact.Trees[0]).Get([]byte("key"))
			if string(proof) != "proof" {
				t.Errorf("the field's tree holds %q", proof)
			}
			return err
		}))
	})
}

func TestFactsGoWithTheChangesThatTheyDescribe(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		l := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "first"})
		editWithFact(l)
		l.Must(l.Edit(func(ctx context.Context, w *repo.Work) error { return sim.Write(ctx, w, sim.Rows{1: "first"}) }))
		l.Must(l.Commit(sim.Rows{2: "second"}))
		l.Must(l.Edit(func(_ context.Context, w *repo.Work) error {
			if len(factsOf(w.Head)) > 0 {
				t.Errorf("a commit got the fact of a change that was taken back: %v", w.Head.Fields)
			}
			return nil
		}))
	})
}
