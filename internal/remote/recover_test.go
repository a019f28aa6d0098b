package remote_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/base/remedy"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

func recoverHost(l *sim.Rig) (recovered bool, err error) {
	err = l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
		found, err := upkeep.Recover(ctx, h)
		recovered = found.Renewed
		return err
	})
	return recovered, err
}

func mustRecover(l *sim.Rig, want bool) {
	l.T.Helper()
	if recovered, err := recoverHost(l); err != nil || recovered != want {
		l.T.Fatalf("recovered: %t, want %t: %v", recovered, want, err)
	}
	l.Must(l.Fetch())
	wantRewound(l, false)
}

// mustStop checks that a laptop refuses to go on with the host, says what to do, and changes nothing there.
func mustStop(l *sim.Rig) {
	l.T.Helper()
	before := sim.Backup(l.T, l.Host)["manifest"]
	_, syncErr := l.Sync()
	for _, err := range []error{l.Fetch(), syncErr, pushBranch(l, "other")} {
		advice, ok := errors.AsType[*remedy.Error](err)
		if !ok || advice.Subject != "origin" || advice.Code != remedy.RecoverRewound && advice.Code != remedy.RecoverReplaced {
			l.T.Fatal("the laptop went on: ", err)
		}
	}
	if string(before) != string(sim.Backup(l.T, l.Host)["manifest"]) {
		l.T.Fatal("the manifest has changed")
	}
	wantRewound(l, true)
}

// wantRewound checks whether a later command knows, offline, that the host has lost changes.
func wantRewound(l *sim.Rig, want bool) {
	l.T.Helper()
	l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
		notes, err := r.Metadata()
		if err == nil && notes.Remotes["origin"].Rewound != want {
			l.T.Errorf("the host is marked as rewound: %t, want %t", !want, want)
		}
		return err
	}))
}

func hostBranches(l *sim.Rig) (names []string) {
	l.Must(l.Clone().Run(func(_ context.Context, r *repo.Repo) error {
		notes, err := r.Metadata()
		if err != nil {
			return err
		}
		branches, err := notes.RemoteBranches("origin")
		names = branches.Names()
		return err
	}))
	return names
}

func pushTag(l *sim.Rig, tag string) {
	l.Must(l.Online(func(ctx context.Context, r *repo.Repo, h *remote.Client) error {
		w, err := r.View()
		if err == nil {
			_, err = h.PushTag(ctx, tag, w.Head)
		}
		return err
	}))
}

func TestRestoredHostGetsEverythingBack(t *testing.T) {
	for name, restore := range map[string]func(sim.Files) sim.Files{
		"backup":  func(backup sim.Files) sim.Files { return backup },
		"emptied": func(sim.Files) sim.Files { return nil },
		"damaged": func(backup sim.Files) sim.Files { return sim.Files{"manifest": backup["manifest"][:40]} },
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(t *testing.T, o *office) {
				backup := o.files()
				clasher := o.Copy()
				aside := o.Copy()
				o.saved = append(o.saved, sim.Rows{1: "ours"})
				o.Save(o.saved[1])
				pushTag(o.Rig, "v1")
				review := clasher.Save(sim.Rows{1: "theirs"}).ReviewBranch
				o.Must(aside.Commit(sim.Rows{-1: "kept"}))
				o.Must(pushBranch(aside, "kept"))
				o.Must(aside.Commit(sim.Rows{-2: "deleted"}))
				o.Must(pushBranch(aside, "deleted"))
				o.Must(aside.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
					_, err := h.Delete(ctx, "deleted")
					return err
				}))
				o.work(3)
				early := o.Copy()
				o.work(2)
				commits := o.Audit(false).Commits
				mustRecover(o.Rig, false)

				restore(backup).Restore(t, o.Host)
				if name != "damaged" {
					mustStop(early)
				}
				mustRecover(early, true)
				mustRecover(o.Rig, false)
				early.Save(nil)
				o.ExpectHost(o.saved[:len(o.saved)-2]...)
				o.Save(nil)
				clasher.Save(nil)
				o.check()
				clone := o.Clone()
				clone.Expect("v1", o.saved[:2]...)
				clone.Expect("origin/"+review, o.saved[0], sim.Rows{1: "theirs"})
				if got := hostBranches(clone); !slices.Equal(got, []string{"kept", "main", review}) || clone.Audit(false).Commits != commits {
					t.Errorf("the host has %v, and %d of %d commits", got, clone.Audit(false).Commits, commits)
				}
			})
		})
	}
}

func TestStaleLaptopsWroteToTheRestoredHost(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup := o.files()
		stale := o.Copy()
		o.work(2)
		backup.Restore(t, o.Host)
		for range 8 { // so that the generation which the other laptop saw is in an index file
			stale.Save(o.change(inlineRows))
		}
		o.Must(o.Commit(o.change(packRows)))
		mustStop(o.Rig)
		mustRecover(o.Rig, true)
		stale.Save(o.change(inlineRows))
		o.Save(nil)
		stale.Save(nil)
		o.check()
		stale.Expect("", o.saved...)
	})
}

