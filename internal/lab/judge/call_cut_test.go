package judge

import (
	"strings"
	"testing"
	"time"
)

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

func TestOnlyACallThatLastsItsTimeoutRunsOutOfTime(t *testing.T) {
	for args, want := range map[string]bool{"sync": false, "sync --timeout 3s": false, "sync --timeout 2s": true} {
		c := Call{Args: strings.Fields(args), Start: time.Second, End: 3 * time.Second}
		if c.RanOutOfTime() != want {
			t.Errorf("%v ran out of time: %v", &c, !want)
		}
	}
}
