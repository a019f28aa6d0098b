package bucket

import (
	"testing"
	"testing/synctest"
	"time"
)

// An answer that came while the laptop slept seems to have taken all that time.
func TestASleepDoesNotMakeLaterStallsPassForSlowAnswers(t *testing.T) {
	for name, request := range map[string]attemptState{"read": {}, "cold": {cold: true}, "list": {list: true}, "write": {write: true}} {
		synctest.Test(t, func(t *testing.T) {
			l := &link{uploads: map[*attemptState]bool{}}
			asleep := l.begin(request, 0)
			time.Sleep(time.Hour)
			l.received(asleep, 1<<20)
			l.end(asleep, true)

			began, stalled := time.Now(), l.begin(request, 0)
			for wait := l.overdue(stalled, stallScale, leastStall, 0); wait > 0; wait = l.overdue(stalled, stallScale, leastStall, 0) {
				time.Sleep(wait)
			}
			if took := time.Since(began); took > time.Minute {
				t.Errorf("%s: it was abandoned after %v", name, took)
			}
		})
	}
}

func TestTheTimeToConnectThroughAProxyIsNotTakenForARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &link{uploads: map[*attemptState]bool{}}
		tripAfter := func(request attemptState) time.Duration {
			trace := l.begin(request, 0)
			time.Sleep(3 * time.Second)
			l.end(trace, true)
			return l.leastTrip()
		}
		if cold, warm := tripAfter(attemptState{cold: true}), tripAfter(attemptState{}); cold != time.Second || warm != 3*time.Second {
			t.Errorf("answers in 3 s gave %v on a new connection, and %v on an open one", cold, warm)
		}
	})
}
