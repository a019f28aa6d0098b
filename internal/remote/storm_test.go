package remote_test

import (
	"testing"
	"time"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
)

// These storms run in virtual time, so their waits don't depend on the machine.

func playStorm(t *testing.T, s sim.Storm, mostWait time.Duration) sim.Stormed {
	t.Helper()
	out := s.Play(t)
	if out.Err != nil {
		t.Fatal(out.Err)
	}
	if wait := sim.Percentile(out.Saved, 99); len(out.Saved) != s.Laptops || wait > mostWait {
		t.Errorf("%d of %d were saved, with a p99 of %v", len(out.Saved), s.Laptops, wait)
	}
	return out
}

func TestSlowListingsSetNobodyRacing(t *testing.T) {
	long.Only(t)
	playStorm(t, sim.Storm{Laptops: 60, Window: 12 * time.Second, Staying: 1, Limits: sim.Limits{List: 1500 * time.Millisecond}}, 6*time.Second)
}

// Each waits so long that it must look for its pack again. Only the lander's listing need come before "saved".
func TestALaptopThatWaitsListsNoFileOfItsOwn(t *testing.T) {
	out := playStorm(t, sim.Storm{Laptops: 20, Window: 4 * time.Second, Staying: 1, Limits: sim.Limits{List: 1500 * time.Millisecond}}, 5*time.Second)
	if listings := out.Stayed.Requests["list pack"] + out.Stayed.Requests["list index"]; listings > 0 {
		t.Errorf("single files were listed %d times", listings)
	}
}

func TestSavingComesFirstWhenReadsAreCapped(t *testing.T) {
	long.Only(t)
	out := playStorm(t, sim.Storm{Laptops: 60, Window: 3 * time.Second, Staying: 1, Limits: sim.Limits{Reads: 270}}, 5*time.Second)
	if out.Counts["throttled"] == 0 || len(out.UpToDate) != 60 {
		t.Errorf("%d requests were throttled, and %d laptops are up to date", out.Counts["throttled"], len(out.UpToDate))
	}
}

// A national storm has 5,500 reads a second for 10,000 laptops in a minute. The home's marker takes one more than here.
func TestALaptopOfAMeanRegionKeepsWithinTheHostsCapOnReads(t *testing.T) {
	long.Only(t)
	out := playStorm(t, sim.Storm{Laptops: 62, Window: time.Minute, Behind: 155, Spread: true, Staying: 1, Lids: 0.5, CommitBytes: 2600}, 6*time.Second)
	if reads := out.Stayed.Reads() + out.Closed.Reads(); reads > 32*62 {
		t.Errorf("each laptop made %d reads", reads/62)
	}
}

func TestLaptopsLeaveAHostAloneWhileItTakesNoSwap(t *testing.T) {
	const laptops, outage = 10, 40 * time.Second
	out := playStorm(t, sim.Storm{Laptops: laptops, Window: time.Second, Limits: sim.Limits{NoSwaps: true}, Recovery: outage}, outage+7*time.Second)
	if each := out.Closed.Total() / laptops; each > 100 || out.Again > 0 {
		t.Errorf("each laptop made %d requests, and %d gave up", each, out.Again)
	}
}

func TestClosedLidsHoldUpNobodyForLong(t *testing.T) {
	playStorm(t, sim.Storm{Laptops: 60, Window: 12 * time.Second, Lids: 1}, 3*time.Second)
}

// Reading each other's packs one by one would take 80 requests on average, besides all else.
func TestLaptopsOfAStormReadEachOthersWorkJoined(t *testing.T) {
	long.Only(t)
	out := playStorm(t, sim.Storm{Laptops: 160, Window: 32 * time.Second, Staying: 1}, 3*time.Second)
	if each := out.Requests / 160; each > 60 {
		t.Errorf("each laptop made %d requests", each)
	}
}

// Reading the others' packs one by one would take 150 requests on average, besides all else.
func TestLaptopsThatStayJoinTheWorkOfThoseThatClose(t *testing.T) {
	long.Only(t)
	out := playStorm(t, sim.Storm{Laptops: 300, Window: 30 * time.Second, Staying: 1, Lids: 0.8, Office: true, CommitBytes: 2600}, 3*time.Second)
	if each := out.Stayed.Total() / out.Stayed.Syncs; each > 80 {
		t.Errorf("each laptop that stayed made %d requests", each)
	}
}

// Most of those who hear of a job are closed. Whoever then has to read its packs must do it.
func TestAJobThatNobodyTookIsDoneByItsNextReader(t *testing.T) {
	long.Only(t)
	out := playStorm(t, sim.Storm{Laptops: 150, Window: 150 * time.Second, Staying: 1, Lids: 0.7, Office: true, CommitBytes: 2600}, 3*time.Second)
	if packs := out.Stayed.Requests["get inbox"] / out.Stayed.Syncs; packs > 20 {
		t.Errorf("each laptop that stayed read %d packs", packs)
	}
}

// Each lacks about ten syncs of one row, and may read only those that it merges itself.
func TestSingleRowsComeWithTheLog(t *testing.T) {
	out := sim.Storm{Laptops: 12, Window: time.Minute, Every: 15 * time.Second}.Play(t)
	if out.Err != nil {
		t.Fatal(out.Err)
	}
	if packs := out.Stayed.Requests["get inbox"]; out.Stayed.Syncs < 24 || packs > 3*out.Stayed.Syncs {
		t.Errorf("%d syncs read %d packs", out.Stayed.Syncs, packs)
	}
}

// Its swaps follow each other without a pause. If it didn't hear that it has caught up, it would hand the lead to a
// laptop that has.
func TestABusyLanderGoesOnToMerge(t *testing.T) {
	long.Only(t)
	out := playStorm(t, sim.Storm{Laptops: 160, Window: 4 * time.Second, Staying: 0.05, Linger: time.Second, CommitBytes: 2600}, 3*time.Second)
	if out.Landers != 1 {
		t.Errorf("%d laptops landed in turn", out.Landers)
	}
}

// None of them leads, so a swap must carry the tickets of its rivals.
func TestLaptopsThatAreAllOnPoorLinksSaveEachOther(t *testing.T) {
	long.Only(t)
	noFaults := sim.Faults{sim.Refused: 1e-12}
	playStorm(t, sim.Storm{Laptops: 24, Window: 5 * time.Second, Behind: 20, Staying: 1, Link: sim.Poor, CommitBytes: 2600, Faults: noFaults}, 15*time.Second)
}
