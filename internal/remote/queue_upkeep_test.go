package remote_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote/upkeep"
)

// severalPacks returns a change that needs a list of packs, which the caller must save on main.
func (o *office) severalPacks() sim.Rows {
	o.saved = append(o.saved, sim.Noise(3, 1_000_000, 9000, 1000))
	return o.saved[len(o.saved)-1]
}

func TestVerifyChecksTheQueue(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(2)
		before, merged := o.files(), o.Audit(false).Commits
		saveAndClose(laptops[0], o.change(packRows))
		saveAndClose(laptops[1], o.severalPacks())
		if v := o.Audit(false); v.Commits != merged+2 || len(v.Damage) > 0 {
			t.Fatalf("%+v", v)
		}
		for _, magic := range []string{"TTPK", "TTPL"} {
			o.eachSpoilt(magic, func(name string) {
				if before[name] != nil {
					return
				}
				if v := o.Audit(false); len(v.Damage) != 1 || !errors.As(v.Damage[0], new(upkeep.DamagedEntry)) || v.Commits != merged+1 {
					t.Errorf("with %s spoilt: %+v", name, v)
				}
			})
		}
	})
}

func TestVerifyTakesNoEntryThatIsMergedMeanwhileForDamage(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(2)
		before := o.files()
		saveAndClose(laptops[0], o.change(packRows))
		var pack string
		for name, data := range o.files() {
			if before[name] == nil && bytes.HasPrefix(data, []byte("TTPK")) {
				pack = name
			}
		}
		v := laptops[1].Via(sim.Pausing(o.Host, "get", pack, func() {
			o.work(10)
			o.repack()
			o.clean(0)
		})).Audit(false)
		if len(v.Damage) > 0 || o.files()[pack] != nil {
			t.Errorf("%+v", v)
		}
	})
}

func TestCleanupKeepsThePacksOfAListThatItCannotRead(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		saveAndClose(o.stale(1)[0], o.severalPacks())
		lists := o.files()
		maps.DeleteFunc(lists, func(_ string, data []byte) bool { return !bytes.HasPrefix(data, []byte("TTPL")) })
		for name, data := range lists {
			o.Must(o.Host.Put(t.Context(), name, spoil["flipped"](data)))
			o.clean(0)
			o.Must(o.Host.Put(t.Context(), name, data))
		}
		o.Save(nil)
		o.check()
		if len(lists) != 1 {
			t.Errorf("there were %d lists", len(lists))
		}
	})
}

func TestQueuedWorkThatBuildsOnALostPackIsRescued(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		survivor := o.Copy()
		before := o.files()
		o.Save(o.change(packRows))
		witness, owner := o.Copy(), o.Copy()
		o.spoilPacksSince(before)
		o.Save(o.change(packRows))
		saveAndClose(owner, o.change(packRows))

		if found := recovery(survivor); len(found.Lost) != 3 {
			t.Fatalf("%+v", found)
		}
		survivor.Save(nil)
		o.expectHostButOneEntry(o.saved[0])
		_, err := survivor.Clean(upkeep.CleanOptions{})
		o.Must(err)

		witness.Save(nil) // which can read the entry, and sends it again
		if found := recovery(survivor); found.Rescued != 1 || len(found.Lost) > 0 {
			t.Fatalf("%+v", found)
		}
		survivor.Save(nil)
		o.check()
		if found := recovery(survivor); found.Rescued > 0 {
			t.Fatalf("rescued again: %+v", found)
		}
	})
}

func TestWholeEntryIsRescuedWithTheStrandedWorkThatItBuildsOn(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		survivor, aside := o.Copy(), o.Copy()
		before := o.files()
		o.Must(aside.Commit(sim.Noise(2, -1000, packRows, 100)))
		o.Must(pushBranch(aside, "aside"))
		o.Must(o.Fetch())
		o.spoilPacksSince(before)
		o.work(1)
		saveAndClose(o.stale(1)[0], o.change(packRows))

		recovery(survivor)
		survivor.Save(nil)
		o.check()
	})
}

func TestBatchWhosePackWasCleanedAwayIsMadeAgain(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		const tooManyForARecord = 320
		for _, l := range o.stale(tooManyForARecord) {
			saveAndClose(l, o.change(1))
		}
		before := o.files()
		hasNewPack := func() bool {
			return slices.ContainsFunc(must.Get(o.Host.List(t.Context(), "packs/")).Files, func(f bucket.File) bool {
				return before[f.Name] == nil && bytes.HasPrefix(must.Get(o.Host.Get(t.Context(), f.Name, bucket.GetOptions{})).Data, []byte("TTPK"))
			})
		}
		cleaned := false
		o.Copy().Via(&sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
			// Entries arrive in waves, and all but the first two while a swap is on its way, so one batch has most of them.
			time.Sleep(map[string]time.Duration{"get": 10 * time.Millisecond, "swap": 300 * time.Millisecond}[kind])
			if kind == "swap" && !cleaned && hasNewPack() {
				cleaned = true
				o.clean(0)
			}
			return nil
		}}).Save(nil)
		o.check()
		if !cleaned {
			t.Error("no batch needed a pack")
		}
	})
}
