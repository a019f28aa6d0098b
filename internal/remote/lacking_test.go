package remote_test

import (
	"cmp"
	"context"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

func syncWithCarrier(l *sim.Rig, carrier bucket.Bucket) error {
	return l.Run(func(ctx context.Context, r *repo.Repo) error {
		l.Must(r.ChangeMetadata(func(n *repo.Metadata) error {
			stored := n.Remotes["stick"]
			stored.URL = "stick"
			n.Remotes["stick"] = stored
			return nil
		}))
		client, err := remote.New(r, "stick", carrier, remote.Options{Address: "stick"})
		l.Must(err)
		report, err := land.Sync(ctx, client, land.Options{Who: sim.Who()})
		return cmp.Or(err, report.Behind)
	})
}

func TestANewCarrierGivesALaptopOnlyWhatItLacks(t *testing.T) {
	for name, behind := range map[string]int64{"up to date": 0, "behind": 12} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(t *testing.T, o *office) {
				save := func(change sim.Rows) {
					o.saved = append(o.saved, change)
					o.Save(change)
				}
				save(sim.Noise(1, 1000, 2000, 1000))
				ben := o.Clone()
				survey := o.files().Size()
				for i := range behind {
					save(sim.Noise(uint64(2+i), 10_000+100*i, 20, 1000))
				}
				lacking := o.files().Size() - survey
				o.saved = append(o.saved, sim.Rows{5000: "in camp"})
				o.Must(o.Commit(o.saved[len(o.saved)-1]))
				carrier := bucket.NewMemory()
				o.Must(syncWithCarrier(o.Rig, carrier))

				read := int64(0)
				for requests, err := 3, bucket.ErrUnreachable; err != nil; requests++ {
					tap := sim.Dying(carrier, requests)
					err = syncWithCarrier(ben, tap)
					if requests > 30 {
						t.Fatal(err)
					}
					read += tap.Down.Load()
				}
				if read > lacking+survey/20 {
					t.Errorf("%d bytes were read for %d, of a survey of %d", read, lacking, survey)
				}
				ben.Expect("", o.saved...)
				ben.Verify()
			})
		})
	}
}
