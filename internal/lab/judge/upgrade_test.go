package judge

import "testing"

// anUpgrade has a curator convert the home from 4 to 5. On each side of that, one release saves and the other is refused.
func anUpgrade(*testing.T) *Record {
	return &Record{Calls: []*Call{
		{Laptop: "late", Verb: "sync", Old: true, Start: 1, Saved: 2, End: 3},
		{Laptop: "early", Verb: "sync", Start: 1, End: 3, Exit: Failed, Stderr: "only a curator can upgrade it"},
		{Laptop: CuratorPrefix, Verb: "sync", Start: 4, End: 5, Report: Report{UpToDate: true}},
		{Laptop: "late", Verb: "sync", Old: true, Start: 6, End: 8, Exit: Failed, Stderr: "upgrade tabletrail"},
		{Laptop: "early", Verb: "sync", Start: 6, Saved: 7, End: 8},
	}}
}

func TestAnOrderlyUpgradePasses(t *testing.T) {
	r := anUpgrade(t)
	if v := newJudge(r).apply(check{run: (*judge).upgrade}); len(v.Broken) > 0 || v.Tried != len(r.Calls) {
		t.Errorf("%+v", v)
	}
}

func TestPlantedWrongsOfAnUpgradeAreCaught(t *testing.T) {
	move := func(call, to int) func(forger) {
		return func(f forger) { f.Calls[call].Start, f.Calls[call].End = f.Calls[to].Start, f.Calls[to].End }
	}
	plant(t, anUpgrade, []forgery{
		{"the old release saves on a converted home", "upgrade", move(0, 4)},
		{"a member still waits for a curator", "upgrade", move(1, 4)},
		{"the old release is shut out too soon", "upgrade", move(3, 0)},
		{"a member converts the home", "upgrade", move(4, 0)},
		{"a member waits in a survey that was never old", "upgrade", func(f forger) { f.Calls = f.Calls[1:3] }},
	})
}
