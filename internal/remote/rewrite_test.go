package remote_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
)

// oldest returns the name of the file without which the host takes no work.
func (o *office) oldest() string {
	m, err := format.DecodeManifest(o.files()[format.ManifestName])
	o.Must(err)
	return m.OldestFile()
}

// repairAround loses a pack other than that, and repairs the host with a swap that waits for meanwhile.
func (o *office) repairAround(meanwhile func()) {
	files := o.files()
	delete(files, o.oldest())
	names := slices.Sorted(maps.Keys(files))
	o.Must(o.Host.Delete(o.T.Context(), names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(string(files[name]), "TTPK") })]))
	if v := o.Copy().Via(sim.Pausing(o.Host, "swap", "manifest", meanwhile)).Audit(true); len(v.Damage) > 0 || len(v.Repaired) == 0 {
		o.T.Fatalf("%+v", v)
	}
	o.check()
}

// repack moves every pack that is on the host, as a repair does those that it mends. Cleanup may then remove the old
// index files.
func (o *office) repack() {
	for name, data := range o.files() {
		if strings.HasPrefix(name, format.FilesFolder) && strings.HasPrefix(string(data), "TTPK") {
			o.Must(o.Host.Delete(o.T.Context(), name))
		}
	}
	if v := o.Audit(true); len(v.Damage) > 0 || len(v.Repaired) == 0 {
		o.T.Fatalf("%+v", v)
	}
}

// The rival deletes files that the first rewrite goes on naming, and leaves the floor below that one's own.
func TestRewriteYieldsToOneThatCameFirst(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.abandon()
		time.Sleep(time.Hour)
		o.work(16)
		o.clean(time.Hour)
		time.Sleep(time.Hour)
		o.repairAround(func() {
			o.repack()
			if c := o.clean(time.Hour); c.Removed.Files == 0 || c.Spared.Files == 0 {
				t.Errorf("the rival did %+v", c)
			}
		})
	})
}

func TestRewriteYieldsToAHigherFloor(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		c, err := o.Copy().Via(sim.Pausing(o.Host, "swap", "manifest", func() {
			if c := o.clean(0); c.Removed.Files != 1 {
				t.Errorf("the rival did %+v", c)
			}
		})).Clean(upkeep.CleanOptions{Snapshot: true})
		if err != nil || c.Snapshot {
			t.Error(c, err)
		}
		o.check()
	})
}

// The records at the rewrite's end go to an index file together with later ones, and that to one of a higher level.
func TestRewriteOvertakenByFolds(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(1)
		o.repairAround(func() {
			for range 36 {
				o.Save(o.change(inlineRows))
			}
		})
		o.work(4)
		o.clean(0)
		o.check()
	})
}
