package remote_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// posted returns the files of the inbox's first folder, and counts the packs among them.
func (o *office) posted() (names []string, packs int) {
	for name := range o.files() {
		if strings.HasPrefix(name, format.InboxPrefix(0)) {
			names = append(names, name)
		}
		if file, ok := format.ParseFileName(name); ok && file.IsPosted() {
			packs++
		}
	}
	return names, packs
}

func TestASmallPackIsItsOwnTicketAndOutlastsCleanup(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptop, change := o.stale(1)[0], sim.Noise(7, -1000, packRows, 100)
		saveAndClose(laptop, change)
		if names, packs := o.posted(); len(names) != 1 || packs != 1 {
			t.Fatalf("the sync posted %v", names)
		}
		o.abandon()
		o.clean(0)
		o.work(1)
		o.clean(0)
		o.ExpectHost(append(o.saved, change)...)
	})
}

func TestNoPackIsATicketWhereAListingDoesNotProveItDurable(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.stale(1)[0].Via(bucket.Retry(o.Host, bucket.RetryOptions{Local: true})).Save(sim.Noise(7, -1000, packRows, 100))
		if names, packs := o.posted(); len(names) != 1 || packs != 0 {
			t.Fatalf("the sync posted %v", names)
		}
	})
}

func TestCleanupFencesOffAPostedPackThatWasNeverQueued(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptop, change := o.stale(1)[0], sim.Noise(7, -1000, packRows, 100)
		o.Must(laptop.Commit(change))
		_, err := laptop.Via(&sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
			return map[string]error{"swap": bucket.ErrDenied}[kind]
		}}).Sync()
		if _, packs := o.posted(); packs != 1 || !errors.Is(err, remote.ErrUnknown) {
			t.Fatalf("a sync that can't swap posted %d packs, and ended with: %v", packs, err)
		}
		time.Sleep(time.Minute)
		o.clean(0)
		m, err := format.DecodeManifest(o.files()[format.ManifestName])
		o.Must(err)
		if names, _ := o.posted(); len(names) > 0 || m.Floor == 0 {
			t.Fatalf("cleanup left %v, and the floor at %d", names, m.Floor)
		}
		laptop.Save(nil)
		o.ExpectHost(append(o.saved, change)...)
	})
}

func TestARefusedPackIsNotSavedOnlyIfNoAttemptMayHaveStoredIt(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		for first, unknown := range map[error]bool{bucket.ErrDenied: false, bucket.ErrNotSent: false, errors.New("the answer was lost"): true} {
			laptop := o.stale(1)[0]
			o.Must(laptop.Commit(sim.Noise(7, -1000, packRows, 100)))
			var puts atomic.Int64
			_, err := laptop.Via(bucket.Retry(&sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
				if kind != "put" {
					return nil
				}
				if puts.Add(1) == 1 {
					return first
				}
				return bucket.ErrDenied
			}}, bucket.RetryOptions{Seed: 1})).Sync()
			if err == nil || errors.Is(err, remote.ErrUnknown) != unknown {
				t.Errorf("after %q and a refusal, the sync ended with: %v", first, err)
			}
		}
	})
}

func TestARecoveryFromALostLogFindsAPackThatWasItsOwnTicket(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		tip := o.stale(1)[0].Save(sim.Noise(7, -1000, packRows, 100)).Commit
		o.Must(o.Host.Delete(t.Context(), format.ManifestName))
		o.Must(o.Online(func(ctx context.Context, r *repo.Repo, client *remote.Client) error {
			_, err := upkeep.Recover(ctx, client)
			if _, packs := o.posted(); packs != 1 || !r.Store.Has(tip) {
				t.Error("the work was not posted, or not found")
			}
			return err
		}))
	})
}

func TestOneReadingFindsEveryRecentPlaceAndNoOther(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		for range 3 * format.Fanout { // three of these are more than a tail may hold
			o.Save(o.change(inlineRows))
		}
		o.Must(o.Online(func(ctx context.Context, r *repo.Repo, client *remote.Client) error {
			v := must.Get(client.ReadManifest(ctx))
			if !v.Index[0].HasRoll() {
				t.Fatal("the log is too short to have a roll")
			}
			client.LearnPlaces(ctx, v)
			for _, rec := range must.Get(client.Stranger(r).Records(ctx, v, 1)) {
				has, _ := client.HasPlace(v, rec.Mark())
				hasOther, _ := client.HasPlace(v, format.Mark{Generation: rec.Generation + 1, ID: rec.ID})
				if !has || hasOther {
					t.Errorf("record %d was found in its place: %t, and in the next: %t", rec.Generation, has, hasOther)
				}
			}
			return nil
		}))
	})
}
