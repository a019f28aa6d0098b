package remote_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A lifecycle rule takes the first pack long before any index file, and nothing in the manifest's log names that.
func TestNoWorkIsSavedOnceTheOldestFileHasExpired(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		first := o.files()
		o.work(40)
		for name := range first {
			if strings.HasPrefix(name, "packs/") {
				o.Must(o.Host.Delete(t.Context(), name))
			}
		}
		o.Must(o.Commit(o.change(inlineRows)))
		if _, err := o.Sync(); !errors.Is(err, remote.ErrRewound) {
			t.Fatalf("got %v", err)
		}
		if v := o.Audit(true); len(v.Damage) > 0 || len(v.Repaired) == 0 {
			t.Fatalf("%+v", v)
		}
		o.work(1)
		o.check()
	})
}

func TestCleanupBesideTheLookForTheOldestFileIsNoLoss(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(4)
		oldest, ana := o.oldest(), o.Copy()
		var once sync.Once
		replaced := make(chan struct{})
		replace := func() {
			defer close(replaced)
			o.repack()
			o.clean(0)
		}
		link := &sim.Tap{Bucket: o.Host, Before: func(_, name string) error {
			if name == oldest {
				once.Do(func() { go replace() })
				<-replaced
			}
			return nil
		}}
		o.Must(ana.Commit(o.change(inlineRows)))
		_, err := ana.Via(link).Sync()
		o.Must(err)
		if o.files()[oldest] != nil {
			t.Error("the sync looked for no file")
		}
		o.check()
	})
}

// The read of a file that is in slices fails, and a listing takes a round trip more.
func TestALaptopRemembersASliceOfTheOldestFile(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(4)
		oldest := o.oldest()
		data := o.files()[oldest]
		o.Must(o.Host.Put(t.Context(), fmt.Sprintf("%s.0-%d", oldest, len(data)), data))
		o.Must(o.Host.Delete(t.Context(), oldest))
		for _, want := range []int64{1, 0, 0} {
			var listings atomic.Int64
			link := &sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
				if kind == "list" && name == oldest {
					listings.Add(1)
				}
				return nil
			}}
			o.Via(link).Save(o.change(inlineRows))
			if listings.Load() != want {
				t.Errorf("the sync listed the file %d times, want %d", listings.Load(), want)
			}
		}
		o.check()
	})
}

func TestAClientThatLivesOnLooksAgainForEachPush(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(4)
		o.Must(o.Commit(o.change(inlineRows)))
		err := o.Online(func(ctx context.Context, r *repo.Repo, h *remote.Client) error {
			w, err := r.View()
			o.Must(err)
			_, err = h.Push(ctx, "first", w.Head)
			o.Must(errors.Join(err, o.Host.Delete(ctx, o.oldest())))
			_, err = h.Push(ctx, "second", w.Head)
			return err
		})
		if !errors.Is(err, remote.ErrRewound) {
			t.Errorf("got %v", err)
		}
	})
}
