package judge

import "testing"

func TestASyncThatIsCutShortAfterItsVerdictIsNoFetch(t *testing.T) {
	whole := Call{Report: Report{WaitsWhole: true}}
	if !whole.ReadItsHost() {
		t.Error("a sync that ended is no fetch")
	}
	whole.Stderr = "not up to date yet: context deadline exceeded\n"
	if whole.ReadItsHost() {
		t.Error("a sync that was cut short is a fetch")
	}
}
