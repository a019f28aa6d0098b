package remote_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

const trunk = repo.MainBranch

// A team is laptops that were copied from one that has pushed, in a world whose auditor checks every swap.
type team struct {
	*sim.World
	laptops []*sim.Laptop
}

func playTeam(t *testing.T, c sim.Config, laptops int, script func(team)) {
	t.Helper()
	result := sim.Run(t, c, func(w *sim.World) {
		all := []*sim.Laptop{w.Init("a")}
		w.Check(all[0].Push(trunk))
		for i := 1; i < laptops; i++ {
			all = append(all, all[0].Copy(fmt.Sprintf("%c%.d", 'a'+i%26, i/26)))
		}
		time.Sleep(time.Minute)
		script(team{w, all})
	})
	if result.Err != nil {
		t.Errorf("seed %d: %v", c.Seed, result.Err)
	}
}

func (w team) want(ok bool, format string, args ...any) {
	if !ok {
		w.Failf(format, args...)
	}
}

func (w team) wantError(err, want error) { w.want(errors.Is(err, want), "got %v, want %v", err, want) }

func (w team) wantRefusal(err error, words string) {
	w.want(err != nil && strings.Contains(err.Error(), words), "got %v, want an error with %q", err, words)
}

var count = sim.Visit{Count: 1}

func TestPushMustBeAFastForward(t *testing.T) {
	playTeam(t, sim.Config{}, 2, func(w team) {
		a, b := w.laptops[0], w.laptops[1]
		w.Check(errors.Join(a.Commit(count), b.Commit(count), a.Push(trunk)))
		w.wantError(b.Push(trunk), remote.ErrNotFastForward)
		w.want(w.Refs()[trunk] == a.Head(), "a refused push moved the branch")
		w.Check(errors.Join(b.Merge(func(string) bool { return true }), b.Push(trunk), a.Push(trunk)))
		w.want(w.Refs()[trunk] == b.Head(), "pushing an ancestor moved the branch back")
		w.Audit(trunk, a, b)
	})
}

func TestTagNeverMoves(t *testing.T) {
	playTeam(t, sim.Config{}, 1, func(w team) {
		a := w.laptops[0]
		w.Check(errors.Join(a.Commit(count), a.Push("~v1"), a.Push("~v1")))
		tagged := a.Head()
		w.Check(a.Commit(count))
		w.wantError(a.Push("~v1"), remote.ErrNotFastForward)
		w.wantRefusal(a.Delete("~v1"), "no branch")
		w.want(w.Refs()["~v1"] == tagged, "the tag has moved")
	})
}

func TestDeleteNamesTheHeadThatWasSeen(t *testing.T) {
	playTeam(t, sim.Config{}, 2, func(w team) {
		a, b := w.laptops[0], w.laptops[1]
		w.Check(errors.Join(a.Commit(count), a.Push("side")))
		w.wantRefusal(b.Delete("side"), "no branch")
		w.wantRefusal(b.Delete(trunk), "can't be deleted")
		w.Check(errors.Join(b.Fetch(), a.Commit(sim.Visit{Bytes: 5000}), a.Push("side")))
		w.wantError(b.Delete("side"), remote.ErrNotFastForward)
		w.Check(errors.Join(b.Fetch(), b.Delete("side")))
		_, err := b.Clean()
		w.Check(errors.Join(err, b.Verify()))
		refs := w.Refs()
		w.want(refs["side"].IsZero() && refs["^"+a.Head().String()] == a.Head(), "after the delete the host has %v", refs)
	})
}

// failing gives the first request of a kind one fault, and takes the laptop's signal away after it.
func failing(kind, prefix string, fault sim.Fault) func(verb, name string) (sim.Fault, bool) {
	struck := false
	return func(verb, name string) (sim.Fault, bool) {
		if struck {
			return sim.Offline, true
		}
		struck = verb == kind && strings.HasPrefix(name, prefix)
		return fault, struck
	}
}

var senders = map[string]func(*sim.Laptop) error{
	"push": func(l *sim.Laptop) error { return l.Push(trunk) },
	"sync": func(l *sim.Laptop) error { _, err := l.Sync(); return err },
}

