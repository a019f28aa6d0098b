package fleet

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/bucket"
)

// officeStays returns how long part 1 keeps its office machine on, if its own laptops end at once and the other parts
// report at these times.
func officeStays(t *testing.T, reports ...time.Duration) (stayed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		b := board{notes: bucket.NewMemory()}
		first := Part{1, 1 + len(reports)}
		for i, after := range reports {
			defer time.AfterFunc(after, func() {
				if err := b.post(t.Context(), Part{2 + i, first.Of}.name()+".report", Report{}); err != nil {
					t.Error(err)
				}
			}).Stop()
		}
		r := &race{crew: crew{run: &run{Setup: Setup{Log: io.Discard}, Scenario: Scenario{Window: time.Minute, Deadline: 2 * time.Minute}}}}
		r.offices = []*office{{}}
		opened := time.Now()
		r.keepOfficesOpen(t.Context(), opened, seat{b, first})
		stayed = time.Since(opened)
	})
	return stayed
}

func TestTheOfficeMachineStaysOnForOtherParts(t *testing.T) {
	if stayed := officeStays(t, 79500*time.Millisecond, 64500*time.Millisecond); stayed != 80*time.Second {
		t.Errorf("it stayed for %v, want until it has seen the last report", stayed)
	}
	if stayed := officeStays(t, time.Hour); stayed != 3*time.Minute {
		t.Errorf("it stayed for %v, want until the last deadline", stayed)
	}
}
