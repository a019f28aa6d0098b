package remote_test

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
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