func TestNotSavedIsSaidOnlyWhenNothingCanLand(t *testing.T) {
	for _, c := range []struct {
		name, verb, prefix string
		fault              sim.Fault
		want               error
		lands              bool
	}{
		{"no signal", "get", "manifest", sim.Offline, remote.ErrUnreachable, false},
		{"the pack's answer is lost", "put", "packs/", sim.Lost, remote.ErrUnreachable, false},
		{"the swap never leaves", "swap", "manifest", sim.Offline, remote.ErrUnreachable, false},
		{"the swap is dropped", "swap", "manifest", sim.Dropped, remote.ErrUnknown, false},
		{"the swap's answer is lost", "swap", "manifest", sim.Lost, remote.ErrUnknown, true},
		{"the swap is late", "swap", "manifest", sim.Late, remote.ErrUnknown, true},
	} {
		for verb, send := range senders {
			t.Run(verb+", "+c.name, func(t *testing.T) {
				playTeam(t, sim.Config{}, 1, func(w team) {
					a := w.laptops[0]
					w.Check(a.Commit(sim.Visit{Count: 1, Bytes: 5000}))
					a.Sabotage = failing(c.verb, c.prefix, c.fault)
					w.wantError(send(a), c.want)
					w.Wait()
					w.want((w.Refs()[trunk] == a.Head()) == c.lands, "want landed to be %v", c.lands)
					w.Calm()
					w.Check(send(a))
					w.Audit(trunk, a)
				})
			})
		}
	}
}

func TestCleanupOfTheProbeDoesNotCondemnTheHost(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		host := bucket.NewMemory()
		rows := sim.Noise(1, 0, 10, 10)
		rival := sim.Found(t, bucket.NewMemory(), rows)
		rival.Must(rival.Run(forgetHost))
		rival = rival.Via(host)
		// The first read of a file under packs/ is the probe's last step.
		slow := rival.Copy().Via(sim.Pausing(host, "get", "packs/", func() {
			rival.Must(pushBranch(rival, trunk))
			_, err := rival.Clean(upkeep.CleanOptions{})
			rival.Must(err)
		}))
		slow.Must(pushBranch(slow, "side"))
	})
}

func forgetHost(_ context.Context, r *repo.Repo) error {
	return r.ChangeMetadata(func(n *repo.Metadata) error {
		n.Remotes["origin"] = repo.Remote{}
		return nil
	})
}

// If a commit that never reached the disk were sent, its work would be committed again after a power cut.
func TestOnlyDurableCommitsAreSent(t *testing.T) {
	for verb, send := range senders {
		for point := 1; point <= 7; point++ { // a commit may first have to write its folder's seal
			t.Run(fmt.Sprint(verb, point), func(t *testing.T) {
				playTeam(t, sim.Config{}, 1, func(w team) {
					a := w.laptops[0]
					w.Check(a.Edit(count))
					a.CrashNextAt(point)
					_ = a.Commit()
					a.Sabotage = failing("swap", "manifest", sim.Killed)
					_ = send(a)
					a.PowerCut(0)
					w.Calm()
					w.Wait()
					w.Check(errors.Join(a.Commit(), senders["sync"](a)))
					w.Audit(trunk, a)
				})
			})
		}
	}
}

func TestAnotherDatabaseAtTheSameAddressIsRefused(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		rows := sim.Noise(1, 0, 10, 10)
		other := sim.Found(t, bucket.NewMemory(), rows)
		l := sim.Found(t, bucket.NewMemory(), rows).Via(other.Host)
		for _, err := range []error{l.Fetch(), pushBranch(l, "side")} {
			if !errors.Is(err, remote.ErrOtherDatabase) {
				t.Errorf("got %v, want %v", err, remote.ErrOtherDatabase)
			}
		}
	})
}

// A push notes its move before the records that precede it are fetched, and those may need the head that it replaces.
func TestPushOverADeletedBranchKeepsItsOldHead(t *testing.T) {
	playTeam(t, sim.Config{}, 3, func(w team) {
		a := w.laptops[0]
		b := w.laptops[1]
		c := w.laptops[2]
		w.Check(errors.Join(a.Commit(count), a.Push("side"), b.Fetch()))
		w.Check(errors.Join(c.Commit(sim.Visit{Bytes: 5000}), c.Push(trunk), a.Delete("side")))
		w.Check(errors.Join(b.Commit(count), b.Push("side"), b.Collect(), b.Fetch()))
	})
}
