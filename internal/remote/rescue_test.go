package remote_test

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func recovery(l *sim.Rig) (found upkeep.Recovered) {
	l.T.Helper()
	l.Must(l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) (err error) {
		found, err = upkeep.Recover(ctx, h)
		return err
	}))
	return found
}

func isLost(found upkeep.Recovered, commit chunk.Hash) bool {
	return slices.ContainsFunc(found.Lost, func(c upkeep.LostCommit) bool { return c.Hash == commit })
}

// spoilPacksSince cuts short the packs that the host didn't have before.
func (o *office) spoilPacksSince(before sim.Files) {
	for name, data := range o.files() {
		if before[name] == nil && strings.HasPrefix(string(data), "TTPK") {
			o.Must(o.Host.Put(o.T.Context(), name, data[:100]))
		}
	}
}

// syncTogether has each laptop sync at once, on links so slow that one lands the work of the others.
func (o *office) syncTogether(laptops []*sim.Rig) []land.Report {
	reports := make([]land.Report, len(laptops))
	failures := make([]error, len(laptops))
	var running sync.WaitGroup
	for i, l := range laptops {
		running.Go(func() { reports[i], failures[i] = l.Via(slowly(o.Host)).Sync() })
	}
	running.Wait()
	o.Must(errors.Join(failures...))
	return reports
}

func TestALostPackTakesOnlyItsOwnWork(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		before := o.files()
		laptops := make([]*sim.Rig, 5)
		for i := range laptops {
			laptops[i] = o.Copy()
			o.Must(laptops[i].Commit(o.change(packRows)))
		}
		reports := o.syncTogether(laptops)
		losses, rescues := 0, 0
		o.eachSpoilt("TTPK", func(name string) {
			if before[name] != nil {
				return
			}
			survivor := o.Copy()
			if err := survivor.Fetch(); !errors.Is(err, format.ErrDamaged) {
				t.Fatalf("fetching with %s spoilt: %v", name, err)
			}
			found := recovery(survivor)
			survivor.Save(nil)
			kept := slices.Clone(o.saved)
			owner := slices.IndexFunc(reports, func(r land.Report) bool { return isLost(found, r.Commit) })
			if owner >= 0 {
				kept = slices.Delete(kept, owner+1, owner+2)
				losses++
			}
			rescues += found.Rescued
			o.ExpectHost(kept...)
			if owner >= 0 {
				laptops[owner].Copy().Save(nil)
				o.check()
			}
		})
		if losses != len(laptops)*len(spoil) || rescues == 0 {
			t.Errorf("%d recoveries named a laptop's work as lost, and %d commits were rescued", losses, rescues)
		}
	})
}

func TestWorkThatBuildsOnALostPackIsRescuedOnceThatIsBack(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		survivor := o.Copy()
		witness := o.Copy()
		before := o.files()
		first := o.Save(o.change(packRows)).Commit
		o.Must(witness.Fetch())
		o.spoilPacksSince(before)
		second := o.Save(o.change(packRows)).Commit

		found := recovery(survivor)
		if len(found.Lost) != 2 || !found.Lost[0].Gone || found.Lost[0].Hash != first || found.Lost[1].Hash != second || found.Lost[1].Author != "Ada" {
			t.Fatalf("%+v", found)
		}
		survivor.Save(o.change(packRows))
		o.ExpectHost(o.saved[0], o.saved[3])
		if _, err := survivor.Clean(upkeep.CleanOptions{}); err != nil {
			t.Fatal(err)
		}

		witness.Save(nil)
		if found = recovery(survivor); found.Renewed || found.Rescued != 1 || len(found.Lost) > 0 {
			t.Fatalf("%+v", found)
		}
		survivor.Save(nil)
		o.check()
		if found = recovery(survivor); found.Rescued > 0 {
			t.Fatalf("rescued again: %+v", found)
		}
	})
}

func TestRecoveryMendsWhatTheLaptopHas(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		behind := o.Copy()
		before := o.files()
		o.work(3)
		o.spoilPacksSince(before)
		if found := recovery(o.Rig); found.Renewed || len(found.Repaired) == 0 || len(found.Lost)+len(found.Damage) > 0 {
			t.Fatalf("%+v", found)
		}
		behind.Save(nil)
		behind.Expect("", o.saved...)
		o.check()
	})
}

