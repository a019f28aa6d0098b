package remote_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// farAway returns a way to a host that is so slow that uploads go in slices. It takes no writes after so many of those.
func farAway(host bucket.Bucket, slicesLeft int64) bucket.Bucket {
	var sent atomic.Int64
	return bucket.Retry(&sim.Tap{Bucket: host, Before: func(kind, name string) error {
		time.Sleep(900 * time.Millisecond)
		if kind != "put" || !strings.Contains(name, ".") {
			return nil
		}
		time.Sleep(1500 * time.Millisecond)
		if sent.Add(1) > slicesLeft {
			return bucket.ErrDenied
		}
		return nil
	}}, bucket.RetryOptions{Seed: 1})
}

func (o *office) slices() (names []string, size int) {
	for name, data := range o.files() {
		if strings.HasPrefix(name, format.FilesFolder) && strings.Contains(name, ".") {
			names = append(names, name)
			size += len(data)
		}
	}
	slices.Sort(names)
	return names, size
}

// beginUpload commits some 300 kB, and has a sync cut short after five slices, which it returns.
func (o *office) beginUpload() []string {
	o.saved = append(o.saved, sim.Noise(1, 1000, 400, 1000))
	o.Must(o.Commit(o.saved[len(o.saved)-1]))
	_, err := o.Via(farAway(o.Host, 5)).Sync()
	begun, _ := o.slices()
	if err == nil || len(begun) == 0 {
		o.T.Fatalf("the sync left the slices %v, and ended with %v", begun, err)
	}
	return begun
}

func TestAnUploadGoesOnAfterANewCommit(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.beginUpload()
		_, crossed := o.slices()
		o.saved = append(o.saved, sim.Rows{5000: "later"})
		o.Must(o.Commit(o.saved[2]))
		before := o.files().Size()
		o.Disk = o.Disk.PowerCut(0)
		o.Save(nil)
		sent := o.files().Size() - before

		reader := &sim.Tap{Bucket: o.Host}
		o.Via(reader).Clone()
		if most := reader.Down.Load() - int64(crossed); sent > most {
			t.Errorf("%d more bytes were sent, where %d were missing", sent, most)
		}
		_, err := o.Clean(upkeep.CleanOptions{})
		o.Must(err)
		o.ExpectHost(o.saved...)
	})
}

func TestAnUploadNamesNothingThatCleanupMayHaveTaken(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		begun := o.beginUpload()
		before := o.files()
		_, err := o.Clean(upkeep.CleanOptions{})
		o.Must(err)
		if left, _ := o.slices(); len(left) > 0 {
			t.Fatalf("cleanup left %v", left)
		}
		for _, name := range begun { // as if its deletes were still on their way
			o.Must(o.Host.Put(t.Context(), name, before[name]))
		}
		o.Save(nil)
		for _, name := range begun {
			o.Must(o.Host.Delete(t.Context(), name))
		}
		o.ExpectHost(o.saved...)
	})
}

func TestAnUploadSendsAgainWhatARestoredHostLacks(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.Must(o.Host.Delete(t.Context(), o.beginUpload()[0]))
		o.Save(nil)
		o.ExpectHost(o.saved...)
	})
}

func TestARecoveryFromALostLogFindsWorkInSlices(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		colleague := o.Copy()
		o.beginUpload()
		tip := o.Save(nil).Commit
		o.Must(o.Host.Delete(t.Context(), format.ManifestName))
		o.Must(colleague.Online(func(ctx context.Context, r *repo.Repo, client *remote.Client) error {
			_, err := upkeep.Recover(ctx, client)
			if !r.Store.Has(tip) {
				t.Error("the work was not found")
			}
			return err
		}))
	})
}

func TestAnUploadTrustsNoAnswerFromBeforeARestore(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup := o.files()
		var puts atomic.Int64
		restored := &sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
			if kind == "put" && puts.Add(1) == 5 {
				backup.Restore(t, o.Host)
			}
			return nil
		}}
		o.saved = append(o.saved, sim.Noise(1, 1000, 400, 1000))
		o.Via(farAway(restored, 999)).Save(o.saved[1])
		o.ExpectHost(o.saved...)
	})
}

func TestAnUploadStartsAgainIfASliceIsCutShort(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		short := o.beginUpload()[0]
		o.Must(o.Host.Put(t.Context(), short, []byte("TT")))
		o.Via(farAway(o.Host, 999)).Save(nil)
		o.Must(o.Host.Put(t.Context(), short, []byte("TT"))) // as on a host that replaces no file
		o.ExpectHost(o.saved...)
	})
}

func TestAnUploadStartsAgainIfCleanupTakesItMeanwhile(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		janitor := o.Copy()
		cleaned := &sim.Tap{Bucket: o.Host, Before: func(kind, name string) (err error) {
			if kind == "list" && strings.HasPrefix(name, format.FilesFolder+"0-") {
				_, err = janitor.Clean(upkeep.CleanOptions{})
			}
			return err
		}}
		o.saved = append(o.saved, sim.Noise(1, 1000, 40, 1000))
		o.Must(o.Commit(o.saved[1]))
		o.Must(o.Run(func(ctx context.Context, r *repo.Repo) error {
			client, err := remote.New(r, repo.Origin, cleaned, remote.Options{LargestSlice: 10_000})
			o.Must(err)
			_, err = land.Sync(ctx, client, land.Options{Who: sim.Who()})
			return err
		}))
		o.ExpectHost(o.saved...)
	})
}
