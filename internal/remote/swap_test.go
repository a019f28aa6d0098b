package remote_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

func TestCommandsGiveUpWhenNobodyCanSwap(t *testing.T) {
	commands := map[string]func(*sim.Rig) error{
		"push": func(l *sim.Rig) error { return pushBranch(l, "main") },
		"sync": func(l *sim.Rig) error {
			_, err := l.Sync()
			return err
		},
	}
	// A sync has posted a ticket by then, so it can't say that nothing will be saved.
	wanted := map[string]error{"push": remote.ErrUnreachable, "sync": remote.ErrUnknown}
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(t *testing.T, o *office) {
				o.Must(o.Commit(o.change(packRows)))
				began := time.Now()
				link := &sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
					switch {
					case time.Since(began) > time.Minute:
						return bucket.ErrDenied
					case kind == "swap":
						return bucket.ErrThrottled
					}
					return nil
				}}
				if err := command(o.Via(link)); !errors.Is(err, wanted[name]) || !strings.Contains(err.Error(), "nobody") {
					t.Fatalf("after %v: %v", time.Since(began), err)
				}
				o.Save(nil)
				o.check()
			})
		})
	}
}

func TestClosingManyReviewsKeepsTheManifestSmall(t *testing.T) {
	closers := map[string]func(*office){
		"push": func(o *office) { o.Must(pushBranch(o.Rig, "main")) },
		"sync": func(o *office) { o.Save(nil) },
	}
	for name, closeAll := range closers {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(t *testing.T, o *office) {
				behind := o.Copy()
				o.Must(o.Commit(o.change(1)))
				for i := range 100 {
					o.Must(pushBranch(o.Rig, fmt.Sprint(remote.ReviewPrefix, strings.Repeat("x", 180), i)))
				}
				closeAll(o)
				if size := len(o.files()["manifest"]); size > 4<<10 {
					t.Errorf("the manifest has %d bytes", size)
				}
				for _, l := range []*sim.Rig{o.Rig, behind} {
					l.Save(nil)
					o.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
						notes, err := r.Metadata()
						if err != nil {
							return err
						}
						branches, err := notes.RemoteBranches("origin")
						if len(branches) != 1 {
							t.Errorf("%d branches are left", len(branches))
						}
						return err
					}))
				}
				o.check()
			})
		})
	}
}

// This host doesn't say when it stored a file, so only the lander knows of the stall.
func TestLanderTellsOfItsLateSwap(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		other := o.Copy()
		o.Must(o.Commit(o.change(1)))
		time.Sleep(time.Minute)
		during := time.Now().Add(2 * time.Second).Format(time.RFC3339)
		stall := sync.OnceFunc(func() { time.Sleep(5 * time.Second) })
		o.Via(&sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
			if kind == "swap" {
				stall()
			}
			return nil
		}}).Save(nil)
		other.Save(nil)
		err := other.Run(func(_ context.Context, r *repo.Repo) error {
			w, err := r.View()
			if err == nil {
				_, err = w.Resolve(during)
			}
			return err
		})
		if err == nil || !strings.Contains(err.Error(), "may not have landed") {
			t.Errorf("a time within the stall gives %v", err)
		}
	})
}
