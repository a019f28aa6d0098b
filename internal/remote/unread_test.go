package remote_test

import (
	"errors"
	"strings"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote/upkeep"
)

// expectHostButOneEntry is ExpectHost for a host whose only damage is one saved sync that can't be read.
func (o *office) expectHostButOneEntry(changes ...sim.Rows) {
	o.T.Helper()
	clone := o.Clone()
	clone.Expect("main", changes...)
	if damage := clone.Audit(false).Damage; len(damage) != 1 || !errors.As(damage[0], new(upkeep.DamagedEntry)) {
		o.T.Errorf("the check finds %v", damage)
	}
}

func TestEntryThatOneLanderNeverReadsIsLandedByTheNextSync(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(2)
		before := o.files()
		saveAndClose(laptops[0], o.change(packRows))
		blind := &sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
			if kind == "get" && strings.HasPrefix(name, "packs/") && before[name] == nil {
				return bucket.ErrNotFound
			}
			return nil
		}}
		if report := laptops[1].Via(blind).Save(nil); report.Unread == nil {
			t.Errorf("a sync that lacks saved work says %+v", report)
		}
		o.clean(0)
		if report := o.Save(nil); report.Unread != nil || report.Behind != nil {
			t.Errorf("%+v", report)
		}
		o.check()
	})
}

func TestDamagedEntryIsToldUntilARecoveryGoesOnWithoutIt(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		owner := o.stale(1)[0]
		before, others := o.files(), o.saved
		saveAndClose(owner, o.change(packRows))
		o.spoilPacksSince(before)
		for range 2 {
			if report := o.Save(nil); report.Unread == nil {
				t.Errorf("a sync that lacks saved work says %+v", report)
			}
		}
		o.expectHostButOneEntry(others...)
		if found := recovery(o.Rig); len(found.Damage) != 1 || found.Renewed {
			t.Errorf("%+v", found)
		}
		if report := o.Save(nil); report.Unread != nil {
			t.Errorf("%+v", report)
		}
		o.ExpectHost(others...)
		owner.Save(nil)
		o.check()
	})
}
