package sim

import (
	"testing"
	"time"

	hostlink "tabletrail/internal/host/link"
	"tabletrail/internal/repo"
)

func TestALinkThatDropsCostsAtMostAQuarterMoreBytes(t *testing.T) {
	// bytesOf counts those that one laptop sends of a large sync, and that another receives.
	bytesOf := func(drops hostlink.Drops) (sent, received int) {
		result := Run(t, Config{Seed: 1}, func(w *World) {
			ana := w.Init("ana")
			w.Check(ana.Push(repo.MainBranch))
			ben := ana.Copy("ben")
			w.Check(ana.Commit(Visit{Bytes: 800_000}))
			sync := func(l *Laptop, kind string) int {
				l.Link = Poor
				l.Drops = drops
				before := w.Count(kind)
				for range 10 {
					if s, err := l.Sync(); err == nil && s.Behind == nil {
						return w.Count(kind) - before
					}
				}
				w.Failf("%s's sync never ends", l.Name)
				return 0
			}
			sent = sync(ana, "bytes up")
			received = sync(ben, "bytes down")
			w.Audit(repo.MainBranch, ana, ben)
		})
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return sent, received
	}
	steadyUp, steadyDown := bytesOf(hostlink.Drops{})
	for _, kind := range []hostlink.DropKind{hostlink.Reset, hostlink.Silence, hostlink.Kill} {
		up, down := bytesOf(hostlink.Drops{Kind: kind, Every: 30 * time.Second, For: 2 * time.Second})
		t.Logf("%s: %d bytes up and %d down, against %d and %d", kind, up, down, steadyUp, steadyDown)
		if up > steadyUp*5/4 || down > steadyDown*5/4 {
			t.Errorf("with a %s every 30 s, too many bytes crossed", kind)
		}
	}
}