func TestRecoveryKeepsBranchesAndTagsAfterTheLoss(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		survivor := o.Copy()
		aside := o.Copy()
		before := o.files()
		o.work(1)
		o.spoilPacksSince(before)
		apart := sim.Noise(2, -1000, packRows, 100)
		o.Must(aside.Commit(apart))
		o.Must(pushBranch(aside, "aside"))
		pushTag(aside, "v1")

		recovery(survivor)
		survivor.Save(nil)
		clone := o.Clone()
		for _, revision := range []string{"origin/aside", "v1"} {
			if !maps.Equal(clone.Rows(revision), sim.Join(o.saved[0], apart)) {
				t.Errorf("%s is not as it was pushed", revision)
			}
		}
		o.ExpectHost(o.saved[0])
	})
}

func TestWorkOutlivesTheLog(t *testing.T) {
	for _, magic := range []string{"TTMF", "TTIX"} {
		t.Run(magic, func(t *testing.T) {
			inOffice(t, func(t *testing.T, o *office) {
				stale := o.Copy()
				o.work(2)
				before := o.files()
				o.abandon()
				after := o.files()
				for range 14 {
					o.Save(o.change(packRows))
				}
				o.work(5)
				losses := 0
				o.eachSpoilt(magic, func(name string) {
					survivor := stale.Copy()
					found := recovery(survivor)
					survivor.Save(nil)
					// The abandoned push may, by chance, have uploaded an index file. That is no part of the log.
					if before[name] == nil && after[name] != nil {
						if !reflect.DeepEqual(found, upkeep.Recovered{}) {
							t.Fatalf("with %s spoilt, which nothing names: %+v", name, found)
						}
						o.check()
						return
					}
					losses++
					if !found.LogLost || found.Rescued == 0 {
						t.Fatalf("with %s spoilt: %+v", name, found)
					}
					checkNothingLostInSilence(o, found)
				})
				if losses == 0 {
					t.Error("no file of the log was spoilt")
				}
			})
		})
	}
}

// checkNothingLostInSilence checks that main has no work that was never saved, and that each saved change is on some
// branch, or is accounted for as lost. A change that was inside the spoilt file leaves no trace but a later commit.
func checkNothingLostInSilence(o *office, found upkeep.Recovered) {
	clone := o.Clone()
	if _, abandoned := clone.Rows("main")[-1000]; abandoned {
		o.T.Error("an abandoned push is on main")
	}
	kept := sim.Rows{}
	for _, branch := range hostBranches(clone) {
		maps.Copy(kept, clone.Rows("origin/"+branch))
	}
	missing := 0
	for i := range o.saved {
		if _, ok := kept[int64(i)*1000]; !ok {
			missing++
		}
	}
	const insideOneFile = 2
	if missing > len(found.Lost)+insideOneFile {
		o.T.Errorf("%d of %d changes are missing, and %d commits were said to be lost", missing, len(o.saved), len(found.Lost))
	}
}

func TestWorkThatBuildsOnALostLogOutlivesCleanupUntilThatIsBack(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		survivor, witness := o.Copy(), o.Copy()
		o.Save(o.change(1)) // only the manifest holds it
		o.Must(witness.Fetch())
		second := o.Save(o.change(packRows)).Commit
		o.Must(o.Host.Put(t.Context(), format.ManifestName, []byte("hello")))
		if found := recovery(survivor); !isLost(found, second) {
			t.Fatalf("%+v", found)
		}
		survivor.Save(nil)
		if _, err := survivor.Clean(upkeep.CleanOptions{}); err != nil {
			t.Fatal(err)
		}
		witness.Save(nil)
		if found := recovery(survivor); found.Rescued != 1 || len(found.Lost) > 0 {
			t.Fatalf("%+v", found)
		}
		survivor.Save(nil)
		clone := o.Clone()
		branches := hostBranches(clone)
		if len(branches) != 2 || !remote.IsRescued(branches[1]) || !maps.Equal(clone.Rows("origin/"+branches[1]), sim.Join(o.saved...)) {
			t.Errorf("the branches are %v", branches)
		}
	})
}