func TestLostWorkThatClashesWithStaleWorkGoesToReview(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup := o.files()
		stale := o.Copy()
		o.Save(sim.Rows{1: "lost"})
		backup.Restore(t, o.Host)
		stale.Save(sim.Rows{1: "stale"})
		mustRecover(o.Rig, true)
		report := o.Save(nil)
		if got := hostBranches(o.Rig); !slices.Equal(got, []string{"main", report.ReviewBranch}) {
			t.Fatal(got, report)
		}
		o.ExpectHost(o.saved[0], sim.Rows{1: "stale"})
		o.Clone().Expect("origin/"+report.ReviewBranch, o.saved[0], sim.Rows{1: "lost"})
	})
}

func TestLostTagWhoseNameWasTakenStaysReadable(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup := o.files()
		stale := o.Copy()
		tagger := o.Copy()
		o.Must(tagger.Commit(sim.Rows{-1: "tagged"}))
		pushTag(tagger, "v1")
		o.Must(o.Fetch())
		backup.Restore(t, o.Host)
		pushTag(stale, "v1")
		mustRecover(o.Rig, true)
		o.Save(nil)
		if v := o.Audit(false); v.Commits != 3 {
			t.Fatalf("%+v", v)
		}
	})
}

// A laptop that has pushed without fetching knows of its push only by the last record that it saw. A call that reads
// a newer manifest, and then fails, must not make it forget that record.
func TestFailedFetchDoesNotHideARestore(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		l := o.Copy()
		o.work(1)
		backup := o.files()
		o.Must(l.Commit(sim.Rows{-1: "pushed"}))
		o.Must(pushBranch(l, "mine"))
		backup.Restore(t, o.Host)
		o.work(12)
		if err := l.Via(sim.Dying(o.Host, 1)).Fetch(); !errors.Is(err, remote.ErrUnreachable) {
			t.Fatal(err)
		}
		mustStop(l)
	})
}

func TestBackupFromBeforeARecovery(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup := o.files()
		away := o.Copy()
		for range 2 {
			o.work(2)
			backup.Restore(t, o.Host)
			mustStop(o.Rig)
			mustRecover(o.Rig, true)
			o.Save(nil)
			o.check()
		}
		away.Save(o.change(inlineRows))
		o.check()
	})
}

func TestLaptopThatOnlyFetchedBetweenTwoRecoveries(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup := o.files()
		witness := o.Copy()
		o.work(2)
		o.Must(witness.Fetch())
		for range 2 {
			backup.Restore(t, o.Host)
			mustRecover(witness, true)
			o.Must(witness.Fetch())
		}
		witness.Save(nil)
		o.check()
	})
}

func TestAbsentLaptopsGoOnAfterTwoRecoveriesAndALostManifest(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		away := o.Copy()
		invited := must.Get(format.DecodeManifest(o.files()["manifest"])).Identity
		backup := o.files()
		o.work(2)
		backup.Restore(t, o.Host)
		mustRecover(o.Rig, true)
		o.Save(nil)
		awayLater := o.Copy()
		spoilt := o.files()
		spoilt["manifest"] = []byte("hello")
		spoilt.Restore(t, o.Host)
		mustRecover(o.Rig, true)
		o.Save(nil)
		away.Save(o.change(inlineRows))
		awayLater.Save(o.change(inlineRows))
		o.check()
		o.Must(remote.Holds(t.Context(), o.Host, invited))
	})
}

func TestRecoverReplacesALogThatCannotBeRead(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(6)
		o.eachSpoilt("TTIX", func(name string) {
			l := o.Copy()
			if found := errors.Join(l.Audit(true).Damage...); found == nil || !strings.Contains(found.Error(), name) || !strings.Contains(found.Error(), "recover") {
				t.Fatalf("%s is damaged, and verify says: %v", name, found)
			}
			mustRecover(l, true)
			l.Save(nil)
			o.check()
		})
	})
}

func TestRecoverRefusesAnotherDatabase(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		other := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "other"})
		if _, err := recoverHost(o.Via(other.Host)); !errors.Is(err, remote.ErrOtherDatabase) {
			t.Fatal(err)
		}
	})
}

// A carelessHost applies every swap.
type carelessHost struct{ bucket.Bucket }

func (h carelessHost) Swap(ctx context.Context, name string, _ bucket.Version, data []byte) (bucket.Version, error) {
	return bucket.ContentVersion(data), h.Put(ctx, name, data)
}

func TestHostThatIgnoresConditionsIsRefused(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		host := carelessHost{bucket.NewMemory()}
		_, recoverErr := recoverHost(o.Via(host))
		o.Must(o.Run(func(_ context.Context, r *repo.Repo) error {
			return r.ChangeMetadata(func(n *repo.Metadata) error { n.Remotes["origin"] = repo.Remote{URL: "careless"}; return nil })
		}))
		_, syncErr := o.Via(host).Sync()
		for _, err := range []error{recoverErr, syncErr, pushBranch(o.Via(host), "main")} {
			if !errors.Is(err, bucket.ErrUnsafeHost) {
				t.Error(err)
			}
		}
		if sim.Backup(t, host)["manifest"] != nil {
			t.Error("the host got a manifest")
		}
	})
}
